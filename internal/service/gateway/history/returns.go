package history

// returnsAtOnce bounds the work of one call of ReturnsOf.
const returnsAtOnce = 256

// ReturnsFloor implements the optional part of client.History.
func (s *Store) ReturnsFloor() uint64 {
	floor := s.Floor()
	if s.old == nil {
		return floor
	}
	s.old.mu.RLock()
	defer s.old.mu.RUnlock()
	return s.old.start(floor)
}

// ReturnsOf implements client.History.
func (s *Store) ReturnsOf(payment, after uint64) (events []Event, through uint64, err error) {
	v := s.view()
	if s.old != nil && v.proved && after < v.floor.Position {
		if events, through, err = s.old.find(payment, after, v.floor.Position); err != nil {
			s.old.dropDamaged(err) // and the caller reads the log instead
		} else if s.view().loads != v.loads { // they may be of another log
			return nil, after, ErrRebuilding
		}
		return events, through, nil
	}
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
