package admission

import (
	"math/rand/v2"
	"testing"
)

func TestPaymentsFillTheirMemoryAndShutOutNoAnswerAndNoSmallToken(t *testing.T) {
	for seed := range uint64(50) {
		random, pool := rand.New(rand.NewPCG(seed, 0)), NewPool(defaultLimits(100))
		pending := random.Int64N(leastMemory / 2)
		pool.memory.pending = func() int64 { return pending }
		payers := []*Share{pool.NewShare("a"), pool.NewShare("b"), pool.NewShare("c")}[:1+random.IntN(3)]
		var releases []func()
		held := pending
		for range 2000 {
			bytes := 1 + random.Int64N(1<<20)
			if release, p := payers[random.IntN(len(payers))].Reserve(bytes, true); p == nil {
				releases, held = append(releases, release), held+bytes
			} else if held+bytes <= leastMemory {
				t.Fatalf("seed %d: %d more bytes are refused at %d", seed, bytes, held)
			}
		}
		if held > leastMemory {
			t.Fatalf("seed %d: payments hold %d bytes", seed, held)
		}
		_, answer := payers[0].Reserve(spareMemory/2, false)
		_, small := pool.NewShare("small").Reserve(littleMemory, true)
		_, beyond := payers[0].Reserve(spareMemory/2, false)
		if answer != nil || small != nil || beyond == nil {
			t.Fatalf("seed %d: an answer gets %v, a small token %v, and one answer too many %v", seed, answer, small, beyond)
		}
		for _, release := range releases {
			release()
		}
		if pool.memory.reserved != spareMemory/2+littleMemory {
			t.Fatalf("seed %d: %d bytes stay reserved", seed, pool.memory.reserved)
		}
	}
}
