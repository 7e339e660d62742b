package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MaxTallies is how many volumes one GetVouchers may speak of.
const MaxTallies = 32

// GetVouchers asks for the vouchers that the sender lacks. Vouchers answers it, unless there are none.
type GetVouchers struct {
	Request uint64
	Wanted  []WantedVouchers
}

// WantedVouchers is what the sender has for one volume.
type WantedVouchers struct {
	Lot    canon.Hash // from which the volume's coders are drawn; it names the volume and the fleet
	Digest canon.Hash // of the hashes for which it has vouchers, or zero
	Has    []byte     // a bit for each seat in the lot
}

// Code implements canon.Value.
func (w *WantedVouchers) Code(c *canon.Codec) {
	w.Lot.Code(c)
	w.Digest.Code(c)
	canon.Bytes(c, &w.Has, ledger.MaxValidators/8)
}

// Code implements canon.Value.
func (m *GetVouchers) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Values(c, &m.Wanted, MaxTallies)
}

// Voucher is a coder's signed word that it has worked out the hashes of a volume's shards. Others pass it on.
type Voucher struct {
	Seat      uint16 // in the lot
	Signature keys.Signature
}

// Code implements canon.Value.
func (v *Voucher) Code(c *canon.Codec) {
	canon.U16(c, &v.Seat)
	c.Fixed(v.Signature[:])
}

// Tally is vouchers for the same hashes.
type Tally struct {
	Lot      canon.Hash
	Digest   canon.Hash
	Hashes   []canon.Hash // none, if the asker has them
	Vouchers []Voucher
}

// Code implements canon.Value.
func (t *Tally) Code(c *canon.Codec) {
	t.Lot.Code(c)
	t.Digest.Code(c)
	canon.Values(c, &t.Hashes, ledger.MaxValidators)
	canon.Values(c, &t.Vouchers, ledger.MaxValidators)
}

// Vouchers answers GetVouchers.
type Vouchers struct {
	Request uint64
	Tallies []Tally
}

// Code implements canon.Value.
func (m *Vouchers) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Values(c, &m.Tallies, MaxTallies)
}

// DigestOf names the hashes of a volume's shards.
func DigestOf(hashes []canon.Hash) canon.Hash {
	return canon.SumOf("shard hashes", canon.Func(func(c *canon.Codec) { canon.Values(c, &hashes, ledger.MaxValidators) }))
}

// Vouched returns what a coder signs.
func Vouched(lot, digest canon.Hash) canon.Hash { return canon.Sum("voucher", lot[:], digest[:]) }
