package chain

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// From protocol 4 on, a header names the votes that its proposer holds for the header before. Nearly always every validator
// holds those same bytes, and has verified them already. Only after a change of view can it have another seal, just as valid.

// TakeVotes lets the next header name these votes for the head. It verifies them only if they are new. They may be nil.
func (s *State) TakeVotes(votes *proof.Votes) error {
	if votes == nil || s.votesWith(votes.Hash()) != nil {
		return nil
	}
	if s.head == nil {
		return rejected("the first header has no parent")
	}
	parent := proof.Block{Sealed: proof.Sealed{Header: s.head.Header, Seal: votes.Seal, Endorsement: votes.Endorsement}}
	if n := len(s.recent); n > 0 { // only a Snapshot lacks the block
		parent.Slots = s.recent[n-1].Slots
	}
	if err := parent.Verify(s.scheme, RosterOf(s.Roster(), &parent.Header)); err != nil {
		return fmt.Errorf("%w: the votes that header %d names: %w", ErrRejected, s.Height()+1, err)
	}
	s.otherVotes = votes
	return nil
}

// votesWith returns the head's verified votes that have a hash, or nil. The zero hash stands for the head's own.
func (s *State) votesWith(hash canon.Hash) *proof.Votes {
	if s.head == nil {
		return nil
	}
	if own := s.head.Votes(); hash.IsZero() || own.Hash() == hash {
		return own
	}
	if other := s.otherVotes; other != nil && other.Seal.Digest == s.headHash && other.Hash() == hash {
		return other
	}
	return nil
}

// links returns what ties the next block to the earlier ones.
func (s *State) links(h *proof.Header) (*proof.Votes, proof.HistoryPath, error) {
	if h.Version < ledger.Protocol4 {
		if !h.ParentVotes.IsZero() || !h.History.IsZero() {
			return nil, nil, rejected("header %d has fields of a later version than its own", h.Height)
		}
		return nil, nil, nil
	}
	parent := s.votesWith(h.ParentVotes)
	if parent == nil && s.head != nil {
		return nil, nil, rejected("header %d names unknown votes for the one before", h.Height)
	}
	return parent, s.ancestry, nil
}

// witnessed returns the schedule's state with what the votes that a header names show of who is there.
func (s *State) witnessed(h *proof.Header, parent *proof.Votes) *epoch.State {
	if h.Version < ledger.Protocol5 || parent == nil {
		return s.epoch
	}
	return s.epoch.Witnessed(proof.FleetOf(RosterOf(s.Roster(), &s.head.Header)), parent)
}
