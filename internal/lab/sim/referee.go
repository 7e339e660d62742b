package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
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
	headers map[canon.Hash]*drafted      // every one that has been sent or written down
	batches map[canon.Hash]*ledger.Batch // every one that has been written down
	scratch []byte
	// lastDraft spares hashing a header again for each who receives it.
	lastDraft *wire.Draft
}

// sealed is a block of the one true log.
type sealed struct {
	chain.Committed
	canonical []byte
	at        time.Duration // when the first validator had it
}

func newReferee(w *world) *referee {
	genesis := chain.Committed{Books: ledger.NewBooks(w.founding), Epoch: epoch.New(w.founding)}
	return &referee{
		w: w, log: []sealed{{Committed: genesis}}, model: newModel(w), votes: newVotes(), headers: map[canon.Hash]*drafted{},
		batches: map[canon.Hash]*ledger.Batch{},
	}
}

func (r *referee) height() uint64 { return uint64(len(r.log) - 1) }

func (r *referee) head() *sealed { return &r.log[len(r.log)-1] }

// openingView returns the view in which a height begins, going by the first seal of the height before it.
func (r *referee) openingView(height uint64) uint32 {
	before := &r.log[min(height-1, r.height())]
	if before.Block == nil || before.Block.Header.Roster != before.Books.Roster.Hash {
		return uint32(slices.Index(before.Epoch.Plan.Succession, before.Epoch.SealLeader)) * proof.SealViews
	}
	return proof.Turn(before.Block.Seal.View)
}

// sealLeader returns the n-th successor of the leader with whom a height begins, or for 0 that leader.
func (r *referee) sealLeader(height uint64, n uint32) ledger.ValidatorID {
	return r.log[height-1].Epoch.Plan.SealLeader(r.openingView(height) + n*proof.SealViews)
}

// leader returns the one with whom the open height began.
func (r *referee) leader() ledger.ValidatorID { return r.sealLeader(r.height()+1, 0) }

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
	for _, record := range effects.Save {
		switch record := record.(type) {
		case *wal.Candidate:
			r.noteHeader(&record.Candidate)
		case *wal.Batch:
			r.batches[record.Digest] = record.Batch
		case *wal.Accepted:
			r.checkWaited(m, &record.Statement)
		case *wal.Prepared:
			r.checkWaited(m, &record.Statement)
		case *wal.Entered:
			r.checkWaited(m, &record.Statement)
		}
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
	for _, e := range effects.Events {
		r.event(m, e)
	}
}

func (r *referee) event(m *machine, e validator.Event) {
	r.w.note(m.host, e.Kind, e.Detail)
	switch e.Kind {
	case "resumed": // to trust an old journal is to be faulty without knowing it
		m.faulty, m.rolledBack = m.faulty || m.rolledBack, false
		if r.w.onResume != nil {
			r.w.onResume(m)
		}
	case "journal_old": // a false alarm in a blackout would leave the fleet waiting for its operators
		if !m.faulty && !m.rolledBack {
			r.w.fail("%s takes its sound write-ahead log for an old one: %s", m.name, e.Detail)
		}
	case "rejoined":
		m.rejoinedFromOld, m.rolledBack = m.rolledBack, false
		r.checkRejoined(m)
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
	case !sameVotes(&c.Block.Sealed, &r.log[h.Height].Block.Sealed):
		r.checkVotes(c.Block, &r.log[h.Height-1])
	}
	if r.w.traceMessages {
		r.w.tracef(m.host, "commits block %d", h.Height)
	}
}

func sameVotes(a, b *proof.Sealed) bool {
	same := func(a, b *proof.Certificate) bool {
		return a == b || a != nil && b != nil && a.Statement == b.Statement && a.Signature == b.Signature && bytes.Equal(a.Signers, b.Signers)
	}
	return same(&a.Seal, &b.Seal) && same(a.Endorsement, b.Endorsement)
}

// checkRejoined requires that the log has a nonce which this very process has made.
func (r *referee) checkRejoined(m *machine) {
	for height := m.core.Status().Height; height > 0 && r.log[height].at >= m.startedAt; height-- {
		block := r.log[height].Block
		sealed := func(nonce ledger.Nonce) bool {
			return slices.Contains(block.Nonces(), nonce) || strings.Contains(string(block.Header.Hailed), string(nonce[:]))
		}
		if slices.ContainsFunc(m.nonces, sealed) {
			m.sitsOut = r.log[height-1].Epoch.Round + r.w.shape.Window
			if !slices.ContainsFunc(m.nonces, func(nonce ledger.Nonce) bool { return slices.Contains(block.Nonces(), nonce) }) {
				r.w.result.Events["rejoined by a header"]++
			}
			return
		}
	}
	r.w.fail("%s rejoined, and no nonce of its own has been sealed", m.name)
}

// checkWaited requires that a validator which has rejoined casts no vote in a committee while an earlier life could have.
// A second vote on one slot takes much bad luck besides, so the wait itself is checked.
func (r *referee) checkWaited(m *machine, s *proof.Statement) {
	if s.Committee != proof.Fleet && m.sitsOut > 0 && m.core.Status().Round < m.sitsOut {
		r.w.fail("%s voted %s within the window that it may have forgotten, which ends with round %d", m.name, describeStatement(s), m.sitsOut)
	}
}

func (r *referee) extend(m *machine, c chain.Committed) {
	w, before, h := r.w, r.head(), &c.Block.Header
	plan := before.Epoch.Plan
	if before.Block != nil && (h.Previous != before.Block.Header.Hash() || h.Time <= before.Block.Header.Time) {
		w.fail("fork: block %d of %s does not follow the log", h.Height, m.name)
	}
	r.checkTimetable(c.Block, before)
	r.checkVotes(c.Block, before)
	r.log = append(r.log, sealed{Committed: c, canonical: bytes.Clone(r.scratch), at: w.now})
	r.decide(c.Block.Seal.Statement)
	r.model.apply(c.Block)
	w.traceBlock(c)
	if c.Epoch.Plan.Epoch != plan.Epoch {
		w.result.Events["epoch"]++
		r.checkSuccession(plan, h.Proposer, c.Epoch)
	} else if last := c.Epoch.Plan.LastRound; last != plan.LastRound {
		if w.result.Events["epoch cut short"]++; last < h.Round+w.params().Window || c.Epoch.Next.LastRound != plan.LastRound {
			w.fail("timetable: block %d ends its epoch within the window, or moves the end of the next", h.Height)
		}
		if !slices.ContainsFunc(slices.Collect(c.Epoch.Stalled().All()), func(stalled int) bool { return c.Epoch.StandIns(*w.params(), stalled) == 0 }) {
			w.result.Events["epoch cut while every lane works"]++
		}
	}
	if h.Hailed != "" {
		w.result.Events["nonce in a header"]++
	}
}

// checkSuccession requires that nothing which was sealed has a say in who leads the seal: under one roster, each epoch
// has the last one's order, and its leader.
func (r *referee) checkSuccession(old *proof.Plan, leader ledger.ValidatorID, now *epoch.State) {
	order := now.Plan.Succession
	if !slices.Contains(order, leader) {
		leader = order[0]
	}
	if now.SealLeader != leader || old.Amendments == now.Plan.Amendments && !slices.Equal(order, old.Succession) {
		r.w.fail("succession: the seal's leaders in epoch %d are not those that the roster fixes", now.Plan.Epoch)
	}
}

// checkSlip holds the origin that a header was judged by to the headers before it. It is the first one's time, and then
// only grows, by no more than leaves the sealed rounds due.
func (r *referee) checkSlip(h *proof.Header, before *sealed) {
	if before.Block == nil {
		return
	}
	last, origin := &before.Block.Header, before.Epoch.Origin
	least, most := last.Time, last.Time-int64(last.Round)*int64(r.w.params().Round)
	if last.Height > 1 {
		least = r.log[last.Height-1].Epoch.Origin
	}
	if origin < least || origin > most {
		r.w.fail("timetable: before header %d the origin is %d, outside %d to %d", h.Height, origin, least, most)
	}
}

// checkTimetable requires that a block closes only rounds that are due, and only slots that were dealt in them,
// that lie in the window and in its epoch, and that come in the merged order.
func (r *referee) checkTimetable(block *proof.Block, before *sealed) {
	w, h, params, plan := r.w, &block.Header, r.w.params(), before.Epoch.Plan
	var sealedRound, due uint64
	if before.Block != nil {
		sealedRound, due = before.Block.Header.Round, uint64(h.Time-before.Epoch.Origin)/uint64(params.Round)
	}
	if h.Round < sealedRound || h.Round > due || h.Epoch != plan.Epoch {
		w.fail("timetable: header %d closes round %d of epoch %d, when round %d is due", h.Height, h.Round, h.Epoch, due)
	}
	r.checkSlip(h, before)
	committees, wave := uint64(params.Committees), uint64(params.Wave)
	last, blamed := (sealedRound+1)*committees-1, 0
	for i := range block.Slots {
		slot := &block.Slots[i]
		c := uint64(slot.Committee)
		place, dealt := slot.Round*committees+c, c/wave == slot.Round%(committees/wave)
		open := slot.Round <= min(h.Round, sealedRound+params.Window, plan.LastRound)
		if place <= last || !dealt || !open || !slices.Equal(slot.Members, plan.Committees[c].Members) {
			w.fail("timetable: block %d has no place for committee %d in round %d", h.Height, c, slot.Round)
		}
		last = place
		switch slot.State {
		case proof.Fenced:
			w.result.Events["slot fenced"]++
		case proof.Withheld:
			w.result.Events["slot withheld"]++
			blamed++
		}
	}
	if blamed > 1 {
		w.fail("timetable: block %d benches %d committees", h.Height, blamed)
	}
}

// checkVotes requires that the fleet has sealed a block, and that a quorum of its own committee has committed each batch.
func (r *referee) checkVotes(block *proof.Block, before *sealed) {
	w, h, fleet := r.w, &block.Header, proof.FleetOf(before.Books.Roster)
	r.certified(fleet, &block.Seal, h.Statement(proof.Commit, block.Seal.View))
	e := block.Endorsement
	if e != nil {
		r.certified(fleet, e, h.Statement(proof.Prepare, e.View))
	}
	for i := range block.Slots {
		slot := &block.Slots[i]
		if slot.Batch == nil {
			continue
		}
		named := e != nil && e.Endorsers>>slot.Committee&1 == 1
		if !named || signersAmong(fleet, e.Signers, slot.Members) < quorum(len(slot.Members)) {
			w.fail("the log has no quorum of committee %d for its slot in block %d", slot.Committee, h.Height)
		}
		batch := slot.Batch
		if slot.Digest != batch.Digest() || batch.Epoch != h.Epoch || batch.Round != slot.Round || batch.Committee != slot.Committee {
			w.fail("block %d has another batch than committee %d committed", h.Height, slot.Committee)
		}
	}
}

// signersAmong counts the signers that belong to a part of their group.
func signersAmong(group proof.Group, signers proof.Signers, part []ledger.ValidatorID) (n int) {
	for _, id := range part {
		if seat := group.Seat(id); seat >= 0 && signers.Has(seat) {
			n++
		}
	}
	return n
}

// checkReceipt does not rely on the verifier, which is under test: the receipt's votes must be as good as a block's.
func (r *referee) checkReceipt(receipt *proof.Receipt) {
	votes := receipt.Proof.Sealed
	if logged := r.log[votes.Header.Height].Block; !sameVotes(&votes, &logged.Sealed) {
		fleet := proof.FleetOf(r.log[votes.Header.Height-1].Books.Roster)
		good := func(c *proof.Certificate) bool {
			return c != nil && fleet.Verify(r.w.scheme, c, quorum(len(fleet.Members))) == nil
		}
		members, e := receipt.Proof.Slot.Members, votes.Endorsement
		if !good(&votes.Seal) || members != nil && (!good(e) || signersAmong(fleet, e.Signers, members) < quorum(len(members))) {
			r.w.fail("wrong answer: the receipt for position %d lacks a quorum's votes", receipt.Position)
		}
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
