package ledger

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
)

// MaxPermits bounds the unused permits for one processor's accounts: so many of its own, and so many of the authority's.
const MaxPermits = 64

// Permission is what a Permit leaves behind: one who has frozen an account lets one transfer out of it, of exactly this amount to this payee.
// An account has at most one from each of the two who can freeze it.
type Permission struct {
	By     ProcessorID
	Index  uint32
	To     Account
	Amount int64
}

// Code implements canon.Value.
func (p *Permission) Code(c *canon.Codec) {
	canon.U16(c, &p.By)
	canon.U32(c, &p.Index)
	p.To.Code(c)
	canon.U64(c, &p.Amount)
}

// permit executes a Permit.
func (s *State) permit(p ProcessorID, e *row) Outcome {
	switch {
	case s.draft.Roster.Protocol < Protocol6 || e.Amount == 0:
		return Invalid
	case p != Authority && p != e.From.Processor:
		return Unauthorized
	case s.balance(e.From) == nil || s.balance(e.To) == nil:
		return UnknownAccount
	case e.From == e.To:
		return SameAccount
	}
	book, index := s.draft.Of(e.From.Processor), e.From.Index
	if froze := p == e.From.Processor && s.listed(frozenList, e.From) || p == Authority && s.listed(embargoList, e.From); !froze {
		return Unauthorized
	}
	others := 0
	for _, given := range book.Permits {
		if given.By == p && given.Index != index {
			others++
		}
	}
	if others >= MaxPermits {
		return OverQuota
	}
	s.withdraw(e.From, p)
	book.Permits = append(s.ownPermits(e.From.Processor), Permission{p, index, e.To, e.Amount})
	return Posted
}

// permits reports whether each who has frozen a transfer's payer has let it out.
func (s *State) permits(book *Book, e *row) bool {
	by := func(p ProcessorID) bool {
		return slices.Contains(book.Permits, Permission{p, e.From.Index, e.To, e.Amount})
	}
	return e.Kind == Transfer && (!s.listed(frozenList, e.From) || by(e.From.Processor)) && (!s.listed(embargoList, e.From) || by(Authority))
}

// ownPermits returns a processor's permits, in a list that the draft may change.
func (s *State) ownPermits(p ProcessorID) []Permission {
	book, owned := s.draft.Of(p), &s.owned[p.Book()].permits
	if !*owned {
		book.Permits, *owned = slices.Clone(book.Permits), true
	}
	return book.Permits
}

// withdraw drops the permit that someone has given for an account.
func (s *State) withdraw(a Account, by ProcessorID) {
	book := s.draft.Of(a.Processor)
	at := slices.IndexFunc(book.Permits, func(p Permission) bool { return p.Index == a.Index && p.By == by })
	if at < 0 {
		return
	}
	if book.Permits = slices.Delete(s.ownPermits(a.Processor), at, at+1); len(book.Permits) == 0 {
		book.Permits = nil // as it is decoded
	}
}
