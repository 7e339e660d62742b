package history

// returnsAtOnce bounds the work of one call of ReturnsOf.
const returnsAtOnce = 256

// ReturnsOf implements client.History.
func (s *Store) ReturnsOf(payment, after uint64) (events []Event, through uint64, err error) {
	v := s.view()
	page, err := s.statement(&v, returnList(payment), after, returnsAtOnce)
	if err != nil {
		return nil, after, err
	}
	for i := range page.Lines {
		if page.Lines[i].Returns == payment {
			events = append(events, page.Lines[i].Event)
		}
	}
	return events, page.Through, nil
}
