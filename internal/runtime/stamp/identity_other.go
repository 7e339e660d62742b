//go:build !linux

package stamp

import (
	"os"
	"syscall"
)

func identityOf(path string) (identity, error) {
	info, err := os.Stat(path)
	if err != nil {
		return identity{}, err
	}
	return identity{inode: info.Sys().(*syscall.Stat_t).Ino}, nil
}
