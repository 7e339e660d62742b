package writer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The Writer has nothing but genesis. Its first source has the retired keys, and is quicker than the honest one.
func TestOneLiarWithRetiredKeysCannotDeceiveANewWriter(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.replaceFleet(8)
	forgery := forge(t, false, w.State.Height())
	u := w.start(func(c *Config) { c.Feed = &Cursor{} })
	w.until("it has sources", func() bool { return len(u.sources.IDs()) > 1 })
	liar := u.sources.IDs()[0]
	w.mail = nil
	for _, block := range forgery.Blocks {
		w.post(liar, u, &wire.Update{Update: *proof.NewProver(block).Update(0, true)})
	}
	w.until("its feed has news", func() bool { return len(u.news) > 2 })
	if u.news[2].Update.Header != w.Blocks[2].Header {
		t.Error("the feed was given a false block")
	}
}

// startAmongLiars starts a Writer with only genesis, whose first sources serve another world's log in place of this one.
// They answer at once, and the honest take longer. It reports whether the feed was given a false block before the
// Writer became current. Coy liars show their amendments only once the survey is over.
func (w *world) startAmongLiars(count int, forgery *world, horizon time.Duration, coy bool) (deceived bool) {
	u := w.start(withHorizon(horizon), func(c *Config) { c.Feed, c.FeedMaySkip = &Cursor{}, true })
	defer w.stop(u)
	u.step()
	liars := u.sources.IDs()[:count]
	for id := ledger.ValidatorID(0); len(liars) < 2; id++ { // a search for where to start asks others than the sources
		if !u.follows(id) {
			liars = append(liars, id)
		}
	}
	lied := map[uint64]bool{}
	for _, id := range w.State.Roster().Fleet {
		if w.delay[id] = 300 * time.Millisecond; slices.Contains(liars, id) {
			w.delay[id] = 0
		}
	}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		// Only a liar's hint could have another roster dialled during the survey. It then reaches the thief's fleet.
		_, answer := m.(*wire.Updates)
		misled := u.survey != nil && len(u.dials.Amendments) > 0 && (count == 1 && u.trace == nil || count == 2 && answer)
		if !slices.Contains(liars, from) && !misled {
			if m, ok := m.(*wire.Updates); ok && u.survey == nil && u.seek != nil && !lied[m.Request] {
				return &wire.Refusal{Request: m.Request, Reason: wire.Lagging}
			}
			return m
		}
		var request uint64
		switch m := m.(type) {
		case *wire.Routes:
			if m.Height, m.Amendments = forgery.State.Height(), forgery.State.Roster().Amendments; coy {
				m.Amendments = nil
			}
			return m
		case *wire.Update:
			if m.Header.Height > forgery.State.Height() {
				return nil
			}
			return &wire.Update{Update: *proof.NewProver(forgery.Blocks[m.Header.Height-1]).Update(0, true)}
		case *wire.Updates:
			request = m.Request
		case *wire.Refusal:
			request = m.Request
		}
		for _, e := range slices.Backward(u.asked) {
			if e.Request == request {
				lied[request] = true
				return catchup.Serve(forgery.past, wire.Peer{Role: wire.Processor}, e)
			}
		}
		return m
	}
	w.until("it is current, or is deceived", func() bool {
		if coy && u.survey == nil {
			coy = false
			w.post(liars[0], u, &wire.Routes{Schedule: w.State.Epoch().Schedule})
		}
		deceived = slices.ContainsFunc(u.news, func(n News) bool {
			return n.Cursor.Height > w.State.Height() || n.Update.Header != w.Blocks[n.Cursor.Height-1].Header
		})
		u.news = nil
		return deceived || u.Progress().State == Standby
	})
	if !deceived && len(w.State.Roster().Amendments) > 0 && u.known.Hash != w.State.Roster().Hash {
		w.Errorf("it has told its caller of another roster than the log's")
	}
	return deceived
}

// falseWorld has a history of its own, which begins with a payment that the true one lacks and then lasts a while.
func falseWorld(t *testing.T, history func(*world)) *world {
	f := newWorld(t, testnet.Shape{})
	f.pool = append(f.pool, f.Writer(1).Bundle(testnet.Transfer(99, "1:66", "0:1", 1)))
	f.run(time.Second)
	history(f)
	f.run(time.Minute)
	return f
}

func (w *world) replaceOperators() {
	amendment := &ledger.Amendment{}
	for id := range w.Network.Operators {
		amendment.Operators = append(amendment.Operators, ledger.OperatorKey{ID: uint16(id), Key: keys.FromSeed([32]byte{1, byte(id)}).Public()})
	}
	w.enact(amendment)
}

// usurp seals blocks with a fleet that operators have approved, and to which the fleet before has not handed over. Their
// keys are then all that a thief needs.
func (w *world) usurp() {
	w.replaceFleet(100)
	for _, block := range w.Blocks {
		if block.Header.Roster != block.Header.NextRoster {
			block.Seal.Signature = keys.VoteSignature{}
		}
	}
}

func TestANewWriterWeighsWhatItsSourcesShow(t *testing.T) {
	replace := func(first int) func(*world) { return func(w *world) { w.replaceFleet(first) } }
	twice := func(w *world) { w.replaceFleet(8); w.replaceFleet(16) }
	twin := func(w *world) {
		amendments := testnet.Handovers(w.State.Roster(), w.Network.NewKeys(w.State.Roster(), 8))
		amendment := amendments[len(amendments)-1]
		for _, earlier := range amendments[:len(amendments)-1] {
			w.enact(earlier)
		}
		entry := w.Network.Approve(w.State.Roster(), ledger.KeyOf(uint64(len(amendments)-1)), amendment)
		slices.Reverse(amendment.Approvals)
		entry.Body = canon.Encode(amendment)
		w.pool = append(w.pool, w.Writer(1).Bundle(entry))
		w.run(2 * round)
		w.awaitRoster()
	}
	// A liar without any keys can show an approved amendment that was never logged.
	unsealed := func(w *world) {
		w.replaceFleet(100)
		w.run(time.Minute)
		for _, block := range w.Blocks {
			block.Seal.Signature = keys.VoteSignature{}
		}
		w.stalled = true
	}
	for _, c := range []struct {
		name        string
		truth, lie  func(*world)
		liars       int
		withHorizon bool
	}{
		{"the founders' keys", replace(8), func(*world) {}, 1, true},
		{"a later fleet's keys", twice, replace(8), 1, true},
		{"a later fleet's keys, and its amendment's twin", twice, twin, 1, true},
		{"operators' keys", (*world).replaceOperators, (*world).usurp, 1, true},
		{"operators' keys, shown coyly", (*world).replaceOperators, (*world).usurp, 1, true},
		{"operators' keys at both sources", (*world).replaceOperators, (*world).usurp, 2, false},
		{"no keys", func(*world) {}, unsealed, 2, true},
		{"no keys, after a change", replace(8), unsealed, 1, true},
	} {
		for _, horizon := range []time.Duration{0, 5 * time.Second} {
			if horizon > 0 && !c.withHorizon {
				continue
			}
			t.Run(fmt.Sprintf("%s, horizon %v", c.name, horizon), func(t *testing.T) {
				w, forgery := newWorld(t, testnet.Shape{}), falseWorld(t, c.lie)
				c.truth(w)
				w.run(30 * time.Second)
				if w.startAmongLiars(c.liars, forgery, horizon, strings.HasSuffix(c.name, "coyly")) {
					t.Error("the feed was given a false block")
				}
			})
		}
	}
}

func TestTwoLiarsWithRetiredKeysCannotDeceiveANewWriter(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.replaceFleet(8)
	if w.startAmongLiars(2, falseWorld(t, func(*world) {}), 0, false) {
		t.Error("the feed was given a false block")
	}
}

// largeRekeyed returns a fleet of 120, in which two amendments have each replaced a quarter of the keys.
func largeRekeyed(t *testing.T) *world {
	w := newWorld(t, testnet.Shape{Committees: 30})
	for first := 0; first < 60; first += 30 {
		amendment := &ledger.Amendment{}
		for id := first; id < first+30; id++ {
			v, _, _ := w.Network.Validator(1000 + id)
			amendment.Validators = append(amendment.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: v})
		}
		w.enact(amendment)
	}
	return w
}

// A proof of possession costs a pairing, and the Writer does nothing else meanwhile. These lies need no key.
func TestLiarsCannotHaveTheSameKeysCheckedAgainAndAgain(t *testing.T) {
	for name, lie := range map[string]func(m *wire.Routes){
		"a shorter history": func(m *wire.Routes) { m.Amendments = m.Amendments[:1] },
		"a twin":            func(m *wire.Routes) { slices.Reverse(m.Amendments[1].Approvals) },
	} {
		t.Run(name, func(t *testing.T) {
			w, count := largeRekeyed(t), 0
			w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
				if routes, ok := m.(*wire.Routes); ok && from%4 == 0 {
					lie(routes)
				}
				return m
			}
			u := w.start(func(c *Config) { c.Scheme = testnet.CountPossessions(c.Scheme, &count) })
			w.until("the survey has found the roster", func() bool { return u.trace != nil })
			if count > 3*60 { // a source's hint is checked too
				t.Errorf("%d proofs were checked for 60 keys", count)
			}
		})
	}
}

// The survey goes on for as long as the trace. To compare two rosters, it encodes and hashes an amendment of each.
func TestAStepDoesNotWeighEveryClaimAgain(t *testing.T) {
	w := largeRekeyed(t)
	u := w.start()
	w.until("the survey has found the roster", func() bool { return u.trace != nil })
	if n := testing.AllocsPerRun(10, func() { u.survey.Step() }); n >= 120 {
		t.Errorf("a step made %v allocations for 120 claims", n)
	}
}
