package load

import "github.com/tidewater-ledger/tidewater/ledger"

// The backlog is asked for with every booking and, while slots are late, at every step. If each bundle were looked at each time, a
// leader would be the slower the further behind it was, and never recover. See journal/what-returns-cost-payers.md.

// tally remembers what batches add to the backlog. It holds until the next seal, which spends bundles.
type tally struct {
	batches map[*ledger.Batch]weighed
	seen    map[ledger.BundleID]bool
}

type weighed struct {
	size   int
	usable usage
}

func newTally() tally {
	return tally{batches: map[*ledger.Batch]weighed{}, seen: map[ledger.BundleID]bool{}}
}

func (t tally) reset() {
	clear(t.batches)
	clear(t.seen)
}

// of counts a bundle only in the first batch that it is seen in.
func (t tally) of(batch *ledger.Batch, books *ledger.Books) weighed {
	w, known := t.batches[batch]
	if known {
		return w
	}
	w.size = batch.Size()
	for _, b := range batch.Bundles {
		book := books.Of(b.ID.Processor)
		if book != nil && book.Generation == b.ID.Generation && !books.Spent(b.ID) && !t.seen[b.ID] {
			t.seen[b.ID] = true
			w.usable.add(b.ID.Processor.Book(), float64(b.Size()))
		}
	}
	t.batches[batch] = w
	return w
}

// backlog returns what waits in the slots that are due. Liars can fill their batches with what cannot be logged, or add
// forgeries that nobody has checked yet. So the first does not count, and no batch counts for more than its part.
func (g *Gauge) backlog() usage {
	params, books := g.env.Params, g.env.Log.Books()
	most, held := g.budget()/float64(leastRounds*params.Wave), usage{by: make([]float64, len(books.Books))}
	for round, due := g.env.Round()+1, g.pace.Round(); round <= due; round++ {
		for lane := range int(params.Wave) {
			batch := g.slots.Get(round, params.CommitteeAt(round, lane)).Proposed
			if batch == nil {
				continue
			}
			w := g.counted.of(batch, books)
			weight := min(most/float64(w.size), 1)
			for book, bytes := range w.usable.by {
				held.by[book] += weight * bytes
			}
			held.all += weight * w.usable.all
		}
	}
	return held
}
