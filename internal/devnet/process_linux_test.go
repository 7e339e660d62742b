package devnet

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAReusedNumberIsNotSignalled(t *testing.T) {
	bystander := exec.CommandContext(t.Context(), "sleep", "600")
	if err := bystander.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = bystander.Wait() })
	gone := &Process{PID: bystander.Process.Pid, Command: []string{"tidewater", "node"}}
	for deadline := time.Now().Add(stopPatience); gone.Runs() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond) // until it has its arguments
	}
	if err := end([]*Process{gone}, syscall.SIGKILL); err != nil || !Alive(gone.PID) {
		t.Errorf("a process was killed in the place of one that had ended (error: %v)", err)
	}
}
