// Package erasure cuts bytes into shards, any half of which give them back. It is pure.
package erasure

import (
	"errors"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// Needed returns how many of n shards rebuild the whole.
func Needed(n int) int { return (n + 1) / 2 }

// ShardSize returns the length of each of the n shards of so many bytes.
func ShardSize(size, n int) int { return (size + Needed(n) - 1) / Needed(n) }

func coder(n int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(Needed(n), n-Needed(n), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// Cut returns n shards, which may share memory with whole.
func Cut(whole []byte, n int) ([][]byte, error) {
	c, err := coder(n)
	if err != nil {
		return nil, err
	}
	shards, err := c.Split(slices.Clip(whole))
	if err != nil {
		return nil, err
	}
	return shards, c.Encode(shards)
}

// Rebuild returns the size bytes that were cut into shards. Those that are missing are nil. It cannot tell
// whether the others are true, and does not change them.
func Rebuild(shards [][]byte, size int) ([]byte, error) {
	n := len(shards)
	c, err := coder(n)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(shards, func(s []byte) bool { return s != nil && (len(s) == 0 || len(s) != ShardSize(size, n)) }) {
		return nil, errors.New("a shard has the wrong length")
	}
	shards = slices.Clone(shards)
	if err := c.ReconstructData(shards); err != nil {
		return nil, err
	}
	return slices.Concat(shards[:Needed(n)]...)[:size], nil
}
