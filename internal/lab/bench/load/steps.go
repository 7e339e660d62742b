package load

import "time"

// Steps thins a steady source to one row in Ratio, in the first half of every period. The two rates alternate so that a
// machine whose speed drifts slows both alike.
type Steps struct {
	Source
	Period time.Duration
	Ratio  int

	passed int
}

// High reports whether a time has the source's whole rate.
func (s *Steps) High(at time.Duration) bool { return at%s.Period >= s.Period/2 }

// Next implements Source.
func (s *Steps) Next(row *Row) error {
	for {
		err := s.Source.Next(row)
		if s.passed++; err != nil || s.High(row.At) || s.passed%s.Ratio == 0 {
			return err
		}
	}
}
