package devnet

import "syscall"

// DieWithParent returns the attributes of a child that must not outlive this process, even if this one
// is killed.
func DieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
