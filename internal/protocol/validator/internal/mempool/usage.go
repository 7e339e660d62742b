package mempool

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// usage is the bytes that one of this committee's slots has logged. One that was lost counts as full.
type usage struct {
	round uint64
	total int
	by    map[ledger.ProcessorID]int
	// open says that the slot had a place for one more processor.
	open bool
}

func (p *Pool) noteUsage(s *env.Summary) {
	p.used = slices.DeleteFunc(p.used, func(u usage) bool { return u.round+p.env.Params.Window <= p.env.Round() })
	for i := range s.Block.Slots {
		slot := &s.Block.Slots[i]
		if int(slot.Committee) != p.seat.Committee {
			continue
		}
		u := usage{round: slot.Round, by: map[ledger.ProcessorID]int{}, open: slot.HasBatch() && fullOfFirstTurns(slot) == nil}
		if !slot.HasBatch() {
			u.total = LeastRoom
		}
		for j, b := range slot.Bundles() {
			if slot.Results[j].Skip == ledger.NotSkipped {
				u.total += b.Size()
				u.by[b.ID.Processor] += b.Size()
			}
		}
		p.used = append(p.used, u)
	}
}

// Spare returns how many bytes the other processors have left of the least room, in each of this committee's slots for a window.
// No honest leader has given the processor a smaller share.
func (p *Pool) Spare(processor ledger.ProcessorID) int {
	room, _ := p.limits(LeastRoom)
	others := 0
	for _, u := range p.used {
		others = max(others, u.total-u.by[processor])
	}
	return max(room-largestBundle-others, 0)
}

// passedOver reports whether this committee's last batches have had none of a processor's bundles, although they had a place for one.
// That proves nothing, since the processor may have sent none. It only makes the writer's own copy of an alarm not worth waiting for.
func (p *Pool) passedOver(processor ledger.ProcessorID) bool {
	const turns = 2
	served := func(u usage) bool { return u.by[processor] > 0 }
	open := 0
	for _, u := range slices.Backward(p.used) {
		if served(u) {
			break
		}
		if u.open {
			open++
		}
	}
	return open >= turns
}
