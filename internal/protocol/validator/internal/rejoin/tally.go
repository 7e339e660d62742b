package rejoin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// The state may be a snapshot's, so it must not choose its own witnesses. Every processor of the roster counts, under every protocol,
// whether it has paid or not, and whether it is suspended or not.

const (
	// A client was watching when the log stopped if it saw a header within nearTime or nearBlocks of the last.
	nearTime   = time.Minute
	nearBlocks = 100
	// firstStart is for how long after its last block a log that no processor has used may still be in its first start. Nobody
	// has watched such a log, so one processor's word is enough for it, on whatever folder.
	firstStart = 5 * time.Minute
	// mostGenerations is more than one block can begin for a processor. A restart order leaves out more.
	mostGenerations = 1 << 16
)

// stance is how a processor stands on a question.
type stance int

const (
	silent stance = iota
	unaware
	unaccompanied // its writer would consent, and one of its standbys is silent
	consents
	dissents
)

// stanceOnLog judges a word on whether this validator's log has lost a block.
func (r *Rejoiner) stanceOnLog(p ledger.ProcessorID, w word) stance {
	last := r.place()
	ordered := last.Height == r.env.Log.Roster().Order().Height
	switch {
	case w.highest > last.Height+1, !ordered && r.sawLaterLog(p, w):
		return dissents
	case w.ordered && ordered, r.unused():
		return consents
	case w.latest < last.Time-int64(nearTime) && (w.watched == 0 || w.watched+nearBlocks < last.Height):
		return unaware
	case w.company == nil || ordered: // an order ends every generation, and standbys may start on empty folders after it
		return consents
	case w.company.KnowsGeneration() && w.company.Generation < r.env.Log.Books().Of(p).Generation: // another client has taken over since
		return unaware
	case !w.company.Standbys.Among(w.folders):
		return unaccompanied
	}
	return consents
}

// sawLaterLog reports whether a sighting is of a log that has gone on since this one stopped, as one does under a restart order
// that this disk lacks. That log may still be the shorter, and its seals may be of a roster that does not follow from this one's.
func (r *Rejoiner) sawLaterLog(p ledger.ProcessorID, w word) bool {
	last := r.place()
	return w.sighted.Height <= last.Height && w.sighted.Time > last.Time ||
		w.company != nil && w.company.Generation > r.env.Log.Books().Of(p).Generation+mostGenerations
}

// unused reports whether this start has come soon after the last block of a log in which no processor has written.
func (r *Rejoiner) unused() bool {
	for i, book := range r.env.Log.Books().Books {
		if ledger.BookOwner(i) != ledger.Authority && !book.Bundles.IsZero() {
			return false
		}
	}
	return r.startedAt.Sub(time.Unix(0, r.place().Time)) < firstStart
}

// tally is how the processors stand on a question.
type tally struct {
	all, consenting                            int
	needed                                     int // more that must consent
	silent, unaware, unaccompanied, dissenting []ledger.ProcessorID
	// halfDissent is true if half of all do, or half of those that have paid and are not suspended. It outweighs a waiver.
	halfDissent bool
}

func (r *Rejoiner) tally(judge func(ledger.ProcessorID, word) stance) (t tally) {
	books, paying, objecting := r.env.Log.Books(), 0, 0
	for i := range books.Books {
		p, s := ledger.BookOwner(i), silent
		if p == ledger.Authority {
			continue
		}
		if w, spoke := r.processors[p]; spoke {
			s = judge(p, w)
		}
		switch t.all++; s {
		case silent:
			t.silent = append(t.silent, p)
		case unaware:
			t.unaware = append(t.unaware, p)
		case unaccompanied:
			t.unaccompanied = append(t.unaccompanied, p)
		case consents:
			t.consenting++
		case dissents:
			t.dissenting = append(t.dissenting, p)
		}
		if !books.Books[i].Bundles.IsZero() && !books.Pending.Suspended(p) {
			if paying++; s == dissents {
				objecting++
			}
		}
	}
	t.halfDissent = 2*len(t.dissenting) >= t.all || objecting > 0 && 2*objecting >= paying
	switch t.needed = (t.all+1)/2 - t.consenting; {
	case r.env.Log.Height() == 0:
		t.needed = 0
	case r.unused():
		t.needed = min(t.needed, len(t.dissenting)+1-t.consenting)
	}
	return t
}

// unconfirmed returns those that neither consent nor dissent.
func (t *tally) unconfirmed() []ledger.ProcessorID {
	return slices.Sorted(slices.Values(slices.Concat(t.silent, t.unaware, t.unaccompanied)))
}

func (t *tally) describe(dissent string) string {
	var parts []string
	add := func(who []ledger.ProcessorID, what string) {
		if len(who) > 0 {
			parts = append(parts, fmt.Sprint(who, " ", what))
		}
	}
	add(t.silent, "are silent")
	add(t.unaware, "have only gateways that did not see the log stop")
	add(t.unaccompanied, "have a standby that was running, and has not been heard")
	add(t.dissenting, dissent)
	return "processors " + strings.Join(parts, ", and ")
}
