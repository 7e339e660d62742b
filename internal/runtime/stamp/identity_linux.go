package stamp

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func identityOf(path string) (identity, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return identity{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if stat.Mask&unix.STATX_BTIME == 0 {
		return identity{inode: stat.Ino}, nil
	}
	return identity{stat.Ino, uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)}, nil
}
