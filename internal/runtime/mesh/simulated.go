package mesh

import "syscall"

// simulated stands for the descriptor that a connection in memory lacks. There is nothing to tune or poll: its reads wait by
// themselves, and its writes never do.
type simulated struct{}

func (simulated) Control(func(uintptr)) error        { return nil }
func (simulated) Read(try func(uintptr) bool) error  { try(0); return nil }
func (simulated) Write(try func(uintptr) bool) error { try(0); return nil }

// rawOf takes a connection or a listener.
func rawOf(end any) (syscall.RawConn, error) {
	if system, ok := end.(syscall.Conn); ok {
		return system.SyscallConn()
	}
	return simulated{}, nil
}
