package validator

import (
	"github.com/tidewater-ledger/tidewater/ledger"
	"time"

	"github.com/tidewater-ledger/tidewater/proof"
)

// A batch that takes too long to reach the committee, whole or in shards, is fenced. Its bundles then make
// the next batch larger still, so without this file a backlog could sustain itself for ever.
//
// A leader therefore sizes its batches by how long the last ones took. But members must be able to tell a
// full batch from one that leaves a bundle out, and they cannot see that estimate. So a leader may go by it
// only for a while after a fence, which all can see in the log. After that, it owes a whole batch again.

const (
	// leastRoom is what every leader must be able to send whole. Only larger batches are cut into shards.
	leastRoom = 256 << 10
	// relief is for how many rounds a fence excuses the least batches, and over how many more it wears off.
	relief = 16
)

type room struct {
	estimate int   // of what can be certified within the grace
	strain   []int // by committee: the rounds until its last fence has worn off
}

// owed returns the room that this committee's leader must offer, as it will stand some rounds from now.
func (v *Validator) owed(ahead int) int {
	most := int(v.params.BatchBytes)
	strain := min(max(v.room.strain[v.grid.self.row]-ahead, 0), relief)
	return most - max(most-leastRoom, 0)*strain/relief
}

// justFenced reports whether this committee's last sealed slot was fenced.
func (v *Validator) justFenced() bool {
	return v.room.strain[v.grid.self.row] == 2*relief+int(v.params.Window)
}

// batchRoom returns how many bytes this leader puts in a batch. Members judge the batch when it is sealed,
// which may be a window later.
func (v *Validator) batchRoom() int {
	return min(max(v.room.estimate, v.owed(int(v.params.Window))), int(v.params.BatchBytes))
}

// settleRoom learns from a block, while the spread still has its rounds. Members keep an estimate too,
// since one of them is the next leader.
func (v *Validator) settleRoom(block *proof.Block) {
	for i := range block.Slots {
		s := &block.Slots[i]
		if !ledger.OnTurn(int(s.Committee), s.Round) {
			continue
		}
		if strain := &v.room.strain[s.Committee]; s.Fenced() {
			*strain = 2*relief + int(v.params.Window)
		} else {
			*strain = max(*strain-1, 0)
		}
		if v.grid.sits(v.Self, int(s.Committee)) {
			v.estimateRoom(s)
		}
	}
}

func (v *Validator) estimateRoom(s *proof.Filled) {
	r, estimate := v.spread.round(s.Round), &v.room.estimate
	slot := &r.slots[s.Committee]
	if len(slot.offers) == 0 || slot.offers[0].Batch == nil {
		return
	}
	size := slot.offers[0].Batch.Size()
	if s.Fenced() && size > leastRoom {
		*estimate = min(*estimate, size*2/3, 2*leastRoom)
	}
	if s.Fenced() || slot.certificate == nil || r.due.IsZero() {
		return
	}
	took := max(slot.certifiedAt.Sub(r.due)+v.lane.lead, v.Timing.Grace/2)
	if fits := int(time.Duration(size) * v.Timing.Grace / took); fits >= size {
		*estimate = max(*estimate, fits)
	} else if size > leastRoom {
		*estimate = min(*estimate, fits)
	}
}
