package polite

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func lowered(t *testing.T) (threads int) {
	entries, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		thread, _ := strconv.Atoi(entry.Name())
		if now, err := unix.SchedGetAttr(thread, 0); err == nil && now.Policy == lowestPolicy() {
			threads++
		}
	}
	return threads
}

// It runs in a session of its own, as a service does.
func TestNothingKeepsTheLowPriority(t *testing.T) {
	if os.Getenv("IN_OWN_SESSION") == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env, child.SysProcAttr = append(os.Environ(), "IN_OWN_SESSION=1"), &syscall.SysProcAttr{Setsid: true}
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	if now, err := unix.SchedGetAttr(0, 0); err != nil || now.Policy != unix.SCHED_NORMAL {
		t.Skip("the class is the operator's")
	}
	group := func() string { text, _ := os.ReadFile(groupFile); return string(text) }
	before := group()
	runtime.LockOSThread()
	p := ownPriority()
	p.lower()
	const more = 20
	var made sync.WaitGroup
	made.Add(more)
	for range more {
		go func() {
			runtime.LockOSThread()
			made.Done()
			<-t.Context().Done()
		}()
	}
	made.Wait()
	if got := lowered(t); got != 1 || p.group == (group() == before) {
		t.Errorf("%d threads give way, in the group %q", got, group())
	}
	if err := p.restore(); err != nil || lowered(t) > 0 || group() != before {
		t.Errorf("%d threads still give way, in the group %q: %v", lowered(t), group(), err)
	}
}
