//go:build unix

package canon

import (
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func eachKernel(t *testing.T, test func(t *testing.T)) {
	for name, choose := range kernels {
		t.Run(name, func(t *testing.T) {
			choose(t)
			test(t)
		})
	}
}

// compareSums hashes random messages of these lengths.
func compareSums(t *testing.T, m *Many, source *rand.ChaCha8, lengths []int) {
	want := make([]Hash, len(lengths))
	for i, length := range lengths {
		text := make([]byte, length)
		source.Read(text)
		m.End(append(m.Begin(), text...))
		want[i] = sha256.Sum256(text)
	}
	if !slices.Equal(m.Sums(), want) {
		t.Errorf("other hashes for the lengths %v", lengths)
	}
}

// guarded returns memory that ends where any access faults.
func guarded(t *testing.T, size int) []byte {
	memory, err := unix.Mmap(-1, 0, size+os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		t.Cleanup(func() { unix.Munmap(memory) })
		err = unix.Mprotect(memory[size:], unix.PROT_NONE)
	}
	if err != nil {
		t.Fatal(err)
	}
	return memory[:size:size]
}

// A short message comes last, so a kernel reads beyond it. The text's room grows byte by byte, which also gives it every alignment.
func TestKernelsStayWithinTheirMemory(t *testing.T) {
	const size, long = 1 << 16, 3*sha256.BlockSize - 9
	text, sums := guarded(t, size), guarded(t, size)
	eachKernel(t, func(t *testing.T) {
		debug.SetPanicOnFault(true)
		source := rand.NewChaCha8([32]byte{})
		for count := 1; count <= lanes+2; count++ {
			lengths := append(slices.Repeat([]int{long}, count-1), 0)
			for spare := range 5 * sha256.BlockSize {
				room := text[size-(3*count-2)*sha256.BlockSize-spare:]
				source.Read(room)
				m := Many{text: room[:0], sums: unsafe.Slice((*Hash)(sums[size-count*sha256.Size:]), count)[:0]}
				compareSums(t, &m, source, lengths)
			}
		}
	})
}

func TestOneLaneOfAnyLengthAmongOthers(t *testing.T) {
	eachKernel(t, func(t *testing.T) {
		var m Many
		source := rand.NewChaCha8([32]byte{})
		for _, others := range []int{55, 531, 33 * sha256.BlockSize} { // messages of over 32 blocks are not sorted
			for length := range 35 * sha256.BlockSize {
				lengths := slices.Repeat([]int{others}, lanes)
				lengths[length%lanes] = length
				compareSums(t, &m, source, lengths)
			}
		}
		compareSums(t, &m, source, []int{1, 1<<21 + 55}) // whose length in bits takes four bytes
	})
}

// atDepth calls f beneath so many small frames.
func atDepth(depth int, f func()) {
	if depth == 0 {
		f()
		return
	}
	atDepth(depth-1, f)
}

// Each goroutine begins with a small stack, so at some depth that must grow as a kernel is entered. Signals must leave its registers alone.
func TestKernelsOutlastSignalsAndMovedStacks(t *testing.T) {
	eachKernel(t, func(t *testing.T) {
		done := make(chan struct{})
		var disturber sync.WaitGroup
		defer disturber.Wait()
		defer close(done)
		disturber.Go(func() {
			for i := 0; ; i++ {
				select {
				case <-done:
					return
				default:
					if syscall.Kill(os.Getpid(), syscall.SIGURG); i%100 == 0 {
						runtime.GC()
					}
				}
			}
		})
		var m Many
		source := rand.NewChaCha8([32]byte{})
		for depth := range 1000 {
			var one sync.WaitGroup
			one.Go(func() { atDepth(depth, func() { compareSums(t, &m, source, slices.Repeat([]int{531}, lanes+2)) }) })
			one.Wait()
		}
	})
}
