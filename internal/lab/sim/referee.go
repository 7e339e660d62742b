package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// referee sees everything, and ends the run at the first broken promise. It does its own arithmetic
// wherever a mistake in the protocol's would otherwise hide itself.
type referee struct {
	w       *world
	log     []sealed // by height; log[0] stands for genesis
	model   *model
	votes   votes
	scratch []byte
}

// sealed is a block of the one true log.
type sealed struct {
	chain.Committed
	canonical []byte
	at        time.Duration // when the first validator had it
}

func newReferee(w *world) *referee {
	genesis := chain.Committed{Books: ledger.NewBooks(w.founding), Epoch: epoch.New(w.founding)}
	return &referee{w: w, log: []sealed{{Committed: genesis}}, model: newModel(w), votes: newVotes()}
}

func (r *referee) height() uint64 { return uint64(len(r.log) - 1) }

func (r *referee) head() *sealed { return &r.log[len(r.log)-1] }

// faults and quorum restate the thresholds: two quorums must share more members than may lie.
func faults(n int) int { return (n+2)/3 - 1 }

func quorum(n int) (q int) {
	for 2*q-n <= faults(n) {
		q++
	}
	return q
}

// observe checks what a validator has just done. Even a liar's core is honest, so this holds for all.
func (r *referee) observe(m *machine, effects *catchup.Effects) {
	for _, e := range effects.Events {
		r.event(m, e)
	}
	if effects.Fatal != nil {
		r.w.fail("%s stopped: %v", m.name, effects.Fatal)
	}
	for _, evidence := range effects.Evidence {
		if !r.w.byID[evidence.Signer].faulty {
			r.w.fail("%s holds proof that honest v%d equivocated", m.name, evidence.Signer)
		}
	}
	for _, block := range effects.Keep.Blocks {
		r.committed(m, chain.Committed{Block: block})
	}
	if restored := effects.Keep.Restored; restored != nil {
		r.committed(m, *restored)
	}
	for _, committed := range effects.Committed {
		r.committed(m, committed)
	}
}

func (r *referee) event(m *machine, e validator.Event) {
	r.w.note(m.host, e.Kind, e.Detail)
	switch e.Kind {
	case "resumed", "rejoined": // to trust an old journal is to be faulty without knowing it
		m.faulty, m.rolledBack = m.faulty || m.rolledBack && e.Kind == "resumed", false
	case "peer_shunned": // liars who could turn the honest against each other could stop the fleet
		var id int
		if _, err := fmt.Sscanf(e.Detail, "validator %d:", &id); err != nil || !m.faulty && !r.w.byID[id].faulty {
			r.w.fail("framed: %s shuns honest %s", m.name, e.Detail)
		}
	}
}

func (r *referee) committed(m *machine, c chain.Committed) {
	h := &c.Block.Header
	r.scratch = canon.Append(r.scratch[:0], canon.Func(c.Block.CodeCanonical))
	switch {
	case h.Height > r.height()+1 || h.Height > r.height() && c.Books == nil:
		r.w.fail("%s committed block %d, which nobody has executed", m.name, h.Height)
	case h.Height == r.height()+1:
		r.extend(m, c)
	case !bytes.Equal(r.scratch, r.log[h.Height].canonical):
		r.w.fail("fork: %s has another block %d than the first to commit it", m.name, h.Height)
	case c.Block.Seal.Signers.Count() < quorum(len(r.log[h.Height-1].Books.Roster.Fleet)):
		r.w.fail("%s committed block %d without a quorum", m.name, h.Height)
	}
	if r.w.traceMessages {
		r.w.tracef(m.host, "commits block %d", h.Height)
	}
}

func (r *referee) extend(m *machine, c chain.Committed) {
	w, before, h := r.w, r.head(), &c.Block.Header
	roster, plan := before.Books.Roster, before.Epoch.Plan
	if before.Block != nil && (h.Previous != before.Block.Header.Hash() || h.Time <= before.Block.Header.Time) {
		w.fail("fork: block %d of %s does not follow the log", h.Height, m.name)
	}
	r.certified(proof.FleetOf(roster), &c.Block.Seal, h.Statement(proof.Commit, c.Block.Seal.View))
	for i := range c.Block.Slots {
		slot := &c.Block.Slots[i]
		if !slot.HasBatch() {
			w.result.Events["slot fenced"]++
		} else if err := slot.Endorsed(roster, &c.Block.Sealed); err != nil || slot.Digest != slot.Batch.Digest() {
			w.fail("the log has no quorum for a slot of block %d: %v", h.Height, err)
		}
	}
	if e := c.Block.Endorsement; e != nil {
		r.certified(proof.FleetOf(roster), e, h.Statement(proof.Prepare, e.View))
	}
	r.log = append(r.log, sealed{Committed: c, canonical: bytes.Clone(r.scratch), at: w.now})
	r.decide(c.Block.Seal.Statement)
	r.model.apply(c.Block)
	w.traceBlock(c)
	if c.Epoch.Plan.Epoch != plan.Epoch {
		w.result.Events["epoch"]++
	}
}

func (r *referee) certified(group proof.Group, c *proof.Certificate, want proof.Statement) {
	if c.Statement != want {
		r.w.fail("the log has a certificate of %s in place of %s", describeStatement(&c.Statement), describeStatement(&want))
	}
	if err := group.Verify(r.w.scheme, c, quorum(len(group.Members))); err != nil {
		r.w.fail("the log has no quorum for %s: %v", describeStatement(&want), err)
	}
}
