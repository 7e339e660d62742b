//go:build !linux

package devnet

import "syscall"

// DieWithParent returns no attributes, since only Linux can tie a child's life to its parent's.
func DieWithParent() *syscall.SysProcAttr { return nil }
