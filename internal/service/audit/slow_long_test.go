//go:build long

package audit_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
)

// Each liar serves true blocks, one at a time. The others are one block behind, so that it is the first source.
func TestASlowLiarServesOnlyItsTurn(t *testing.T) {
	s, _ := payments(1, 600)
	for name, c := range map[string]struct {
		delay   time.Duration
		refused uint64 // times that it says it has no next block, before each
		most    uint64 // blocks: more than three turns at its pace
	}{
		"a block a second":             {delay: time.Second, most: 15},
		"empty answers between blocks": {refused: 7, most: 20},
		"thirty blocks a second":       {delay: 33 * time.Millisecond, most: 300},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var served, asked atomic.Uint64
			liar := func(request wire.Message) (wire.Message, time.Duration) {
				answer, delay := honestly(s, s.Blocks)(request)
				blocks, ok := answer.(*wire.Blocks)
				if !ok || len(blocks.Blocks) == 0 || blocks.Blocks[0].Header.Height == s.State.Height() {
					return answer, delay
				}
				if c.refused > 0 && (blocks.Blocks[0].Header.Height != served.Load()+1 || asked.Add(1)%(c.refused+1) != 0) {
					blocks.Blocks = nil
					return answer, 0
				}
				if blocks.Blocks = blocks.Blocks[:1]; served.Add(1) > c.most {
					cancel()
				}
				return answer, c.delay
			}
			report, err := audit.Run(ctx, auditOf(s, fleet(t, s, liar, honestly(s, s.Blocks[:len(s.Blocks)-1])).Sources()...))
			if err != nil || report.Height != s.State.Height() {
				t.Errorf("the liar served %d blocks, and then: %v", served.Load(), err)
			}
		})
	}
}

// The liar shows only the head, so that it is the first source.
func TestASilentLiarEarnsNoMoreTime(t *testing.T) {
	s, _ := payments(1, 20)
	liar := func(request wire.Message) (wire.Message, time.Duration) {
		if m, ok := request.(*wire.GetBlocks); ok && m.Count > 0 && m.From < s.State.Height() {
			return nil, 0
		}
		return honestly(s, s.Blocks)(request)
	}
	source := fleet(t, s, liar, honestly(s, s.Blocks[:len(s.Blocks)-1])).Sources()[0]
	if mustAudit(t, auditOf(s, source)); audit.Doublings(source) > 0 {
		t.Error("its next trial would hold the audit up for twice as long")
	}
}
