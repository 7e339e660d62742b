package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// censors lead well, but keep the sender's bundles out. Each tries another way to avoid the blame.
var censors = []liar{{"censor", censor}, {"teaser", teaser}, {"stuffer", stuffer}, {"latecomer", latecomer}}

// censor simply ignores the bundles of the sender or of all, and perhaps those who rejoin.
func censor(m *machine) {
	all, nonces := m.w.result.Seed%4 == 0, m.w.result.Seed%3 == 0
	m.ignore(func(message wire.Message) bool {
		switch message := message.(type) {
		case *wire.Submit:
			return all || slices.ContainsFunc(message.Bundles, func(b *ledger.Bundle) bool { return b.ID.Processor == 0 })
		case *wire.Hello:
			return nonces
		}
		return false
	})
}

// latecomer orders what its committee watches, and tells writers that all else has come too late.
func latecomer(m *machine) {
	hear := m.hear
	m.hear = func(from wire.Peer, message wire.Message) {
		submit, ok := message.(*wire.Submit)
		if !ok || submit.Round == 0 {
			hear(from, message)
			return
		}
		for _, b := range submit.Bundles {
			m.say(wire.Envelope{To: from, Message: &wire.Booking{Number: b.ID.Number, Round: submit.Round, Slack: -ms}})
		}
	}
}

// teaser proposes the bundles every few rounds, and then never certifies that slot.
func teaser(m *machine) {
	period := pick[uint64](m.w.random, 3, 3, 4, 5)
	m.reorder(func(p *wire.Proposal) (bundles []*ledger.Bundle, certified bool) {
		if p.Sequence%period != 0 {
			return nil, false
		}
		for _, a := range m.w.sender.pending {
			bundles = append(bundles, a.bundle)
		}
		return bundles, false
	})
}

// stuffer pleads that its batches are full. It fills them with bundles that are genuine but of no use: one of each
// other processor, of a generation that never began, and one of the sender's that is logged already.
func stuffer(m *machine) {
	m.w.every(m.w.params().Round, func() bool { // a slot that its core passes could not be stuffed
		if hello := new(wire.Hello); m.up() {
			m.w.fill(hello.Nonce[:])
			m.process.deliver(m.host, hello)
		}
		return true
	})
	m.reorder(func(p *wire.Proposal) (bundles []*ledger.Bundle, certified bool) {
		owned := func(b *ledger.Bundle) bool { return m.w.owns(p.Instance, b.ID) }
		if i := slices.IndexFunc(m.w.sender.logged, owned); i >= 0 {
			bundles = append(bundles, m.w.sender.logged[i])
		}
		for processor := range ledger.ProcessorID(processors - 1) {
			bundles = append(bundles, m.w.coalition.junk(processor+1, owned))
		}
		return bundles, true
	})
}

// junk returns a bundle of the largest size, of a generation that never began.
func (c *coalition) junk(p ledger.ProcessorID, wanted func(*ledger.Bundle) bool) *ledger.Bundle {
	if i := slices.IndexFunc(c.junks, func(b *ledger.Bundle) bool { return b.ID.Processor == p && wanted(b) }); i >= 0 {
		return c.junks[i]
	}
	writer := c.w.secrets.Writer(p, 999)
	entries := slices.Repeat([]ledger.Entry{{Kind: ledger.Amend, Body: make(canon.Hex, ledger.MaxPayload/2-64)}}, 2)
	for id := writer.Swap.ID; ; writer.Next++ {
		if id.Number = writer.Next; wanted(&ledger.Bundle{Label: ledger.Label{ID: id}}) || writer.Next > 1000 {
			c.junks = append(c.junks, writer.Bundle(entries...))
			return c.junks[len(c.junks)-1]
		}
	}
}

// reorder makes a censor add bundles to some of its proposals. Its core knows nothing of those, so the
// coalition certifies them if they are to be certified.
func (m *machine) reorder(add func(*wire.Proposal) (bundles []*ledger.Bundle, certified bool)) {
	censor(m)
	w, c := m.w, m.w.conspire()
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		p, ok := message.(*wire.Proposal)
		if !ok || p.Batch == nil || !m.proposed(p) {
			return message
		}
		return c.rival(p.Statement, func() wire.Message {
			added, certified := add(p)
			added = slices.DeleteFunc(added, func(b *ledger.Bundle) bool { return !w.owns(p.Instance, b.ID) })
			if len(added) == 0 {
				return p
			}
			batch, statement := *p.Batch, p.Statement
			batch.Bundles = slices.Concat(batch.Bundles, added)
			statement.Digest = batch.Digest()
			c.backed[statement.Digest] = certified
			return m.propose(statement, &batch)
		})
	})
}
