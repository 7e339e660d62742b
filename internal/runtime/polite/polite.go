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
	// A start has this much of the processors before it gives way, so a short one never does.
	graceOfStart = 100 * time.Millisecond
	// patience is when the floor has risen halfway.
	patience = 20 * time.Second
	// interval is how often the floor is checked.
	interval = 50 * time.Millisecond
)

// floor returns the processor time without which a process does not give way, so that it ends on a machine that has nothing to spare.
// That tends to a third of a core, since the log grows meanwhile: at 200,000 transfers a second, a replay gains from about an eighth.
// But a third is over a fair share of a crowded machine, and most returns end sooner on what the voters leave. So it begins at nothing.
func floor(since time.Duration) time.Duration {
	return time.Duration(float64(since/3) * float64(since) / float64(since+patience))
}

// Begin lowers the priority of the calling goroutine, until that calls end. Other threads keep theirs, or nobody would be
// left to raise it, and Go makes no thread from one that is locked. See journal/yielding-starts.md.
func Begin() (end func() error) {
	runtime.LockOSThread()
	stop := giveWay(ownPriority(), graceOfStart)
	return sync.OnceValue(func() error {
		defer runtime.UnlockOSThread()
		return stop()
	})
}

// giveWay keeps a priority low whenever the process has had some grace and its floor, until end is called.
func giveWay(p *priority, grace time.Duration) (end func() error) {
	began, used := time.Now(), cpuTime()
	stop, stopped := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for ticks := time.Tick(interval); ; {
			if cpuTime()-used >= grace+floor(time.Since(began)) {
				p.lower()
			} else {
				err = cmp.Or(err, p.restore())
			}
			select {
			case <-ticks:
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
