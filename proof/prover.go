package proof

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Prover holds a block's Merkle trees, and cuts proofs from them. It is safe for concurrent use.
type Prover struct {
	Block *Block

	slots, tips canon.Tree
	results     []canon.Tree // by slot
	credits     func() [][]byte
}

// NewProver builds the trees of a block. It hashes labels and results, but no entries.
func NewProver(b *Block) *Prover {
	p := &Prover{Block: b, results: make([]canon.Tree, len(b.Slots))}
	slots, tips := make([]canon.Hash, len(b.Slots)), make([]canon.Hash, len(b.Tips))
	for i := range b.Slots {
		p.results[i] = b.Slots[i].tree()
		slots[i] = b.Slots[i].leaf(p.results[i].Root())
	}
	for i := range b.Tips {
		tips[i] = tipLeaf(&b.Tips[i])
	}
	p.slots, p.tips, p.credits = canon.NewTree(slots), canon.NewTree(tips), sync.OnceValue(b.credits)
	return p
}

func (p *Prover) summary() Header {
	h := p.Block.Header
	closings := p.Block.Closings()
	h.Closings, h.Endorsers = closings.Hash(), closings.Endorsers()
	h.Slots, h.Tips, h.Nonces = p.slots.Root(), p.tips.Root(), noncesHash(p.Block.Nonces())
	h.Lapses = lapseTree(p.Block.Lapses).Root()
	return h
}

// Before returns the last position before the block's own.
func (b *Block) Before() uint64 {
	position := b.Header.Position - uint64(len(b.Lapses))
	for s := range b.Slots {
		for i, bundle := range b.Slots[s].Bundles() {
			if b.Slots[s].Results[i].Skip == ledger.NotSkipped {
				position -= uint64(bundle.Count)
			}
		}
	}
	return position
}

// credits returns what the block added to each book's Tip.Credits.
func (b *Block) credits() [][]byte {
	credits := make([][]byte, len(b.Tips))
	add := func(l *ledger.Logged) {
		l.Notifies(func(p ledger.ProcessorID) {
			if p.Book() >= len(credits) {
				return
			}
			own := credits[p.Book()]
			if cap(own)-len(own) < 2*len(l.Bytes)+ledger.HoldSize { // append would grow it by only a quarter
				own = slices.Grow(own, len(own))
			}
			credits[p.Book()] = l.AppendCredit(own)
		})
	}
	for s := range b.Slots {
		for i, bundle := range b.Slots[s].Bundles() {
			b.Slots[s].Results[i].EachWithoutText(bundle, add)
		}
	}
	ledger.EachLapse(b.Lapses, b.Header.Position, b.Header.Time, add)
	return credits
}

// Update returns the block's news for one processor, with or without the payments made to it.
func (p *Prover) Update(processor ledger.ProcessorID, credits bool) *Update {
	b := p.Block
	u := &Update{Sealed: b.Sealed, Nonces: b.Nonces()}
	if processor.Book() >= len(b.Tips) { // it had not joined yet; any path proves how many had
		u.Tip, u.TipPath = b.Tips[0], p.tips.Path(0)
		return u
	}
	u.Tip, u.TipPath = b.Tips[processor.Book()], p.tips.Path(processor.Book())
	if credits {
		u.Credits = p.credits()[processor.Book()]
	}
	for s := range b.Slots {
		slot := &b.Slots[s]
		var own []Placed
		for i, bundle := range slot.Bundles() {
			if bundle.ID.Processor == processor && slot.Results[i].Skip == ledger.NotSkipped {
				own = append(own, Placed{Bundle: bundle, Result: slot.Results[i], Path: p.results[s].Path(i)})
			}
		}
		if own != nil {
			u.Slots = append(u.Slots, SlotUpdate{Slot: slot.Slot, Path: p.slots.Path(s), Bundles: own})
		}
	}
	return u
}

// Receipt returns the receipt of the entry at a position. History is the network's amendments, up to
// those that made the block's roster or beyond.
func (p *Prover) Receipt(position uint64, history []*ledger.Amendment) (*Receipt, error) {
	lapse := p.Block.lapseReceipt(position, history)
	if lapse != nil {
		return lapse, lapse.derive()
	}
	for s := range p.Block.Slots {
		slot := &p.Block.Slots[s]
		for i, bundle := range slot.Bundles() {
			result := &slot.Results[i]
			if result.Skip != ledger.NotSkipped || position < result.First || position-result.First >= uint64(bundle.Count) {
				continue
			}
			r := &Receipt{Position: position, Proof: Evidence{
				Amendments: historyOf(p.Block.Header.Roster, history), Sealed: p.Block.Sealed,
				Slot: slot.Slot, SlotPath: p.slots.Path(s),
				Bundle: bundle.Label, Result: *result, BundlePath: p.results[s].Path(i),
			}}
			return r, r.quote(bundle)
		}
	}
	return nil, fmt.Errorf("position %d is not in block %d", position, p.Block.Header.Height)
}

// historyOf cuts a history of amendments off after the one that made the given roster.
func historyOf(roster canon.Hash, history []*ledger.Amendment) []*ledger.Amendment {
	if i := slices.IndexFunc(history, func(a *ledger.Amendment) bool { return a.Previous == roster }); i >= 0 {
		return history[:i]
	}
	return history
}

// quote fills in the entry at r.Position, and its way to the bundle's root.
func (r *Receipt) quote(bundle *ledger.Bundle) error {
	runs, _, err := ledger.SplitRuns(bundle.ID, bundle.Payload)
	if err != nil {
		return err
	}
	run := int(r.Position-r.Proof.Result.First) / ledger.RunLength
	r.Proof.Run, r.Proof.RunPath = runs[run], ledger.RunTree(runs).Path(run)
	return r.derive()
}
