package ledger

// Draft returns the books as execution has left them so far.
func (s *State) Draft() *Books { return s.draft }
