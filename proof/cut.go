package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ErrNotInUpdate marks a position of which an update gives no receipt.
var ErrNotInUpdate = errors.New("the update has no evidence for that position")

// Receipt cuts the receipt of one of the processor's own entries or, from protocol 4 on, of one of its credits, lapses included.
// It is valid if the update has passed Check, and Verify with its own votes. History is the network's amendments, up to those
// that made the header's roster or beyond. Each call hashes the entry's bundle, or all the credits.
func (u *Update) Receipt(position uint64, history []*ledger.Amendment) (*Receipt, error) {
	r := &Receipt{Position: position, Proof: Evidence{Sealed: u.Sealed, Amendments: historyOf(u.Header.Roster, history)}}
	if err := u.quote(&r.Proof, position); err != nil {
		return nil, fmt.Errorf("position %d in block %d: %w", position, u.Header.Height, err)
	}
	return r, r.derive()
}

func holds(b *ledger.Bundle, r *ledger.Result, position uint64) bool {
	return r.Skip == ledger.NotSkipped && position >= r.First && position-r.First < uint64(b.Count)
}

// quote fills in the entry at a position, and its way to the header.
func (u *Update) quote(e *Evidence, position uint64) error {
	for s := range u.Slots {
		slot := &u.Slots[s]
		for i := range slot.Bundles {
			if p := &slot.Bundles[i]; holds(p.Bundle, &p.Result, position) {
				e.BundlePath, e.Slot, e.SlotPath = p.Path, slot.Slot, slot.Path
				return p.quote(e, position)
			}
		}
	}
	if !u.Header.hasLeaves() {
		return ErrNotInUpdate
	}
	list := leafList{wanted: position}
	if err := u.eachSaltedCredit(list.add); err != nil {
		return err
	}
	e.Hidden, e.TipPath = hideTip(&u.Tip, u.TipSalt), u.TipPath
	return list.quote(e)
}

func (p *Placed) quote(e *Evidence, position uint64) error {
	if e.Header.hasLeaves() {
		list := leafList{wanted: position, hashes: make([]canon.Hash, 0, p.Bundle.Count)}
		list.OfBundle(p.Bundle, &p.Result, list.add)
		e.Hidden = hideBundle(p.Result.Leaf(&p.Bundle.Label))
		return list.quote(e)
	}
	runs, _, err := ledger.SplitRuns(p.Bundle.ID, p.Bundle.Payload)
	if err != nil {
		return err
	}
	run := int(position-p.Result.First) / ledger.RunLength
	e.Run, e.RunPath, e.Bundle, e.Result = slices.Clone(runs[run]), ledger.RunTree(runs).Path(run), p.Bundle.Label, p.Result
	return nil
}

// eachSaltedCredit fails unless the credits are well formed, and have one salt each.
func (u *Update) eachSaltedCredit(visit func(l *ledger.Logged, salt []byte)) error {
	var l ledger.Logged
	for credits, salts := u.Credits, u.Salts; len(credits)+len(salts) > 0; {
		n := l.ReadCredit(credits)
		if n == 0 || len(salts) < ledger.SaltSize {
			return invalid("the credits under header %d do not match their salts", u.Header.Height)
		}
		visit(&l, salts[:ledger.SaltSize])
		credits, salts = credits[n:], salts[ledger.SaltSize:]
	}
	return nil
}

// leafList gathers the hashes of a tree's leaves, and keeps the leaf of the position that is wanted, if any.
type leafList struct {
	ledger.Leaves
	hashes []canon.Hash

	wanted uint64
	leaf   []byte
	index  int
}

func (list *leafList) add(l *ledger.Logged, salt []byte) {
	if l.Position == list.wanted {
		list.leaf, list.index = l.AppendLeaf(nil, salt), len(list.hashes)
	}
	list.hashes = append(list.hashes, list.Hash(l, salt))
}

func (list *leafList) quote(e *Evidence) error {
	if list.leaf == nil {
		return ErrNotInUpdate
	}
	e.Leaf, e.LeafPath = list.leaf, canon.NewWideTree(list.hashes).Path(list.index)
	return nil
}
