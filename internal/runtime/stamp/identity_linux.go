package stamp

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

func timesOf(path string) (times, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_MTIME|unix.STATX_CTIME, &stat); err != nil {
		return times{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	t := times{identity{inode: stat.Ino}, time.Unix(stat.Mtime.Sec, int64(stat.Mtime.Nsec)), time.Unix(stat.Ctime.Sec, int64(stat.Ctime.Nsec))}
	if stat.Mask&unix.STATX_BTIME != 0 {
		t.born = uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)
	}
	return t, nil
}
