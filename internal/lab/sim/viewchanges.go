package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the plots for rules that act only after a view change of the seal, or after a nonce has gone unordered.
// Storms seldom get there with a liar in the right place. Each plot loses messages by what they say, not by the time.

// twoLocks gives a height two prepare certificates. The first try's is an endorsement that only the liars, who overhear
// its votes, can put together. The second try is then committed, but not sealed, and the liars report the first.
func twoLocks(w *world) {
	order := w.referee.head().Epoch.Plan.Succession
	for _, id := range order[len(order)-w.spare():] {
		w.corrupt([]*machine{w.byID[id]}, liar{"stale reporter", staleReporter})
	}
	w.remedy = append(w.remedy, w.sever(func(from, to *host, m wire.Message) bool {
		vote, ok := m.(*wire.Vote)
		if !ok || vote.Committee != proof.Fleet {
			return false
		}
		if vote.View == 0 && vote.Phase == proof.Prepare {
			return slices.ContainsFunc(slices.Collect(vote.Endorsers.All()), w.byID[from.peer.ID].sits)
		}
		return vote.View == 1 && vote.Phase == proof.Commit
	}))
}

// staleReporter reports the oldest prepare certificate of a height that the liars have, once a second try is over.
func staleReporter(m *machine) {
	c := m.w.conspire()
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		vote, ok := message.(*wire.Vote)
		if !ok || vote.Committee != proof.Fleet || vote.Phase != proof.Report || vote.View < proof.SealViews {
			return message
		}
		oldest := c.oldestLock(vote.Instance)
		if oldest == nil || oldest.View >= vote.View {
			return message
		}
		if len(vote.Prepared) > 0 && vote.Prepared[0].Digest != oldest.Digest {
			m.w.note(m.host, "first try reported against a later lock", describeStatement(&oldest.Statement))
		}
		return m.sign(reporting(vote.Vote, oldest))
	})
}

// reporting returns a report of the seal, unsigned, with another certificate in it.
func reporting(report pbft.Vote, prepared *proof.Certificate) pbft.Vote {
	report.Prepared = []*proof.Certificate{prepared}
	report.Digest = canon.SumOf("report", canon.Func(func(c *canon.Codec) {
		canon.U64(c, &report.Base)
		prepared.Statement.Code(c)
	}))
	return report
}

// oldestLock returns nil if the liars can complete no prepare certificate of a height.
func (c *coalition) oldestLock(height proof.Instance) (oldest *proof.Certificate) {
	for s, complete := range c.complete {
		if complete && s.Instance == height && s.Phase == proof.Prepare &&
			(oldest == nil || s.View < oldest.View || s.View == oldest.View && s.Endorsers > oldest.Endorsers) {
			oldest = &proof.Certificate{Statement: s, Signers: slices.Clone(c.voters[s])}
		}
	}
	if oldest != nil {
		c.w.secrets.Sign(c.w.referee.groupOf(height), oldest)
	}
	return oldest
}

// lateForgeries has endorsed headers sealed only after a view change. One validator gets its blocks, and the client
// its receipts, only from a liar, which spoils the endorsements of just those.
func lateForgeries(w *world) {
	order := w.referee.head().Epoch.Plan.Succession
	source, victim := w.byID[order[len(order)-1]], w.byID[order[len(order)-2]]
	w.corrupt([]*machine{source}, liar{"late endorser", lateEndorser})
	w.every(beat, func() bool {
		if c := w.clients[0]; c.up() && c.seen > 0 && w.stormy {
			r := c.ask(receipt, ledger.Entry{}, 1+w.random.Uint64N(c.seen))
			c.writer.Receipt(r.number, r.floor)
		}
		return w.stormy
	})
	w.remedy = append(w.remedy, w.sever(func(from, to *host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Vote:
			if d := w.referee.headers[m.Digest]; d != nil && d.endorsers != 0 && m.Phase == proof.Commit && m.View == 0 {
				return true
			}
		case *wire.Receipt:
			return !w.lies(from)
		case nil, *wire.Blocks, *wire.Status:
			return to == victim.host && from.peer.Role == wire.Validator && !w.lies(from)
		}
		return to == victim.host && from.peer.Role == wire.Validator
	}))
}

// lateEndorser is a false endorser that does not give itself away on the usual headers, which are sealed in view 0.
func lateEndorser(m *machine) {
	spoil := func(s *proof.Sealed, what string) {
		if s.Endorsement != nil && s.Seal.View > 0 {
			s.Endorsement = m.w.falsified(s.Endorsement)
			m.w.note(m.host, "false endorsement after a view change, in "+what, "")
		}
	}
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		switch honest := message.(type) {
		case *wire.Blocks:
			forged := &wire.Blocks{Request: honest.Request, Height: honest.Height}
			for _, block := range honest.Blocks {
				copied := *block
				spoil(&copied.Sealed, "a block")
				forged.Blocks = append(forged.Blocks, &copied)
			}
			return forged
		case *wire.Receipt:
			forged := *honest.Receipt
			spoil(&forged.Proof.Sealed, "a receipt")
			return &wire.Receipt{Request: honest.Request, Receipt: &forged}
		}
		return message
	})
}

// hailed keeps a validator's nonces from every committee, so that it rejoins by a header, and wipes it whenever it votes.
func hailed(w *world) {
	order := w.referee.head().Epoch.Plan.Succession
	victim := w.byID[order[len(order)-1]]
	var wipeAgain func()
	wipeAgain = func() {
		w.when(func() bool { return victim.up() && victim.core.Status().Voting }, func() {
			w.after(w.between(beat, 5*beat), func() {
				if w.stormy {
					victim.wipe()
					w.after(beat, victim.start)
					wipeAgain()
				}
			})
		})
	}
	wipeAgain()
	w.remedy = append(w.remedy, w.sever(func(from, _ *host, m wire.Message) bool {
		hello, ok := m.(*wire.Hello)
		return ok && from == victim.host && !hello.Poll
	}))
}
