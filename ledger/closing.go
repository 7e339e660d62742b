package ledger

// ClosedBalance stands in State.Balances, and in a checkpoint's chunks, for an account that is closed. Such an account is empty, so the
// mark takes no memory, and a transfer finds it in what it loads anyway. It is also saved and undone like any change of a balance.
const ClosedBalance = -1

// Available returns the money in one of State.Balances.
func Available(stored int64) int64 {
	if stored == ClosedBalance {
		return 0
	}
	return stored
}

// StoredChanges is Changes for whoever keeps a copy of State.Balances: it also gives or takes the mark of an account that the entry closed or reopened.
func (l *Logged) StoredChanges(change func(account Account, amount int64)) {
	if l.Changes(change); l.Outcome.Succeeded() {
		l.marks(change)
	}
}

// marks gives the change by which an entry that has succeeded sets or clears ClosedBalance, if any.
func (e *Entry) marks(change func(Account, int64)) {
	switch e.Kind {
	case Close:
		change(e.From, ClosedBalance)
	case Reopen:
		change(e.From, -ClosedBalance)
	default:
	}
}

// close executes a Close. A suspended processor, whose key may be stolen, may not.
func (s *State) close(a Account) Outcome {
	balance, book := s.balance(a), s.draft.Of(a.Processor)
	switch {
	case s.draft.Roster.Protocol < Protocol6 || a == Account{Processor: Authority}: // every issue comes from that one
		return Invalid
	case balance == nil:
		return UnknownAccount
	case *balance == ClosedBalance:
		return AccountClosed
	case s.draft.Pending.Suspended(a.Processor):
		return Suspended
	case s.listed(embargoList, a):
		return AccountFrozen
	case *balance != 0 || s.holds.heldBy(a) != 0 || s.holds.awaitedBy(a):
		return NotEmpty
	}
	s.freeze(a, false) // or it would take up the quota for good
	*balance = ClosedBalance
	book.Closed++
	return Closed
}

// reopen executes a Reopen. Without it, a thief with a processor's key could destroy all of its accounts, whatever its limits.
func (s *State) reopen(a Account) Outcome {
	switch balance := s.balance(a); {
	case s.draft.Roster.Protocol < Protocol6:
		return Invalid
	case balance == nil:
		return UnknownAccount
	case *balance != ClosedBalance:
		return Invalid
	default:
		*balance = 0
	}
	s.draft.Of(a.Processor).Closed--
	return Posted
}

// signsOf is for balances of which one is negative. It leaves out those that may be marks of closed accounts.
func (s *State) signsOf(amounts []*int64) (signs int64) {
	var closed uint32
	for i := range s.draft.Books {
		closed |= s.draft.Books[i].Closed
	}
	for _, amount := range amounts {
		if closed == 0 || *amount != ClosedBalance {
			signs |= *amount
		}
	}
	return signs
}

// awaitedBy reports whether an open hold is payable to an account. Like heldBy, it looks at each hold only once for each book.
func (t *holdTable) awaitedBy(payee Account) bool {
	counted := &t.counted[payee.Processor.Book()]
	for i, was := len(t.list)-1, *counted; i >= 0 && t.list[i].Position > was; i-- {
		h := &t.list[i]
		if *counted = max(*counted, h.Position); h.To.Processor == payee.Processor && h.endedAt == 0 {
			t.awaited.add(h.To.number(), 1)
		}
	}
	return t.awaited.get(payee.number()) != 0
}
