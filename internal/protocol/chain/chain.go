// Package chain is the replicated state machine: it merges certified batches into blocks, executes
// them, and takes checkpoints. Validators and auditors run this same code. It is pure.
package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// ErrRejected marks a header or block that cannot follow the state.
var ErrRejected = errors.New("rejected")

func rejected(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrRejected, fmt.Sprintf(format, args...))
}

// State is the state after the last sealed block, with at most one block executed on top of it.
// Every accessor but Execute's result shows sealed state only, as values that never change.
type State struct {
	scheme     keys.Scheme
	accounts   *ledger.State
	epoch      *epoch.State
	head       *proof.Sealed // nil at genesis
	headHash   canon.Hash
	checkpoint proof.Checkpoint
	scan       *scan
	recent     []*proof.Block // the last few sealed, oldest first

	applied   []proof.Filled // the batches with bundles in the accounts' draft, and their results
	open      *proof.Block   // executed but not sealed
	openEpoch *epoch.State
}

// New returns the state at genesis.
func New(founding *ledger.Roster, scheme keys.Scheme) *State {
	return &State{
		scheme: scheme, accounts: ledger.NewState(founding, scheme), epoch: epoch.New(founding), headHash: founding.Network,
	}
}

// Books returns the processors' state.
func (s *State) Books() *ledger.Books { return s.accounts.Sealed }

// Roster returns the roster that seals the next block.
func (s *State) Roster() *ledger.Roster { return s.accounts.Sealed.Roster }

// Params returns the network's rules.
func (s *State) Params() ledger.Params { return s.Roster().Genesis.Params }

// Epoch returns the plan and leaders for the next block.
func (s *State) Epoch() *epoch.State { return s.epoch }

// Head returns the last sealed header, or nil at genesis.
func (s *State) Head() *proof.Sealed { return s.head }

// HeadHash returns the hash of that header, or of genesis.
func (s *State) HeadHash() canon.Hash { return s.headHash }

// Height returns the number of sealed blocks.
func (s *State) Height() uint64 {
	if s.head == nil {
		return 0
	}
	return s.head.Header.Height
}

// Time returns the time of the last sealed header.
func (s *State) Time() int64 {
	if s.head == nil {
		return 0
	}
	return s.head.Header.Time
}

// Horizon returns the last round that a committee may order, and the next header may cover.
func (s *State) Horizon() uint64 {
	return min(s.epoch.Round+s.Params().Window, s.epoch.LastRound(s.Params()))
}

// OpensEpoch reports whether the next header is its epoch's first, and so must carry a Reveal.
func (s *State) OpensEpoch() bool { return s.epoch.Round < s.epoch.Plan.FirstRound }

// slots checks a proposer's choices, and returns the slots that they close.
func (s *State) slots(h *proof.Header, certificates proof.Certificates) ([]proof.Filled, error) {
	plan := s.epoch.Plan
	switch {
	case h.Height != s.Height()+1 || h.Previous != s.headHash || h.Epoch != plan.Epoch:
		return nil, rejected("header %d does not follow header %d", h.Height, s.Height())
	case h.Round <= s.epoch.Round || h.Round > s.Horizon():
		return nil, rejected("header %d cannot end at round %d", h.Height, h.Round)
	case len(certificates) != int(h.Round-s.epoch.Round)*len(plan.Committees):
		return nil, rejected("header %d has %d slots", h.Height, len(certificates))
	case h.Time <= s.Time() || !s.Roster().Has(h.Proposer) || s.OpensEpoch() == (h.Reveal == keys.VoteSignature{}):
		return nil, rejected("header %d has a wrong time, proposer or reveal", h.Height)
	}
	slots := make([]proof.Filled, len(certificates))
	for i, certificate := range certificates {
		c := i % len(plan.Committees)
		slots[i].Slot = proof.Slot{
			Round: s.epoch.Round + 1 + uint64(i/len(plan.Committees)), Committee: uint16(c),
			Members: plan.Committees[c].Members, Certificate: certificate,
		}
		if certificate != nil && !(proof.Group{Members: slots[i].Members}).Fits(certificate.Signers) {
			return nil, rejected("a certificate under header %d names seats that do not exist", h.Height)
		}
	}
	return slots, nil
}

// Claims checks a header's form, and returns the signature checks that its certificates and reveal
// need. It leaves out those for which known, if not nil, returns true.
func (s *State) Claims(h *proof.Header, certificates proof.Certificates, known func(*proof.Certificate) bool) ([]keys.Claim, error) {
	slots, err := s.slots(h, certificates)
	if err != nil {
		return nil, err
	}
	var claims []keys.Claim
	for i := range slots {
		if slots[i].Fenced() {
			continue
		}
		claim, err := slots[i].Claim(s.Roster(), h.Epoch)
		if err != nil {
			return nil, err
		}
		if known == nil || !known(slots[i].Certificate) {
			claims = append(claims, claim)
		}
	}
	if s.OpensEpoch() {
		claims = append(claims, epoch.RevealClaim(s.Roster(), h))
	}
	return claims, nil
}

// Execute merges and executes batches on top of the sealed state, in place of any block executed
// before. Of h it reads the proposer's choices; the returned block's header has the rest. There is one
// batch for each certificate, with that certificate's digest, or nil where the slot has none.
func (s *State) Execute(h proof.Header, certificates proof.Certificates, batches []*ledger.Batch) (*proof.Block, error) {
	slots, err := s.slots(&h, certificates)
	if err != nil {
		return nil, err
	}
	if err := s.fill(h.Epoch, slots, batches); err != nil {
		return nil, err
	}
	if err := s.apply(slots, h.Time); err != nil {
		return nil, err
	}
	next, over := s.epoch.Observe(s.Roster(), &h, slots)
	books, lapses := s.accounts.Finish(over)
	if over {
		next = next.Turn(books.Roster, h.Time)
	}
	h.Position, h.Roster, h.NextRoster, h.Checkpoint = books.Position, s.Roster().Hash, books.Roster.Hash, s.checkpoint
	if h.Plan = s.planHash(); over {
		h.Plan = next.Plan.Hash()
	}
	s.open, s.openEpoch = &proof.Block{Sealed: proof.Sealed{Header: h}, Slots: slots, Tips: books.Tips(), Lapses: lapses}, next
	s.open.Summarize()
	return s.open, nil
}

// Anticipate executes a whole batch in the hope that it is the next of the next block. Execute keeps
// this work if the guesses were right, and undoes it otherwise. A batch without bundles changes no
// account, so both ignore it: a benched committee may propose one in every round, and have it fenced.
//
// The header's time is not known yet, so the batch is executed at the earliest that it can be. That guess is
// wrong only if a deadline or a hold's end that the batch depends on falls between the two.
func (s *State) Anticipate(batch *ledger.Batch) {
	if s.open == nil && len(batch.Bundles) > 0 {
		_ = s.applyBatch(batch, s.Time()+1) // only a missing payload is an error, and Execute would report it
	}
}

// apply gives each slot its results. It keeps what was anticipated only if the block begins with exactly that.
func (s *State) apply(slots []proof.Filled, time int64) error {
	var batches []*ledger.Batch
	for i := range slots {
		if len(slots[i].Bundles()) > 0 {
			batches = append(batches, slots[i].Batch)
		}
	}
	guessed := func(f proof.Filled, b *ledger.Batch) bool { return f.Batch == b }
	if s.open != nil || len(s.applied) > len(batches) || !slices.EqualFunc(s.applied, batches[:len(s.applied)], guessed) {
		s.undo()
	}
	if len(s.applied) > 0 && !s.accounts.Retime(time) {
		s.undo()
	}
	if len(batches) == 0 {
		s.accounts.Begin(time)
	}
	for _, batch := range batches[len(s.applied):] {
		if err := s.applyBatch(batch, time); err != nil {
			return err
		}
	}
	for i, next := 0, 0; i < len(slots); i++ {
		if len(slots[i].Bundles()) > 0 {
			slots[i].Results, next = s.applied[next].Results, next+1
		}
	}
	return nil
}

func (s *State) applyBatch(batch *ledger.Batch, time int64) (err error) {
	if len(s.applied) == 0 {
		s.accounts.Begin(time)
	}
	ledger.CheckSignatures(s.Roster().Network, batch.Bundles)
	results := make([]ledger.Result, len(batch.Bundles))
	for i, bundle := range batch.Bundles {
		if results[i], err = s.accounts.Apply(bundle); err != nil {
			s.undo()
			return fmt.Errorf("%w: bundle %v: %w", ErrRejected, bundle.ID, err)
		}
	}
	s.applied = append(s.applied, proof.Filled{Batch: batch, Results: results})
	return nil
}

func (s *State) undo() {
	s.accounts.Undo()
	s.applied, s.open = nil, nil
}

func (s *State) planHash() canon.Hash {
	if s.head == nil {
		return s.epoch.Plan.Hash()
	}
	return s.head.Header.Plan
}

func (s *State) fill(epoch uint64, slots []proof.Filled, batches []*ledger.Batch) error {
	var bundles []*ledger.Bundle
	for i, batch := range batches {
		slot := &slots[i]
		if slot.HasBatch() != (batch != nil) ||
			batch != nil && (batch.Epoch != epoch || batch.Round != slot.Round || batch.Committee != slot.Committee) {
			return rejected("the batch of committee %d in round %d is missing or misplaced", slot.Committee, slot.Round)
		}
		slot.Batch = batch
		bundles = append(bundles, slot.Bundles()...)
	}
	ledger.CheckSignatures(s.Roster().Network, bundles)
	return nil
}

// Open returns the block that is executed but not sealed, or nil.
func (s *State) Open() *proof.Block { return s.open }

// Committed is what sealing a block yields.
type Committed struct {
	Block *proof.Block
	Books *ledger.Books // after the block
	Epoch *epoch.State  // after the block
	// Chunks are the next pieces of a checkpoint, and Manifest, if not nil, completes it. A validator
	// that fails to store them still computes the same root.
	Chunks   []Chunk
	Manifest *Manifest
	// Bookmark, if not nil, lets a start skip the execution of the blocks up to this one.
	Bookmark *Bookmark
}

// Commit seals the open block. The caller has verified the seal.
func (s *State) Commit(seal proof.Certificate) Committed {
	block, previous := *s.open, s.epoch
	block.Seal = seal
	head := block.Sealed // a copy, so that the head does not keep the batches alive
	positionBefore := s.Books().Position
	s.accounts.Commit()
	s.epoch, s.head, s.headHash, s.open = s.openEpoch, &head, block.Header.Hash(), nil
	s.applied = nil
	s.remember(&block)
	done := Committed{Block: &block, Books: s.Books(), Epoch: s.epoch}
	done.Chunks, done.Manifest = s.advanceScan(previous)
	done.Bookmark = s.bookmark(positionBefore)
	return done
}

// Replay executes a block and commits it, or changes nothing sealed. It proves that the block follows
// and is exactly what execution gives. Its seal and certificates are the caller's to verify first.
func (s *State) Replay(b *proof.Block) (Committed, error) {
	if err := b.Check(); err != nil {
		return Committed{}, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	if s.open == nil || s.open.Header != b.Header {
		batches := make([]*ledger.Batch, len(b.Slots))
		for i := range b.Slots {
			batches[i] = b.Slots[i].Batch
		}
		executed, err := s.Execute(b.Header, b.Certificates(), batches)
		if err != nil {
			return Committed{}, err
		}
		if executed.Header != b.Header {
			return Committed{}, rejected("executing block %d gives another header", b.Header.Height)
		}
	}
	return s.Commit(b.Seal), nil
}
