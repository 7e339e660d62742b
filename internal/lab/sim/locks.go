package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the plots against locks, in the seal and in a committee. Each loses messages by what they say, not by the time.

// lockPicker is the liars that lead a height at which the honest are locked, and draft another header.
type lockPicker struct {
	*world
	tried  uint64 // the last height at which one has led
	drafts map[turn]*wire.Draft
}

// twoLocks gives a height two prepare certificates. The first try's is an endorsement that only the liars, who overhear
// its votes, can put together. The second try is then committed, but is not sealed until a liar has had its turn.
func twoLocks(w *world) {
	p, order := &lockPicker{world: w, tried: 1, drafts: map[turn]*wire.Draft{}}, w.referee.head().Epoch.Plan.Succession
	w.conspire()
	for i := range w.spare() {
		w.corrupt([]*machine{w.byID[order[2+3*i]]}, liar{"lock picker", p.join})
	}
	w.remedy = append(w.remedy, w.sever(func(from, _ *host, m wire.Message) bool {
		vote, ok := m.(*wire.Vote)
		if !ok || vote.Committee != proof.Fleet || vote.Term <= p.tried {
			return false
		}
		if vote.View == proof.Turn(vote.View) && vote.Phase == proof.Prepare {
			return slices.ContainsFunc(slices.Collect(vote.Endorsers.All()), w.byID[from.peer.ID].sits)
		}
		return vote.Phase == proof.Commit
	}))
}

// join has a liar replace the locked drafts that it makes. A brazen one also takes the lock off those that it passes on.
func (p *lockPicker) join(m *machine) {
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		d, ok := unwrapped(message).(*wire.Draft)
		switch {
		case !ok || d.Lock == nil || !p.stormy || d.Header.Height != p.referee.height()+1:
		case m.signedDraft(d):
			if d = p.instead(m, d); d == nil {
				return nil
			}
			return rewrapped(message, d)
		case p.brazen():
			return p.stripped(d)
		}
		return message
	})
}

func (w *world) stripped(d *wire.Draft) *wire.Draft {
	w.result.Events["lock stripped"]++
	bare := *d
	bare.Lock = nil
	return &bare
}

// instead returns the one lie of a liar's turn. Before it, the fleet may have to restart, and remember its locks.
func (p *lockPicker) instead(m *machine, d *wire.Draft) *wire.Draft {
	t := turn{d.Header.Height, d.View}
	lie, begun := p.drafts[t]
	switch {
	case !begun && d.Summons != nil && p.chance(0.25):
		m.tellFleet(&wire.Certified{Certificate: *d.Summons})
		p.after(beat/2, func() {
			p.inflict(fault{"restart with locks", func(w *world) func() { return w.stopping(w.machines, (*machine).kill) }}, ms)
			delete(p.drafts, t)
		})
	case !begun:
		lie, p.tried = p.forgeDraft(m, d), t.height
	}
	p.drafts[t] = lie
	return lie
}

// forgeDraft returns the header of an older certificate, or a new one with no lock, a false lock, or the lock of the true header.
func (p *lockPicker) forgeDraft(m *machine, d *wire.Draft) *wire.Draft {
	if old := p.coalition.oldestLock(d.Lock.Instance); old != nil && old.Digest != d.Lock.Digest && p.chance(0.7) {
		p.note(m.host, "first try drafted against a later lock", describeStatement(&old.Statement))
		p.coalition.backed[old.Digest] = true
		return m.redraft(d, func(d *wire.Draft) { d.Candidate, d.Lock = p.referee.headers[old.Digest].candidate(), old })
	}
	f := &forgery{world: p.world, view: d.View, header: d.Header}
	f.header.Time, f.header.Proposer, f.header.Pace = max(m.now().UnixNano(), d.Header.Time+1), m.id, proof.Pace{}
	fresh := p.coalition.issue(m, f, d)
	unearned := p.withLiars(fresh.Header.Statement(proof.Prepare, d.View-1), nil)
	p.note(m.host, "new header drafted against a lock", "")
	return m.redraft(fresh, func(fresh *wire.Draft) { fresh.Lock = pick(p.random, nil, nil, nil, nil, &unearned, d.Lock) })
}

// oldestLock returns nil if the liars can complete no prepare certificate of a height.
func (c *coalition) oldestLock(height proof.Instance) (oldest *proof.Certificate) {
	for s, complete := range c.complete {
		if complete && s.Instance == height && s.Phase == proof.Prepare &&
			(oldest == nil || s.View < oldest.View || s.View == oldest.View && s.Endorsers > oldest.Endorsers) {
			oldest = c.certificate(s)
		}
	}
	return oldest
}

// certificate returns all the votes that the liars have for a statement.
func (c *coalition) certificate(s proof.Statement) *proof.Certificate {
	certificate := c.w.withLiars(s, c.voters[s])
	return &certificate
}

// lostEndorsement has a leader keep a header's endorsement to itself, show it once the next turn has begun, and say no more. So the honest have
// it only as a certificate of an earlier view. When that header is drafted again, a copy without its Lock comes first.
func lostEndorsement(w *world) {
	var hidden *proof.Certificate
	leader := w.byID[w.referee.leader()]
	w.corrupt([]*machine{leader})
	leader.withhold(func(_ wire.Peer, message wire.Message) bool {
		if c := sealCertificate(message, proof.Prepare); c != nil && c.Endorsers != 0 {
			hidden = cmp.Or(hidden, c)
		}
		return hidden != nil
	})
	w.remedy = append(w.remedy, w.sever(func(_, _ *host, m wire.Message) bool { // so that no other header overtakes it
		s := statementOf(m)
		return hidden != nil && s != nil && s.Instance == hidden.Instance && s.Phase == proof.Prepare && s.Digest != hidden.Digest
	}))
	for _, m := range w.machines {
		m.ignore(func(message wire.Message) bool {
			if d, ok := unwrapped(message).(*wire.Draft); ok && d.Lock != nil && m != leader {
				w.arrive(leader.host, m.host, w.stripped(d))
			}
			return false
		})
		w.when(func() bool { return hidden != nil && m != leader && m.core.Status().SealView > hidden.View }, func() {
			w.note(leader.host, "hidden certificate shown late", describeStatement(&hidden.Statement))
			w.arrive(leader.host, m.host, &wire.Certified{Certificate: *hidden})
		})
	}
}

// swappedLock has the first leader get two headers prepared, and lock one victim on the second. The next leader has the
// first prepared again. Then the liars fall silent, so the victim's vote is needed, and show it each draft with the oldest Lock.
func swappedLock(w *world) {
	plan, c := w.referee.head().Epoch.Plan, w.conspire()
	first, second, victim := w.byID[plan.Succession[0]], w.byID[plan.Succession[1]], w.byID[plan.Succession[len(plan.Succession)-1]]
	var again *proof.Certificate
	w.corrupt([]*machine{first, second})
	first.ignore(func(m wire.Message) bool { return statementOf(m) != nil && first.core.Status().SealView == 0 })
	w.when(func() bool { return c.oldestLock(sealOf(1)) != nil }, func() {
		old := c.oldestLock(sealOf(1))
		second.tellCore(&wire.Certified{Certificate: *old})
		d := &wire.Draft{Candidate: w.referee.headers[old.Digest].candidate(), View: 1}
		f := &forgery{world: w, header: d.Header}
		f.header.Time, f.header.Pace = f.header.Time+1, proof.Pace{} // which follows from the time
		first.tellCore(c.issue(first, f, d))
	})
	w.sever(func(from, to *host, m wire.Message) bool {
		if prepared := sealCertificate(m, proof.Prepare); prepared != nil && prepared.Term == 1 {
			switch prepared.View {
			case 0:
				return true
			case 1:
				return to != victim.host
			case 2:
				again = prepared
				return to == victim.host
			}
		}
		s := statementOf(m)
		return again != nil && s != nil && s.Instance == again.Instance && (w.lies(from) || w.lies(to))
	})
	victim.ignore(func(m wire.Message) bool {
		if d, ok := unwrapped(m).(*wire.Draft); ok && d.Lock != nil && d.Lock.Term == 1 && d.Lock.View == 2 {
			w.result.Events["lock swapped"]++
			swapped := *d
			swapped.Lock = c.oldestLock(sealOf(1))
			w.arrive(first.host, victim.host, &swapped)
		}
		return false
	})
	w.when(func() bool { return w.referee.height() > 0 }, func() {
		if view := w.referee.log[1].Block.Seal.View; int(view/proof.SealViews) >= len(plan.Succession)-1 {
			w.fail("no progress until view %d, since a swapped lock kept %s from voting", view, victim.name)
		}
	})
}

// hiddenSeals has a row of leaders that each keep a seal to themselves until the fleet has gone on to the next. The seal then
// brings back their turn. They order no batch.
func hiddenSeals(w *world) {
	w.corrupt(w.sealLeaders(), liar{"seal hider", func(m *machine) {
		m.ignore(func(message wire.Message) bool {
			s := statementOf(message)
			return s != nil && s.Committee != proof.Fleet && w.calm
		})
		var hidden, shown uint64
		m.withhold(func(_ wire.Peer, message wire.Message) bool {
			if c := sealCertificate(message, proof.Commit); c != nil && w.calm && c.Term > hidden && w.leaderOf(c.Instance, c.View) == m {
				hidden = c.Term
				left := func(other *machine) bool { return !other.faulty && proof.Turn(other.core.Status().SealView) > c.View }
				w.every(2*ms, func() bool {
					if slices.ContainsFunc(w.machines, left) {
						w.note(m.host, "hidden seal shown late", describeStatement(&c.Statement))
						m.tellFleet(unwrapped(message))
						shown = c.Term
					}
					return shown < c.Term
				})
			}
			return shown < hidden
		})
	}})
}

// committeeOfSeven bears two liars, and has a window that outlasts two changes of view.
func committeeOfSeven(*rand.Rand) Shape {
	return Shape{Committees: 1, Size: 7, Window: 48, EpochRounds: 1200, Storm: 12 * time.Second}
}

// twoBatches has a committee's first two leaders each get a batch of its own prepared, for one slot that is not due. Then each
// reports its certificate to the third. Brazen ones both report the later: one under a false signature, and one with a false copy.
func twoBatches(w *world) {
	order, c := w.referee.head().Epoch.Plan.Committees[0].Succession, w.conspire()
	liars, victim := []*machine{w.byID[order[0]], w.byID[order[1]]}, w.byID[order[3]]
	summons, prepared := map[uint32]*wire.Certified{}, []proof.Statement{}
	w.corrupt(liars)
	w.remedy = append(w.remedy, w.sever(func(from, to *host, m wire.Message) bool {
		vote, ok := m.(*wire.Vote)
		if ok && vote.Instance == (proof.Instance{}) && vote.Phase == proof.Complaint && !w.lies(from) {
			summons[vote.View] = &wire.Certified{Certificate: w.withLiars(vote.Statement, vote.Signers)}
		}
		return len(prepared) == 0 && from == liars[0].host && to == victim.host // until it has complained
	}))
	summon := func(view uint32) {
		liars[0].tellFleet(summons[view])
		liars[0].tellCore(summons[view])
	}
	propose := func(view uint32, round uint64, then func()) {
		batch := &ledger.Batch{Round: round, Nonces: []ledger.Nonce{{byte(1 + view)}}}
		s := proof.Statement{Phase: proof.Prepare, View: view, Sequence: round, Digest: batch.Digest()}
		prepared = append(prepared, s)
		liars[view].tellFleet(liars[view].propose(s, batch))
		w.when(func() bool { return c.complete[s] }, func() { summon(view + 1); then() })
	}
	report := func() {
		first, second := c.certificate(prepared[0]), c.certificate(prepared[1])
		reports := []*wire.Vote{liars[0].report(2, first), liars[1].report(2, second)}
		if w.brazen() {
			reports = []*wire.Vote{liars[0].report(2, second), liars[1].report(2, w.falsified(second))}
			reports[0].Base-- // which its signature is not of
			reports[0].Digest = reportDigest(&reports[0].Vote)
		}
		w.note(liars[0].host, "two batches reported for a slot", describeStatement(&second.Statement))
		third := w.byID[order[2]]
		third.tellCore(summons[2])
		for i, m := range liars {
			w.arrive(m.host, third.host, reports[i]) // before any honest one
		}
	}
	w.when(func() bool { return summons[1] != nil && summons[2] != nil }, func() {
		round := w.params().NextSlot(0, w.referee.log[liars[0].height].Epoch.Round+w.shape.Window*3/4)
		propose(0, round, func() { w.after(beat/2, func() { propose(1, round, report) }) })
	})
}

// report returns the machine's report of one certificate, from as old a base as it can have but for one round.
func (m *machine) report(view uint32, prepared *proof.Certificate) *wire.Vote {
	report := voteFor(proof.Statement{Instance: prepared.Instance, Phase: proof.Report, View: view})
	report.Base, report.Prepared = max(prepared.Sequence, m.w.shape.Window)-m.w.shape.Window+1, []*proof.Certificate{prepared}
	report.Digest = reportDigest(&report)
	return m.sign(report).(*wire.Vote)
}

func reportDigest(report *pbft.Vote) canon.Hash {
	return canon.SumOf("report", canon.Func(func(c *canon.Codec) {
		canon.U64(c, &report.Base)
		for _, prepared := range report.Prepared {
			prepared.Statement.Code(c)
		}
	}))
}
