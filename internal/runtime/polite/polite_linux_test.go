package polite

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func lowered() (threads int) {
	for _, thread := range allThreads() {
		if now, err := unix.SchedGetAttr(thread, 0); err == nil && now.Policy != unix.SCHED_NORMAL {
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
	if got := lowered(); got != 1 || p.group == (group() == before) {
		t.Errorf("%d threads give way, in the group %q", got, group())
	}
	if err := p.restore(); err != nil || lowered() > 0 || group() != before {
		t.Errorf("%d threads still give way, in the group %q: %v", lowered(), group(), err)
	}
}

func TestARankIsThatOfTheWholeSession(t *testing.T) {
	if !inOwnSession(t) {
		return
	}
	if !ownsGroup() {
		t.Skip("there are no autogroups")
	}
	var s Standing
	for _, next := range []Rank{Replaying, Voting} {
		for began := time.Now(); ; { // it gives way only while it has had its floor
			if err := s.Become(next); err != nil || time.Since(began) > time.Minute {
				t.Fatalf("the group does not get the rank %d: %v", next, err)
			}
			if got, _ := os.ReadFile(groupFile); strings.HasSuffix(string(got), fmt.Sprintf(" nice %d\n", next)) {
				break
			}
		}
	}
	if lowered() > 0 {
		t.Error("a voter's thread still gives way")
	}
}

// One that sleeps is like one that is given no processor.
func TestAReplayThatFallsBelowItsFloorStopsGivingWay(t *testing.T) {
	if !inOwnSession(t) {
		return
	}
	if !ownsGroup() {
		t.Skip("there are no autogroups")
	}
	var s Standing
	if err := s.Become(Replaying); err != nil {
		t.Fatal(err)
	}
	await := func(rank Rank, pause time.Duration) {
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(pause) {
			if got, _ := os.ReadFile(groupFile); strings.HasSuffix(string(got), fmt.Sprintf(" nice %d\n", rank)) {
				return
			}
		}
		t.Fatalf("the group does not get the rank %d", rank)
	}
	await(Replaying, 0)
	await(Voting, 2*interval)
	await(Replaying, 0)
}
