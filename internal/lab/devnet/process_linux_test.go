package devnet

import (
	"os/exec"
	"syscall"
	"testing"
)

func TestAReusedNumberIsNotSignalled(t *testing.T) {
	bystander := exec.CommandContext(t.Context(), "sleep", "600")
	if err := bystander.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = bystander.Wait() })
	gone := &Process{Command: []string{"sleep", "600"}}
	if gone.Attach(bystander.Process.Pid); !gone.Runs() {
		t.Fatal("a process was not recognized")
	}
	gone.born.at-- // as if an earlier one had had the number
	if err := end([]*Process{gone}, syscall.SIGKILL); err != nil || !Alive(gone.PID) {
		t.Errorf("a process was killed in the place of one that had ended (error: %v)", err)
	}
}
