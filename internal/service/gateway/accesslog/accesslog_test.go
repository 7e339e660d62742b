package accesslog

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func open(t *testing.T, path string) *File {
	f, err := Open(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

func linesOf(t *testing.T, f *File) (lines []map[string]any) {
	f.write(nil)
	text, _ := os.ReadFile(f.path)
	if escape.Terminal(string(text)) != string(text) {
		t.Errorf("the log could act on a terminal: %q", text)
	}
	for line := range bytes.Lines(text) {
		lines = append(lines, nil)
		if err := json.Unmarshal(line, &lines[len(lines)-1]); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
	}
	return lines
}

func submit(f *File, key uint64) (err error) {
	f.Serve(httptest.NewRecorder(), httptest.NewRequest("POST", "/", nil), "id", func(_ http.ResponseWriter, r *http.Request) {
		Caller(r.Context(), "checkout", nil)
		err = Submitting(r.Context(), ledger.Entry{Key: ledger.KeyOf(key)})
	})
	return err
}

func TestOnlyAHarmlessIDIsKept(t *testing.T) {
	for id, kept := range map[string]bool{
		"order-17": true, "Root=1-5759e988:a/b+c": true, strings.Repeat("x", 128): true,
		"": false, strings.Repeat("x", 129): false, "=1+1": false, `a"b`: false, "a b": false, "<b>": false, "é": false,
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil)
		r.Header.Set("X-Request-ID", id)
		if got := Identify(w, r); w.Header().Get("X-Request-ID") != got || kept != (got == id) || !kept && uuid.Validate(got) != nil {
			t.Errorf("%q becomes %q", id, got)
		}
	}
}

func TestTextStaysTextAndTokensAreMasked(t *testing.T) {
	f := open(t, filepath.Join(t.TempDir(), "log"))
	token, _, _ := tokens.New("checkout", tokens.Read)
	const hostile, stars = "\"}\n{\x1b[2J\u009b\u202e\\", "**************************"
	for _, status := range []int{http.StatusOK, http.StatusBadRequest} {
		r := httptest.NewRequest("GET", "/v1/%0a/A"+token+"/"+strings.Repeat("x", 1000), nil)
		r.URL.RawQuery = "reference=" + token + hostile + "\xff"
		f.Serve(httptest.NewRecorder(), r, token, func(w http.ResponseWriter, r *http.Request) {
			Caller(r.Context(), "checkout", &certificate.Client{Subject: hostile})
			w.WriteHeader(status)
		})
	}
	lines := linesOf(t, f)
	if got := lines[0]; len(lines) != 2 || got["query"] != "reference="+stars+hostile+"\ufffd" || got["client"] != hostile || got["request_id"] != stars ||
		got["path"] != ("/v1/%0a/*" + stars + "/" + strings.Repeat("x", 1000))[:maxText]+"…" || lines[1]["query"] != nil || lines[1]["status"] != 400.0 {
		t.Errorf("the lines are %q", lines)
	}
}

func TestNothingIsSubmittedWithoutItsLine(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(dir, "log")
		os.WriteFile(path, []byte(`{"cut`), 0o600)
		f := open(t, path)
		err := submit(f, 1)
		if text, _ := os.ReadFile(path); err != nil || !regexp.MustCompile(`^{"cut\n{.*"keys":\["1"]}\n`).Match(text) {
			t.Errorf("after a submission (%v), the log is %s", err, text)
		}
		time.Sleep(reopenEvery)
		os.Rename(path, path+".1")
		os.Mkdir(path, 0o700)
		if submit(f, 2) == nil || f.Lost() == 0 {
			t.Error("a submission went on without its line")
		}
		synctest.Wait()
		os.Remove(path)
		if err := submit(f, 3); err != nil || len(linesOf(t, f)) != 2 {
			t.Errorf("after a rotation: %v, %v", err, linesOf(t, f))
		}
	})
}

func TestStrangersCannotFillTheLog(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f := open(t, filepath.Join(dir, "log"))
		for range strangersAtOnce + 50 {
			f.Serve(httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil), "id", http.NotFound)
		}
		if err := submit(f, 1); err != nil || len(linesOf(t, f)) != strangersAtOnce+2 || f.Lost() != 50 {
			t.Errorf("%d lines were lost (%v)", f.Lost(), err)
		}
	})
}
