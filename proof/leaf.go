package proof

import (
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file leads from an entry's leaf up to its header. Every hash on that way which covers another entry also covers a
// secret that no receipt shows: a salt, or a bundle's signature.

func (h *Header) hasLeaves() bool { return h.Version >= ledger.Protocol4 }

// hideBundle keeps a Result.Leaf out of receipts, since ledger.Secret is made of those.
func hideBundle(result canon.Hash) canon.Hash { return canon.Sum("hidden-bundle", result[:]) }

func hideTip(tip *ledger.Tip, salt canon.Hash) canon.Hash {
	return canon.Sum("hidden-tip", salt[:], canon.Encode(tip))
}

func joinEntries(hidden, root canon.Hash) canon.Hash { return canon.Sum("entries", hidden[:], root[:]) }

func joinCredits(hidden, root canon.Hash) canon.Hash {
	return canon.Sum("credited", hidden[:], root[:])
}

// bundleLeaf is what a slot's tree has for a bundle, given its Result.Leaf and Result.Entries.
func bundleLeaf(result, entries canon.Hash) canon.Hash {
	if entries.IsZero() {
		return result
	}
	return joinEntries(hideBundle(result), entries)
}

func (h *Header) tipLeaf(tip *ledger.Tip, salt canon.Hash) canon.Hash {
	if !h.hasLeaves() {
		return canon.SumOf("tip", tip)
	}
	return joinCredits(hideTip(tip, salt), tip.Credited)
}

// tipSalt is needed because a processor that has only been paid has no secret in its tip.
func (p *Prover) tipSalt(book int) canon.Hash {
	h := &p.Block.Header
	if !h.hasLeaves() {
		return canon.Hash{}
	}
	return canon.Sum("tip-salt", p.secret[:], binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, h.Height), uint32(book)))
}

func (p *Prover) lapsesHash() canon.Hash {
	if !p.Block.Header.hasLeaves() {
		return lapseTree(p.Block.Lapses).Root()
	}
	return canon.SumOf("lapses", canon.Func(func(c *canon.Codec) {
		p.secret.Code(c)
		canon.Values(c, &p.Block.Lapses, ledger.MaxLapses)
	}))
}

// hasLeaf begins evidence that has a leaf, where that of protocol 3 has a boolean.
const hasLeaf = 2

func (e *Evidence) throughTip() bool { return e.TipPath.Leaves > 0 }

func (e *Evidence) codeLeaf(c *canon.Codec) {
	if canon.Bytes(c, &e.Leaf, ledger.MaxPayload); e.Leaf == nil {
		c.Fail("the leaf is empty")
	}
	e.LeafPath.Code(c)
	e.Hidden.Code(c)
	if e.TipPath.Code(c); !e.throughTip() {
		e.BundlePath.Code(c)
		e.Slot.Code(c)
		e.SlotPath.Code(c)
	}
}

func (r *Receipt) deriveFromLeaf() error {
	l, ok := ledger.ReadLeaf(r.Proof.Leaf)
	if !ok || l.Position != r.Position {
		return invalid("the leaf is not one of position %d", r.Position)
	}
	r.Entry, r.Outcome, r.Time, r.Hold, r.Balance = l.Entry, l.Outcome, r.Proof.Header.Time, l.Hold, l.Balance
	return nil
}

// mixesForms reports whether the evidence has a part that its own form leaves unchecked, and that a reader might believe.
func (e *Evidence) mixesForms() bool {
	unused := []any{e.Run, e.RunPath, e.Bundle, e.Result, e.Lapse}
	switch {
	case !e.Header.hasLeaves():
		unused = []any{e.Leaf, e.LeafPath, e.Hidden, e.TipPath}
	case e.throughTip():
		unused = append(unused, e.BundlePath, e.Slot, e.SlotPath)
	default:
		unused = append(unused, e.TipPath)
	}
	return slices.ContainsFunc(unused, func(part any) bool { return !reflect.ValueOf(part).IsZero() })
}

func (e *Evidence) includesLeaf() bool {
	root, ok := e.LeafPath.Root(ledger.HashLeaf(e.Leaf))
	if !ok {
		return false
	}
	if e.throughTip() {
		return e.TipPath.Proves(joinCredits(e.Hidden, root), e.Header.Tips)
	}
	results, ok := e.BundlePath.Root(joinEntries(e.Hidden, root))
	return ok && e.SlotPath.Proves(e.Slot.leaf(results), e.Header.Slots)
}
