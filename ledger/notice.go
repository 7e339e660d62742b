package ledger

// IsNotice reports whether a transfer only carries its memo to the processor of To. It has no amount, so an account that is empty or
// frozen can send one. It is Invalid under protocol 3.
func (e *Entry) IsNotice() bool {
	return e.Amount == 0 && e.Kind == Transfer && e.Memo != "" && e.HoldUntil == 0 && e.Returns == 0
}

func (s *State) takesAsNotice(e *row) bool {
	return s.whole(e).IsNotice() && s.draft.Roster.Protocol >= Protocol4
}
