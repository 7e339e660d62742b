package console

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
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
	s.Height, s.Voting, s.Current = height, true, true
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

// seal adds a block of one cycle, in which committee 1 has a slot of the given kind, and then committee 0 five entries.
func seal(p *picture, kind string) {
	h := p.height + 1
	slots := []node.Slot{{Round: 2*h - 1, Committee: 1, Kind: kind}, {Round: 2 * h, Kind: "batch", Entries: 5, First: p.position + 1}}
	if kind == "passed" {
		slots = slots[1:]
	}
	p.addBlock(&node.Block{Height: h, Round: 2 * h, Position: p.position + 5, Proposer: 3, Slots: slots}, start)
}

func TestVerdict(t *testing.T) {
	lose := func(p *picture, ids ...int) {
		for _, id := range ids {
			p.report(id, nil, 100)
		}
	}
	halt := func(p *picture) { p.advanced = start.Add(-9 * time.Second) }
	for _, c := range []struct {
		change func(p *picture)
		want   string
	}{
		{func(p *picture) { seal(p, "passed") }, "ok: Every committee is on time."},
		{func(p *picture) { p.report(2, statusOf(2, 5), 100) }, "ok: Every committee is on time, but validator 2 (operator 2) is lagging."},
		{func(p *picture) { seal(p, "fence") }, "late: Committee 1 missed 1 of its last 10 slots: no member is known to be at fault."},
		{func(p *picture) { seal(p, "withheld"); seal(p, "batch") }, "late: Committee 1 missed 1 of"},
		{func(p *picture) { seal(p, "fence"); lose(p, 6) }, "slots: its leader, validator 6 (operator 2), is down."},
		{func(p *picture) { seal(p, "fence"); lose(p, 7) }, "slots: validator 7 (operator 3) is down, so it waits for slower members."},
		{
			func(p *picture) { p.source.Stalled = []int{1}; lose(p, 4, 5) },
			"late: Committee 1 is stalled, and others do its work: validators 4 (operator 0) and 5 (operator 1) are down, so it has no quorum.",
		},
		{
			func(p *picture) { halt(p); lose(p, 0, 1, 4, 5) },
			"bad: Nothing sealed for 9s: only 4 validators can vote, and a seal needs 6; " +
				"validators 0 (operator 0), 1 (operator 1), 4 (operator 0) and 1 more are down.",
		},
		{func(p *picture) { halt(p); lose(p, 3) }, "bad: Nothing sealed for 9s: the seal's leader, validator 3 (operator 3), is down"},
		{func(p *picture) { halt(p); p.source.Waits = &validator.Wait{Advice: "processors [2] are silent"} }, "says that processors [2] are silent."},
		{halt, "bad: Nothing sealed for 9s: a quorum seems to run"},
		{func(p *picture) { p.samples = []sample{{P99: 4200}, {P99: 200}} }, "late: Clients have waited 4.2 s."},
		{func(p *picture) { p.heard = start.Add(-time.Minute) }, "bad: No validator answers."},
	} {
		p := healthy()
		c.change(p)
		if v := p.view(start).Verdict; !strings.Contains(v.Level+": "+v.Text, c.want) {
			t.Errorf("got %v, want %q", v, c.want)
		}
	}
}

func TestALostRegionOrOperatorIsNamed(t *testing.T) {
	roster := testnet.New(testnet.Shape{Committees: 4, Size: 8, Regions: 4}).Roster
	for want, lost := range map[string]func(ledger.Validator) bool{
		"and 5 more are down, all in region-2.":       func(v ledger.Validator) bool { return v.Region == "region-2" },
		"and 1 more are down, all run by operator 5.": func(v ledger.Validator) bool { return v.Operator == 5 },
	} {
		p := newPicture(roster, make([]string, 32))
		p.height, p.heard, p.advanced = 1, start, start
		for id, v := range roster.Validators {
			if p.report(id, statusOf(id, 1), 1); lost(v) {
				p.report(id, nil, 1)
			}
		}
		if got := p.view(start).Verdict.Text; !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheGridHasAColumnForEachCycleOfWaves(t *testing.T) {
	const passed, fenced, unseen = passedSlot, fencedSlot, unseenSlot
	g := grid{params: ledger.Params{Committees: 4, Wave: 2}}
	g.add(&node.Block{Round: 2, Slots: []node.Slot{{Round: 1, Committee: 3, Kind: "batch", Entries: 7, First: 1}}}, true)
	before := g.snapshot()
	g.add(&node.Block{Round: 4, Slots: []node.Slot{{Round: 3, Committee: 2, Kind: "fence"}, {Round: 4, Committee: 1, Kind: "batch"}}}, true)
	g.add(&node.Block{Round: 9, Slots: []node.Slot{{Round: 9, Committee: 2, Kind: "batch", Entries: 1, First: 40}}}, false)
	want := [][]int{{unseen, unseen, passed, 7}, {passed, passed, fenced, passed}, {passed, 0, unseen, unseen}, {unseen, unseen, 1, passed}}
	if !slices.EqualFunc(g.cycles, want, func(c cycle, want []int) bool { return slices.Equal(c.Slots, want) }) {
		t.Fatalf("got %+v", g.cycles)
	}
	if last := g.cycles[3]; last.Round != 8 || last.Positions[2] != 40 || before[1].Slots[2] != unseen {
		t.Errorf("the last cycle is %+v, and an earlier view now has %+v", last, before)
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

func TestAValidatorThatStopsVotingToReplayIsLagging(t *testing.T) {
	p, s := healthy(), statusOf(2, 14)
	s.Voting, s.KnownHeight = false, 20
	p.report(2, s, 20)
	if got := p.view(start).Laggards; !slices.Equal(got, []laggard{{2, "", lagging, 6}}) {
		t.Errorf("the laggards are %v", got)
	}
}

func TestMoves(t *testing.T) {
	p := healthy()
	next := node.Plan{Epoch: 1, Committees: []node.Committee{{Members: []ledger.ValidatorID{4, 1, 2, 3}}, {Members: []ledger.ValidatorID{0, 5, 6, 7}}}}
	p.setPlan(next, small.Roster)
	p.setPlan(plan, small.Roster) // from a validator that is behind
	v := p.view(start)
	if !slices.Equal(v.Moved, []move{{0, 0, 1}, {4, 1, 0}}) {
		t.Errorf("moved: %v", v.Moved)
	}
}

func TestNonsenseFromAStatusPortIsHarmless(t *testing.T) {
	p := healthy()
	p.report(0, statusOf(60000, 20), 20)
	p.addBlock(&node.Block{Height: 21, Round: math.MaxUint64, Slots: []node.Slot{{}, {Round: math.MaxUint64, Committee: 999, View: 1}}}, start)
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

func tokenFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(path, []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// onlyHost is a network on which one host may be asked, and is down.
type onlyHost struct {
	t    *testing.T
	name string
}

func (h onlyHost) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != h.name {
		h.t.Errorf("%s was asked for", r.URL)
	}
	return nil, os.ErrDeadlineExceeded
}

func TestAConsoleThatFollowsNobodyAsksNoOtherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Genesis: small.Genesis, StatusURLs: []string{"v0"}})
		if err != nil {
			t.Fatal(err)
		}
		c.client.Transport = onlyHost{t, "v0"}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		c.Run(ctx)
	})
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
	config.TokenFile = tokenFile(t)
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
	blocks := []node.Block{{Height: height, Time: time.Now(), Committed: time.Now()}}
	pages := map[string]any{"/status": statusOf(id, height), "/blocks": blocks, "/plan": node.Plan{Committees: make([]node.Committee, 32)}}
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

		// Requests are due at whole seconds, and would fall on either side of a period that ended there.
		time.Sleep(10*time.Second - 1)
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
