package follow

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Revoked is the log's list of the users whom the processor has revoked. It grows with the blocks that are read, and is fetched when
// a tip tells of more, as after blocks were skipped. Each user that it learns is reported in Effects.Revoked.
type Revoked struct {
	fetcher *Fetcher

	users   ledger.Users
	digests []ledger.RevocationDigest // by count, from zero
	fetch   *Fetch
	asked   ledger.RevocationDigest // by that fetch
}

// NewRevoked returns an empty list.
func NewRevoked(f *Fetcher) *Revoked {
	return &Revoked{fetcher: f, digests: []ledger.RevocationDigest{{}}}
}

// Users returns the list, as far as it is known.
func (r *Revoked) Users() ledger.Users { return r.users }

// Covers reports whether every user that a tip tells of has been reported.
func (r *Revoked) Covers(tip *ledger.Tip) bool {
	count := int(tip.Revocations.Count)
	return count < len(r.digests) && r.digests[count] == tip.Revocations
}

// OnBlock takes the users whom a block's entries revoke, and the tip after it. Only what the tip proves is reported. A gateway logs
// again what it has been told and the list lacks, so a thief's revocations beyond a full list would take the next key's room.
func (r *Revoked) OnBlock(users []ledger.User, tip *ledger.Tip) {
	if len(users) > 0 && r.digests[len(r.users)].With(users...) == tip.Revocations {
		r.extend(users)
	}
}

func (r *Revoked) extend(users []ledger.User) {
	for _, u := range users {
		r.users, r.digests = append(r.users, u), append(r.digests, r.digests[len(r.users)].With(u))
		if out := &r.fetcher.env.Out; u != (ledger.User{}) {
			out.Revoked = append(out.Revoked, u)
		}
	}
}

// Requests yields the request that is under way.
func (r *Revoked) Requests(yield func(*Request) bool) {
	if r.fetch != nil {
		yield(&r.fetch.Request)
	}
}

// Step works towards covering a tip.
func (r *Revoked) Step(tip *ledger.Tip) {
	if r.fetch != nil {
		if _, done := r.fetcher.Step(r.fetch); done || r.fetch.Stuck() && tip.Revocations != r.asked { // its cursor may have been given up
			r.fetch = nil
		}
	}
	if r.Covers(tip) {
		r.fetch = nil
	} else if r.fetch == nil {
		r.asked = tip.Revocations
		r.fetch = &Fetch{
			Question: func(request uint64) wire.Message { return &wire.GetRevoked{Request: request, Count: r.asked.Count} },
			Accept:   Expect(r.accept),
			Patience: r.fetcher.env.Unit,
		}
		r.fetcher.Step(r.fetch)
	}
}

func (r *Revoked) accept(answer *wire.Revoked) error {
	if r.digests[0].With(answer.Users...) != r.asked {
		return ErrWrongAnswer
	}
	r.users, r.digests = nil, r.digests[:1]
	r.extend(answer.Users)
	return nil
}
