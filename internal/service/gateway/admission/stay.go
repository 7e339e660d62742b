package admission

import (
	"context"
	"sync/atomic"
)

// stay is what one request holds of its token's share. Its context has it under stayKey.
type (
	stay struct {
		of *Share

		page  Resource // Lines or FewLines
		lines int64
		body  int64 // its size, once it has been parsed

		// These are for Gate.Evict.
		holds     atomic.Uint32 // a bit for each Resource that is held while the caller sends or reads
		receiving atomic.Bool   // its body
	}
	stayKey struct{}
)

// stayOf returns a blank one for a request that has not passed a gate.
func stayOf(ctx context.Context) *stay {
	if s, admitted := ctx.Value(stayKey{}).(*stay); admitted {
		return s
	}
	return new(stay)
}

func (s *stay) hold(what Resource)    { s.holds.Or(1 << what) }
func (s *stay) release(what Resource) { s.holds.And(^uint32(1 << what)) }
