package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validators keep no old payments, so it is the payee's client that keeps the returns of one within its amount. Any
// number of clients may be at it at once, so they take turns by the one thing that they all agree on: a key is logged
// once. The turns of a payment have keys that follow from its position, and each return is chained to a claim of the
// first that is free. Whoever gets a turn has therefore seen the outcome of every earlier one. A client with a horizon
// may have forgotten the turns of an old payment, and then searches the log for them.
//
// Every release must contend for the same keys, so anyone who may submit an entry can foresee them. A turn whose key has
// gone to anything but its claim has returned nothing, and is passed over.

// tally is what is known of one payment's returns.
type tally struct {
	Payment
	time   int64
	turns  uint64          // that are taken
	left   int64           // after those
	wasted map[uint64]bool // later turns that are known to be passed over
}

// key returns that of a turn. It has the payment's date, so a client with a horizon knows when it has forgotten one.
func (t *tally) key(turn uint64) ledger.Key {
	sum := canon.Sum("return", binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.Position), turn))
	return ledger.DatedKey(time.Unix(0, t.time), [16]byte(sum[:]))
}

func (t *tally) skipWasted() {
	for ; t.wasted[t.turns]; t.turns++ {
		delete(t.wasted, t.turns)
	}
}

func claimOf(key ledger.Key) ledger.Entry {
	return ledger.Entry{Kind: ledger.Claim, Key: key, Linked: true}
}

// turn is one that a chain claims.
type turn struct {
	*tally
	number uint64
	index  int // of its claim
}

// withClaims puts the claim of a payment's next turn before each return.
func withClaims(chain []ledger.Entry, tallies map[uint64]*tally) (claimed []ledger.Entry, turns []turn, err error) {
	ahead := map[uint64]tally{}
	for _, e := range chain {
		if e.Returns != 0 {
			t, again := ahead[e.Returns]
			if !again {
				t = *tallies[e.Returns]
			}
			if e.Amount > t.left {
				return nil, nil, ErrNotReturnable
			}
			for t.wasted[t.turns] {
				t.turns++
			}
			turns = append(turns, turn{tallies[e.Returns], t.turns, len(claimed)})
			claimed = append(claimed, claimOf(t.key(t.turns)))
			t.turns, t.left = t.turns+1, t.left-e.Amount
			ahead[e.Returns] = t
		}
		claimed = append(claimed, e)
	}
	return claimed, turns, nil
}

// forgottenRuns returns the first turn of each run of writer.MaxRecalled in which a chain has met a forgotten one.
func forgottenRuns(turns []turn, results []Result) (runs []turn) {
	for _, t := range turns {
		first := turn{tally: t.tally, number: t.number - t.number%writer.MaxRecalled}
		if results[t.index].Status == Forgotten && !slices.Contains(runs, first) {
			runs = append(runs, first)
		}
	}
	return runs
}

// passTaken takes in the turns that have kept a chain out of the log, and reports whether there are any.
func (r Returns) passTaken(ctx context.Context, turns []turn, results []Result) (passed bool, _ error) {
	for _, t := range turns {
		switch claim := results[t.index]; {
		case claim.Position == 0:
			continue
		case claim.Status == Conflict: // all claims of a turn have the same contents
			if err := r.noteWasted(ctx, t); err != nil {
				return false, err
			}
		case t.number != t.turns: // one before it is free
			continue
		default:
			if err := r.count(ctx, t.tally, claim); err != nil {
				return false, err
			}
		}
		passed = true
		t.skipWasted()
	}
	return passed, nil
}

// noteWasted notes a turn that is passed over, and any run of such turns after it. Each would otherwise cost a slot's time.
func (r Returns) noteWasted(ctx context.Context, t turn) error {
	const atOnce = 256
	if t.number < t.turns || t.wasted[t.number] {
		return nil
	}
	t.wasted[t.number] = true
	for from, more := t.number+1, true; more; from += atOnce {
		keys, answer := make([]ledger.Key, atOnce), make(chan []int, 1)
		for i := range keys {
			keys[i] = t.key(from + uint64(i))
		}
		if err := r.Client.post(ctx, func(l *loop) { answer <- takenByOthers(l.writer, keys) }); err != nil {
			return err
		}
		taken, err := await(ctx, r.Client.session, answer)
		if err != nil {
			return err
		}
		for _, i := range taken {
			t.wasted[from+uint64(i)] = true
		}
		t.skipWasted()
		more = len(taken) == atOnce
	}
	return nil
}

// takenByOthers returns the indexes of those keys that are known to be logged with anything but a turn's claim.
func takenByOthers(w *writer.Writer, keys []ledger.Key) (taken []int) {
	known, _ := w.Known(keys)
	for i, key := range keys {
		if known[key].Status == Committed && !w.IsLogged(new(claimOf(key))) {
			taken = append(taken, i)
		}
	}
	if _, whole := w.Known(nil); !whole { // the index has failed meanwhile, so it may have missed a claim
		return nil
	}
	return taken
}

// count takes in a turn that another return has had. That return is the entry after its claim.
func (r Returns) count(ctx context.Context, t *tally, claim Result) error {
	if claim.Outcome == ledger.Posted {
		returned, err := r.at(ctx, claim.Position+1)
		if err != nil {
			return err
		}
		if returned.Position == 0 {
			return fmt.Errorf("%w: position %d", ErrUnavailable, claim.Position+1)
		}
		if returned.Returns == t.Position {
			t.left -= min(returned.Amount, t.left)
		}
	}
	t.turns++
	return nil
}

// A client keeps its count of up to keptTallies payments that have had manyTurns. So a search that outlasts one call goes on with the next.
const keptTallies, manyTurns = 1024, 64

// counted has those counts, by the payments' positions.
type counted struct {
	mu sync.Mutex
	of map[uint64]tally
}

func (c *counted) resume(t *tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept, found := c.of[t.Position]; found {
		t.turns, t.left = kept.turns, kept.left
	}
}

func (c *counted) keep(t *tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.turns < max(manyTurns, c.of[t.Position].turns) {
		return
	}
	if c.of == nil {
		c.of = map[uint64]tally{}
	}
	for position := range c.of {
		if len(c.of) < keptTallies {
			break
		}
		delete(c.of, position)
	}
	c.of[t.Position] = tally{turns: t.turns, left: t.left}
}
