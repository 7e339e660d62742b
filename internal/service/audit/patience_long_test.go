//go:build long

package audit

// Doublings returns how often a source has doubled its time for validators, in all.
func Doublings(s Source) (sum int) {
	for _, doublings := range s.(*remote).slow {
		sum += doublings
	}
	return sum
}
