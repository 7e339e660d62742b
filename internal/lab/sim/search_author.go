package sim

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// author is one liar making one move. It writes the move's messages: it edits them, and then puts right whatever follows
// from the edits, such as digests, results and signatures, so that nothing is wrong with a message but the lie.
type author struct {
	*Move
	*raid
	by   *machine // nil for the processor
	kind *kind    // nil for all

	times       int
	serial      uint64 // counts its messages
	malformed   int    // of those, the last so many
	bundles     []*ledger.Bundle
	bundlesTurn int

	// These are of the message that is being written.
	at       *epoch.State
	plan     *proof.Plan
	instance proof.Instance
}

func (a *author) peer() wire.Peer {
	if a.by == nil {
		return a.processor.peer
	}
	return a.by.peer
}

// situate finds the instance that a message is about or, if it names none, the one that the move is about.
func (a *author) situate(original wire.Message) {
	r := a.w.referee
	a.at = r.head().Epoch
	a.plan, a.instance = a.at.Plan, proof.Instance{Committee: proof.Fleet, Term: r.height() + 1}
	if a.About == NextEpoch {
		a.plan = cmp.Or(a.at.Early(), a.plan)
	}
	if a.by != nil && a.About != TheSeal && a.Kind != "Draft" && a.Kind != "Call" {
		sits := func(c proof.Committee) bool { return slices.Contains(c.Members, a.by.id) }
		a.instance = proof.Instance{Committee: uint16(max(0, slices.IndexFunc(a.plan.Committees, sits))), Term: a.plan.Epoch}
	}
	if original == nil {
		return
	}
	if instance, _, ok := topic(original); ok {
		a.instance = instance
		if plan, _ := r.planOf(instance.Term); plan != nil && instance.Committee != proof.Fleet {
			a.plan = plan
		}
	}
}

// hopeless is after how many malformed messages in a row a move is given up. No link limits those, and each may take megabytes to write.
const hopeless = 1000

// write returns the move's edits of a message, or of one that it makes up. It returns nil if that gives nothing fit to send.
func (a *author) write(original wire.Message) wire.Message {
	if a.malformed == hopeless {
		return nil
	}
	a.situate(original)
	draft := reflect.New(a.kind.typ)
	if original == nil {
		a.fill(draft.Elem(), "", 1)
	} else {
		draft = copyOf(reflect.ValueOf(original))
	}
	for _, e := range a.Edits {
		value := valueNamed(e.Value, a.kind.field(e.Field))
		reach(draft.Elem(), e.Field, func(v reflect.Value) { value.set(a, v) })
	}
	a.serial++
	m := draft.Interface().(wire.Message)
	if a.malformed++; wellFormed(m) {
		a.malformed = 0
	}
	if a.malformed > 0 || !a.complete(m, original) && !a.Brazen {
		a.w.result.Events["unfit "+a.Kind]++
		return nil
	}
	a.w.result.Events["false "+a.Kind]++
	a.written[m] = true
	return m
}

func (a *author) edited(path string) bool {
	return slices.ContainsFunc(a.Edits, func(e Edit) bool { return e.Field == path })
}

// complete fills in what follows from a message's other fields, and returns whether it has the signatures that it needs.
func (a *author) complete(m, original wire.Message) bool {
	switch m := m.(type) {
	case *wire.Proposal:
		return a.completeProposal(m)
	case *wire.Draft:
		return a.completeDraft(m)
	case *wire.Call:
		leader := a.w.byID[a.at.Plan.SealLeader(m.View)]
		if leader.faulty && !a.edited("Signature") {
			m.Signature, a.work = leader.signAsLeader(m.Statement), a.work+workOfSignature
		}
		return leader.faulty
	case *wire.Vote:
		return a.completeVote(m)
	case *wire.Certified:
		old, _ := original.(*wire.Certified)
		return old != nil && old.Statement == m.Statement || a.completeCertificate(&m.Certificate)
	case *wire.NewView:
		if leader := a.w.leaderOf(m.Instance, m.View); leader != nil && leader.faulty && !a.edited("Signature") {
			leader.signNewView(m)
		}
		return original != nil
	}
	return true
}

// signAsLeader returns the signature of a statement's leader, if that is a liar, and has the coalition gather its votes.
func (a *author) signAsLeader(s proof.Statement, signature *keys.Signature) bool {
	leader := a.w.leaderOf(s.Instance, s.View)
	if leader == nil || !leader.faulty {
		return false
	}
	if !a.edited("Signature") {
		*signature = leader.signAsLeader(s)
	}
	a.w.conspire().backed[s.Digest] = true
	a.work += workOfSignature
	return true
}

func (a *author) completeProposal(p *wire.Proposal) bool {
	if p.Batch != nil {
		batch := *p.Batch
		if !a.edited("Batch.Epoch") && !a.edited("Batch.Round") && !a.edited("Batch.Committee") {
			batch.Epoch, batch.Round, batch.Committee = p.Term, p.Sequence, p.Committee
		}
		if p.Batch = &batch; !a.edited("Digest") {
			p.Digest = batch.Digest()
		}
	}
	return p.Committee != proof.Fleet && a.signAsLeader(p.Statement, &p.Signature)
}

func (a *author) completeDraft(d *wire.Draft) bool {
	w, h, written := a.w, &d.Header, d.Header
	if leader := w.leaderOf(proof.Instance{Committee: proof.Fleet, Term: h.Height}, d.View); leader == nil || !leader.faulty {
		return false
	}
	a.keepToTimetable(d)
	h.Closings, h.Endorsers = d.Closings.Hash(), d.Closings.Endorsers()
	state, batches := w.conspire().present(), make([]*ledger.Batch, len(d.Closings))
	if state.OpensEpoch() && int(h.Proposer) < len(w.byID) && w.byID[h.Proposer].faulty {
		h.Reveal = w.byID[h.Proposer].config.Voter.Sign(epoch.RevealMessage(w.founding.Network, h.Epoch))
	}
	held := true
	for i, closing := range d.Closings {
		batches[i] = w.referee.batches[closing.Digest]
		held = held && (batches[i] != nil || !closing.HasBatch())
	}
	if h.ParentVotes = d.Parent.Hash(); held && state.TakeVotes(d.Parent) == nil {
		h.Pace = proof.Pace{} // execution chooses the one that suits the other lies
		if slices.ContainsFunc(a.Edits, func(e Edit) bool { return strings.HasPrefix(e.Field, "Header.Pace") }) {
			h.Pace = written.Pace
		}
		if block, err := state.Execute(*h, d.Closings, batches); err == nil {
			*h = block.Header
		}
	}
	for _, e := range a.Edits { // a false result is a lie like any other
		if name, ok := strings.CutPrefix(e.Field, "Header."); ok {
			name, _, _ = strings.Cut(name, ".")
			reflect.ValueOf(h).Elem().FieldByName(name).Set(reflect.ValueOf(written).FieldByName(name))
		}
	}
	w.referee.noteHeader(&d.Candidate)
	if d.Lock != nil && d.Lock.Digest != h.Hash() && !a.Brazen {
		d.Lock = nil
	}
	return a.signAsLeader(d.Statement(), &d.Signature)
}

// keepToTimetable makes a header's time, its round and its slots agree, by changing those that were not edited.
func (a *author) keepToTimetable(d *wire.Draft) {
	h, params := &d.Header, *a.w.params()
	if n := len(d.Closings); n > 0 && a.edited("Closings") && !a.edited("Header.Round") {
		h.Round = max(h.Round, d.Closings[n-1].Round)
	}
	if due := a.at.RoundAt(params, time.Unix(0, h.Time)); !a.edited("Header.Time") && h.Round > due {
		h.Time = a.at.Due(params, min(h.Round, due+1000)).UnixNano()
	} else if !a.edited("Header.Round") {
		h.Round = max(min(h.Round, due), a.at.Round)
	}
	d.Closings = slices.DeleteFunc(slices.Clone(d.Closings), func(c proof.Closing) bool { return c.Round > h.Round && !a.edited("Closings.Round") })
	for i := range d.Closings {
		if c := &d.Closings[i]; !c.HasBatch() {
			c.View, c.Digest = 0, canon.Hash{}
		}
	}
}

func (a *author) completeVote(v *wire.Vote) bool {
	if a.by == nil {
		return true
	}
	if v.Phase == proof.Report && !a.edited("Digest") {
		v.Digest = reportDigest(&v.Vote)
	}
	signed, ok := a.by.sign(v.Vote).(*wire.Vote)
	if ok && !a.edited("Signers") {
		v.Signers = signed.Signers
	}
	if ok && !a.edited("Signature") {
		v.Signature = signed.Signature
	}
	return ok
}

// completeCertificate adds up the liars' votes and those that they have overheard.
func (a *author) completeCertificate(c *proof.Certificate) bool {
	w := a.w
	group := w.referee.groupOf(c.Instance)
	if group.Members == nil || w.faultyAmong(group.Members) == 0 {
		return false
	}
	if *c = w.withLiars(c.Statement, a.votes[c.Statement]); c.Phase == proof.Complaint {
		return c.Signers.Count() > faults(len(group.Members))
	}
	return c.Signers.Count() >= quorum(len(group.Members))
}

// largestBatch returns the digest of the largest batch that validators still hold.
func (a *author) largestBatch() canon.Hash {
	if a.largest == nil {
		return canon.Hash{}
	}
	return a.largest.Digest
}
