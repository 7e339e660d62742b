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
	// The process gives way only while it has had more of the processors than grace, and a least share of the time
	// besides. So a short start never does, and a long one ends on a machine that has nothing to spare.
	grace = 400 * time.Millisecond
	// A replay needs more than a start, since the log grows meanwhile: at 200,000 transfers a second, it gains from about an eighth.
	leastOfStart, leastOfReplay = 1.0 / 5, 1.0 / 3
	// interval is how often that is checked.
	interval = 50 * time.Millisecond
)

// Begin lowers the priority of the calling goroutine, until that calls end. Other threads keep theirs, or nobody would be
// left to raise it, and Go makes no thread from one that is locked. See journal/yielding-starts.md.
func Begin() (end func() error) {
	runtime.LockOSThread()
	stop := giveWay(ownPriority(), leastOfStart)
	return sync.OnceValue(func() error {
		defer runtime.UnlockOSThread()
		return stop()
	})
}

// giveWay keeps a priority low whenever the process has had its least share of a core, until end is called.
func giveWay(p *priority, least float64) (end func() error) {
	began, used := time.Now(), cpuTime()
	stop, stopped := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				if cpuTime()-used > grace+time.Duration(least*float64(time.Since(began))) {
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
	return func() error {
		close(stop)
		return <-stopped
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
