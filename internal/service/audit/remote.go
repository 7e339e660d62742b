package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	pollEvery   = 100 * time.Millisecond
	sampleSize  = 8               // validators asked for their height
	sampleWait  = time.Second     // for the last of them
	lagWait     = 2 * time.Second // before leaving a validator that has no next block
	answerWait  = 4 * time.Second // for an answer; it doubles whenever that is not enough
	inFlight    = 3               // requests to one validator
	firstBlocks = 8               // in a request, until answers show how many fit
)

var errBehind = errors.New("it has no such block yet")

// remote is a Source that asks one validator at a time.
type remote struct {
	network  *Network
	pinned   bool
	current  ledger.ValidatorID
	rejected []string             // origins
	left     []ledger.ValidatorID // since all last had a turn

	calls   []*call // for consecutive ranges, in order
	count   uint32  // blocks in a request
	claimed uint64  // the current validator's height
	slow    int     // doublings of answerWait

	blocks []*proof.Block // fetched and not yet taken, from height on
	height uint64
}

func (r *remote) String() string {
	if r.pinned {
		return r.Origin()
	}
	return "the network"
}

func (r *remote) Origin() string { return originOf(r.current) }

func originOf(id ledger.ValidatorID) string { return fmt.Sprint("validator ", id) }

func (r *remote) Reject(origin string) bool {
	r.rejected = append(r.rejected, origin)
	return !r.pinned && r.moveOn()
}

// candidates returns the fleet but for those rejected.
func (r *remote) candidates() []ledger.ValidatorID {
	return slices.DeleteFunc(slices.Clone(r.network.current().Fleet), func(id ledger.ValidatorID) bool {
		return slices.Contains(r.rejected, originOf(id))
	})
}

// moveOn turns to another validator, if there is one, and to each before any has a second turn. The order
// is random: neighbouring IDs tend to share an operator or a machine, and so to be silent together.
func (r *remote) moveOn() bool {
	candidates := r.candidates()
	if len(candidates) == 0 {
		return false
	}
	r.left = append(r.left, r.current)
	fresh := slices.DeleteFunc(slices.Clone(candidates), func(id ledger.ValidatorID) bool { return slices.Contains(r.left, id) })
	if len(fresh) == 0 {
		r.left, fresh = nil, candidates
	}
	r.turnTo(fresh[rand.IntN(len(fresh))])
	return true
}

func (r *remote) turnTo(id ledger.ValidatorID) {
	r.network.forget(r.calls...)
	r.current, r.calls, r.blocks, r.claimed = id, nil, nil, 0
}

// Height asks a few validators, so that one that is behind does not pass for the end of the log.
func (r *remote) Height(ctx context.Context) (uint64, error) {
	for deadline := time.Now().Add(r.network.Patience); ; {
		height, err := r.sample(ctx)
		if err == nil || ctx.Err() != nil {
			return height, ctx.Err()
		} else if time.Now().After(deadline) {
			return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if err := sleep(ctx, pollEvery); err != nil {
			return 0, err
		}
	}
}

func (r *remote) sample(ctx context.Context) (_ uint64, err error) {
	ids := r.candidates()
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	if ids = ids[:min(len(ids), sampleSize)]; r.pinned {
		ids = append(ids, r.current)
	}
	r.network.askRoster(ids)
	var calls []*call
	for _, id := range ids {
		calls = append(calls, r.network.ask(id, Unknown, 1))
	}
	var claims []claim
	deadline := time.Now().Add(sampleWait)
	for _, c := range calls {
		if answer, failure := r.network.wait(ctx, c, max(time.Until(deadline), 10*time.Millisecond)); failure != nil {
			err = failure
		} else {
			claims = append(claims, claim{c.to, min(answer.Height, Unknown-1)})
		}
	}
	if len(claims) == 0 {
		return 0, err
	}
	best := r.believe(ctx, claims)
	if !r.pinned {
		r.turnTo(best.by)
	}
	return best.height, nil
}

// claim is what a validator says its height is.
type claim struct {
	by     ledger.ValidatorID
	height uint64
}

// believe returns the highest claim that is close to all the others, or that a seal bears out. A network
// seals for ever, so an audit that made for a false height would never end.
func (r *remote) believe(ctx context.Context, claims []claim) claim {
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.height, a.height) })
	lowest, window := claims[len(claims)-1].height, r.network.current().Genesis.Params.Window
	return claims[slices.IndexFunc(claims, func(c claim) bool {
		if c.height-lowest <= window {
			return true
		}
		answer, err := r.network.wait(ctx, r.network.ask(c.by, c.height, 1), answerWait)
		return err == nil && len(answer.Blocks) > 0 && answer.Blocks[0].Header.Height == c.height &&
			answer.Blocks[0].Verify(r.network.Scheme, chain.RosterOf(r.network.current(), &answer.Blocks[0].Header)) == nil
	})]
}

func (r *remote) Block(ctx context.Context, height uint64) (*proof.Block, error) {
	if len(r.blocks) == 0 || r.height != height {
		if err := r.insist(ctx, height); err != nil {
			return nil, err
		}
	}
	block := r.blocks[0]
	r.blocks[0] = nil
	r.blocks, r.height = r.blocks[1:], height+1
	return block, nil
}

// insist fetches blocks from a height on, trying for as long as there is hope.
func (r *remote) insist(ctx context.Context, height uint64) error {
	began, arrived, pruned := time.Now(), time.Now(), 0
	for {
		err := r.fetch(ctx, height)
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		r.turnTo(r.current)
		refusal := new(wire.Refusal)
		refused := errors.As(err, &refusal)
		behind := errors.Is(err, errBehind)
		switch waited := time.Since(began); {
		case refused && refusal.Reason == wire.Gone && !r.pinned && pruned < 2*len(r.network.current().Fleet):
			began, pruned = time.Now(), pruned+1 // an archive may be the last to be asked
			r.moveOn()
			continue
		case behind && waited > r.network.Patience/4:
			return io.EOF
		case waited > r.network.Patience:
			return fmt.Errorf("%w: block %d: %w", ErrUnavailable, height, err)
		case errors.Is(err, errNoAnswer):
			r.slow = min(r.slow+1, 3)
		}
		if !r.pinned && (!behind || time.Since(arrived) > lagWait) {
			r.moveOn()
			arrived = time.Now()
		}
		if err := sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
}

// fetch waits for the answer that starts at a height, and keeps later requests in flight.
func (r *remote) fetch(ctx context.Context, height uint64) error {
	if r.count == 0 {
		r.count = firstBlocks
	}
	switch {
	case len(r.calls) == 0 || r.calls[0].From < height:
		r.network.forget(r.calls...)
		r.calls = []*call{r.network.ask(r.current, height, r.count)}
	case r.calls[0].From > height: // the last answer was short
		r.calls = slices.Insert(r.calls, 0, r.network.ask(r.current, height, uint32(min(r.calls[0].From-height, wire.MaxBlocks))))
	}
	for len(r.calls) < inFlight {
		last := r.calls[len(r.calls)-1]
		from := last.From + uint64(last.Count)
		if from > r.claimed {
			break
		}
		r.calls = append(r.calls, r.network.ask(r.current, from, r.count))
	}
	c := r.calls[0]
	r.calls = r.calls[1:]
	answer, err := r.network.wait(ctx, c, answerWait<<r.slow)
	if err != nil {
		return err
	}
	got := uint32(len(answer.Blocks))
	if got == 0 {
		return fmt.Errorf("validator %d: %w", c.to, errBehind)
	} else if got >= r.count {
		r.count = min(r.count+r.count/4+1, wire.MaxBlocks)
	} else if got < c.Count && height+uint64(got) <= answer.Height {
		r.count = got
	}
	r.blocks, r.height, r.claimed = answer.Blocks, height, answer.Height
	return nil
}

// follow implements follower.
func (r *remote) follow(roster *ledger.Roster) { r.network.learn(roster) }
