package proof

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Limits on a block.
const (
	MaxSlots = ledger.MaxWindow * ledger.MaxCommittees
	// MaxBlockBytes bounds the batches under a header, in a network whose Params.Scale is 1.
	MaxBlockBytes = ledger.MaxRoundBytes
	maxNonces     = MaxSlots * ledger.MaxNonces
)

// SlotState is how a slot was closed. A slot that no block lists was passed: its leader had nothing to order,
// or its time went by while the seal stood still.
type SlotState uint8

// The states. Their numbers are part of the log's format.
const (
	Ordered  SlotState = iota + 1 // it holds the batch that its committee prepared and committed
	Fenced                        // its committee was late, so it is empty
	Withheld                      // its committee prepared a batch and then did not commit it, so it is empty
)

// Closing is what a header says of one committee's slot in one round.
type Closing struct {
	Round     uint64    `json:"round"`
	Committee uint16    `json:"committee"`
	State     SlotState `json:"state"`
	// View and Digest are zero unless the slot is ordered.
	View   uint32     `json:"view"` // the committee's, in which it prepared the batch
	Digest canon.Hash `json:"digest"`
}

// Code implements canon.Value.
func (s *Closing) Code(c *canon.Codec) {
	canon.U64(c, &s.Round)
	canon.U16(c, &s.Committee)
	canon.U8(c, &s.State)
	canon.U32(c, &s.View)
	s.Digest.Code(c)
}

// HasBatch reports whether the slot is ordered.
func (s *Closing) HasBatch() bool { return s.State == Ordered }

// Prepared returns what the committee's prepare votes for an ordered slot said.
func (s *Closing) Prepared(epoch uint64) Statement {
	return Statement{Instance: Instance{s.Committee, epoch}, Phase: Prepare, View: s.View, Sequence: s.Round, Digest: s.Digest}
}

// Closings lists the slots under a header that were not passed, in the merged order.
type Closings []Closing

// Code implements canon.Value.
func (list *Closings) Code(c *canon.Codec) { canon.Values(c, (*[]Closing)(list), MaxSlots) }

// Hash is what a header carries.
func (list Closings) Hash() canon.Hash { return canon.SumOf("closings", &list) }

// Endorsers returns the committees that have an ordered slot.
func (list Closings) Endorsers() (set Committees) {
	for i := range list {
		if list[i].HasBatch() {
			set = set.With(int(list[i].Committee))
		}
	}
	return set
}

// Slot is a closed slot, with those who sat in its committee.
type Slot struct {
	Closing
	Members []ledger.ValidatorID `json:"members"`
}

// Code implements canon.Value.
func (s *Slot) Code(c *canon.Codec) {
	s.Closing.Code(c)
	canon.List(c, &s.Members, ledger.MaxCommitteeSize, canon.U16)
}

// Endorsed checks that the slot is ordered, and that a quorum of its committee is named in the endorsement of
// its header. Sealed.Verify checks that they did sign.
func (s *Slot) Endorsed(roster *ledger.Roster, sealed *Sealed) error {
	e := sealed.Endorsement
	if !s.HasBatch() || e == nil || !e.Endorsers.Has(int(s.Committee)) || !FleetOf(roster).IncludesQuorumOf(s.Members, e.Signers) {
		return invalid("no quorum of committee %d has committed its slot in round %d", s.Committee, s.Round)
	}
	return nil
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

	// From protocol 4 on, Parent is the votes that the header names, and Ancestry leads from the header before to its History.
	Parent   *Votes
	Ancestry HistoryPath
	// Order is empty but in the first block of a restart order. There it has the amendments that come into force, with the order last.
	Order []*ledger.Amendment
}

// Code implements canon.Value: the canonical bytes, and then the votes.
func (b *Block) Code(c *canon.Codec) {
	b.CodeCanonical(c)
	b.CodeVotes(c)
}

// CodeCanonical codes the block without its votes. These bytes are the same on every honest validator.
func (b *Block) CodeCanonical(c *canon.Codec) {
	b.Header.Code(c)
	canon.Values(c, &b.Slots, MaxSlots)
	canon.Values(c, &b.Tips, ledger.MaxTips)
	canon.Values(c, &b.Lapses, ledger.MaxLapses)
	b.CodeLinks(c)
}

// CodeLinks codes Order, Parent and Ancestry, after the header.
func (b *Block) CodeLinks(c *canon.Codec) {
	if b.CodeOrder(c); b.Header.hasHistory() {
		canon.Optional(c, &b.Parent)
		b.Ancestry.Code(c)
	}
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

// Closings returns how the block's slots were closed.
func (b *Block) Closings() Closings {
	list := make(Closings, len(b.Slots))
	for i := range b.Slots {
		list[i] = b.Slots[i].Closing
	}
	return list
}

// Claims is Sealed.Claims, and also checks that each ordered slot has its committee's quorum, and that Order is the roster's.
func (b *Block) Claims(roster *ledger.Roster) ([]keys.Claim, error) {
	if err := b.CheckOrder(roster); err != nil {
		return nil, err
	}
	for i := range b.Slots {
		if !b.Slots[i].HasBatch() {
			continue
		}
		if err := b.Slots[i].Endorsed(roster, &b.Sealed); err != nil {
			return nil, err
		}
	}
	return b.Sealed.Claims(roster)
}

// Verify checks all the votes that a block carries. With Check, it shows that every receipt cut from it holds.
func (b *Block) Verify(scheme keys.Scheme, roster *ledger.Roster) error {
	claims, err := b.Claims(roster)
	if err != nil {
		return err
	}
	return VerifyClaims(scheme, claims...)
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

// Summarize sets the header's commitments to the block's contents.
func (b *Block) Summarize() { b.Header = NewProver(b).summary() }

// Check reports whether the contents are exactly those that the header commits to, but for Order: see CheckOrder. It checks no
// signature and executes nothing, so it is enough only for a header that is known to be sealed.
func (b *Block) Check() error {
	for i := range b.Slots {
		s := &b.Slots[i]
		if s.HasBatch() != (s.Batch != nil) || len(s.Bundles()) != len(s.Results) ||
			s.Batch != nil && s.Batch.Digest() != s.Digest {
			return invalid("the batch of committee %d in round %d is not the certified one", s.Committee, s.Round)
		}
	}
	if NewProver(b).summary() != b.Header {
		return invalid("block %d does not match its header", b.Header.Height)
	}
	return nil
}
