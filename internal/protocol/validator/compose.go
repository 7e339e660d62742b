package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// compose executes and returns the next header, over as many rounds as can be closed, or nil if none can.
func (v *Validator) compose() *wire.Candidate {
	var certificates proof.Certificates
	var batches []*ledger.Batch
	last, size := v.sealedRound(), 0
	for last < v.state.Horizon() {
		closed, contents, ok := v.closeRound(last + 1)
		if size += sizeOf(contents); !ok || size > proof.MaxBlockBytes && last > v.sealedRound() {
			break
		}
		certificates, batches, last = append(certificates, closed...), append(batches, contents...), last+1
		if v.present(closed) < v.grid.third() {
			break // a voter's clock may be waiting for this round, so it could never accept a fence in the next
		}
	}
	if last == v.sealedRound() {
		return nil
	}
	h := proof.Header{
		Height: v.state.Height() + 1, Previous: v.state.HeadHash(), Epoch: v.plan().Epoch, Round: last,
		Time: max(v.now.UnixNano(), v.state.Time()+1), Proposer: v.Self, Hailed: v.chooseHailed(),
	}
	if v.state.OpensEpoch() {
		h.Reveal = v.Voter.Sign(epoch.RevealMessage(v.network, h.Epoch))
	}
	block, err := v.state.Execute(h, certificates, batches)
	if err != nil { // it was put together from checked parts
		v.out.Fatal = err
		return nil
	}
	return &wire.Candidate{Header: block.Header, Certificates: certificates}
}

// present counts the working committees that have a certificate among those of one round.
func (v *Validator) present(round proof.Certificates) (n int) {
	for c, certificate := range round {
		if certificate != nil && !v.plan().Committees[c].Benched {
			n++
		}
	}
	return n
}

// closeRound returns how each slot of a round would be closed now; ok is false if one must be waited for.
func (v *Validator) closeRound(number uint64) (certificates proof.Certificates, batches []*ledger.Batch, ok bool) {
	r := v.spread.round(number)
	if r.third.IsZero() && r.due.IsZero() {
		return nil, nil, false
	}
	certificates, batches = make(proof.Certificates, len(r.slots)), make([]*ledger.Batch, len(r.slots))
	for c := range r.slots {
		if certificate := r.slots[c].certificate; certificate != nil {
			switch batch := v.spread.batches[certificate.Digest]; {
			case batch == nil && !certificate.Digest.IsZero():
				v.need(certificate)
			case batch == nil || batch.Round == number && int(batch.Committee) == c: // a captured committee can name any
				certificates[c], batches[c] = certificate, batch
			}
		}
	}
	present := v.present(certificates)
	if v.sawRound(number, present); present == v.grid.on(number) {
		return certificates, batches, true
	}
	// A certificate that came in time is not fenced because this leader is behind with its checking.
	inTime := func(o offered) bool {
		return o.Sequence == number && o.at.Before(latest(r.third, r.due).Add(v.grace()))
	}
	return certificates, batches, v.graceOver(number, present, r.third, v.grace()) && !slices.ContainsFunc(v.spread.unchecked, inTime)
}

// graceOver reports whether a round's missing slots may be fenced. The grace starts when a third of
// the round is certified, or else a heartbeat after the last seal, and never before the round is due.
func (v *Validator) graceOver(number uint64, certified int, third time.Time, grace time.Duration) bool {
	start := third
	if certified < v.grid.third() {
		start = v.seal.since.Add(v.Timing.Heartbeat)
	}
	due := v.spread.round(number).due
	return !due.IsZero() && v.reached(latest(start, due).Add(grace))
}

// grace doubles while most slots are fenced, since then it is the grace that is wrong.
func (v *Validator) grace() time.Duration { return v.Timing.Grace << min(v.conduct.mostlyFenced, 3) }

func sizeOf(batches []*ledger.Batch) (size int) {
	for _, batch := range batches {
		if batch != nil {
			size += batch.Size()
		}
	}
	return size
}
