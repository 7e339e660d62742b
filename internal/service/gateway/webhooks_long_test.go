//go:build long

package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

const webhookSecret = "whsec_c2VjcmV0IG9mIHRoZSB0ZXN0cywgMzIgYnl0ZXMuLi4="

// books is a receiver that fails often, both before and after it has stored a message.
type books struct {
	t *testing.T
	sync.Mutex
	events   []api.Event
	attempts int
	lastID   string
	replays  bool // whether more than the last message may come again
}

func (b *books) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	if r.URL.Path == "/frozen" {
		<-r.Context().Done()
		return
	}
	var message struct {
		Data struct {
			Events []api.Event `json:"events"`
		} `json:"data"`
	}
	verifier, _ := standardwebhooks.NewWebhook(webhookSecret)
	if err := errors.Join(verifier.Verify(body, r.Header), json.Unmarshal(body, &message)); err != nil {
		b.t.Error(err)
	}
	b.Lock()
	defer b.Unlock()
	if b.attempts++; b.attempts%7 == 0 {
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	id := r.Header.Get("webhook-id")
	for _, e := range message.Data.Events {
		if len(b.events) == 0 || e.Position > b.events[len(b.events)-1].Position {
			b.events = append(b.events, e)
		} else if id != b.lastID && !b.replays {
			b.t.Errorf("position %d came again with another ID", e.Position)
		}
	}
	if b.lastID = id; b.attempts%5 == 0 {
		panic(http.ErrAbortHandler)
	}
}

func TestWebhooksAndTheAccessLogMissNothingThroughKills(t *testing.T) {
	t.Parallel()
	b := &books{t: t}
	receiver := httptest.NewServer(b)
	t.Cleanup(receiver.Close)
	n, dir := start(t), t.TempDir()
	var file []byte
	for _, name := range []string{"frozen", "books"} {
		file = fmt.Appendf(file, "[[webhook]]\nname = %q\nurl = '%s/%[1]s?password=hidden'\nsecrets = [%[3]q]\n", name, receiver.URL, webhookSecret)
	}
	must(t, os.WriteFile(dir+"/webhooks", file, 0o600))
	g := n.another(t, &n.Gateways[0], "--webhook-file", dir+"/webhooks", "--access-log", dir+"/log")
	c := callerOf(g)

	// No request is sent twice, so a line that a kill had cost would stay missing.
	var keys, answered atomic.Uint64
	var payers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		payers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				var some api.Transfers
				for i := range 100 {
					some.Transfers = append(some.Transfers, transfer(keys.Add(1), fmt.Sprint("0:", i), "1:1", 1))
				}
				body, _ := json.Marshal(some)
				request, _ := http.NewRequestWithContext(t.Context(), "POST", c.URL+"/v1/transfers", bytes.NewReader(body))
				request.Header.Set("Authorization", "Bearer "+c.Token)
				if response, err := http.DefaultClient.Do(request); err == nil {
					text, _ := io.ReadAll(response.Body)
					answered.Add(uint64(bytes.Count(text, []byte("posted"))))
				}
			}
		})
	}
	for _, fault := range []func(){
		func() { n.Kill(&g.Process) },
		func() { n.Kill(&g.Process, &n.Validators[3].Process) },
		func() { n.End(syscall.SIGTERM, &g.Process) },
		func() { n.Kill(&g.Process) },
		func() {
			n.Kill(&g.Process)
			n.Wipe(&g.Process)
			b.Lock()
			defer b.Unlock()
			b.replays = true
		},
		func() { n.Kill(&g.Process) },
	} {
		enough := answered.Load() + 4000
		e2e.Eventually(t, "payments", func() bool { return answered.Load() >= enough })
		fault()
		n.Restart(&g.Process)
	}
	stop()
	payers.Wait()
	awaitPath(t, c, "/readyz")
	hold := transfer(keys.Add(1), "0:1", "1:1", 5)
	hold.Reference, hold.HoldUntil = `"Invoice" <17>`, time.Now().Add(time.Hour)
	held := pay(t, c, hold)[0].Position
	last := submit(t, callerOf(&n.Gateways[1]), "/v1/resolutions", fmt.Sprintf(`{"resolutions":[{"key":"1","hold":%d,"action":"accept"}]}`, held))[0].Position
	var got []api.Event
	e2e.Eventually(t, "the last event", func() bool {
		b.Lock()
		defer b.Unlock()
		got = b.events[:1+slices.IndexFunc(b.events, func(e api.Event) bool { return e.Position == last })]
		return len(got) > 0
	})
	logged := n.audit(t, last)
	if end := got[len(got)-1]; len(got) != len(logged)+1 || end.Hold != held || end.Reference != hold.Reference || end.Amount != 5 {
		t.Fatalf("%d events came for %d transfers, and the last is %+v", len(got), len(logged), end)
	}
	text, err := os.ReadFile(dir + "/log")
	must(t, err)
	submitted := map[ledger.Key]bool{}
	for text := range bytes.Lines(text) {
		var line struct {
			Token string       `json:"token"`
			Keys  []ledger.Key `json:"keys"`
		}
		if json.Unmarshal(text, &line) == nil { // a kill may cut a line, whose keys are then not submitted
			for _, key := range line.Keys {
				submitted[key] = line.Token != ""
			}
		}
	}
	for i, want := range logged {
		if e := got[i]; e.Position != want.Position || e.Key != want.Key || e.From != want.From || e.Amount != want.Amount || !submitted[e.Key] {
			t.Fatalf("the audit has %+v, and the receiver %+v; in the access log: %v", want, e, submitted[e.Key])
		}
	}
	own, err := os.ReadFile(g.Log)
	must(t, err)
	for _, secret := range []string{g.Token, webhookSecret[6:], "hidden"} {
		if strings.Contains(string(text)+string(own), secret) {
			t.Errorf("a log has the secret %s", secret)
		}
	}
}
