package durable

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// slips are what the system says of a wrong path or wrong rights, which only a person can mend.
var slips = []syscall.Errno{
	syscall.ENOENT, syscall.EACCES, syscall.EPERM, syscall.EEXIST, syscall.ENOTDIR, syscall.EISDIR,
	syscall.EROFS, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.ENXIO,
}

// IsFault reports whether an error is that of a full or failing disk, or of a machine that is short of something. It may pass.
func IsFault(err error) bool {
	failure, ofFile := errors.AsType[*fs.PathError](err)
	if !ofFile {
		return false
	}
	number, ofSystem := errors.AsType[syscall.Errno](failure)
	return ofSystem && !slices.Contains(slips, number)
}
