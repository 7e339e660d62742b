//go:build !linux

package mesh

import (
	"syscall"
	"time"
)

func tune(int, time.Duration) {}

func openWindow(int) {}

func readNow(fd uintptr, p []byte) (int, error)  { return syscall.Read(int(fd), p) }
func writeNow(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
