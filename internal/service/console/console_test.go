package console

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var (
	start = time.Unix(1_000_000, 0)
	small = testnet.New(testnet.Shape{Committees: 2, Size: 4})
	plan  = node.Plan{Committees: []node.Committee{
		{Members: []ledger.ValidatorID{0, 1, 2, 3}, Leader: 1}, {Members: []ledger.ValidatorID{4, 5, 6, 7}, Leader: 6},
	}}
)

func statusOf(id int, height uint64) *node.Status {
	s := &node.Status{ID: ledger.ValidatorID(id)}
	s.Height, s.Voting = height, true
	return s
}

// healthy returns a picture of eight validators that have all just sealed height 20.
func healthy() *picture {
	p := newPicture(small.Roster, make([]string, 8))
	p.setPlan(plan, small.Roster)
	for range 20 {
		seal(p, "batch")
	}
	for id := range 8 {
		p.report(id, statusOf(id, 20), 20)
	}
	p.heard = start
	return p
}

// seal adds a round in which committee 0 has five entries, and committee 1 a slot of the given kind.
func seal(p *picture, kind string) {
	h := p.height + 1
	p.addBlock(&node.Block{Height: h, Position: p.position + 5, Proposer: 3, Slots: []node.Slot{
		{Round: h, Kind: "batch", Entries: 5}, {Round: h, Committee: 1, Kind: kind},
	}}, start)
}

func TestVerdict(t *testing.T) {
	lose := func(p *picture, ids ...int) {
		for _, id := range ids {
			p.report(id, nil, 20)
		}
	}
	stall := func(p *picture) { p.advanced = start.Add(-9 * time.Second) }
	for want, change := range map[string]func(p *picture){
		"ok: Every committee is on time.":                                 func(p *picture) { seal(p, "nil") },
		"ok: Every committee is on time; 1 of 8 validators out of step.":  func(p *picture) { p.report(2, statusOf(2, 5), 20) },
		"1 of its last 10 slots fenced; its leader is validator 6":        func(p *picture) { seal(p, "fence") },
		"late: Committee 1 is holding up the log":                         func(p *picture) { seal(p, "fence"); seal(p, "batch") },
		"2 of its 4 members are out of step, so it has no quorum":         func(p *picture) { seal(p, "fence"); lose(p, 4, 5) },
		"bad: Nothing sealed for 9s: only 5 validators can vote":          func(p *picture) { stall(p); lose(p, 0, 1, 4) },
		"bad: Nothing sealed for 9s: committee 1 is awaited":              func(p *picture) { stall(p); p.source.Stalled = []int{1} },
		"bad: Nothing sealed for 9s: the seal is in view 0, after valida": stall,
		"bad: No validator answers.":                                      func(p *picture) { p.heard = start.Add(-time.Minute) },
	} {
		p := healthy()
		change(p)
		if v := p.view(start).Verdict; !strings.Contains(v.Level+": "+v.Text, want) {
			t.Errorf("got %v, want %q", v, want)
		}
	}
}

func TestAValidatorThatNeverAnsweredIsNamedIfItCanBe(t *testing.T) {
	p := newPicture(small.Roster, []string{"5=http://five", "http://other/?a=b"})
	p.report(0, nil, 0)
	p.report(1, nil, 0)
	want := []laggard{{-1, "http://other/?a=b", down, 0}, {5, "http://five", down, 0}}
	if v := p.view(start); !slices.Equal(v.Laggards, want) || v.Health[5] != down {
		t.Errorf("got %v and %v", v.Laggards, v.Health)
	}
}

func TestRoundsAndMoves(t *testing.T) {
	p := healthy()
	seal(p, "fence")
	next := node.Plan{Epoch: 1, Committees: []node.Committee{{Members: []ledger.ValidatorID{4, 1, 2, 3}}, {Members: []ledger.ValidatorID{0, 5, 6, 7}}}}
	p.setPlan(next, small.Roster)
	p.setPlan(plan, small.Roster) // from a validator that is behind
	v := p.view(start)
	if last := v.Rounds[20]; last.First != 101 || !slices.Equal(last.Slots, []int{5, fencedSlot}) {
		t.Errorf("the last round: %+v", last)
	}
	if !slices.Equal(v.Moved, []move{{0, 0, 1}, {4, 1, 0}}) {
		t.Errorf("moved: %v", v.Moved)
	}
}

func TestNonsenseFromAStatusPortIsHarmless(t *testing.T) {
	p := healthy()
	p.report(0, statusOf(60000, 20), 20)
	p.addBlock(&node.Block{Height: 21, Slots: make([]node.Slot, 3)}, start)
	p.setPlan(node.Plan{Epoch: 1}, small.Roster)
	p.setPlan(node.Plan{Epoch: 1, Committees: []node.Committee{{}, {Members: []ledger.ValidatorID{9999}, Leader: 9999}}}, small.Roster)
	p.source.Stalled = []int{-1, 77}
	seal(p, "fence")
	if _, err := json.Marshal(p.view(start)); err != nil {
		t.Error(err)
	}
}

func TestQuantile(t *testing.T) {
	h := histogram{0.1: 50, 0.2: 90, 0.4: 98, math.Inf(1): 100}
	for q, want := range map[float64]float64{0.25: 0.05, 0.7: 0.15, 0.99: 0.4} {
		if got := h.quantile(q); math.Abs(got-want) > 1e-9 {
			t.Errorf("quantile %v is %v, not %v", q, got, want)
		}
	}
	if got := (histogram{}).quantile(0.5); got != 0 {
		t.Errorf("with no waits: %v", got)
	}
}

func get(c *Console, path, token string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	r.Header.Set("Authorization", "Bearer "+token)
	c.ServeHTTP(w, r)
	return w
}

func TestLookUpsNeedTheToken(t *testing.T) {
	config := Config{Genesis: small.Genesis, StatusURLs: []string{"nowhere"}}
	keyless, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	config.Auditor = small.Auditor
	if _, err := New(config); err == nil {
		t.Error("a console with a key and no token")
	}
	config.Token = "secret"
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.reader.pool.Close()
	for _, path := range []string{"/api/positions/x", "/api/accounts/x"} {
		got := []int{get(keyless, path, "").Code, get(c, path, "").Code, get(c, path, "secre").Code, get(c, path, "secret").Code}
		if !slices.Equal(got, []int{403, 401, 401, 400}) {
			t.Errorf("%s: %v", path, got)
		}
	}
}

// ports stands in for every status port of a fleet that seals five times a second, and counts requests.
type ports struct {
	began    time.Time
	requests atomic.Int64
}

func (f *ports) RoundTrip(r *http.Request) (*http.Response, error) {
	f.requests.Add(1)
	var id int
	if _, err := fmt.Sscanf(r.URL.Host, "v%d", &id); err != nil {
		return nil, err
	}
	height := 1 + uint64(time.Since(f.began)/(200*time.Millisecond))
	pages := map[string]any{"/status": statusOf(id, height), "/blocks": []node.Block{{Height: height}}, "/plan": node.Plan{Committees: make([]node.Committee, 32)}}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(pages[r.URL.Path])
	return w.Result(), err
}

func TestWatchingTheFullFleetIsCheap(t *testing.T) {
	config := Config{Genesis: testnet.New(testnet.Shape{Committees: 32, Size: 30}).Genesis}
	for id := range 960 {
		config.StatusURLs = append(config.StatusURLs, fmt.Sprint("v", id))
	}
	synctest.Test(t, func(t *testing.T) {
		c, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		fleet := &ports{began: time.Now()}
		c.client.Transport = fleet
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Run(ctx)

		time.Sleep(10 * time.Second)
		if n := fleet.requests.Swap(0); n > 960+10*4 { // each is asked once who it is
			t.Errorf("%d requests in 10 s without a browser", n)
		}
		for range 100 { // many browsers
			get(c, "/api/view", "")
		}
		time.Sleep(10 * time.Second)
		if n := fleet.requests.Load(); n > 10*220 {
			t.Errorf("%d requests in 10 s", n)
		}
		if body := get(c, "/api/view", "").Body.String(); strings.Count(body, `"ok"`) != 960+1 {
			t.Errorf("not everyone is seen to be in step: %s", body)
		}
	})
}

func TestOneStatusPortCannotBlindTheConsole(t *testing.T) {
	p := healthy()
	p.addBlock(&node.Block{Height: 1 << 60, Epoch: 1 << 50}, start)
	p.setPlan(node.Plan{Epoch: 1 << 50, Committees: plan.Committees}, small.Roster)
	for id := 1; id < 8; id++ {
		p.report(id, statusOf(id, 21), p.height)
	}
	if p.height > 21 || p.plan.Epoch > 0 {
		t.Errorf("seven validators are at height 21, and the picture at %d, in epoch %d", p.height, p.plan.Epoch)
	}

	p.sealedAt, p.sampledAt = start, start
	p.addSample(nil, histogram{math.MaxFloat64: 1, math.Inf(1): 1})
	if _, err := json.Marshal(p.view(start)); err != nil {
		t.Error(err)
	}

	p = newPicture(small.Roster, []string{"5=http://five", "6=http://six"})
	p.report(0, nil, 0)
	p.report(1, statusOf(5, 0), 0)
	if health := p.view(start).Health[5]; health != down {
		t.Errorf("validator 6 made validator 5 look %s", health)
	}
}
