package node

import (
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// presence tells from sealed blocks alone who has lately voted, so any one validator can show the whole fleet's margin.
//
// A seal stops at a quorum, so it leaves out the slow. A committee's leader reports them too, in each batch, and one whose clock keeps it
// from voting on headers stays out of those reports. A reserve that is too
// slow for every seal is taken for absent: the margin is then too low, and never too high, unless a leader reports the dead.
type presence struct {
	mu     sync.Mutex
	voted  map[ledger.ValidatorID]int64 // when each last did, by the log's clock
	since  int64                        // from when on no block is left out
	last   proof.Mark
	now    int64
	noted  time.Time // when the last block came, by this machine's clock
	roster *ledger.Roster
}

// lately is at least four times the longest pause between the reports of an idle committee.
func lately(p ledger.Params) int64 {
	return int64(max(30*time.Second, 8*time.Duration(p.Window)*p.Round))
}

// note takes the next block, and the roster after it.
func (p *presence) note(b *proof.Block, roster *ledger.Roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := &b.Header
	if p.voted == nil || h.Height != p.last.Height+1 || h.Time-p.now > lately(roster.Genesis.Params) {
		p.voted, p.since = map[ledger.ValidatorID]int64{}, h.Time
	}
	p.last, p.now, p.noted, p.roster = h.Mark(), h.Time, time.Now(), roster
	if sealers := roster.Former(h.Roster); sealers != nil {
		for seat, id := range sealers.Fleet {
			if b.Seal.Signers.Has(seat) || b.Endorsement != nil && b.Endorsement.Signers.Has(seat) {
				p.voted[id] = h.Time
			}
		}
	}
	for i := range b.Slots {
		slot := &b.Slots[i]
		for seat, id := range slot.Members {
			if slot.Batch != nil && (slot.Batch.Attendance.Prompt|slot.Batch.Attendance.Late)>>seat&1 != 0 {
				p.voted[id] = h.Time
			}
		}
	}
}

// absent returns those of the fleet who have not voted lately, and how many more it could lose. That is not known at first, or
// once no block has come for a while: a validator that is cut off would go on showing the fleet as it was.
func (p *presence) absent() (ids []ledger.ValidatorID, margin int, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.roster == nil || time.Since(p.noted) > time.Duration(lately(p.roster.Genesis.Params)/3) {
		return nil, 0, false
	}
	from := p.now - lately(p.roster.Genesis.Params)
	for _, id := range p.roster.Fleet {
		if p.voted[id] <= from {
			ids = append(ids, id)
		}
	}
	return ids, len(p.roster.Fleet) - len(ids) - proof.FleetOf(p.roster).Quorum(), len(ids) == 0 || p.since <= from
}

// collect gives NaN for what is not known, as by a validator that is not voting, and so may be replaying the past.
func (p *presence) collect(gauge sample, voting bool) {
	ids, margin, known := p.absent()
	spare, count := float64(margin), float64(len(ids))
	if !known || !voting {
		ids, spare, count = nil, math.NaN(), math.NaN()
	}
	gauge("fleet_margin", "How many more validators the fleet could lose and still seal, by who has lately voted.", spare)
	gauge("fleet_absent", "The validators that have not.", count)
	for _, id := range ids {
		gauge("validator_absent", "1 for each of those.", 1, "validator", strconv.Itoa(int(id)))
	}
}
