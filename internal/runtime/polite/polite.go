// Package polite has a validator that is starting or replaying give way to the others on its machine, and those to the seal's leader.
package polite

import (
	"cmp"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// The process gives way only while it has had more of the processors than grace, and one part in leastShare of the time
	// besides. So a short start never does, and a long one ends on a machine that has nothing to spare.
	grace      = 400 * time.Millisecond
	leastShare = 5
	// interval is how often that is checked.
	interval = 50 * time.Millisecond
)

// Begin lowers the priority of the calling goroutine, until that calls end. Other threads keep theirs, or nobody would be
// left to raise it, and Go makes no thread from one that is locked. See journal/yielding-starts.md.
func Begin() (end func() error) {
	runtime.LockOSThread()
	p, began, used := ownPriority(), time.Now(), cpuTime()
	stop, stopped := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				if cpuTime()-used > grace+time.Since(began)/leastShare {
					p.lower()
				} else {
					err = cmp.Or(err, p.restore())
				}
			case <-stop:
				stopped <- cmp.Or(err, p.restore())
				return
			}
		}
	}()
	return sync.OnceValue(func() error {
		defer runtime.UnlockOSThread()
		close(stop)
		return <-stopped
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
