//go:build !linux

package stamp

import (
	"os"
	"syscall"
)

func timesOf(path string) (times, error) {
	info, err := os.Stat(path)
	if err != nil {
		return times{}, err
	}
	return times{identity: identity{inode: info.Sys().(*syscall.Stat_t).Ino}, written: info.ModTime()}, nil
}
