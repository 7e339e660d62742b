package sim

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// govern has the authority place and lift embargoes, and log amendments that suspend the clients' processors and
// replace their keys while they are writing.
func (w *world) govern() {
	w.spareKeys = map[ledger.ProcessorID][]*keys.Private{}
	for _, p := range []ledger.ProcessorID{1, 2} {
		for i := range 2 {
			_, key := w.secrets.Party(fmt.Sprint("spare key ", p, i))
			w.spareKeys[p] = append(w.spareKeys[p], key)
		}
	}
	w.authority = newSender(w, ledger.Authority)
}

// order makes up and offers one of the authority's entries.
func (w *world) order() ledger.Entry {
	p, books := pick[ledger.ProcessorID](w.random, 1, 2), w.referee.head().Books
	e, replaced := w.randomTransfer(p), len(books.Of(p).Retired)
	switch dice := w.random.IntN(12); {
	case !w.stormy || w.reseated || dice > 2 && !books.Pending.Suspended(p):
		e = ledger.Entry{Kind: pick(w.random, ledger.Embargo, ledger.Lift, ledger.Lift), Key: e.Key, To: e.From}
	case dice == 0 && replaced < len(w.spareKeys[p]):
		party := books.Pending.Party(p)
		party.Key = w.spareKeys[p][replaced].Public()
		e = w.secrets.Approve(books.Pending, e.Key, &ledger.Amendment{ProcessorKeys: []ledger.ProcessorKey{{Processor: p, Party: party}}})
	default:
		change := ledger.Suspension{Processor: p, Suspended: !books.Pending.Suspended(p)}
		e = w.secrets.Approve(books.Pending, e.Key, &ledger.Amendment{Suspensions: []ledger.Suspension{change}})
	}
	w.referee.model.offer(ledger.Authority, e)
	return e
}

func (c *client) readTotals() { c.writer.Totals(c.ask(totals, ledger.Entry{}, c.seen).number, 0) }

func (c *client) checkTotals(r *request, got writer.Totals) {
	total, held := c.w.referee.model.totalsAt(c.processor, c.checkPosition(r, got.Position))
	if got.Total != ledger.MoneyOf(total) || got.Held != ledger.MoneyOf(held) {
		c.w.fail("wrong answer: %s read the totals %v, but replay gives %d and %d", c.name, got, total, held)
	}
}

// holdsInAPage is so few that most lists have a second page.
const holdsInAPage = 2

func (c *client) readHolds() {
	after := c.seen - min(c.seen, c.w.random.Uint64N(100))
	c.writer.Holds(c.ask(holds, ledger.Entry{Resolves: after}, c.seen).number, after, holdsInAPage, 0)
}

func (c *client) checkHolds(r *request, got writer.Holds) {
	c.checkPosition(r, got.Position)
	want := c.w.referee.model.holdsAt(c.processor, r.entry.Resolves, got.Position)
	if !slices.Equal(got.Holds, want[:min(len(want), holdsInAPage)]) || got.More != (len(want) > holdsInAPage) {
		c.w.fail("wrong answer: %s read the holds %v, but replay gives %v", c.name, got, want)
	}
	if len(want) > 0 {
		c.w.result.Events["holds listed"]++
	}
}
