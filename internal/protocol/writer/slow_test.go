package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/send"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// slowWorld returns a fleet with the default window, which slowDown can then make ten times as slow.
func slowWorld(t *testing.T) *world {
	return newWorld(t, testnet.Shape{Committees: 4, Size: 7, EpochRounds: 1000, Edit: func(g *ledger.Genesis) { g.Params.Window = 48 }})
}

func (w *world) slowDown() {
	w.drag = tick * 9 / 10
	tuning := epoch.Tuned(w.State.Params(), w.State.Roster().Protocol)
	tenth := uint64(tuning.Span/w.State.Params().Round)/10 + tuning.Spare
	w.until("the flight has shrunk", func() bool { return uint64(w.State.Epoch().Flight) <= tenth })
	w.run(20 * round)
}

// Each validator that is asked reads the whole block. If slow answers made for more questions, they would take the time that seals need.
func TestASlowFleetIsNotAskedTheSameThingTwice(t *testing.T) {
	w := slowWorld(t)
	u := w.start()
	position := u.commit(pay(1, 1))[0].Position
	w.slowDown()
	for id := range ledger.ValidatorID(len(w.State.Roster().Validators)) {
		w.delay[id] = 5 * u.env.Unit
	}
	u.sent = nil
	request := u.request()
	u.Receipt(request, position)
	if r := u.reply(request); r.Err != nil {
		t.Fatal(r.Err)
	}
	asked := 0
	for _, e := range u.sent {
		if _, asks := e.Message.(*wire.GetReceipt); asks {
			asked++
		}
	}
	if asked != 1 {
		t.Errorf("%d validators were asked for one receipt", asked)
	}
}

func TestABusyRivalKeepsItsTurnForAWhileInASlowFleet(t *testing.T) {
	for name, c := range map[string]struct {
		slow    bool
		entries int
		turn    uint64
	}{
		"busy":             {true, 2000, send.LongestTenure},
		"with little work": {true, 1, send.Tenure + 1},
		"in a quick fleet": {false, 2000, send.Tenure},
	} {
		t.Run(name, func(t *testing.T) {
			w := slowWorld(t)
			u := w.start()
			if u.reach(Standby); c.slow {
				w.slowDown()
			}
			rival := w.Writer(0)
			swapped := w.State.Height()
			w.run(10 * time.Millisecond)
			u.submitted()
			u.submit(pay(1, 1))
			key := uint64(100)
			w.until("it sends its swap", func() bool {
				if len(w.pool) == 0 && (!c.slow || w.State.Height() >= swapped+send.Tenure) { // its bundles wait behind the void ones
					w.pool, key = append(w.pool, rival.Bundle(payments(key, c.entries)...)), key+uint64(c.entries)
				}
				return len(u.submitted()) > 0
			})
			if turn := w.State.Height() - swapped; turn < c.turn || turn > c.turn+1 {
				t.Errorf("the rival had %d seals, and not %d", turn, c.turn)
			}
		})
	}
}

// Every validator needs three seconds for its first update, as on a crowded core. One that is dropped sooner has worked for nothing.
func TestSourcesThatAreAllSlowAreGivenTheTimeThatTheyNeed(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 7})
	w.run(5 * round)
	u := w.start()
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if _, isUpdate := m.(*wire.Update); !isUpdate {
			return m
		}
		w.mail = append(w.mail, letter{w.now.Add(3 * time.Second), from, u, m})
		return nil
	}
	w.run(15 * time.Second)
	if u.Progress().Height == 0 {
		t.Errorf("the Writer has no block, and has dropped %d sources", u.events["source_dropped"])
	}

	w.tamper = nil
	u.commit(pay(1, 1))
	w.run(5 * time.Second)
	silent := u.sources.IDs()
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if slices.Contains(silent, from) {
			return nil
		}
		return m
	}
	results := u.submit(pay(2, 1))
	if took := w.until("it is logged", func() bool { return results[0].Status == Committed }); took > 8*u.env.Unit {
		t.Errorf("once the fleet is quick again, silent sources cost %v", took)
	}
}
