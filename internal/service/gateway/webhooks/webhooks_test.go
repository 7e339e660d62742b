package webhooks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	secret      = "whsec_c2VjcmV0IG9mIHRoZSB0ZXN0cywgMzIgYnl0ZXMuLi4="
	otherSecret = "whsec_YW5vdGhlciBzZWNyZXQgb2YgdGhlIHRlc3RzLi4uLi4="
)

func load(t *testing.T, text string) ([]Webhook, error) {
	path := filepath.Join(t.TempDir(), "webhooks.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func settings(url string) string {
	return fmt.Sprintf("[[webhook]]\nname = \"books\"\nurl = %q\nsecrets = [%q, %q]\n", url, secret, otherSecret)
}

func TestABadFileNamesItsFaultAndNoSecret(t *testing.T) {
	good := settings("https://user:c2VjcmV0@127.0.0.1/")
	if _, err := load(t, "\ufeff"+strings.ReplaceAll(good, "\n", "\r\n")); err != nil {
		t.Errorf("as Windows saves it: %v", err)
	}
	for text, want := range map[string]string{
		"":                                                 "has 0 webhooks",
		strings.Repeat(good, 17):                           "has 17 webhooks",
		good + strings.Repeat("#", maxFile):                "more than",
		good + good:                                        "name of an earlier",
		good + "batch = 5001":                              "batch is from",
		good + "after = -1":                                "after is a position",
		good + "secret = 'c2VjcmV0'":                       "no setting webhook.secret",
		good + "ca = 'missing.pem'":                        "missing.pem",
		good + "client_key = 'key.pem'":                    "go together",
		good + "ca = c2VjcmV0":                             "line 5",
		good + "after = 'c2VjcmV0'":                        "line 5",
		settings("http://books.example/"):                  "in the clear",
		settings("user:c2VjcmV0@127.0.0.1/"):               "needs a scheme",
		strings.Replace(good, "books", "../x", 1):          "name is up to",
		strings.Replace(good, secret, "whsec_c2VjcmV0", 1): "24 to 64 bytes",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "c2Vj") {
			t.Errorf("%.300q gives %v, and not %q", text, err, want)
		}
	}
}

// evens has an event at each even position up to its end, and gives a few at a time.
type evens struct {
	end, floor atomic.Uint64
	memo       ledger.Memo
}

func (s *evens) Read(_ context.Context, after uint64, limit int) (events []api.Event, through uint64, err error) {
	if floor := s.floor.Load(); after < floor {
		return nil, after, &history.BeyondHorizon{Floor: floor}
	}
	for through = after; through < s.end.Load() && len(events) < min(limit, 3); {
		if through++; through%2 == 0 {
			events = append(events, api.Event{Position: through, Kind: ledger.Transfer, Outcome: ledger.Posted, Memo: s.memo})
		}
	}
	return events, through, nil
}

func (s *evens) Await(ctx context.Context, position uint64) error {
	for s.end.Load() < position && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

type attempt struct {
	id, body    string
	previous    string
	first, last uint64
}

// rig's receiver answers only when the test says how.
type rig struct {
	*testing.T
	evens
	dir, url string
	attempts chan attempt
	statuses chan int
	metrics  *prometheus.Registry
}

func newRig(t *testing.T, end uint64) *rig {
	r := &rig{T: t, dir: t.TempDir(), attempts: make(chan attempt), statuses: make(chan int)}
	r.end.Store(end)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var m struct {
			Data struct {
				Events []api.Event `json:"events"`
			} `json:"data"`
		}
		for _, secret := range []string{secret, otherSecret} {
			verifier, _ := standardwebhooks.NewWebhook(secret)
			err = errors.Join(err, verifier.Verify(body, request.Header))
		}
		if err = errors.Join(err, json.Unmarshal(body, &m)); err != nil || request.URL.Path != "/" {
			t.Errorf("at %s: %v", request.URL, err)
			return
		}
		events := m.Data.Events
		first, last := events[0].Position, events[len(events)-1].Position
		if uint64(len(events)) != (last-first)/2+1 {
			t.Errorf("%d events from %d to %d", len(events), first, last)
		}
		select {
		case r.attempts <- attempt{request.Header.Get("webhook-id"), string(body), request.Header.Get("Tidewater-Previous"), first, last}:
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(<-r.statuses)
		case <-request.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *rig) start(more string, processor ledger.ProcessorID) (stop func()) {
	hooks, err := load(r.T, settings(r.url)+more)
	if err != nil {
		r.Fatal(err)
	}
	r.metrics = prometheus.NewRegistry()
	stop = Start(hooks, Options{Source: &r.evens, Processor: processor, Dir: r.dir, Metrics: r.metrics, Logger: slog.New(slog.DiscardHandler)})
	r.Cleanup(stop)
	return stop
}

func (r *rig) expect(first, last uint64, status int, before ...func()) attempt {
	r.Helper()
	got := <-r.attempts
	for _, step := range before {
		step()
	}
	if r.statuses <- status; got.first != first || got.last != last {
		r.Fatalf("got the events from %d to %d, and not from %d to %d", got.first, got.last, first, last)
	}
	return got
}

func (r *rig) awaitGauge(name string, value float64) {
	r.Helper()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
		families, _ := r.metrics.Gather()
		for _, f := range families {
			if strings.HasSuffix(f.GetName(), name) && f.Metric[0].Gauge.GetValue() == value {
				return
			}
		}
	}
	r.Fatalf("%s never became %v", name, value)
}

func TestAMessageStaysTheSameUntilItIsTaken(t *testing.T) {
	r := newRig(t, 11)
	stop := r.start("", 0)
	attempts := []attempt{r.expect(2, 10, http.StatusTemporaryRedirect)}
	r.end.Store(21)
	r.awaitGauge("failing", 1)
	attempts = append(attempts, r.expect(2, 10, http.StatusGone), r.expect(2, 10, http.StatusOK, stop))

	r.end.Store(5) // the history has lost its end
	stop = r.start("", 0)
	time.Sleep(20 * time.Millisecond)
	r.end.Store(21)
	if attempts = append(attempts, r.expect(2, 10, http.StatusNoContent), r.expect(12, 20, http.StatusOK)); attempts[0].id == attempts[4].id ||
		len(slices.Compact(attempts)) != 2 {
		t.Errorf("the attempts were %v", attempts)
	}
	r.awaitGauge("position", 21)
	r.awaitGauge("failing", 0)
	stop()
	r.end.Store(22)
	r.start("", 0)
	r.expect(22, 22, http.StatusOK)
}

func TestAMessageNamesTheEventBeforeIt(t *testing.T) {
	r := newRig(t, 11)
	stop := r.start("batch = 3", 0)
	attempts := []attempt{r.expect(2, 6, http.StatusOK), r.expect(8, 10, http.StatusOK, stop)}
	stop = r.start("batch = 3", 0)
	attempts = append(attempts, r.expect(8, 10, http.StatusOK))
	r.awaitGauge("position", 11)
	stop()
	r.end.Store(12)
	stop = r.start("", 0)
	attempts = append(attempts, r.expect(12, 12, http.StatusOK, stop))
	r.end.Store(16)
	r.start("after = 14", 0)
	attempts = append(attempts, r.expect(16, 16, http.StatusOK))
	for i, want := range []string{"0", "6", "6", "10", "0"} {
		if attempts[i].previous != want {
			t.Errorf("message %d follows %s, and not %s", i, attempts[i].previous, want)
		}
	}
}

func TestADoubtfulCursorSkipsNothing(t *testing.T) {
	r := newRig(t, 10)
	deliverAll := func(processor ledger.ProcessorID) {
		t.Helper()
		defer r.start("", processor)()
		r.expect(2, 10, http.StatusOK)
		r.awaitGauge("position", 10)
	}
	deliverAll(0)
	path := filepath.Join(r.dir, "books.json")
	text, _ := os.ReadFile(path)
	os.WriteFile(path, bytes.Replace(text, []byte("10"), []byte("90"), 1), 0o600)
	deliverAll(0)
	deliverAll(1)
	r.dir = path // which is no folder, so nothing can be saved
	deliverAll(1)
}

func TestMessagesAreBounded(t *testing.T) {
	r := newRig(t, 1000)
	r.memo = ledger.Memo(strings.Repeat("m", ledger.MaxMemo))
	stop := r.start("", 0)
	got := <-r.attempts
	stop()
	if r.statuses <- http.StatusRequestEntityTooLarge; len(got.body) > 1e6 || len(got.body) < fullBody {
		t.Errorf("a message has %d bytes", len(got.body))
	}
	r.start("batch = 4", 0)
	r.expect(2, 8, http.StatusOK)
	r.expect(10, 16, http.StatusOK)
}

func TestOnlyTheOperatorSkipsForgottenEvents(t *testing.T) {
	r := newRig(t, 10)
	r.floor.Store(6)
	stop := r.start("", 0)
	r.awaitGauge("failing", 1)
	stop()
	r.start("after = 6", 0)
	r.expect(8, 10, http.StatusOK)
}
