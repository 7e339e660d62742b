// Package mounted reads a file that grants access, and notices when a mount goes on showing one that has been replaced outside it.
package mounted

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
)

// File is read again and again, by one goroutine at a time.
type File struct {
	Path  string
	mount mount // on which it was last read
}

// Read returns the text, or none and an error.
func (f *File) Read() (string, error) {
	text, file, err := f.readOpen()
	if err == nil {
		file.Close()
	}
	return text, err
}

// readOpen leaves the file open, unless there is an error.
func (f *File) readOpen() (string, *os.File, error) {
	file, err := os.OpenFile(f.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // or a pipe with no writer would block it for ever
	if err != nil {
		return "", nil, err
	}
	text, err := io.ReadAll(file)
	if err = cmp.Or(err, f.checkInPlace(file)); err != nil {
		file.Close()
		return "", nil, err
	}
	return string(text), file, nil
}

// checkInPlace fails for a file that has been deleted or moved away outside a mount, which goes on showing it.
func (f *File) checkInPlace(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	now := cmp.Or(mountOf(file), f.mount)
	if info.Sys().(*syscall.Stat_t).Nlink == 0 || now.id == f.mount.id && now.source != f.mount.source {
		return fmt.Errorf("%s has been replaced outside its mount, where the gateway cannot see the new file; "+
			"mount it again, as by restarting the container, and best mount its folder", f.Path)
	}
	f.mount = now
	return nil
}

// mount says which file or folder of its file system a mount shows.
type mount struct{ id, source string }

// mountOf returns zero on a system without /proc.
func mountOf(file *os.File) mount {
	self, err := procfs.Self()
	if err != nil {
		return mount{}
	}
	open, err := self.FDInfo(fmt.Sprint(file.Fd()))
	if err != nil {
		return mount{}
	}
	mounts, _ := self.MountInfo() // after an error there are none
	for _, m := range mounts {
		if strconv.Itoa(m.MountID) == open.MntID {
			return mount{open.MntID, m.Root}
		}
	}
	return mount{}
}
