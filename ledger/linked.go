package ledger

// executeChain gives outcomes to the chain that begins the entries, and returns its length. A chain must end with a transfer.
// An entry of another kind breaks it, and is no part of it.
func (s *State) executeChain(p ProcessorID, entries []row, result *Result) (length int) {
	for length < len(entries) && entries[length].Linked {
		length++
	}
	if length == len(entries) || entries[length].Kind != Transfer {
		rejectChain(entries[:length], length-1, Invalid)
		return length
	}
	chain, book := entries[:length+1], s.draft.Of(p)
	controls := book.Controls
	s.permitsBefore = append(s.permitsBefore[:0], book.Permits...)
	for i := range chain {
		e := &chain[i]
		if e.Outcome = s.execute(p, e, result); !e.Outcome.Succeeded() {
			s.unwind(chain[:i])
			if controls.Permits = book.Permits; len(book.Permits) < len(s.permitsBefore) { // the chain has used some, so the draft owns the list
				controls.Permits = append(book.Permits[:0], s.permitsBefore...)
			}
			book.Controls = controls
			rejectChain(chain, i, e.Outcome)
			break
		}
	}
	return len(chain)
}

// rejectChain gives one entry of a chain its own outcome, and the others LinkedFailed.
func rejectChain(chain []row, culprit int, outcome Outcome) {
	for i := range chain {
		chain[i].Outcome = LinkedFailed
	}
	chain[culprit].Outcome = outcome
}

// unwind takes back the first transfers of a chain, which have succeeded.
func (s *State) unwind(done []row) {
	for i := range done {
		e := &done[i]
		if e.Kind == Claim {
			continue
		}
		s.credit(e.From, e.Amount)
		if e.HoldUntil == 0 {
			s.credit(e.To, -e.Amount)
			continue
		}
		s.draft.Of(e.From.Processor).endHold(e.Amount)
		s.holds.dropAfter(e.Position - 1)
	}
}
