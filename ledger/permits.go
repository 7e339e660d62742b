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
	if froze := p == e.From.Processor && has(book.Frozen, index) || p == Authority && has(book.Embargoed, index); !froze {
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
	book.withdraw(index, p)
	book.Permits = append(slices.Clip(book.Permits), Permission{p, index, e.To, e.Amount})
	return Posted
}

// permits reports whether each who has frozen a transfer's payer has let it out.
func (b *Book) permits(e *row) bool {
	by := func(p ProcessorID) bool {
		return slices.Contains(b.Permits, Permission{p, e.From.Index, e.To, e.Amount})
	}
	return e.Kind == Transfer && (!has(b.Frozen, e.From.Index) || by(e.From.Processor)) && (!has(b.Embargoed, e.From.Index) || by(Authority))
}

// withdraw drops the permits that some have given for an account.
func (k *Controls) withdraw(index uint32, by ...ProcessorID) {
	named := func(p Permission) bool { return p.Index == index && slices.Contains(by, p.By) }
	if !slices.ContainsFunc(k.Permits, named) {
		return
	}
	if k.Permits = slices.DeleteFunc(slices.Clone(k.Permits), named); len(k.Permits) == 0 {
		k.Permits = nil // as it is decoded
	}
}
