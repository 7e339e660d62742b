package liar

import (
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The lies in this file aim for two histories or a wrong answer.

// equivocate gives the validators with odd IDs a valid rival to each of its batches and headers.
func equivocate(l *Liar, to wire.Peer, m wire.Message) wire.Message {
	if to.ID%2 == 0 {
		return m
	}
	switch inner := unwrapped(m).(type) {
	case *wire.Proposal:
		if l.leads(&inner.Statement) && inner.Batch != nil {
			rival := *inner.Batch
			rival.Nonces, rival.Bundles = []ledger.Nonce{{1}}, slices.Clone(rival.Bundles)
			slices.Reverse(rival.Bundles)
			return l.propose(inner.Statement, &rival)
		}
	case *wire.Draft:
		if l.Status().LeadsSeal {
			rival := *inner
			rival.Header.Time++
			rival.Lock = nil
			return rewrapped(m, l.signed(&rival))
		}
	}
	return m
}

func (l *Liar) propose(s proof.Statement, batch *ledger.Batch) *wire.Proposal {
	s.Digest = batch.Digest()
	return &wire.Proposal{Statement: s, Signature: l.config.Identity.Sign(s.ProposalMessage(l.network)), Batch: batch}
}

// forge tries to have a bundle paid twice under another number, and now and then sends a vote that it
// has not properly signed, or passes its own vote off as a certificate of everyone's.
func forge(l *Liar, _ wire.Peer, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Proposal:
		if l.leads(&m.Statement) && m.Batch != nil && len(m.Batch.Bundles) > 0 && m.Batch.Bundles[0].ID.Number > 0 {
			batch, genuine := *m.Batch, m.Batch.Bundles[0]
			forged := &ledger.Bundle{Label: genuine.Label, Payload: genuine.Payload}
			forged.ID.Number += ledger.Buckets // which keeps it in the same bucket
			batch.Bundles = append(slices.Clip(batch.Bundles), forged)
			return l.propose(m.Statement, &batch)
		}
	case *wire.Vote:
		switch rand.IntN(8) {
		case 0:
			spoiled := *m
			spoiled.Signature = l.config.Voter.Sign(m.Digest)
			return &spoiled
		case 1:
			certificate := m.Certificate
			certificate.Signers = slices.Repeat(proof.Signers{0xff}, len(m.Signers))
			certificate.Signers[len(m.Signers)-1] = 0x0f
			return &wire.Certified{Certificate: certificate}
		}
	}
	return m
}

// falsify gives wrong profiles, updates with entries left out or outcomes changed, and
// altered receipts, blocks and checkpoints.
func falsify(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Page:
		return &wire.Page{Request: m.Request, ID: m.ID, Profiles: slices.Repeat([][]byte{[]byte("a false profile")}, len(m.Profiles))}
	case *wire.Update:
		if len(m.Slots) > 0 || len(m.Credits) > 0 {
			return &wire.Update{Update: *falseUpdate(m.Update)}
		}
	case *wire.Updates:
		forged := &wire.Updates{Request: m.Request}
		for _, u := range m.Updates {
			forged.Updates = append(forged.Updates, falseUpdate(*u))
		}
		return forged
	case *wire.Holdings:
		return &wire.Holdings{Request: m.Request, Head: m.Head, Amendments: m.Amendments, Archived: 1 << 50, Origin: min(m.Origin, 1), Shared: 1 << 50}
	case *wire.Status:
		return &wire.Status{Nonce: m.Nonce}
	case *wire.Receipt, *wire.Blocks, *wire.Manifest, *wire.Part, *wire.MemoKeys, *wire.Revoked, *wire.Tips, *wire.Chunk, *wire.Shard, *wire.Claims, *wire.Vouchers, *wire.Hashes:
		return garble(m)
	}
	return m
}

func falseUpdate(u proof.Update) *proof.Update {
	if len(u.Slots) == 0 || rand.IntN(2) == 0 {
		u.Slots, u.Credits, u.Salts = nil, nil, nil
		return &u
	}
	u.Slots = slices.Clone(u.Slots)
	u.Slots[0].Bundles = slices.Clone(u.Slots[0].Bundles)
	u.Slots[0].Bundles[0].Result.Rejections = []ledger.Rejection{{Outcome: ledger.Overflow}}
	return &u
}

// garble changes a byte of an answer, after its request's number. It returns nil, and so says nothing,
// if a few tries give nothing that decodes.
func garble(m wire.Message) wire.Message {
	const head, tries = 2 + 8, 4
	frame := wire.Append(nil, m)
	for range tries {
		at := head + rand.IntN(len(frame)-head)
		frame[at]++
		if garbled, err := wire.Decode(frame); err == nil {
			return garbled
		}
		frame[at]--
	}
	return nil
}
