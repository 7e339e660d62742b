// Package load says how much the fleet should be asked to order. Every validator holds every batch that waits for its seal,
// so each can see the backlog for itself, and whose it is. Nothing here can cause a wrong answer.
//
// There is a budget for the bytes that are on their way into the log: what the fleet seals in under a second. Each processor
// has a part of that, its credit, and keeps the rest of its backlog. So nothing need be refused, fenced or sent again.
// A writer that does not listen meets its share of each slot, in package mempool.
package load

import (
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/pacemaker"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/slots"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// mostStrain bounds by how many times a queue shrinks the budget.
	mostStrain = 4
	// spansRemembered is over how long the log's rate is taken. One block says little, since it may have been executed ahead.
	spansRemembered = 4
	// leastRounds is how many rounds' batches it takes to account for a whole budget.
	leastRounds = 6
	// phasesOnTheWay is about how many phases of a seal pass from a bundle's signing to its update.
	phasesOnTheWay = 7
	// bursts is how many processors are expected to want the unused budget at once.
	bursts = 4
)

// Gauge is one validator's measure of the load.
type Gauge struct {
	env   *env.Env
	pace  *pacemaker.Pacemaker
	slots *slots.Store

	span time.Duration // how long the budget's bytes should take

	lately   usage // a moving average of what is logged in a span
	sealedAt time.Time
	delay    delay
	counted  tally
}

// usage is some bytes, by book.
type usage struct {
	by  []float64
	all float64
}

func (u *usage) add(book int, bytes float64) {
	for len(u.by) <= book {
		u.by = append(u.by, 0)
	}
	u.by[book], u.all = u.by[book]+bytes, u.all+bytes
}

// New returns the gauge of an idle log.
func New(e *env.Env, pace *pacemaker.Pacemaker, held *slots.Store) *Gauge {
	return &Gauge{env: e, pace: pace, slots: held, span: max(500*time.Millisecond, 8*e.Params.Round*5/7), sealedAt: e.Now, counted: newTally()}
}

// Sealed takes in a block.
func (g *Gauge) Sealed(s *env.Summary) {
	took, memory := float64(g.env.Now.Sub(g.sealedAt)), float64(spansRemembered*g.span)
	kept := max(1-took/memory, 0)
	for book := range g.lately.by {
		g.lately.by[book] *= kept
	}
	g.lately.all, g.sealedAt = g.lately.all*kept, g.env.Now
	for b := range env.Logged(s.Block) {
		g.lately.add(b.ID.Processor.Book(), float64(b.Size())*float64(g.span)/max(took, memory))
	}
	g.noteDelay(s.Block, time.Duration(took), kept)
	g.counted.reset()
}

// budget returns how many bytes may be on their way. A fleet that is slow for another reason than its load must not
// throttle itself, so that is at least what full batches carry in a third of the way. Only signs of a queue make it less.
// The way takes a span, or longer if even the quickest votes are slow. That makes room only for a little more than the present rate, or a
// sudden overload would fill all of a long way before anything showed a queue.
func (g *Gauge) budget() float64 {
	params := g.env.Params
	spans := min(max(float64(phasesOnTheWay*g.pace.Phase())/float64(g.span), 1), mostSpans)
	usual := float64(params.BatchBytes) * float64(params.Wave) * float64(g.span/3) / float64(params.Round)
	least := max(usual, min(usual, g.lately.all*5/4)*spans)
	return max(least/min(g.pace.Strain(), mostStrain), g.lately.all) + g.delayed()
}

// Strain shows a queue: before the processor, on the links, or of bytes that were sent without credit. It is at least 1.
func (g *Gauge) Strain() float64 { return max(g.pace.Strain(), g.backlog().all/g.budget()) }

// Advise tells a processor its credit. Writers of older protocols could not read that.
func (g *Gauge) Advise(to wire.Peer) {
	if processor := ledger.ProcessorID(to.ID); g.env.Log.Roster().Protocol >= ledger.Protocol6 && g.env.Log.Books().Of(processor) != nil {
		g.env.Reply(to, &wire.Credit{Bytes: uint32(min(g.credit(processor), math.MaxInt32))})
	}
}

// credit returns how many bytes a processor may have on their way. A busy one gets the part of the budget that it has of the traffic.
// Any other may at least double, up to what is usual for the sender of a byte. So all who want more come to get the same, and one
// that has had a lucky block does not raise everyone's limit. What is spare is shared out equally.
// While much of the budget is unused, each is offered more of that, since few will take it.
func (g *Gauge) credit(processor ledger.ProcessorID) int {
	budget, used := g.budget(), g.backlog()
	spare := max(budget-used.all, budget/4)
	for book, bytes := range g.lately.by {
		used.add(book, bytes)
	}
	used.add(processor.Book(), 1)
	senders, usual := 0, 0.0
	for _, bytes := range used.by {
		if usual += bytes * bytes / used.all; bytes >= 1 {
			senders++
		}
	}
	own, scale := used.by[processor.Book()], budget/used.all
	return int(min(own*max(scale, 2), max(own, usual)*scale) + max(spare/float64(senders), (budget-used.all)/bursts))
}
