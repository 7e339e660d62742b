package main

import (
	"io/fs"
	"syscall"
	"testing"
)

func TestAFailingDiskIsNoErrorOfConfiguration(t *testing.T) {
	for number, want := range map[syscall.Errno]int{
		syscall.EIO: exitFailure, syscall.ENOSPC: exitFailure, syscall.ESTALE: exitFailure, syscall.ENOENT: exitUsage, syscall.EACCES: exitUsage,
	} {
		if got := new(output).conclude(usagef("a file: %w", &fs.PathError{Op: "read", Path: "file", Err: number})); got != want {
			t.Errorf("%v gives the exit code %d", number, got)
		}
	}
}
