package follow

import (
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Review reads the processor's blocks again, from the head backwards. It can go on while the head is restarted.
type Review struct{ walk }

// NewReview begins a Review. The head must be current.
func (f *Fetcher) NewReview() *Review { return f.NewReviewFrom(f.peers.head.cursor.Mark()) }

// NewReviewFrom begins a Review at a header that is known to be the log's.
func (f *Fetcher) NewReviewFrom(top proof.Mark) *Review {
	return &Review{walk{env: f.env, head: f.peers.head, fetcher: f, at: top}}
}

// Step gives visit the next blocks, if they have come. None is at the floor or below it. The floor must be below Height.
func (r *Review) Step(floor uint64, visit func(*proof.Update)) {
	r.step(floor, func(u *proof.Update, _ uint64) { visit(u) })
}

// Height returns that of the highest block that has not been visited.
func (r *Review) Height() uint64 { return r.at.Height }

// Mark returns that block's.
func (r *Review) Mark() proof.Mark { return r.at }

// Position returns the position after which every entry has been visited.
func (r *Review) Position() uint64 { return r.at.Position }

// Unstick has a Review that is stuck go on from where it is, with a single block, since a longer span may begin among pruned ones.
// It returns why it was stuck, unless that may be all.
func (r *Review) Unstick() error {
	if !r.Stuck() {
		return nil
	}
	err := r.fetcher.Failure(r.fetch.gone)
	if errors.Is(err, env.ErrGone) && r.length != 1 {
		err = nil
	}
	r.fetch, r.server, r.length = nil, nil, 1
	r.env.WakeAfter(time.Millisecond)
	return err
}
