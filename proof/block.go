package proof

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Limits on a block.
const (
	MaxSlots = ledger.MaxWindow * ledger.MaxCommittees
	// MaxBlockBytes bounds the batches under a header. One round always fits.
	MaxBlockBytes = ledger.MaxRoundBytes
	maxNonces     = MaxSlots * ledger.MaxNonces
)

// Slot is how one committee's turn in one round was closed.
type Slot struct {
	Round     uint64               `json:"round"`
	Committee uint16               `json:"committee"`
	Members   []ledger.ValidatorID `json:"members"`
	// Certificate is the committee's commit votes, or nil for a fence.
	Certificate *Certificate `json:"certificate"`
}

// Code implements canon.Value.
func (s *Slot) Code(c *canon.Codec) {
	canon.U64(c, &s.Round)
	canon.U16(c, &s.Committee)
	canon.List(c, &s.Members, ledger.MaxCommitteeSize, canon.U16)
	canon.Optional(c, &s.Certificate)
}

// Fenced reports whether the seal closed the slot without its committee.
func (s *Slot) Fenced() bool { return s.Certificate == nil }

// HasBatch reports whether the slot is neither fenced nor nil.
func (s *Slot) HasBatch() bool { return s.Certificate != nil && !s.Certificate.Digest.IsZero() }

// Claim checks all of the slot's certificate but its signature.
func (s *Slot) Claim(roster *ledger.Roster, epoch uint64) (keys.Claim, error) {
	c := s.Certificate
	if c == nil || c.Instance != (Instance{s.Committee, epoch}) || c.Phase != Commit || c.Sequence != s.Round {
		return keys.Claim{}, invalid("no certificate for committee %d in round %d", s.Committee, s.Round)
	}
	committee := Group{roster, s.Members}
	return committee.Claim(c, committee.Quorum())
}

func (s *Slot) leaf(results canon.Hash) canon.Hash {
	return canon.Sum("slot", results[:], canon.Encode(s))
}

// Filled is a slot with its contents.
type Filled struct {
	Slot
	Batch   *ledger.Batch   // nil unless HasBatch
	Results []ledger.Result // one for each bundle
}

// Bundles returns the slot's bundles, if any.
func (f *Filled) Bundles() []*ledger.Bundle {
	if f.Batch == nil {
		return nil
	}
	return f.Batch.Bundles
}

func (f *Filled) tree() canon.Tree {
	leaves := make([]canon.Hash, len(f.Results))
	for i, bundle := range f.Bundles() {
		leaves[i] = f.Results[i].Leaf(&bundle.Label)
	}
	return canon.NewTree(leaves)
}

// logged returns the batch as the log keeps it: without the payloads of skipped bundles.
func (f *Filled) logged() *ledger.Batch {
	if f.Batch == nil {
		return nil
	}
	batch := *f.Batch
	batch.Bundles = make([]*ledger.Bundle, len(f.Results))
	for i, bundle := range f.Batch.Bundles {
		if batch.Bundles[i] = bundle; f.Results[i].Skip != ledger.NotSkipped {
			batch.Bundles[i] = &ledger.Bundle{Label: bundle.Label}
		}
	}
	return &batch
}

// Code implements canon.Value.
func (f *Filled) Code(c *canon.Codec) {
	f.Slot.Code(c)
	canon.Values(c, &f.Results, ledger.MaxBundles)
	if !c.Reading() {
		batch := f.logged()
		canon.Optional(c, &batch)
		return
	}
	if canon.Optional(c, &f.Batch); len(f.Bundles()) != len(f.Results) {
		c.Fail("%d bundles have %d results", len(f.Bundles()), len(f.Results))
		return
	}
	for i, bundle := range f.Bundles() {
		if (bundle.Payload == nil) != (f.Results[i].Skip != ledger.NotSkipped) {
			c.Fail("bundle %v must have a payload exactly if it is logged", bundle.ID)
		}
	}
}

// Block is everything under one header. It stands alone: receipts and updates are cut from it without
// any state. A sealed block never changes, and may be shared between goroutines.
type Block struct {
	Sealed
	Slots []Filled     // by round, then by committee: the merged order
	Tips  []ledger.Tip // after the block, by ProcessorID.Book
	// Lapses are the holds that lapsed after the slots were executed. They take the block's last positions.
	Lapses []ledger.Hold
}

// Code implements canon.Value: the canonical bytes, and then the seal.
func (b *Block) Code(c *canon.Codec) {
	b.CodeCanonical(c)
	b.Seal.Code(c)
}

// CodeCanonical codes the block without its seal. These bytes are the same on every honest validator.
func (b *Block) CodeCanonical(c *canon.Codec) {
	b.Header.Code(c)
	canon.Values(c, &b.Slots, MaxSlots)
	canon.Values(c, &b.Tips, ledger.MaxProcessors+1)
	canon.Values(c, &b.Lapses, ledger.MaxLapses)
}

// Each calls visit for every entry in order of position. The value is reused. A lapse has a nil bundle.
func (b *Block) Each(visit func(*ledger.Bundle, *ledger.Logged)) {
	for s := range b.Slots {
		for i, bundle := range b.Slots[s].Bundles() {
			b.Slots[s].Results[i].EachAt(b.Header.Time, bundle, func(l *ledger.Logged) { visit(bundle, l) })
		}
	}
	ledger.EachLapse(b.Lapses, b.Header.Position, b.Header.Time, func(l *ledger.Logged) { visit(nil, l) })
}

// Certificates has the certificate of each slot under a header, or nil for a fence.
type Certificates []*Certificate

// Code implements canon.Value.
func (list *Certificates) Code(c *canon.Codec) {
	canon.List(c, list, MaxSlots, canon.Optional[Certificate])
}

// Hash is what a header carries.
func (list Certificates) Hash() canon.Hash { return canon.SumOf("certificates", &list) }

// Certificates returns how each slot was closed.
func (b *Block) Certificates() Certificates {
	list := make(Certificates, len(b.Slots))
	for i := range b.Slots {
		list[i] = b.Slots[i].Certificate
	}
	return list
}

// Nonces returns the nonces of all batches, in order.
func (b *Block) Nonces() (nonces []ledger.Nonce) {
	for i := range b.Slots {
		if batch := b.Slots[i].Batch; batch != nil {
			nonces = append(nonces, batch.Nonces...)
		}
	}
	return nonces
}

func noncesHash(nonces []ledger.Nonce) canon.Hash {
	return canon.SumOf("nonces", canon.Func(func(c *canon.Codec) { canon.Values(c, &nonces, maxNonces) }))
}

func tipLeaf(tip *ledger.Tip) canon.Hash { return canon.SumOf("tip", tip) }

// Summarize sets the header's commitments to the block's contents.
func (b *Block) Summarize() { b.Header = NewProver(b).summary() }

// Check reports whether the contents are exactly those that the header commits to. It checks no
// signature and executes nothing, so it is enough only for a header that is known to be sealed.
func (b *Block) Check() error {
	for i := range b.Slots {
		s := &b.Slots[i]
		if s.HasBatch() != (s.Batch != nil) || len(s.Bundles()) != len(s.Results) ||
			s.Batch != nil && s.Batch.Digest() != s.Certificate.Digest {
			return invalid("the batch of committee %d in round %d is not the certified one", s.Committee, s.Round)
		}
	}
	if NewProver(b).summary() != b.Header {
		return invalid("block %d does not match its header", b.Header.Height)
	}
	return nil
}
