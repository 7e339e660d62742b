// Package reads answers look-ups, and requests for receipts, balances and profiles.
//
// Its invariants are these:
//
//   - Balances are read from a mirror that stands at the head's height.
//   - Each answer is at or after the head, which is at or after everything that the Writer has reported.
//   - None rests on a validator's word: a receipt is verified, and profiles are checked against the mirror's hashes.
//     A seal with a retired key in it is not enough for a receipt.
//   - "Not found" is said only once a nonce that is younger than the question has been sealed. So is a balance, unless
//     the head is near the present.
package reads

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/pending"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Max bounds the reads that are under way. One more is refused with ErrOverloaded.
const Max = 4096

// Parts is what reads are answered from.
type Parts struct {
	Head    *follow.Head
	Nonces  *follow.Nonces
	Present *follow.Present
	Sources *follow.Sources
	Fetcher *follow.Fetcher
	Keys    *pending.Keys
	Pending *pending.Set
}

// Reads is the questions that have no reply yet. A read keeps trying until it is cancelled.
type Reads struct {
	env    *env.Env
	parts  Parts
	mirror *mirror

	open []*read
	// archives have lately given receipts from blocks that others had pruned.
	archives []ledger.ValidatorID
	windows  *windows
	pages    pageCache
	// nextList is the time before which no holds are listed.
	nextList time.Time

	recalls  map[*pending.Recall]*recall // that have not ended
	unserved []*recall                   // by any review yet
	reviews  []*review
	returns  returnList
	ends     returnList
}

// read is one question. Its step is called at every Step.
type read struct {
	request uint64
	step    func() (reply env.Reply, done bool)
	asking  *follow.Request // nil if it never asks a validator
	search  *follow.Search  // nil unless it needs one
	review  *follow.Review  // likewise
}

// New returns Reads with none under way.
func New(e *env.Env, parts Parts) *Reads {
	return &Reads{
		env: e, parts: parts, mirror: newMirror(e, parts.Head, parts.Sources, parts.Fetcher),
		recalls: map[*pending.Recall]*recall{}, windows: newWindows(),
	}
}

func (rs *Reads) begin(r *read) {
	if len(rs.open) >= Max {
		rs.refuse(r.request, env.ErrOverloaded)
		return
	}
	rs.open = append(rs.open, r)
}

func (rs *Reads) refuse(request uint64, err error) {
	rs.env.Out.Replies = append(rs.env.Out.Replies, env.Reply{Request: request, Err: err})
}

// Cancel forgets a read.
func (rs *Reads) Cancel(request uint64) {
	rs.open = slices.DeleteFunc(rs.open, func(r *read) bool {
		if r.request == request && r.asking != nil {
			r.asking.End()
		}
		return r.request == request
	})
}

// Step fetches what the mirror lacks, and replies to the reads that can be answered.
func (rs *Reads) Step() {
	rs.mirror.step()
	rs.stepReviews()
	rs.open = slices.DeleteFunc(rs.open, func(r *read) bool {
		reply, done := r.step()
		if done {
			reply.Request = r.request
			rs.env.Out.Replies = append(rs.env.Out.Replies, reply)
		}
		return done
	})
}

// Requests yields the reads' requests to validators.
func (rs *Reads) Requests(yield func(*follow.Request) bool) {
	for _, r := range rs.open {
		if r.asking != nil && !yield(r.asking) {
			return
		}
		if r.review != nil {
			for request := range r.review.Requests {
				if !yield(request) {
					return
				}
			}
		}
		if r.search != nil {
			for request := range r.search.Requests {
				if !yield(request) {
					return
				}
			}
		}
	}
	for _, v := range rs.reviews {
		for request := range v.Requests {
			if !yield(request) {
				return
			}
		}
	}
	for _, list := range [...]*returnList{&rs.returns, &rs.ends} {
		for request := range list.requests {
			if !yield(request) {
				return
			}
		}
	}
	rs.mirror.requests(yield)
}

// Lookup asks what became of a key.
func (rs *Reads) Lookup(request uint64, key ledger.Key) {
	var ticket follow.Ticket
	var searched uint64
	p := &rs.parts
	step := func() (env.Reply, bool) {
		if !p.Keys.Ready() || searched == p.Head.Cursor().Height {
			return env.Reply{}, false
		}
		record, found := p.Keys.Find(key)
		isPending := p.Pending.Has(key)
		switch {
		case found && record.Forgotten() && (!isPending || p.Pending.HasSentNothing()): // a retry only waits to be told so
			return env.Reply{Err: env.ErrForgotten}, true
		case found && !record.Forgotten():
			return env.Reply{Result: record.Result(record.Contents), Entry: record.Entry(rs.env.Config.Processor)}, true
		case !p.Keys.Ready(): // the index has just failed
			return env.Reply{}, false
		case isPending:
			return env.Reply{Result: env.Result{Key: key, Status: env.Pending}}, true
		case ticket == 0: // even the holder of the generation may have been deposed
			ticket = p.Nonces.Take()
		}
		searched = p.Head.Cursor().Height
		return env.Reply{Err: env.ErrNotFound}, p.Nonces.Reached(ticket)
	}
	rs.begin(&read{request: request, step: step})
}
