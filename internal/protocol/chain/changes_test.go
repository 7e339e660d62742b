package chain

import "testing"

func TestAChangeOfEverySizeComesBack(t *testing.T) {
	chunk := make([]int64, ChunkAccounts)
	for bit := range 64 {
		for _, amount := range []int64{1 << bit, 1<<bit - 1, -1 << bit, -1<<bit - 1} {
			const last = ChunkAccounts - 1
			chunk[0], chunk[last] = 0, 0
			run := appendChange(appendChange(nil, last, amount), 0, amount)
			if !addRun(chunk, run) || chunk[0] != amount || chunk[last] != amount {
				t.Fatalf("%d comes back as %d and %d", amount, chunk[last], chunk[0])
			}
			if addRun(chunk, run[:len(run)-1]) || addRun(chunk[:last], run) {
				t.Fatalf("a change of %d is taken although it is cut short, or beyond its chunk", amount)
			}
		}
	}
}
