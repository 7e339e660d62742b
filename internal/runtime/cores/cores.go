// Package cores lends threads to the pure packages, which have none.
package cores

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Each calls do for every number below n, side by side. The caller takes the first, and then any that no other thread has
// begun, so it does not wait for a goroutine to be scheduled.
func Each(n int, do func(int)) {
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(n)
	work := func(i int) {
		for ; i < n; i = int(taken.Add(1)) {
			do(i)
			left.Done()
		}
	}
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		go func() { work(int(taken.Add(1))) }()
	}
	work(0)
	left.Wait()
}

// IfSeveral returns Each, or nil if the process has one thread.
func IfSeveral() func(n int, do func(int)) {
	if runtime.GOMAXPROCS(0) == 1 {
		return nil
	}
	return Each
}
