package spread

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// In a fleet that is merely busy every batch is late, and copies would make it later still. So a validator asks the later and
// the less, the larger batches are, and the more of what it has lately asked for has turned out to be spare.

const (
	// smallBatch is the size up to which a spare copy costs less than a second wait.
	smallBatch = 128 << 10
	// freeWaste is how many spare bytes slow nothing down, and wasteRate how many are forgiven in a second.
	freeWaste, wasteRate = 1 << 20, 512 << 10
	// byteTime is the wait for each byte beyond either.
	byteTime = 250 * time.Nanosecond
	// doubtFading is how many times as long as a false alarm's wait it takes to forget that.
	doubtFading = 20
)

type restraint struct {
	expected []expectation // oldest first
	size     int           // of the usual batch
	// waste is the spare bytes that it has caused, and doubt the wait that false alarms have added, as of fadedAt.
	waste   int
	doubt   time.Duration
	fadedAt time.Time
}

// expectation is a copy that may be on its way. Each counts once, so a liar cannot add to the waste at will.
type expectation struct {
	from      ledger.ValidatorID
	committee uint16
	round     uint64
}

func (r *restraint) noteSize(size int) { r.size += (min(size, 2*r.size+smallBatch) - r.size) / 8 }

// expect notes that a slot's batch has been asked for, and who may send it.
func (r *restraint) expect(e *env.Env, slot proof.Statement, senders ...ledger.ValidatorID) {
	r.expected = slices.DeleteFunc(r.expected, func(x expectation) bool { return x.round+e.Params.Window < e.Round() })
	for _, id := range senders {
		if x := (expectation{id, slot.Committee, slot.Sequence}); !slices.Contains(r.expected, x) {
			r.expected = append(r.expected, x)
		}
	}
}

// onBatch takes in a copy of a batch. Alarm means that its sender is the usual source, and had been taken for silent.
func (r *restraint) onBatch(e *env.Env, from ledger.ValidatorID, m *wire.Proposal, spare, alarm bool) {
	i := slices.Index(r.expected, expectation{from, m.Committee, m.Sequence})
	if i < 0 {
		return
	}
	r.expected = slices.Delete(r.expected, i, i+1)
	if r.fade(e); spare {
		r.waste += min(m.Size(), 2*r.size)
	}
	if alarm {
		r.doubt = min(r.doubt+e.Timing.Fetch/2, e.Timing.Grace)
	}
}

func (r *restraint) fade(e *env.Env) {
	elapsed := min(e.Now.Sub(r.fadedAt), time.Minute)
	r.waste, r.doubt, r.fadedAt = max(r.waste-int(elapsed.Seconds()*wasteRate), 0), max(r.doubt-elapsed/doubtFading, 0), e.Now
}

// rest returns how much longer than usual a source has to send a batch.
func (r *restraint) rest(e *env.Env) time.Duration {
	r.fade(e)
	return min(time.Duration(max(r.size-smallBatch, 0)+max(r.waste-freeWaste, 0)/4)*byteTime, e.Timing.Seal)
}

// delay returns how long to wait before the first question for a batch.
func (r *restraint) delay(e *env.Env) time.Duration { return r.rest(e) + r.doubt }

// affordsCopy reports whether to ask two at once, at some try.
func (r *restraint) affordsCopy(e *env.Env, try int) bool {
	return r.rest(e) == 0 && (try > 1 || r.doubt < e.Timing.Fetch)
}
