package ledger

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Limits on a batch. Params.BatchBytes limits its size further.
const (
	MaxBundles = 1024
	MaxNonces  = 64
)

// Nonce is a random value that its maker wants to see sealed. A seal that holds it must be younger
// than it is, which is how a restarted validator or a reader knows that it has reached the present.
type Nonce [16]byte

// Code implements canon.Value.
func (n *Nonce) Code(c *canon.Codec) { c.Fixed(n[:]) }

// Batch is what one committee orders in one slot.
type Batch struct {
	Epoch     uint64
	Round     uint64
	Committee uint16
	Nonces    []Nonce
	Bundles   []*Bundle
	// Attendance is about the leader's batch before this one. It is zero if there was none.
	Attendance Attendance
}

// Attendance is a leader's word on which members voted for a batch, with a bit for each seat. It helps to
// choose quick leaders and to keep dead validators apart, and no answer depends on it.
type Attendance struct {
	Prompt uint64 // their votes made the certificate
	Late   uint64 // theirs came after it
}

// Code implements canon.Value.
func (b *Batch) Code(c *canon.Codec) { b.code(c, canon.Required[Bundle]) }

func (b *Batch) code(c *canon.Codec, bundle func(*canon.Codec, **Bundle)) {
	canon.U64(c, &b.Epoch)
	canon.U64(c, &b.Round)
	canon.U16(c, &b.Committee)
	canon.Values(c, &b.Nonces, MaxNonces)
	canon.List(c, &b.Bundles, MaxBundles, bundle)
	canon.U64(c, &b.Attendance.Prompt)
	canon.U64(c, &b.Attendance.Late)
}

// Digest is what a committee votes on. It covers labels rather than payloads, so it can still be
// checked after the log has dropped the payloads of skipped bundles.
func (b *Batch) Digest() canon.Hash {
	return canon.SumOf("batch", canon.Func(func(c *canon.Codec) {
		b.code(c, func(c *canon.Codec, bundle **Bundle) { (*bundle).Label.Code(c) })
	}))
}

// Size is the sum of the bundles' sizes.
func (b *Batch) Size() (size int) {
	for _, bundle := range b.Bundles {
		size += bundle.Size()
	}
	return size
}

// Empty reports whether the batch asks nothing of the network.
func (b *Batch) Empty() bool { return len(b.Bundles) == 0 && len(b.Nonces) == 0 }

// Whole reports whether every bundle has its payload, as it must until it is sealed.
func (b *Batch) Whole() bool {
	for _, bundle := range b.Bundles {
		if bundle.Payload == nil {
			return false
		}
	}
	return true
}

// AllowedUnder reports whether every bundle is.
func (b *Batch) AllowedUnder(p Protocol) bool {
	return !slices.ContainsFunc(b.Bundles, func(bundle *Bundle) bool { return !bundle.AllowedUnder(p) })
}
