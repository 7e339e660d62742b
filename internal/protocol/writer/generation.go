package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// tenure is how many seals a rival gets after its swap: one to hear of it, and one to log its bundles.
// Counting seals rather than time lets duelling writers both progress however slow the network is.
const tenure = 2

// generation is the Writer's claim to be its processor's one writer.
type generation struct {
	keys   []*keys.Private // long-term keys, of which the log says which is right
	wanted bool            // by Acquire, even without work

	// pen is set from sending a swap until it loses or a later one is logged; held, from seeing it logged.
	pen  *ledger.Pen
	swap *ledger.Bundle
	held bool

	// After a rival's swap, the next waits for a height. A Writer that the rival deposed or beat then waits
	// for a random time too, so that of several such none always wins.
	lost      bool
	notBelow  uint64
	notBefore time.Time
}

// Acquire takes the generation without waiting for work.
func (w *Writer) Acquire() { w.generation.wanted = !w.generation.held }

// AddKey gives the Writer another long-term key, which it uses if the log has a rotation to it.
func (w *Writer) AddKey(key *keys.Private) {
	if w.generation.private(key.Public()) == nil {
		w.generation.keys = append(w.generation.keys, key)
	}
}

func (g *generation) private(public keys.Public) *keys.Private {
	if i := slices.IndexFunc(g.keys, func(k *keys.Private) bool { return k.Public() == public }); i >= 0 {
		return g.keys[i]
	}
	return nil
}

// stepGeneration sends a swap when there is work and the last rival has had its turn.
func (w *Writer) stepGeneration() {
	g, at := &w.generation, &w.log.cursor
	g.wanted = g.wanted && !g.held // not sooner, or a generation that is won and lost at once would go unseen
	work := g.wanted || w.entries.askers > 0
	if g.pen != nil || !work || !w.log.current || w.routes.schedule == nil || at.Height < g.notBelow {
		return
	}
	if g.notBelow != 0 {
		if g.lost && at.Height <= g.notBelow+tenure { // or the duel is over
			g.notBefore = w.now.Add(w.unit/2 + time.Duration(w.random.Int64N(int64(2*w.unit))))
		}
		g.notBelow, g.lost = 0, false
	}
	public, joined := w.longTermKey()
	if !joined || !w.due(g.notBefore) {
		return
	}
	longTerm := g.private(public)
	if longTerm == nil {
		w.out.Fatal = fmt.Errorf("%w: the log has %x for processor %d", ErrWrongKey, public, w.config.Processor)
		return
	}
	g.pen, g.swap = ledger.NewGeneration(w.config.Founding.Network, w.config.Processor, at.Tip.Generation+1, longTerm, keys.FromSeed(w.secret()))
	w.launch(g.swap, nil)
}

// onSwap handles a logged swap, whoever sent it.
func (w *Writer) onSwap(swap *ledger.Bundle) {
	g := &w.generation
	if g.pen != nil && swap.Label == g.swap.Label {
		g.held, w.entries.unsifted = true, true
		w.event("writing", "generation %d", swap.ID.Generation)
		return
	}
	if g.held {
		w.event("deposed", "another writer took generation %d", swap.ID.Generation)
	}
	g.notBelow, g.lost = w.log.cursor.Height+tenure, g.lost || g.pen != nil
	w.resign()
}

// resign gives up the generation, or the swap for it. Entries in unlogged bundles go back to the queue.
// Those bundles may yet be logged, but not after the next swap, and the queue is sifted then.
func (w *Writer) resign() {
	g := &w.generation
	g.pen, g.swap, g.held = nil, nil, false
	var unlogged parcel
	for _, f := range w.outbox.flights {
		if f.bundle.ID.Number != 0 {
			unlogged.extend(parcel{f.bundle.Payload, f.askers})
		}
	}
	if len(unlogged.askers) > 0 {
		unlogged.extend(w.entries.queue)
		w.entries.queue = unlogged
	}
	w.outbox = outbox{}
}

// KeyBefore returns the long-term key that signs a rotation to next: the present one or, if that rotation
// has been logged already, the one that it replaced. It returns nil if the Writer knows of neither.
func (w *Writer) KeyBefore(next keys.Public) *keys.Private {
	g := &w.generation
	if present, _ := w.longTermKey(); present != next && g.private(present) != nil {
		return g.private(present)
	}
	if i := slices.Index(g.keys, g.private(next)); i > 0 {
		return g.keys[i-1]
	}
	return nil
}
