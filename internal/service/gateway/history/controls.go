package history

import (
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A control is an event that moves no money, but changes who may move it. Only the stream of events has it, and no search finds it.
// There are none before protocol 6, since a folder that 537f0ad has filled lacks them, and all gateways must give the same events.

// Suspends is the Reference of an event of the kind Amend that suspends the processor. One without it reinstates.
const Suspends = "suspends"

func isControl(l *ledger.Logged) bool {
	return l.Outcome.Succeeded() && (l.Kind.Embargoes() || l.Kind == ledger.Close || l.Kind == ledger.Reopen || l.Kind == ledger.Permit)
}

// eachEvent visits those of a block that follows a position, in order.
func eachEvent(news *client.News, p ledger.ProcessorID, after uint64, visit func(*Event)) {
	hasControls, change := news.Update.Header.Version >= ledger.Protocol6, standingChange(news, p, after)
	news.Update.EachWithCredits(func(l *ledger.Logged) {
		if change != nil && change.Position < l.Position {
			visit(change)
			change = nil
		}
		if IsEvent(l, p) || hasControls && isControl(l) {
			visit(l)
		}
	})
	if change != nil {
		visit(change)
	}
}

// standingChange returns the last suspension or reinstatement of the processor in a block, or nil. The amendment may be another's
// entry, so the event is made from the tip.
func standingChange(news *client.News, p ledger.ProcessorID, after uint64) *Event {
	standing := news.Cursor.Tip.Standing
	if standing.Changed <= after {
		return nil
	}
	e := &Event{Entry: ledger.Entry{Kind: ledger.Amend}, Processor: p, Position: standing.Changed, Time: news.Update.Header.Time}
	if standing.Suspended.Has(p) {
		e.Reference = Suspends
	}
	e.Bytes = e.Append(nil)
	return e
}
