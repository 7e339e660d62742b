package validator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Each pair that speaks costs a handshake.
func TestALargeFleetResumesThroughNeighbours(t *testing.T) {
	for clerksLie, limit := range map[bool]time.Duration{false: 3 * time.Second, true: 5 * time.Second} {
		r := newRig(t, riggedNetwork(testnet.Shape{Committees: 12, Size: 7}))
		near := func(a, b ledger.ValidatorID) bool {
			var seats []int
			for _, c := range r.plan.Committees {
				i, j := slices.Index(c.Members, a), slices.Index(c.Members, b)
				if i >= 0 || j >= 0 {
					seats = append(seats, max(i, j))
				}
			}
			return len(seats) == 1 || seats[0] == seats[1]
		}
		strangers, before := 0, r.height()
		r.lie = func(from, to ledger.ValidatorID, m wire.Message) wire.Message {
			if hello, ok := m.(*wire.Hello); ok && hello.Poll && !near(from, to) {
				strangers++
			}
			if _, isRoll := m.(*wire.Roll); isRoll && clerksLie {
				return nil
			}
			return m
		}
		for _, id := range r.network.Roster.Fleet {
			r.members[id].liar = id != 0 // so that lie sees what it sends
			r.start(id)
		}
		if took, _ := r.until(time.Minute, func() bool { return r.height() > before }); took > limit || (strangers > 0) != clerksLie {
			t.Errorf("with lying clerks: %t; the log went on after %v, and %d polls of strangers", clerksLie, took, strangers)
		}
	}
}
