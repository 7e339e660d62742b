package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// report has each leader say that a booked slot is ordered, so long after it is due.
func (u *user) report(after func(leader ledger.ValidatorID) time.Duration) {
	w := u.world
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if b, is := m.(*wire.Booking); is && b.Booked {
			at := w.State.Epoch().Due(w.State.Params(), b.Round).Add(after(from))
			w.mail = append(w.mail, letter{at, from, u, &wire.Ordered{Round: b.Round}})
		}
		return m
	}
}

func TestABundleLeavesASlotThatALaterOneOvertakes(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		first, others time.Duration
		resent        bool
	}{
		"one is never ordered": {never, 4 * tick, true},
		"all are prompt":       {4 * tick, 4 * tick, false},
		"all are slow":         {3 * round, 3 * round, false},
		"none says":            {never, never, false},
	} {
		w, u := writing(t, 4)
		failing := w.leader(w.State.Params().CommitteeAt(w.dueRound()+2, 0))
		u.report(func(leader ledger.ValidatorID) time.Duration {
			if leader == failing {
				return c.first
			}
			return c.others
		})
		var all [][]Result
		w.stalled = true
		for key := range uint64(16) {
			all = append(all, u.submit(payments(key*ledger.MaxEntries, ledger.MaxEntries)...))
			w.run(round / 3)
		}
		if resent := u.events["bundle_ignored"] > 0; resent != c.resent {
			t.Errorf("when %s, the events before the next seal are %v", name, u.events)
		}
		w.stalled = false
		w.await(all...)
	}
}

func TestAFrozenLeaderOfTheNextEpochGetsNoBundle(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 8, Size: 7, EpochRounds: 60})
	u := w.start()
	u.reach(Writing)
	w.until("the next plan is drawn", func() bool { return w.State.Epoch().Next != nil })
	at := w.State.Epoch()
	leading := u.routes.Leaders()[:8]
	i := slices.IndexFunc(at.Next.Committees, func(c proof.Committee) bool { return !slices.Contains(leading, c.Leader(0)) })
	frozen, greeted := at.Next.Committees[i].Leader(0), 0
	w.dead, u.sent = append(w.dead, frozen), nil
	w.spare = map[ledger.ValidatorID]uint32{}
	for _, c := range at.Next.Committees {
		if c.Leader(0) != frozen {
			w.spare[c.Leader(0)] = 1
		}
	}
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if b, is := m.(*wire.Booking); is && b.Round == 0 && b.Share == 1 {
			greeted++
			return &wire.Credit{Bytes: 1 << 20}
		}
		return m
	}
	w.tick()
	for key := uint64(0); w.State.Epoch().Round < at.Next.FirstRound+4; key++ {
		u.submit(payments(key*4*ledger.MaxEntries, 4*ledger.MaxEntries)...)
		w.run(round)
	}
	for _, e := range u.sent {
		if e.To == wire.ToValidator(frozen) && len(wire.Bundles(e.Message)) > 0 {
			t.Fatal("it was sent one")
		}
	}
	if greeted != 7 {
		t.Errorf("%d greetings were answered", greeted)
	}
}
