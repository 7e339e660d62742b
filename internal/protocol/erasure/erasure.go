// Package erasure cuts bytes into fragments, any half of which give them back. It is pure.
package erasure

import (
	"errors"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// Needed returns how many of n fragments rebuild the whole.
func Needed(n int) int { return (n + 1) / 2 }

// FragmentSize returns the length of each of the n fragments of so many bytes.
func FragmentSize(size, n int) int { return (size + Needed(n) - 1) / Needed(n) }

func coder(n int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(Needed(n), n-Needed(n), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// cut returns n fragments, which may share memory with whole.
func cut(whole []byte, n int) ([][]byte, error) {
	c, err := coder(n)
	if err != nil {
		return nil, err
	}
	fragments, err := c.Split(slices.Clip(whole))
	if err != nil {
		return nil, err
	}
	return fragments, c.Encode(fragments)
}

// rebuild returns the size bytes that were cut into fragments. Those that are missing are nil. It cannot tell
// whether the others are true, and does not change them.
func rebuild(fragments [][]byte, size int) ([]byte, error) {
	n := len(fragments)
	c, err := coder(n)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(fragments, func(s []byte) bool { return s != nil && (len(s) == 0 || len(s) != FragmentSize(size, n)) }) {
		return nil, errors.New("a fragment has the wrong length")
	}
	fragments = slices.Clone(fragments)
	if err := c.ReconstructData(fragments); err != nil {
		return nil, err
	}
	return slices.Concat(fragments[:Needed(n)]...)[:size], nil
}
