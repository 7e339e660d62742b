package chain

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// namedHolds is stored as only the gaps between its positions, which take about a byte each.
type namedHolds struct {
	holdChunk
	gaps []byte // in place of the holds, once it has been read
}

// Code implements canon.Value.
func (n *namedHolds) Code(c *canon.Codec) {
	gaps := n.encoded()
	canon.U16(c, &n.book)
	if canon.Bytes(c, &gaps, math.MaxInt32); c.Reading() {
		n.gaps = gaps
	}
}

func (n *namedHolds) encoded() []byte {
	gaps, last := n.gaps, uint64(0)
	for position := range n.holds.Positions {
		gaps, last = binary.AppendUvarint(gaps, position-last), position
	}
	return gaps
}

// appendTo adds holds that have only their positions.
func (n *namedHolds) appendTo(holds []ledger.Hold) []ledger.Hold {
	gaps := n.encoded()
	holds = slices.Grow(holds, len(gaps))
	for last := uint64(0); len(gaps) > 0; {
		gap, length := binary.Uvarint(gaps) // one that is malformed names no hold, and fails the recovery
		last, gaps = last+gap, gaps[max(length, 1):]
		holds = append(holds, ledger.Hold{Position: last})
	}
	return holds
}

// rebuiltHolds finds the holds of which a bookmark has only the positions. Each is in a checkpoint's chunks, or began in a later block.
type rebuiltHolds struct {
	source *Manifest     // nil for genesis
	from   uint64        // the height of its holds
	wanted []ledger.Hold // by position; one that has not been found has no amount
	later  []ledger.Hold // those of them that no block so far has reached
}

// rebuildHolds starts from the scan that is under way if that has copied all its holds, and otherwise from the last checkpoint, which may be nil.
func rebuildHolds(b *Bookmark, base *Manifest) (r *rebuiltHolds, chunks []Chunk) {
	r = &rebuiltHolds{source: base}
	for i := range b.named {
		r.wanted = b.named[i].appendTo(r.wanted)
	}
	r.wanted = slices.CompactFunc(byPosition(r.wanted), func(a, b ledger.Hold) bool { return a.Position == b.Position })
	r.later = r.wanted
	if at := b.snapshot.scan; at != nil && len(b.named) == 1 {
		r.source = &at.manifest
	}
	if r.source == nil {
		return r, nil
	}
	r.from = r.source.From
	for index, info := range r.source.Chunks {
		if info.Holds {
			chunks = append(chunks, Chunk{From: r.from, Index: index})
		}
	}
	return r, chunks
}

// holdsFrom returns those from a position on.
func holdsFrom(holds []ledger.Hold, position uint64) []ledger.Hold {
	end := 1
	for end < len(holds) && holds[end].Position < position { // it is mostly near
		end *= 2
	}
	i, _ := slices.BinarySearchFunc(holds[:min(end, len(holds))], position, func(h ledger.Hold, p uint64) int { return cmp.Compare(h.Position, p) })
	return holds[i:]
}

// offer completes a hold if it is among some, and returns those that do not come before it.
func offer(some []ledger.Hold, h *ledger.Hold) []ledger.Hold {
	if some = holdsFrom(some, h.Position); len(some) > 0 && some[0].Position == h.Position {
		some[0] = *h
	}
	return some
}

func (r *rebuiltHolds) addChunk(index int, data []byte) error {
	holds, err := payersHolds(int(r.source.Chunks[index].Book), data)
	for i, rest := 0, r.wanted; i < len(holds); i++ {
		rest = offer(rest, &holds[i])
	}
	return err
}

// begun takes the holds of the blocks, in order.
func (r *rebuiltHolds) begun(h ledger.Hold) {
	if r != nil && len(r.later) > 0 && r.later[0].Position <= h.Position {
		r.later = offer(r.later, &h)
	}
}

// complete returns the holds that a list names.
func (r *rebuiltHolds) complete(named *namedHolds) []ledger.Hold {
	holds, rest := named.appendTo(nil), r.wanted
	for i := range holds {
		rest = holdsFrom(rest, holds[i].Position)
		holds[i] = rest[0]
	}
	return holds
}

// restore gives a state its open holds, and its scan those that it has still to copy.
func (r *rebuiltHolds) restore(b *Bookmark, state *State) error {
	if i := slices.IndexFunc(r.wanted, func(h ledger.Hold) bool { return h.Amount == 0 }); i >= 0 {
		return rejected("no chunk or block has the hold at position %d", r.wanted[i].Position)
	}
	if len(b.named) == 1 {
		state.accounts.RestoreHolds(r.wanted)
		return nil
	}
	if state.scan == nil {
		return rejected("the bookmark at height %d names chunks of no scan", b.Height())
	}
	state.accounts.RestoreHolds(r.complete(&b.named[0]))
	state.scan = new(*state.scan)
	for _, named := range b.named[1:] {
		state.scan.holds = append(state.scan.holds, holdChunk{named.book, ledger.ListOf(r.complete(&named))})
	}
	return nil
}
