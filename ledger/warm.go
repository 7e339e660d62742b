package ledger

// warm fetches what some entries will change, so that the CPU overlaps the cache misses that execution would take one by one.
// It also notes the signs of those amounts.
func (s *State) warm(rows []row) {
	balances, named, books := make([]*int64, 0, 2*stride), make([]uint64, 0, stride), s.Balances
	for i := range rows {
		if r := &rows[i]; r.Resolves != 0 {
			named = append(named, r.Resolves)
		} else if from, to := balanceIn(books, r.From), balanceIn(books, r.To); from != nil && to != nil {
			balances = append(balances, from, to)
		}
	}
	if len(named) > 0 {
		balances = s.appendPayees(balances, named)
	}
	prefetch(balances)
	var signs int64
	for _, balance := range balances {
		signs |= *balance
	}
	if signs < 0 {
		s.signs |= s.signsOf(balances)
	}
}

// appendPayees fetches the holds at some positions, and appends where their payees' balances are.
func (s *State) appendPayees(balances []*int64, positions []uint64) []*int64 {
	words, holds := make([]*uint64, 0, 2*stride), make([]*listed, 0, stride)
	for _, position := range positions {
		words = append(words, s.holds.indexOf(position))
	}
	prefetchWords(words)
	words = words[:0]
	for _, position := range positions {
		if at := s.holds.find(position); at >= 0 {
			h := &s.holds.list[at]
			holds, words = append(holds, h), append(words, &h.Position, &h.endedAt) // it often lies across two cache lines
		}
	}
	prefetchWords(words)
	for _, h := range holds {
		s.signs |= int64(h.Position|h.endedAt) | h.Amount
		balances = append(balances, s.balance(h.To))
	}
	return balances
}
