package canon

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// kernels has, for each choice of kernels that this machine allows, a function that makes that choice for one test.
var kernels = map[string]func(testing.TB){"default": func(testing.TB) {}}

func TestManyAgreesWithTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, data := rand.New(source), make([]byte, 1<<20)
	source.Read(data)
	for name, choose := range kernels {
		t.Run(name, func(t *testing.T) {
			choose(t)
			var reused Many
			compare := func(count int, length func() int) {
				var fresh Many
				var want []Hash
				for range count {
					text := data[random.IntN(len(data)/2):][:length()]
					fresh.End(append(fresh.Begin(), text...))
					reused.End(append(reused.Begin(), text...))
					want = append(want, sha256.Sum256(text))
				}
				if !slices.Equal(fresh.Sums(), want) || !slices.Equal(reused.Sums(), want) {
					t.Fatalf("other hashes for %d messages, of such lengths as %d", count, length())
				}
			}
			for count := range 2*lanes + 2 {
				for length := range 200 {
					compare(count, func() int { return length })
					compare(count, func() int { return random.IntN(4*length + 1) })
				}
				compare(count, func() int { return 2000 + random.IntN(2000) })
				compare(count, func() int { return random.IntN(1 << random.IntN(20)) })
				compare(100*count, func() int { return 50 + random.IntN(8) })
			}
		})
	}
}

func BenchmarkMany(b *testing.B) {
	for name, choose := range kernels {
		for _, shape := range []struct{ count, length int }{{160, 52}, {16, 531}} {
			b.Run(fmt.Sprintf("%s/%d-of-%d-bytes", name, shape.count, shape.length), func(b *testing.B) {
				choose(b)
				var m Many
				text := make([]byte, shape.length)
				for b.Loop() {
					for range shape.count {
						m.End(append(m.Begin(), text...))
					}
					m.Sums()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.count), "ns/message")
			})
		}
	}
}
