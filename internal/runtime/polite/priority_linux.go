package polite

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Linux needs three settings, and none is enough alone:
//
//   - The idle class has a waking thread treat the processor as free, and gives reads the idle priority.
//   - A long slice lets a waking thread take the processor at once, even from another group.
//   - Each session is a group, whose weight is its own, whatever the class of its threads.
const (
	longSlice = 8 * time.Millisecond // the default is at most 3; on a full machine, a turn comes after hundreds of these
	groupFile = "/proc/self/autogroup"
)

// priority is that of some threads, and of their group. It changes only what has its default, and what it may change back.
type priority struct {
	threads       func() []int
	lowest        uint32
	thread, group bool // have been lowered
}

func ownPriority() *priority {
	own := []int{unix.Gettid()}
	return &priority{threads: func() []int { return own }, lowest: lowestPolicy()}
}

// processPriority does without the idle class. Where the group has no effect, that would starve whoever is to raise it again.
func processPriority() *priority { return &priority{threads: allThreads, lowest: unix.SCHED_BATCH} }

func allThreads() (ids []int) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids
}

// move gives the threads of one class another, and returns how many it has moved.
func (p *priority) move(from, to uint32, slice time.Duration) (moved int, failure error) {
	for _, id := range p.threads() {
		if now, err := unix.SchedGetAttr(id, 0); err != nil || now.Policy != from {
			continue
		}
		if err := set(id, to, slice); err == nil {
			moved++
		} else if !errors.Is(err, unix.ESRCH) {
			failure = err
		}
	}
	return moved, failure
}

// lower ignores errors: where a setting is refused, the neighbours only wait longer.
func (p *priority) lower() {
	if moved, _ := p.move(unix.SCHED_NORMAL, p.lowest, longSlice); moved > 0 {
		p.thread = true
	}
	if !p.group && ownsGroup() {
		p.group = os.WriteFile(groupFile, []byte(strconv.Itoa(int(Replaying))), 0) == nil
	}
}

// ownsGroup reports whether the group is no shell's, and nobody else has given it a priority.
var ownsGroup = sync.OnceValue(func() bool {
	session, _ := unix.Getsid(0)
	now, _ := os.ReadFile(groupFile)
	return session == os.Getpid() && bytes.HasSuffix(now, []byte(" nice 0\n"))
})

// rankGroup returns false if it is to be tried again.
func rankGroup(r Rank) bool {
	err := os.WriteFile(groupFile, []byte(strconv.Itoa(int(r))), 0)
	if errors.Is(err, unix.EPERM) && r < Voting {
		return rankGroup(Voting)
	}
	return !errors.Is(err, unix.EAGAIN)
}

func (p *priority) restore() (err error) {
	for p.group {
		err = os.WriteFile(groupFile, []byte("0"), 0)
		if p.group = errors.Is(err, unix.EAGAIN); p.group { // the machine takes ten such changes a second
			time.Sleep(interval)
		}
	}
	for p.thread { // one may have made another meanwhile
		moved, failure := p.move(p.lowest, unix.SCHED_NORMAL, 0)
		p.thread, err = moved > 0 && failure == nil, errors.Join(err, failure)
	}
	return err
}

func set(thread int, policy uint32, slice time.Duration) error {
	attr, err := unix.SchedGetAttr(thread, 0)
	if err != nil {
		return err
	}
	attr.Policy, attr.Runtime = unix.SCHED_BATCH, uint64(slice) // the idle class keeps a slice, and cannot be given one
	if err := unix.SchedSetAttr(thread, attr, 0); err != nil {
		return err
	}
	attr.Policy = policy
	return unix.SchedSetAttr(thread, attr, 0)
}

// lowestPolicy returns the lowest class that a thread may leave again. To leave the idle one takes CAP_SYS_NICE, or a
// RLIMIT_NICE of 20.
var lowestPolicy = sync.OnceValue(func() uint32 {
	found := make(chan uint32)
	go tryIdle(found)
	return <-found
})

// tryIdle ends locked to its thread, which then ends too. The main thread would not, so it holds that one while another tries.
func tryIdle(found chan<- uint32) {
	runtime.LockOSThread()
	switch {
	case unix.Gettid() == os.Getpid():
		defer runtime.UnlockOSThread()
		other := make(chan uint32)
		go tryIdle(other)
		found <- <-other
	case set(0, unix.SCHED_IDLE, 0) == nil && set(0, unix.SCHED_NORMAL, 0) == nil:
		found <- unix.SCHED_IDLE
	default:
		found <- unix.SCHED_BATCH
	}
}
