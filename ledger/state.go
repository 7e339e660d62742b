package ledger

import (
	"errors"
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
)

// ErrNoPayload marks a log that dropped the payload of a bundle that should have been logged.
var ErrNoPayload = errors.New("a bundle that is not skipped has no payload")

// State is the accounts. Bundles are applied in a draft, which is then committed or undone whole.
type State struct {
	// Sealed is the books as of the last Commit.
	Sealed *Books
	// Balances has one flat array for each book. It includes the draft's changes.
	Balances [][]int64

	scheme  keys.Scheme
	draft   *Books
	applied []applied
	credits []creditStream // by book: the draft's credits
	ownPage []bool         // by book: whether the draft has its own copy of Profiles
	entries [stride]parsed // scratch space
	touched int64          // keeps the compiler from dropping the loads in warm
}

// stride is how many entries are read, warmed and executed together: enough for their cache misses to
// overlap, and so few that their balances are still at hand when their turn comes.
const stride = 64

// A book has room for one more account in every headroom. Beyond that its balances move to a larger array,
// which holds up execution for as long as the copy takes.
const headroom = 64

type applied struct {
	bundle *Bundle
	result Result
}

type parsed struct {
	Entry
	bytes []byte
}

// NewState returns the state at genesis.
func NewState(roster *Roster, scheme keys.Scheme) *State {
	s := EmptyState(NewBooks(roster), scheme)
	for id, p := range roster.Genesis.Processors {
		balances := s.Balances[ProcessorID(id).Book()]
		for i := range balances {
			balances[i] = p.OpeningBalance
		}
	}
	return s
}

// EmptyState returns a state with the given books and all balances zero, to be filled from a checkpoint.
func EmptyState(books *Books, scheme keys.Scheme) *State {
	s := &State{Sealed: books, scheme: scheme, Balances: make([][]int64, len(books.Books))}
	for i := range books.Books {
		accounts := books.Books[i].Accounts
		s.Balances[i] = make([]int64, accounts, accounts+accounts/headroom)
	}
	return s
}

// Begin starts a draft, undoing any that is open.
func (s *State) Begin() {
	s.Undo()
	s.draft = s.Sealed.clone()
	for len(s.credits) < len(s.draft.Books) {
		s.credits, s.ownPage = append(s.credits, creditStream{}), append(s.ownPage, false)
	}
	for i := range s.credits {
		s.credits[i], s.ownPage[i] = creditStream{pending: s.credits[i].pending[:0]}, false
	}
}

// Apply executes the next bundle of the merged order, or skips it.
func (s *State) Apply(b *Bundle) (Result, error) {
	if skip := s.admit(b); skip != NotSkipped {
		return Result{Skip: skip}, nil
	}
	if b.Payload == nil {
		return Result{}, ErrNoPayload
	}
	book := s.draft.Of(b.ID.Processor)
	if b.ID.Number == 0 {
		book.Generation, book.Writer = b.ID.Generation, b.Writer
		book.Watermark, book.Logged = 0, [len(book.Logged)]byte{}
	}
	book.mark(b.ID.Number)

	result := Result{First: s.draft.Position + 1, Accounts: book.Accounts}
	result.Rejections = s.executeAll(b)
	book.AddBundle(result.Leaf(&b.Label))
	s.applied = append(s.applied, applied{b, result})
	return result, nil
}

// admit decides from the label alone, so an audit can derive a skip again without the payload.
func (s *State) admit(b *Bundle) Skip {
	book, network := s.draft.Of(b.ID.Processor), s.draft.Roster.Network
	switch id := b.ID; {
	case book == nil || !b.Authentic(network):
		return Forged
	case id.Number == 0 && id.Generation == book.Generation+1:
		if !b.GrantedBy(network, book.Key) {
			return Forged
		}
	case id.Generation != book.Generation || id.Generation == 0:
		return Stale
	case b.Writer != book.Writer:
		return Stale
	case book.has(id.Number):
		return Repeated
	case id.Number-book.Watermark >= BundleWindow:
		return Early
	}
	return NotSkipped
}

func (s *State) executeAll(b *Bundle) (rejections []Rejection) {
	rest := b.Payload
	for first := 0; first < int(b.Count); first += stride {
		entries := s.entries[:min(stride, int(b.Count)-first)]
		for i := range entries {
			n := entries[i].Read(b.ID.Processor, rest)
			entries[i].bytes, rest = rest[:n], rest[n:]
		}
		s.warm(entries)
		for i := range entries {
			s.draft.Position++
			if outcome := s.execute(b.ID.Processor, &entries[i]); outcome != Posted {
				rejections = append(rejections, Rejection{uint16(first + i), outcome})
			}
		}
	}
	return rejections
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

// balance returns where an account's balance is, or nil if it has not been opened.
func (s *State) balance(a Account) *int64 {
	if book := a.Processor.Book(); book < len(s.Balances) && int(a.Index) < len(s.Balances[book]) {
		return &s.Balances[book][a.Index]
	}
	return nil
}

func (s *State) execute(p ProcessorID, e *parsed) Outcome {
	switch e.Kind {
	case Transfer, Issue, Redeem:
		return s.move(e)
	case Open:
		return s.open(p, e.Body)
	case Rotate:
		return s.rotate(p, &e.Entry)
	case Amend:
		return s.amend(e.Body)
	default: // Generation, which Apply has done
		return Posted
	}
}

func (s *State) move(e *parsed) Outcome {
	from, to := s.balance(e.From), s.balance(e.To)
	switch {
	case e.Kind != Transfer && e.From.Processor != Authority:
		return Unauthorized
	case from == nil || to == nil:
		return UnknownAccount
	case e.Amount == 0 || e.Kind == Redeem && from != to:
		return Invalid
	case e.Kind == Transfer && from == to:
		return SameAccount
	case e.Kind != Issue && *from < e.Amount:
		return InsufficientFunds
	case e.Kind != Redeem && *to > math.MaxInt64-e.Amount:
		return Overflow
	}
	if e.Kind != Issue {
		*from -= e.Amount
	}
	if e.Kind != Redeem {
		*to += e.Amount
	}
	if e.To.Processor != e.From.Processor {
		payee := e.To.Processor.Book()
		credits := &s.credits[payee]
		credits.pending = AppendCredit(credits.pending, s.draft.Position, e.From.Processor, e.bytes)
		if len(credits.pending) >= creditInstalment {
			credits.flush(&s.draft.Books[payee].Tip)
		}
	}
	return Posted
}

func (s *State) open(p ProcessorID, profile []byte) Outcome {
	book := s.draft.Of(p)
	if book.Accounts >= MaxAccounts {
		return Overflow
	}
	if len(profile) > 0 {
		if !s.ownPage[p.Book()] {
			book.Profiles, s.ownPage[p.Book()] = slices.Clone(book.Profiles), true
		}
		page := int(book.Accounts / ProfilePage)
		for len(book.Profiles) <= page {
			book.Profiles = append(book.Profiles, canon.Hash{})
		}
		book.Profiles[page] = ExtendProfiles(book.Profiles[page], book.Accounts, profile)
	}
	book.Accounts++
	s.Balances[p.Book()] = append(s.Balances[p.Book()], 0)
	return Posted
}

func (s *State) rotate(p ProcessorID, e *Entry) Outcome {
	const keySize = len(keys.Public{})
	if len(e.Body) != keySize+len(keys.Signature{}) {
		return Invalid
	}
	book, next := s.draft.Of(p), keys.Public(e.Body)
	if !book.Key.Verify(rotationHash(s.draft.Roster.Network, p, e.Key, next), keys.Signature(e.Body[keySize:])) {
		return Unauthorized
	}
	if !next.Sound() || s.draft.holds(next) || slices.Contains(book.Retired, next) || len(book.Retired) == MaxRotations {
		return Invalid
	}
	book.Retired = append(slices.Clip(book.Retired), book.Key) // the sealed book shares the array
	book.Key = next
	return Posted
}

// holds reports whether a key already names someone. Peers are told apart by key, so a processor
// that could take another's would lock that other out.
func (b *Books) holds(key keys.Public) bool {
	isParty := func(p Party) bool { return p.Key == key }
	return slices.ContainsFunc(b.Books, func(book Book) bool { return book.Key == key }) ||
		slices.ContainsFunc(b.Pending.Validators, func(v Validator) bool { return v.Identity == key }) ||
		slices.ContainsFunc(b.Pending.Processors, isParty) || slices.ContainsFunc(b.Pending.Auditors, isParty) ||
		slices.ContainsFunc(b.Pending.Genesis.Operators, isParty)
}

// clashes reports whether a roster gives someone a key that a processor has rotated to. The roster
// cannot tell, since it knows only the keys that processors joined with.
func (b *Books) clashes(r *Roster) bool {
	rotated := map[keys.Public]bool{}
	for i := range b.Books {
		if book := &b.Books[i]; len(book.Retired) > 0 {
			rotated[book.Key] = true
		}
	}
	isRotated := func(p Party) bool { return rotated[p.Key] }
	return slices.ContainsFunc(r.Processors, isRotated) || slices.ContainsFunc(r.Auditors, isRotated) ||
		slices.ContainsFunc(r.Validators, func(v Validator) bool { return !v.Removed && rotated[v.Identity] })
}

func (s *State) amend(body []byte) Outcome {
	var a Amendment
	if canon.Decode(body, &a) != nil {
		return Invalid
	}
	next, err := s.draft.Pending.Amend(s.scheme, &a)
	if errors.Is(err, ErrUnapproved) {
		return Unauthorized
	} else if err != nil || s.draft.clashes(next) {
		return Invalid
	}
	s.draft.Pending = next
	return Posted
}

// Finish ends the draft's bundles and returns its books. If the draft ends an epoch, the amendments
// logged during it come into force.
func (s *State) Finish(endsEpoch bool) *Books {
	d := s.draft
	for i := range d.Books {
		s.credits[i].finish(&d.Books[i].Tip)
	}
	if endsEpoch {
		for _, p := range d.Pending.Processors[len(d.Roster.Processors):] {
			d.Books, s.Balances = append(d.Books, newBook(p, 0)), append(s.Balances, nil)
		}
		d.Roster = d.Pending
	}
	return d
}

// Commit makes the finished draft the sealed state.
func (s *State) Commit() {
	s.Sealed, s.draft = s.draft, nil
	s.forget()
}

// Undo returns to the sealed state. The bundles and their results are all the undo log that it needs.
func (s *State) Undo() {
	if s.draft == nil {
		return
	}
	for _, a := range s.applied {
		a.result.Each(a.bundle, func(l *Logged) {
			l.Changes(func(account Account, amount int64) { *s.balance(account) -= amount })
		})
	}
	s.Balances = s.Balances[:len(s.Sealed.Books)]
	for i := range s.Balances {
		s.Balances[i] = s.Balances[i][:s.Sealed.Books[i].Accounts]
	}
	s.draft = nil
	s.forget()
}

func (s *State) forget() {
	clear(s.applied)
	s.applied = s.applied[:0]
}
