package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A healthy wait is a little over a round.
func TestTwoSourcesThatFailTogetherCostLittle(t *testing.T) {
	faults := map[string]func(w *world, u *user, from ledger.ValidatorID, m *wire.Update) wire.Message{
		"they freeze": func(*world, *user, ledger.ValidatorID, *wire.Update) wire.Message { return nil },
		"they say that they have the block": func(w *world, _ *user, _ ledger.ValidatorID, m *wire.Update) wire.Message {
			return &wire.Routes{Height: m.Header.Height, Schedule: w.State.Epoch().Schedule}
		},
		"they are later with each block": func(w *world, u *user, from ledger.ValidatorID, m *wire.Update) wire.Message {
			w.delay[from] += round / 8
			w.mail = append(w.mail, letter{w.now.Add(w.delay[from]), from, u, m})
			return nil
		},
	}
	for name, fault := range faults {
		w := newWorld(t, testnet.Shape{Committees: 4, Size: 7})
		u := w.startNarrow(func(m wire.Message) time.Duration { // so that the second copy of each update is seen to arrive
			if _, is := m.(*wire.Update); is {
				return round / 5
			}
			return 0
		})
		u.trickle(6 * time.Second)
		failed, carry := u.sources.IDs(), w.tamper
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			if update, is := m.(*wire.Update); is && slices.Contains(failed, from) {
				if m = fault(w, u, from, update); m == nil {
					return nil
				}
			}
			return carry(from, m)
		}
		longest := u.trickle(6 * time.Second)
		if t.Logf("%s: %v", name, longest); longest > 3*round {
			t.Errorf("when %s, a transfer waits for %v", name, longest)
		}
	}
}

func TestRescuersThatFailTooAreReplacedByConnectedOnes(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 7})
	u := w.start()
	u.trickle(6 * time.Second)
	connected, frozen := u.neighbours.all, slices.Concat(u.sources.IDs(), u.sources.Spares()[:2])
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if _, books := m.(*wire.Booking); !books && (slices.Contains(frozen, from) || !slices.Contains(connected, from)) {
			return nil
		}
		return m
	}
	if longest := u.trickle(2 * time.Second); longest > 3*round+pause {
		t.Errorf("a transfer waits for %v", longest)
	}
}

func TestASlowFleetSendsFewMoreCopiesOfEachUpdate(t *testing.T) {
	for _, stall := range []time.Duration{2 * round, 4 * round} {
		w := newWorld(t, testnet.Shape{Committees: 4, Size: 7})
		u, copies := w.start(), 0
		u.reach(Writing)
		w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
			if _, is := m.(*wire.Update); is {
				copies++
			}
			return m
		}
		first := w.State.Height()
		for key := range uint64(100) {
			u.submit(pay(key, 1))
			w.stalled = true
			w.run(stall)
			w.stalled = false
			w.run(pause + tick*time.Duration(key%7))
		}
		each := float64(copies) / float64(w.State.Height()-first)
		if t.Logf("%v: %.2f", stall, each); each > 2.5 {
			t.Errorf("with stalls of %v, each update was sent %.2f times", stall, each)
		}
	}
}

func TestAWriterThatIsBehindChecksOneSealForManyBlocks(t *testing.T) {
	for _, forged := range []bool{false, true} {
		w := newWorld(t, testnet.Shape{})
		u := w.start()
		u.reach(Writing)
		results := u.submit(pay(1, 1))
		w.until("it has been booked", func() bool { return len(w.booked) > 0 })
		liar := u.sources.IDs()[0]
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			if update, is := m.(*wire.Update); is && forged && from == liar && len(update.Slots) > 0 {
				update.Endorsement.Signature[5]++
			}
			return m
		}
		u.verifies, u.verified, u.fatal = 0, nil, ErrBroken // so it takes no Step
		w.run(30 * round)
		u.fatal = nil
		w.await(results)
		if !forged && u.verifies != 1 || u.follows(liar) == forged || len(u.verified) < 29 {
			t.Errorf("%d blocks took %d checks; forged is %v, and followed %v", len(u.verified), u.verifies, forged, u.follows(liar))
		}
		for _, update := range u.verified {
			if err := update.Verify(w.Network.Scheme, w.State.Roster()); err != nil {
				t.Errorf("height %d: %v", update.Header.Height, err)
			}
		}
	}
}
