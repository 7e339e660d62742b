package polite

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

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

// inOwnSession reports whether the test has one, as a service does. If not, it runs it again in one.
func inOwnSession(t *testing.T) bool {
	if os.Getenv("IN_OWN_SESSION") != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env, child.SysProcAttr = append(os.Environ(), "IN_OWN_SESSION=1"), &syscall.SysProcAttr{Setsid: true}
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func TestNothingKeepsTheLowPriority(t *testing.T) {
	if !inOwnSession(t) {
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

func TestARankIsThatOfTheWholeSession(t *testing.T) {
	if !inOwnSession(t) {
		return
	}
	if !ownsGroup() {
		t.Skip("there are no autogroups")
	}
	var rank Rank
	for _, next := range []Rank{Replaying, Voting} {
		for rank.Become(next); rank != next; rank.Become(next) {
			time.Sleep(interval)
		}
		if got, _ := os.ReadFile(groupFile); !strings.HasSuffix(string(got), fmt.Sprintf(" nice %d\n", next)) {
			t.Errorf("the group of rank %d is %q", next, got)
		}
	}
}
