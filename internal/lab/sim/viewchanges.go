package sim

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the plots for rules that act only after a view change of the seal, or after a nonce has gone unordered.
// Storms seldom get there with a liar in the right place. Each plot loses messages by what they say, not by the time.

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
			if d := w.referee.headers[m.Digest]; d != nil && d.endorsers != 0 && m.Phase == proof.Commit && m.View == w.referee.openingView(m.Term) {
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

// lateEndorser is a false endorser that does not give itself away on the usual headers, which are sealed at the first try.
func lateEndorser(m *machine) {
	spoil := func(s *proof.Sealed, what string) {
		if s.Endorsement != nil && s.Seal.View > m.w.referee.openingView(s.Header.Height) {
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
