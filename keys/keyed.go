package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
)

// keyedHash is HMAC-SHA256 under a secret that is used for every memo. Making an HMAC costs three times as much as using one.
type keyedHash struct {
	secret []byte
	spare  sync.Pool // of *keyedState
}

// keyedState has room for what would otherwise escape to the heap.
type keyedState struct {
	mac  hash.Hash
	room [sha256.BlockSize]byte
}

// sum returns the HMAC of a hash and of any bytes after that.
func (h *keyedHash) sum(text canon.Hash, more ...byte) canon.Hash {
	s, reused := h.spare.Get().(*keyedState)
	if !reused {
		s = &keyedState{mac: hmac.New(sha256.New, h.secret)}
	}
	defer h.spare.Put(s)
	s.mac.Reset()
	s.mac.Write(append(append(s.room[:0], text[:]...), more...))
	return canon.Hash(s.mac.Sum(s.room[:0]))
}
