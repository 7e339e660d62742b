package logcache

import "slices"

// ToMerge returns the newest files of a chain that must be merged so that each file is larger than all the newer ones together.
// The number of files, and of the times that a record is written, is then the logarithm of the chain's size.
// It looks back only as far as files are free, so a long merge does not hold up those of newer files.
func ToMerge[T any](chain []T, size func(T) int64, free func(T) bool) []T {
	first, newer := len(chain), int64(0)
	for i := len(chain) - 1; i >= 0 && free(chain[i]); i-- {
		if i < len(chain)-1 && size(chain[i]) <= newer {
			first = i
		}
		newer += size(chain[i])
	}
	return slices.Clone(chain[first:])
}
