package ledger

import (
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
)

// stride is how many entries are read, warmed and executed together: enough for their cache misses to
// overlap, and so few that their balances are still at hand when their turn comes.
const stride = 64

// parsed is an entry on its way through execution. Its Reference is left empty.
type parsed struct {
	Entry
	bytes []byte
	index uint16 // in its bundle
}

// executeAll executes a bundle's entries, and fills in its result, of which First must be set.
func (s *State) executeAll(b *Bundle, result *Result) {
	p, rest := b.ID.Processor, b.Payload
	for first := 0; first < int(b.Count); first += stride {
		entries := s.entries[:min(stride, int(b.Count)-first)]
		for i := range entries {
			n, _ := entries[i].read(p, rest)
			entries[i].bytes, entries[i].index, rest = rest[:n], uint16(first+i), rest[n:]
		}
		s.warm(entries)
		for i := range entries {
			e := &entries[i]
			if (e.Linked || len(s.chain) > 0) && s.link(e, result) {
				continue
			}
			outcome := s.execute(p, e, result)
			if !outcome.Succeeded() {
				result.Rejections = append(result.Rejections, Rejection{e.index, outcome})
			} else if e.Kind.Moves() {
				s.notifyPayee(e, result)
			}
		}
	}
	if len(s.chain) > 0 {
		s.rejectChain(len(s.chain)-1, Invalid, result)
	}
	s.draft.Position += uint64(b.Count)
}

// warm loads the entries' balances, so that the CPU overlaps the cache misses that execution would take
// one by one. It overlaps only those within a few hundred instructions, so the last loop does nothing else.
func (s *State) warm(entries []parsed) {
	balances := make([]*int64, 0, 2*stride)
	for i := range entries {
		if from, to := s.balance(entries[i].From), s.balance(entries[i].To); from != nil && to != nil {
			balances = append(balances, from, to)
		}
	}
	var sum int64
	for _, balance := range balances {
		sum += *balance
	}
	s.touched = sum
}

// balance returns where an account's available balance is, or nil if it has not been opened.
func (s *State) balance(a Account) *int64 {
	if book := a.Processor.Book(); book < len(s.Balances) && int(a.Index) < len(s.Balances[book]) {
		return &s.Balances[book][a.Index]
	}
	return nil
}

func (s *State) execute(p ProcessorID, e *parsed, result *Result) Outcome {
	if e.Deadline != 0 && s.clock.after(e.Deadline) {
		return Expired
	}
	switch e.Kind {
	case Transfer, Issue, Redeem:
		return s.move(e, result.First+uint64(e.index))
	case Accept, Refuse:
		return s.resolve(p, e, result)
	case Freeze, Unfreeze:
		return s.freeze(e.From, e.Kind == Freeze)
	case Attest:
		return s.attest(e, result)
	case Open:
		return s.open(p, e.Body)
	case Rotate:
		return s.draft.rotate(p, &e.Entry)
	case Amend:
		return s.draft.amend(s.scheme, p, e.Body)
	default: // Generation, which Apply has done
		return Posted
	}
}

func (s *State) move(e *parsed, position uint64) Outcome {
	from, to, book := s.balance(e.From), s.balance(e.To), &s.draft.Books[e.From.Processor.Book()]
	switch {
	case e.Kind != Transfer && e.From.Processor != Authority:
		return Unauthorized
	case from == nil || to == nil:
		return UnknownAccount
	case e.Amount == 0 || e.Kind == Redeem && from != to || e.Returns >= position:
		return Invalid
	case e.Kind == Transfer && from == to:
		return SameAccount
	case e.HoldUntil != 0 && s.clock.reached(e.HoldUntil):
		return Expired
	case len(book.Frozen) > 0 && e.Kind != Issue && book.IsFrozen(e.From.Index):
		return AccountFrozen
	case e.Kind != Issue && *from < e.Amount:
		return InsufficientFunds
	case e.HoldUntil != 0:
		return s.hold(e.holdAt(position))
	case e.Kind != Redeem && *to >= maxHeld-e.Amount && s.overflows(e.To, e.Amount):
		return Overflow
	}
	if e.Kind != Issue {
		*from -= e.Amount
	}
	if e.Kind != Redeem {
		*to += e.Amount
	}
	return Posted
}

// overflows reports whether a credit would take an account past 2^63-1, counting what its holds may give back.
func (s *State) overflows(a Account, amount int64) bool {
	return *s.balance(a)+s.holds.heldBy(a) > math.MaxInt64-amount
}

func (s *State) notifyPayee(e *parsed, result *Result) {
	if e.To.Processor == e.From.Processor {
		return
	}
	payee := e.To.Processor.Book()
	credits := &s.credits[payee]
	credits.pending = appendCredit(credits.pending, result.First+uint64(e.index), e.From.Processor, e.bytes)
	if len(credits.pending) >= creditInstalment {
		credits.flush(&s.draft.Books[payee].Tip)
	}
}

// notify is notifyPayee for an entry that ends a hold.
func (s *State) notify(l *Logged) {
	l.Notifies(func(p ProcessorID) {
		credits := &s.credits[p.Book()]
		credits.pending = l.AppendCredit(credits.pending)
		if len(credits.pending) >= creditInstalment {
			credits.flush(&s.draft.Of(p).Tip)
		}
	})
}

// link adds a transfer to the chain, and executes the chain if that is its last. It returns false for an entry
// of another kind, which breaks the chain and is then to be executed alone.
func (s *State) link(e *parsed, result *Result) bool {
	if e.Kind != Transfer {
		s.rejectChain(len(s.chain)-1, Invalid, result)
		return false
	}
	s.chain = append(s.chain, *e)
	if e.Linked {
		return true
	}
	for i := range s.chain {
		outcome := s.execute(e.From.Processor, &s.chain[i], result)
		if !outcome.Succeeded() {
			s.unwind(s.chain[:i], result)
			s.rejectChain(i, outcome, result)
			return true
		}
	}
	for i := range s.chain { // only now, since a running hash cannot be unwound
		s.notifyPayee(&s.chain[i], result)
	}
	s.endChain()
	return true
}

// unwind takes back the first transfers of a chain, which have succeeded.
func (s *State) unwind(done []parsed, result *Result) {
	for i := range done {
		e := &done[i]
		*s.balance(e.From) += e.Amount
		if e.HoldUntil == 0 {
			*s.balance(e.To) -= e.Amount
			continue
		}
		s.draft.Of(e.From.Processor).OpenHolds--
		s.holds.dropAfter(result.First + uint64(e.index) - 1)
	}
}

// rejectChain gives one transfer of the chain its own outcome, and the others LinkedFailed.
func (s *State) rejectChain(culprit int, outcome Outcome, result *Result) {
	for i := range s.chain {
		rejection := Rejection{s.chain[i].index, LinkedFailed}
		if i == culprit {
			rejection.Outcome = outcome
		}
		result.Rejections = append(result.Rejections, rejection)
	}
	s.endChain()
}

func (s *State) endChain() {
	clear(s.chain)
	s.chain = s.chain[:0]
}

func (s *State) hold(h Hold) Outcome {
	book := s.draft.Of(h.From.Processor)
	switch {
	case book.OpenHolds >= s.draft.Quota(h.From.Processor).OpenHolds:
		return OverQuota
	case h.Amount > maxHeld-s.holds.heldBy(h.From):
		return Overflow
	}
	book.OpenHolds++
	*s.balance(h.From) -= h.Amount
	s.holds.add(h)
	return Held
}

// resolve accepts or refuses a hold. One that cannot be paid without an overflow stays open.
func (s *State) resolve(p ProcessorID, e *parsed, result *Result) Outcome {
	i, open := s.holds.find(e.Resolves)
	if !open {
		return UnknownHold
	}
	h := s.holds.list[i]
	switch {
	case h.To.Processor != p || s.clock.reached(h.Until):
		return UnknownHold
	case e.Kind == Accept && s.overflows(h.To, h.Amount):
		return Overflow
	}
	s.holds.end(i)
	result.Resolutions = append(result.Resolutions, Resolution{e.index, h})
	s.ending = Logged{
		Entry: e.Entry, Processor: p, Position: result.First + uint64(e.index), Outcome: e.Success(), Hold: h, Bytes: e.bytes,
	}
	s.settle(&s.ending)
	return e.Success()
}

// settle hands over the money of a hold that an entry has ended.
func (s *State) settle(l *Logged) {
	s.draft.Of(l.Hold.From.Processor).OpenHolds--
	l.Changes(func(a Account, amount int64) { *s.balance(a) += amount })
	s.notify(l)
}

func (s *State) freeze(a Account, frozen bool) Outcome {
	if s.balance(a) == nil {
		return UnknownAccount
	}
	book, owned := s.draft.Of(a.Processor), &s.owned[a.Processor.Book()]
	at, was := slices.BinarySearch(book.Frozen, a.Index)
	switch {
	case was == frozen:
		return Posted
	case frozen && len(book.Frozen) >= int(s.draft.Quota(a.Processor).FrozenAccounts):
		return OverQuota
	case !owned.frozen:
		book.Frozen, owned.frozen = slices.Clone(book.Frozen), true
	}
	if frozen {
		book.Frozen = slices.Insert(book.Frozen, at, a.Index)
	} else {
		book.Frozen = slices.Delete(book.Frozen, at, at+1)
	}
	return Posted
}

func (s *State) attest(e *parsed, result *Result) Outcome {
	available := s.balance(e.From)
	if available == nil {
		return UnknownAccount
	}
	balance := Balance{*available, s.holds.heldBy(e.From), s.draft.Of(e.From.Processor).IsFrozen(e.From.Index)}
	result.Attestations = append(result.Attestations, Attestation{e.index, balance})
	return Posted
}

func (s *State) open(p ProcessorID, profile []byte) Outcome {
	book, owned, quota := s.draft.Of(p), &s.owned[p.Book()], s.draft.Quota(p)
	switch {
	case book.Accounts >= MaxAccounts:
		return Overflow
	case book.NewAccounts >= quota.NewAccounts,
		len(profile) > 0 && book.ProfileBytes+uint64(len(profile)) > quota.ProfileBytes:
		return OverQuota
	}
	if len(profile) > 0 {
		if !owned.profiles {
			book.Profiles, owned.profiles = slices.Clone(book.Profiles), true
		}
		page := int(book.Accounts / ProfilePage)
		for len(book.Profiles) <= page {
			book.Profiles = append(book.Profiles, canon.Hash{})
		}
		book.Profiles[page] = ExtendProfiles(book.Profiles[page], book.Accounts, profile)
	}
	book.Accounts++
	book.NewAccounts++
	book.ProfileBytes += uint64(len(profile))
	s.Balances[p.Book()] = append(s.Balances[p.Book()], 0)
	return Posted
}
