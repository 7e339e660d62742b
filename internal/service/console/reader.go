package console

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// hedge is how long one validator has before the next is asked as well.
	hedge = 150 * time.Millisecond
	// maxAsked bounds the validators that one look-up troubles.
	maxAsked = ledger.MaxCommitteeSize
)

// reader reads the ledger as an auditor, and trusts no single validator.
type reader struct {
	founding *ledger.Roster
	pool     *mesh.Pool
	requests atomic.Uint64
	waiting  sync.Map // request number → chan answer
}

type answer struct {
	from    ledger.ValidatorID
	message wire.Message
}

func newReader(founding *ledger.Roster, key *keys.Private) *reader {
	r := &reader{founding: founding}
	r.pool = mesh.NewPool(mesh.PoolOptions{Roster: founding, Key: key, Receive: r.receive})
	return r
}

func (r *reader) receive(from ledger.ValidatorID, m wire.Message) {
	var request uint64
	switch m := m.(type) {
	case *wire.Receipt:
		request = m.Request
	case *wire.Blocks:
		request = m.Request
	case *wire.Manifest:
		request = m.Request
	case *wire.Chunk:
		request = m.Request
	case *wire.Updates:
		request = m.Request
	case *wire.Refusal:
		request = m.Request
	}
	if answers, ok := r.waiting.Load(request); ok {
		select {
		case answers.(chan answer) <- answer{from, m}:
		default:
		}
	}
}

// ask puts a question to some validators in random order, to more of them as time passes, until accept
// is content. It hears at most one answer from each.
func (r *reader) ask(ctx context.Context, ids []ledger.ValidatorID, patience time.Duration, question func(request uint64) wire.Message, accept func(wire.Message) bool) error {
	request, answers := r.requests.Add(1), make(chan answer, maxAsked)
	r.waiting.Store(request, answers)
	defer r.waiting.Delete(request)

	ids = slices.Clone(ids)
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	ids = ids[:min(len(ids), maxAsked)]
	m, owing := question(request), map[ledger.ValidatorID]bool{}
	why := errors.New("too few answered; is the console's key that of an auditor?")
	for len(ids) > 0 || len(owing) > 0 {
		if len(ids) > 0 {
			owing[ids[0]] = true
			r.pool.Send(m, ids[0])
			ids = ids[1:]
		}
		select {
		case <-ctx.Done():
			ids, owing = nil, nil
		case <-time.After(patience):
		case a := <-answers:
			if refusal, refused := a.message.(*wire.Refusal); refused {
				why = refusal
			} else if owing[a.from] && accept(a.message) {
				return nil
			}
			delete(owing, a.from)
		}
	}
	return fmt.Errorf("the validators gave no verified answer: %w", why)
}

func (r *reader) receipt(ctx context.Context, roster *ledger.Roster, position uint64) (receipt *proof.Receipt, err error) {
	r.pool.SetRoster(roster)
	err = r.ask(ctx, roster.Fleet, hedge,
		func(request uint64) wire.Message { return &wire.GetReceipt{Request: request, Position: position} },
		func(m wire.Message) bool {
			if a, ok := m.(*wire.Receipt); ok && a.Receipt.Position == position && a.Receipt.Verify(keys.BLS, r.founding) == nil {
				receipt = a.Receipt
			}
			return receipt != nil
		})
	return receipt, err
}

func (r *reader) block(ctx context.Context, roster *ledger.Roster, height uint64) (block *proof.Block, err error) {
	err = r.ask(ctx, roster.Fleet, hedge,
		func(request uint64) wire.Message { return &wire.GetBlocks{Request: request, From: height, Count: 1} },
		func(m wire.Message) bool {
			if a, ok := m.(*wire.Blocks); ok && len(a.Blocks) > 0 {
				if b := a.Blocks[0]; b.Header.Height == height && b.Verify(keys.BLS, chain.RosterOf(roster, &b.Header)) == nil && b.Check() == nil {
					block = b
				}
			}
			return block != nil
		})
	return block, err
}
