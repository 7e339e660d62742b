package ledger

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
)

// MemoChange gives a processor another memo key.
type MemoChange struct {
	Processor ProcessorID
	Key       keys.MemoPublic
}

// Code implements canon.Value.
func (m *MemoChange) Code(c *canon.Codec) {
	canon.U16(c, &m.Processor)
	m.Key.Code(c)
}

// MemoChanges are the memo keys that rotations and amendments have replaced since protocol 4, in the log's order.
type MemoChanges []MemoChange

// Code implements canon.Value.
func (list *MemoChanges) Code(c *canon.Codec) {
	canon.Values(c, (*[]MemoChange)(list), (MaxProcessors+1)*(MaxRotations+MaxAmendments))
}

// Of returns the keys that a processor was given, from the last one back. Those of Roster.MemoKeys were before them.
func (list MemoChanges) Of(p ProcessorID) (given []keys.MemoPublic) {
	for _, change := range slices.Backward(list) {
		if change.Processor == p {
			given = append(given, change.Key)
		}
	}
	return given
}

// MemoDigest sums up MemoChanges. It is zero if there are none.
type MemoDigest struct {
	Count uint32
	Hash  canon.Hash
}

// Code implements canon.Value.
func (d *MemoDigest) Code(c *canon.Codec) {
	canon.U32(c, &d.Count)
	d.Hash.Code(c)
}

// With returns the digest after one more change.
func (d MemoDigest) With(change MemoChange) MemoDigest {
	return MemoDigest{d.Count + 1, canon.Sum("memo-keys", d.Hash[:], canon.Encode(&change))}
}

// replaceMemoKey changes every tip, so that no processor can follow the log past this block without hearing of the key.
func (b *Books) replaceMemoKey(p ProcessorID, key keys.MemoPublic) {
	change := MemoChange{p, key}
	b.MemoChanges = append(slices.Clip(b.MemoChanges), change) // the sealed books share the array
	digest := b.Books[0].MemoKeys.With(change)
	for i := range b.Books {
		b.Books[i].MemoKeys = digest
	}
}
