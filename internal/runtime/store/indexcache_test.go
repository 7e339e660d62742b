package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// An index takes 256 KiB, so one that is kept for each segment makes an archive's heap grow for hours.
func TestOnlyIndexesThatAreInUseStayInMemory(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		store := s.start(t, created(t))
		defer store.Close()
		scrubbed()
		c, read := store.blocks, map[*segment]time.Time{}
		for _, turn := range s.turns {
			must(t, store.Append(turn.save...))
			must(t, store.Flush())
			if _, sealed := turn.save[0].(*wal.Sealed); !sealed {
				continue
			}
			c.mu.Lock()
			for _, g := range c.segments {
				if _, seen := read[g]; g.indexed && !seen {
					read[g] = time.Now()
				}
				if idle := time.Since(read[g]); g.indexed && (g.entries != nil) != (idle <= indexKept) {
					t.Errorf("%v after its last use, %d entries of an index are in memory", idle, len(g.entries))
				}
			}
			height := 1 + rand.Uint64N(c.height)
			g := c.holder(height)
			c.recent = [cachedBlocks]*proof.Block{}
			c.mu.Unlock()
			if b, err := store.Block(height); err != nil || b.Header.Height != height {
				t.Fatalf("block %d: %v", height, err)
			}
			if _, seen := read[g]; seen {
				read[g] = time.Now()
			}
			time.Sleep(rand.N(indexKept / 4))
		}
		if len(read) < 3 {
			t.Errorf("only %d segments were finished", len(read))
		}
	})
}
