package liar

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The lies in this file use up what others need: their allowances and their room.

// greetings is how many Hellos a member could once be made to pass on at the cost of its vote.
const greetings = 128

// greet floods a third of each committee with Hellos just before its slot. The first committee is spared, and
// seals the nonce, so that nobody finds it overdue.
func greet(l *Liar, now time.Time) (envelopes []wire.Envelope) {
	params := l.params()
	round := l.head.Epoch.RoundAt(params, now.Add(40*time.Millisecond))
	if round == l.greeted {
		return nil
	}
	l.greeted = round
	hello := &wire.Hello{Nonce: ledger.Nonce{7}}
	for lane := range int(params.Wave) {
		c, count := params.CommitteeAt(round, lane), greetings
		if c == 0 {
			count = 1
		}
		members := l.plan.Committees[c].Members
		envelopes = append(envelopes, slices.Repeat(toAll(members[:len(members)-ledger.Quorum(len(members))+2], hello), count)...)
	}
	return slices.DeleteFunc(envelopes, func(e wire.Envelope) bool { return e.To == wire.ToValidator(l.config.Self) })
}

// offerJunk sends its column three full batches for each open slot of its committee, in far views that it would lead.
func offerJunk(l *Liar, _ time.Time) (envelopes []wire.Envelope) {
	at, params := l.head.Epoch, l.params()
	c, column, seated := l.seat(l.plan)
	round := params.NextSlot(c, max(l.offered, at.Round))
	if !seated || round > min(at.Horizon(params), l.plan.LastRound) {
		return nil
	}
	l.offered = round
	var others []ledger.ValidatorID
	for i := range l.plan.Committees {
		if i != c {
			others = append(others, l.plan.Committees[i].Members[column])
		}
	}
	committee := &l.plan.Committees[c]
	for n := range 3 {
		view := slices.Index(committee.Succession, l.config.Self) + (1000+n)*len(committee.Members)
		batch := &ledger.Batch{Epoch: l.plan.Epoch, Round: round, Committee: uint16(c), Nonces: []ledger.Nonce{{byte(n)}}, Bundles: l.junk()}
		envelopes = append(envelopes, toAll(others, l.propose(proof.Statement{
			Instance: proof.Instance{Committee: uint16(c), Term: l.plan.Epoch}, Phase: proof.Prepare, View: uint32(view), Sequence: round,
		}, batch))...)
	}
	return envelopes
}

// junk returns a batch's worth of bundles that are signed, but not by any processor.
func (l *Liar) junk() []*ledger.Bundle {
	if l.junkBundles == nil {
		signer, _, _ := ledger.NewGeneration(l.network, 0, 1, l.config.Identity, l.config.Identity) // a key in memory cannot fail
		entry := (&ledger.Entry{Kind: ledger.Open, Body: make([]byte, ledger.MaxProfile)}).Append(nil)
		if bundle, err := signer.Sign(1, slices.Repeat(entry, ledger.MaxPayload/len(entry))); err == nil {
			l.junkBundles = slices.Repeat([]*ledger.Bundle{bundle}, int(l.params().BatchBytes)/bundle.Size())
		}
	}
	return l.junkBundles
}
