package console

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/inflow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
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
	tallies tallies

	founding *ledger.Roster
	pool     *mesh.Pool
	send     func(wire.Message, ...ledger.ValidatorID) // the pool's
	link     inflow.Link                               // the pool
	outdated chan error
	requests atomic.Uint64
	waiting  sync.Map // request number → chan answer
	routes   sync.Map // has each routesCall, since Routes carry no number

	mu      sync.Mutex
	trust   proof.Trust
	seals   *logcache.SealFile // keeps last for the next start; nil without a roster file
	unsaved func(error)        // is told if that fails
	last    proof.Header       // the highest that has been believed
	lost    bool               // another that was believed contradicts it
	ordered *ledger.Roster     // of a restart order that validators have told of, if not nil
	sureAt  time.Time          // when no later order was in force
}

type answer struct {
	from    ledger.ValidatorID
	message wire.Message
}

func newReader(trust proof.Trust, key *keys.Private) *reader {
	r := &reader{founding: trust.Roster.After(0), trust: trust, outdated: make(chan error, 1)}
	r.pool = mesh.NewPool(mesh.PoolOptions{Roster: trust.Roster, Key: key, Receive: r.receive, Outdated: func(err error) { r.outdated <- err }})
	r.send, r.link = r.pool.Send, r.pool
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
	case *wire.Routes:
		r.routes.Range(func(key, _ any) bool {
			if call := key.(routesCall); call.to == from {
				offer(call.answers, answer{from, m})
			}
			return true
		})
	}
	if answers, ok := r.waiting.Load(request); ok {
		offer(answers.(chan answer), answer{from, m})
	}
}

func offer(answers chan answer, a answer) {
	select {
	case answers <- a:
	default:
	}
}

// routesCall is a look-up's wait for one validator's Routes.
type routesCall struct {
	to      ledger.ValidatorID
	answers chan answer
}

// sealerOf returns the roster that a header names. The one that a status port showed may be the twin of the logged one, or
// never have been logged. So if that does not lead to it, the header's sender is asked for its own amendments.
func (r *reader) sealerOf(ctx context.Context, h *proof.Header, shown *ledger.Roster, from ledger.ValidatorID) *ledger.Roster {
	roster := chain.RosterOf(shown, h)
	if roster.Hash == h.Roster {
		return roster
	}
	call := routesCall{from, make(chan answer, 1)}
	r.routes.Store(call, nil)
	defer r.routes.Delete(call)
	r.send(&wire.Follow{From: math.MaxUint64}, from) // from the far future, which gets nothing but Routes
	select {
	case <-ctx.Done():
	case <-time.After(updatesHedge):
	case a := <-call.answers:
		if theirs, err := shown.Retrace(keys.BLS, a.message.(*wire.Routes).Amendments); err == nil {
			return chain.RosterOf(theirs, h)
		}
	}
	return roster
}

func (r *reader) trusted() proof.Trust {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.trust
}

// learn renews the trust by a header that is believed, and returns false if the two contradict each other.
func (r *reader) learn(s *proof.Sealed, sealer *ledger.Roster) bool {
	h := &s.Header
	r.mu.Lock()
	defer r.mu.Unlock()
	admitted := r.trust.Admits(h, sealer) == nil
	if admitted || h.Roster == r.last.Roster {
		r.note(s)
	}
	if !admitted || r.lost {
		return false
	}
	r.trust = r.trust.Renew(h, sealer, time.Now())
	return true
}

// inquiry is one question to the present fleet.
type inquiry struct {
	roster    *ledger.Roster
	witnesses map[canon.Hash]int // for each header whose seal does not stand, how many have given it
}

// resolve returns the roster that a status port showed, unless that does not lead through the one that is known.
func (r *reader) resolve(shown *ledger.Roster) *ledger.Roster {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.trust.Roster
	if r.ordered != nil && r.ordered.DescendsFrom(known) {
		known = r.ordered
	}
	if shown.DescendsFrom(known) {
		return shown
	}
	return known
}

// inquire turns to the fleet of that roster.
func (r *reader) inquire(shown *ledger.Roster) *inquiry {
	shown = r.resolve(shown)
	r.pool.SetRoster(shown)
	return &inquiry{shown, map[canon.Hash]int{}}
}

// believes reports whether a verified header is of the log. One whose seal does not stand is, once more of the
// present fleet have given it than may lie. Each validator must be heard only once.
func (r *reader) believes(q *inquiry, s *proof.Sealed, sealer *ledger.Roster) bool {
	if !s.StandsUnder(q.roster) {
		hash := s.Header.Hash()
		if q.witnesses[hash]++; q.witnesses[hash] <= ledger.Faults(len(q.roster.Fleet)) {
			return false
		}
	}
	return r.learn(s, sealer)
}

// seconds counts a witness whose word is all that is needed, and reports whether it has: the header has been verified, and
// this one will not decide, by the count or by its own seal.
// Checking a receipt means checking all its amendments, which is too slow to do hundreds of times.
func (q *inquiry) seconds(s *proof.Sealed) bool {
	hash := s.Header.Hash()
	if n := q.witnesses[hash]; n == 0 || n >= ledger.Faults(len(q.roster.Fleet)) || s.StandsUnder(q.roster) {
		return false
	}
	q.witnesses[hash]++
	return true
}

// witnessesAtOnce are asked side by side, since a large fleet must give hundreds in the time of one look-up.
const witnessesAtOnce = 16

// ask puts a question to some validators in random order, to more of them as time passes, until accept
// is content. It hears at most one answer from each. It goes beyond maxAsked only to gather witnesses.
func (r *reader) ask(ctx context.Context, q *inquiry, patience time.Duration, question func(request uint64) wire.Message, accept func(ledger.ValidatorID, wire.Message) bool) error {
	if err := r.trusted().Check(time.Now()); err != nil {
		return err
	}
	request, answers := r.requests.Add(1), make(chan answer, len(q.roster.Fleet))
	r.waiting.Store(request, answers)
	defer r.waiting.Delete(request)

	ids := slices.Clone(q.roster.Fleet)
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	spare := ids[min(len(ids), maxAsked):]
	ids = ids[:len(ids)-len(spare)]
	m, owing := question(request), map[ledger.ValidatorID]bool{}
	why := errors.New("too few answered; is the console's key that of an auditor?")
	// Those who have had their time are not among the witnesses that are asked at once, or the silent would take every place.
	awaited, overdue := map[ledger.ValidatorID]bool{}, time.NewTicker(patience)
	defer overdue.Stop()
	var race inflow.Race
	defer race.End()
	for len(ids) > 0 || len(owing) > 0 {
		arriving := false
		if len(q.witnesses) == 0 { // or every answer is needed
			_, arriving = race.Holds(time.Now())
		}
		for more := len(ids) > 0 && !arriving; more; more = len(ids) > 0 && len(q.witnesses) > 0 && len(awaited) < witnessesAtOnce {
			owing[ids[0]], awaited[ids[0]] = true, true
			race.Enter(r.link, time.Now(), ids[0], request)
			r.send(m, ids[0])
			ids = ids[1:]
		}
		select {
		case <-ctx.Done():
			ids, owing = nil, nil
		case <-overdue.C:
			clear(awaited)
		case a := <-answers:
			if refusal, refused := a.message.(*wire.Refusal); refused {
				why = refusal
			} else if owing[a.from] && accept(a.from, a.message) {
				return nil
			}
			delete(owing, a.from)
			delete(awaited, a.from)
			race.Leave(a.from, request)
			if len(q.witnesses) > 0 {
				ids, spare = append(ids, spare...), nil
			} else {
				overdue.Reset(patience)
			}
		}
	}
	if len(q.witnesses) > 0 {
		why = fmt.Errorf("keys that are not in the roster sealed it, and it takes %d of the present fleet to confirm that", ledger.Faults(len(q.roster.Fleet))+1)
	}
	return fmt.Errorf("the validators gave no verified answer: %w", why)
}

func (r *reader) receipt(ctx context.Context, roster *ledger.Roster, position uint64) (receipt *proof.Receipt, err error) {
	q := r.inquire(roster)
	err = r.ask(ctx, q, hedge,
		func(request uint64) wire.Message { return &wire.GetReceipt{Request: request, Position: position} },
		func(_ ledger.ValidatorID, m wire.Message) bool {
			a, ok := m.(*wire.Receipt)
			if !ok || a.Receipt.Position != position {
				return false
			}
			given := a.Receipt
			if !given.Proof.Latest().StandsUnder(q.roster) { // witnesses agree only on the first header
				given = given.Original()
			}
			if q.seconds(given.Proof.Latest()) {
				return false
			}
			if sealer, err := given.Sealer(keys.BLS, q.roster); err == nil && r.believes(q, given.Proof.Latest(), sealer) {
				receipt = given
				receipt.Proof.Amendments = sealer.Amendments // whatever the validator has left out
			}
			return receipt != nil
		})
	return receipt, err
}

// block returns a verified block, and the roster that sealed it.
func (r *reader) block(ctx context.Context, shown *ledger.Roster, height uint64) (*proof.Block, *ledger.Roster, error) {
	return r.findBlock(ctx, shown, height, func(uint64) {})
}

// lastBlock is block for a height that one status port has claimed. If more validators have not got so far than may lie, it tries the heights
// that they give, from the highest down. It goes below none that has been believed.
func (r *reader) lastBlock(ctx context.Context, shown *ledger.Roster, claimed uint64) (block *proof.Block, roster *ledger.Roster, err error) {
	r.mu.Lock()
	believed, enough := max(r.last.Height, 1), min(ledger.Faults(len(shown.Fleet))+1, maxAsked/3)
	r.mu.Unlock()
	for heights := []uint64{claimed}; len(heights) > 0 && block == nil; heights = heights[1:] {
		var lower []uint64
		asking, stop := context.WithCancel(ctx)
		block, roster, err = r.findBlock(asking, shown, heights[0], func(reached uint64) {
			if reached = max(reached, believed); reached >= heights[0] {
				return
			} else if lower = append(lower, reached); len(lower) == enough {
				stop()
			}
		})
		if stop(); len(heights) == 1 && len(lower) >= enough {
			slices.Sort(lower)
			slices.Reverse(lower)
			heights = append(heights, slices.Compact(lower)...)
		}
	}
	return block, roster, err
}

// findBlock tells reached of the height that each validator gives which lacks the block.
func (r *reader) findBlock(ctx context.Context, shown *ledger.Roster, height uint64, reached func(uint64)) (block *proof.Block, roster *ledger.Roster, err error) {
	q := r.inquire(shown)
	err = r.ask(ctx, q, hedge,
		func(request uint64) wire.Message { return &wire.GetBlocks{Request: request, From: height, Count: 1} },
		func(from ledger.ValidatorID, m wire.Message) bool {
			a, ok := m.(*wire.Blocks)
			if !ok {
				return false
			} else if len(a.Blocks) == 0 || a.Blocks[0].Header.Height != height {
				reached(a.Height)
				return false
			} else if q.seconds(&a.Blocks[0].Sealed) {
				return false
			}
			b := a.Blocks[0]
			sealer := r.sealerOf(ctx, &b.Header, q.roster, from)
			if b.Verify(keys.BLS, sealer) == nil && b.Check() == nil && r.believes(q, &b.Sealed, sealer) {
				block, roster = b, sealer
			}
			return block != nil
		})
	return block, roster, err
}
