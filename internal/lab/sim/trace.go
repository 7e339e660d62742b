package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// tracef writes a line about a host or, if that is nil, about the whole world.
func (w *world) tracef(h *host, format string, args ...any) {
	if w.trace == nil {
		return
	}
	name := "*"
	if h != nil {
		name = h.name
	}
	fmt.Fprintf(w.trace, "%9.4f %-5s %s\n", w.now.Seconds(), name, fmt.Sprintf(format, args...))
}

func (w *world) traceMessage(fate string, from, to *host, m wire.Message) {
	if w.trace != nil && w.traceMessages {
		w.tracef(to, "%s", strings.TrimSpace(fmt.Sprint(fate, " <- ", from.name, " ", describe(m))))
	}
}

func (w *world) traceBlock(c chain.Committed) {
	if w.trace == nil {
		return
	}
	w.tracef(nil, "SEALED %s", describeBlock(c.Block))
	if c.Epoch.Plan.Epoch != c.Block.Header.Epoch {
		w.tracePlan(c.Epoch.Plan)
	}
}

func (w *world) tracePlan(plan *proof.Plan) {
	w.tracef(nil, "EPOCH %d, rounds %d to %d; the seal's leaders %v; reserves %v",
		plan.Epoch, plan.FirstRound, plan.LastRound, plan.Succession[:min(12, len(plan.Succession))], plan.Reserves)
	for c, committee := range plan.Committees {
		w.tracef(nil, "  c%d seats %v leaders %v", c, committee.Members, committee.Succession)
	}
}

func (w *world) traceStatuses() {
	for _, m := range w.machines {
		if m.up() {
			w.tracef(m.host, "status %+v faulty=%t", m.core.Status(), m.faulty)
		} else {
			w.tracef(m.host, "status down")
		}
	}
}

func describeBlock(b *proof.Block) string {
	h := &b.Header
	text := fmt.Sprintf("block %d by v%d in view %d, epoch %d, to round %d", h.Height, h.Proposer, b.Seal.View, h.Epoch, h.Round)
	for i := range b.Slots {
		slot := &b.Slots[i]
		text += fmt.Sprintf("; c%d round %d %s", slot.Committee, slot.Round, describeSlot(slot))
	}
	return text
}

func describeSlot(slot *proof.Filled) string {
	switch {
	case slot.State == proof.Withheld:
		return "withheld"
	case !slot.HasBatch():
		return "fenced"
	case slot.View > 0:
		return fmt.Sprintf("orders %d in view %d", len(slot.Batch.Bundles), slot.View)
	}
	return fmt.Sprint("orders ", len(slot.Batch.Bundles))
}

func describeInstance(i proof.Instance) string {
	if i.Committee == proof.Fleet {
		return fmt.Sprint("seal h", i.Term)
	}
	return fmt.Sprint("c", i.Committee, " e", i.Term)
}

func describeStatement(s *proof.Statement) string {
	phase := "phase?"
	if s.Phase >= proof.Prepare && s.Phase <= proof.Report {
		phase = [...]string{"prepare", "commit", "complaint", "report"}[s.Phase-1]
	}
	text := fmt.Sprintf("%s %s view %d", phase, describeInstance(s.Instance), s.View)
	if s.Committee != proof.Fleet && s.Sequence > 0 {
		text += fmt.Sprint(" round ", s.Sequence)
	}
	if !s.Digest.IsZero() {
		text += fmt.Sprintf(" %.6s", s.Digest)
	}
	if s.Endorsers != 0 {
		text += fmt.Sprint(" for committees ", slices.Collect(s.Endorsers.All()))
	}
	return text
}

func describe(message wire.Message) string {
	var detail string
	switch m := message.(type) {
	case *wire.Proposal:
		detail = fmt.Sprintf("%s, %d bundles", describeStatement(&m.Statement), len(wire.Bundles(m)))
		if m.Fragment != nil {
			detail = fmt.Sprintf("%s, a shard of %d bytes", describeStatement(&m.Statement), len(m.Fragment.Data))
		}
	case *wire.Draft:
		statement := m.Header.Statement(proof.Prepare, m.View)
		detail = fmt.Sprintf("%s, to round %d", describeStatement(&statement), m.Header.Round)
		if m.Lock != nil {
			detail += fmt.Sprint(", prepared in view ", m.Lock.View)
		}
	case *wire.Vote:
		detail = fmt.Sprintf("%s x%d", describeStatement(&m.Statement), m.Signers.Count())
	case *wire.Certified:
		detail = fmt.Sprintf("%s x%d", describeStatement(&m.Statement), m.Signers.Count())
	case *wire.NewView:
		detail = fmt.Sprintf("%s view %d", describeInstance(m.Instance), m.View)
	case *wire.Relay:
		detail = describe(m.Inner)
	case *wire.Want:
		detail = fmt.Sprintf("%.6s", m.Digest)
	case *wire.Behind:
		detail = describeInstance(m.Instance)
	case *wire.Status:
		if m.Head != nil {
			detail = fmt.Sprint("height ", m.Head.Header.Height)
		}
	case *wire.Submit:
		for _, bundle := range m.Bundles {
			detail += fmt.Sprint(bundle.ID)
		}
		if m.Round != 0 {
			detail += fmt.Sprint(" for round ", m.Round)
		}
	case *wire.Booking:
		detail = fmt.Sprintf("round %d, booked=%t", m.Round, m.Booked)
	case *wire.Pass:
		detail = fmt.Sprint(describeInstance(m.Instance), " round ", m.Round)
	case *wire.Call:
		return "Call " + describeStatement(&m.Statement)
	case *wire.Hello:
		detail = fmt.Sprintf("%x", m.Nonce[:3])
	case *wire.Blocks:
		detail = fmt.Sprintf("%d of %d", len(m.Blocks), m.Height)
	case *wire.Update:
		detail = fmt.Sprint("height ", m.Header.Height)
	case *wire.Subscribe, *wire.GetBlocks, *wire.Follow:
		detail = fmt.Sprintf("%+v", m)[1:]
	case *wire.Refusal:
		detail = fmt.Sprint("reason ", m.Reason)
	}
	return strings.TrimSpace(wire.Name(message) + " " + detail)
}
