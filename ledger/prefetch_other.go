//go:build !amd64 || purego

package ledger

// prefetch loads values in a loop that does nothing else, so that their cache misses at least overlap one another.
// It returns them, and is not inlined, or the compiler would drop the loads.
//
//go:noinline
func prefetch[T int64 | uint64](values []*T) (all T) {
	for _, value := range values {
		all |= *value
	}
	return all
}

func prefetchWords(values []*uint64) { prefetch(values) }
