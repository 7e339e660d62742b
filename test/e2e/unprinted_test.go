package e2e

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// brokenOutputs returns a pipe whose reader has left, and a full disk.
func brokenOutputs(t *testing.T) []*os.File {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	reader, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	t.Cleanup(func() { pipe.Close(); full.Close() })
	return []*os.File{pipe, full}
}

func TestACommandThatCannotPrintHidesNoKeyThatItPaid(t *testing.T) {
	paid := make(chan []string, 1)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		keys := regexp.MustCompile(`[0-9a-f-]{36}`).FindAllString(string(body), -1)
		var results []any
		for _, key := range keys {
			results = append(results, map[string]any{"key": key, "status": "committed", "outcome": "posted", "position": 7})
		}
		answer := any(map[string]any{"results": results})
		if r.URL.Path == "/v1/rotations" {
			answer = results[0]
		}
		paid <- keys
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer gateway.Close()
	for _, broken := range brokenOutputs(t) {
		for _, words := range []string{
			"transfer 0:1 1:1 5", "transfer 0:1 1:1 5 --json", "issue 0:1 5", "redeem 5", "open", "freeze 0:1", "accept 3", "refuse 3",
			"chain 0:1 1:1 5 0:2 1:2 5", "rotate-key",
		} {
			run := func(stderr io.Writer) (keys string, err error) {
				command := exec.Command(Binary(t), append(strings.Fields(words), "--url", gateway.URL, "--token", "any")...)
				command.Stdout, command.Stderr = broken, stderr
				if err = command.Run(); len(paid) == 0 {
					t.Fatalf("%s submitted nothing: %v: %v", words, err, stderr)
				}
				return strings.Join(<-paid, ","), err
			}
			var said strings.Builder
			if keys, err := run(&said); err == nil || keys == "" || !strings.Contains(said.String(), keys) {
				t.Errorf("%s paid %s, and gives %v and %q", words, keys, err, &said)
			}
			if _, err := run(broken); err != nil {
				t.Errorf("%s has paid, and can tell nothing but %v", words, err)
			}
		}
	}
}

func TestATokenThatCouldNotBePrintedCanBeAddedAgain(t *testing.T) {
	for _, broken := range brokenOutputs(t) {
		words := []string{"token", "add", "checkout", "--scopes", "pay", "--token-file", filepath.Join(t.TempDir(), "grants")}
		first := exec.Command(Binary(t), words...)
		if first.Stdout = broken; first.Run() == nil {
			t.Error("it succeeds with no token printed")
		}
		Run(t, words...).Must(t)
	}
}

func TestACommandThatIsKilledHasToldItsKeys(t *testing.T) {
	for _, words := range []string{"issue 0:1 5", "chain 0:1 1:1 5 0:2 1:2 5", "rotate-key"} {
		ctx, kill := context.WithCancel(t.Context())
		sent := make(chan string, 1)
		gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			sent <- strings.Join(regexp.MustCompile(`[0-9a-f-]{36}`).FindAllString(string(body), -1), ",")
			kill()
			<-r.Context().Done()
		}))
		said, _ := exec.CommandContext(ctx, Binary(t), append(strings.Fields(words), "--url", gateway.URL, "--token", "any")...).CombinedOutput()
		gateway.Close()
		if kill(); len(sent) == 0 || !strings.Contains(string(said), <-sent) {
			t.Errorf("%s said only %q", words, said)
		}
	}
}
