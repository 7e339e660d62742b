package validator

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// commit is the one way by which a block enters the log, whether it was voted on here or fetched.
func (v *Validator) commit(done chain.Committed) {
	block, before := done.Block, v.seal
	v.rejoinAfter(block, before)
	v.out.Committed = append(v.out.Committed, done)
	v.out.Timelines = append(v.out.Timelines, v.timeline(block.Slots[0].Round))

	v.judgeSeal(block, before)
	v.judgeLane(block)
	v.settlePool(block)
	v.settleRoom(block)
	v.settleStagger(block)
	v.settleWatch(block)
	v.settleHails(&block.Header)
	if done.Epoch.Plan.Epoch != block.Header.Epoch {
		v.beginEpoch()
	} else {
		v.advance(block)
	}
	v.beginHeight()
	if block.Header.Proposer != done.Epoch.SealLeader { // the new epoch has another
		v.conduct.strikes.score = 0
	}
	if before.replica.Leader(0) != done.Epoch.SealLeader {
		v.announceNeighbours()
	}
	v.wake(v.now)
}

func (v *Validator) timeline(first uint64) Timeline {
	r, s := v.spread.round(first), v.seal
	t := Timeline{Due: r.due, Spread: r.lastBatch, Drafted: s.draftAt, Accepted: s.acceptedAt, Prepared: s.preparedAt}
	for i := range r.slots {
		t.Certified = latest(t.Certified, r.slots[i].certifiedAt)
	}
	return t
}

// advance moves the window past a block, within an epoch. The seal overrides whatever the committee
// had decided, or was about to, for those rounds.
func (v *Validator) advance(block *proof.Block) {
	sealed := block.Header.Round
	v.spread.countFences(block)
	v.spread.settle(sealed)
	v.fallDue(sealed, v.now.Add(-v.params.Round))
	v.clock.seen = max(v.clock.seen, sealed)
	if v.lane != nil {
		v.lane.replica.Advance(sealed)
	}
	v.warmUp()
}

// beginEpoch takes up this validator's place in a new plan. Slots of the old one that were not sealed
// are void, and their bundles go to the buckets' new owners.
func (v *Validator) beginEpoch() {
	old, neglected := v.lane, v.neglected()
	led := old != nil && old.leader() == v.Self
	epoch := v.state.Epoch()
	v.grid = newGrid(epoch.Plan, epoch.Next.Committees, len(v.state.Roster().Validators), v.Self)
	v.spread, v.lane = v.newSpread(), nil
	if v.grid.self.seated {
		v.lane = v.newLane()
		v.lane.replica.Voting = v.mayOrder()
		// An epoch may be too short to show up a censor, so a leader that stays keeps its record.
		if old != nil && old.leader() == v.lane.leader() {
			v.lane.watch, v.lane.neglect, v.lane.lead = old.watch, neglected, old.lead
		}
	}
	v.conduct.beginEpoch(&v.grid)
	v.restartClock()
	v.handOverPool(led, v.grid.working == len(v.grid.rows))
	v.announceNeighbours()
}

// beginHeight opens the next seal, with whatever the journal had kept for it from before a restart.
func (v *Validator) beginHeight() {
	v.seal, v.early.stale, v.sync.hintAt = v.newSealer(), true, time.Time{}
	for _, record := range v.rejoin.recovered.Records {
		switch r := record.(type) {
		case *wal.Batch:
			if r.Batch.Epoch == v.plan().Epoch && r.Batch.Round > v.sealedRound() {
				v.spread.batches[r.Digest] = r.Batch
			}
		case *wal.Candidate:
			if r.Header.Height == v.seal.height {
				v.seal.add(&r.Candidate).saved = true
			}
		}
	}
}
