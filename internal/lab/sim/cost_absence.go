package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file is what it costs a validator to come back, on machines whose Absences is set.

// These stand for the bounds of packages node and mesh.
const (
	// turnOfReading is the half of the loop's longest turn that is left when checks take the other.
	turnOfReading = 10 * ms
	// socketBytes is what two kernels hold for a process that does not read. Beyond that, messages wait in their
	// sender's queue, which drops them at staleAge.
	socketBytes, staleAge = 1 << 20, 5 * time.Second
)

func (p *packet) priceOfReading() time.Duration {
	return priceOfMessage + perKiB(priceOfKiBReceived, p.bytes)
}

// thaw leaves in a frozen task's inbox what its connections would have kept, in the order of a fair queue.
func (t *task) thaw() {
	type sender struct {
		bytes int
		spent time.Duration
	}
	long := len(t.inbox) > 0 && t.now-t.inbox[0].arrives > 3*time.Second // as package mesh has it
	senders, turns := map[*task]sender{}, map[*packet]time.Duration{}
	t.inbox = slices.DeleteFunc(t.inbox, func(p *packet) bool {
		s := senders[p.from]
		if p.handshake {
			t.spend(&t.thread, t.hardware.Handshake, t.resume)
			return true
		}
		if long && wire.Perishable(p.message) || s.bytes > socketBytes && t.now-p.arrives > staleAge {
			return true
		}
		senders[p.from], turns[p] = sender{s.bytes + p.bytes, s.spent + p.priceOfReading()}, s.spent
		return false
	})
	slices.SortStableFunc(t.inbox, func(a, b *packet) int { return cmp.Compare(turns[a], turns[b]) })
}

// bringBack is restore for a fault's victims. A process that starts must first lay out its balances.
func (f *Fleet) bringBack(ids []ledger.ValidatorID) {
	lives := map[ledger.ValidatorID]int{}
	for _, id := range ids {
		v := f.validators[id]
		if lives[id] = v.life; v.tenant == nil && v.hardware.Absences {
			v.spend(&v.thread, priceOfStart, func() {})
		}
	}
	f.restoreWhenReady(ids, lives)
}

// restoreWhenReady polls, since a process may come up only while all computers stand still.
func (f *Fleet) restoreWhenReady(ids []ledger.ValidatorID, lives map[ledger.ValidatorID]int) {
	var ready, starting []ledger.ValidatorID
	for _, id := range ids {
		switch v := f.validators[id]; {
		case v.life != lives[id]: // it has been killed again
		case v.tenant == nil && len(v.thread.jobs) > 0:
			starting = append(starting, id)
		default:
			ready = append(ready, id)
		}
	}
	if len(ready) > 0 {
		f.restore(ready)
		f.probeSoon()
	}
	if len(starting) > 0 {
		f.after(resetDelay, func() { f.restoreWhenReady(starting, lives) })
	}
}

// measureSpare returns a function for catchup.Config.Spare: half of the cores that have lately been idle, within bounds.
func (c *computer) measureSpare() func(time.Time) float64 {
	const least, most, reviewEvery = 1.0 / 8, 3.0 / 4, 250 * ms
	at, worked, spare := c.now, c.worked, least
	return func(time.Time) float64 {
		if c.now-at >= reviewEvery {
			idle := float64(c.hardware.Cores) - float64(c.worked-worked)/float64(c.now-at)
			at, worked, spare = c.now, c.worked, min(max(idle/2, least), most)
		}
		return spare
	}
}
