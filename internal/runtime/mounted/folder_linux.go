package mounted

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"syscall"
)

// folderWatch follows how one name in a folder gets its file. It learns nothing where the kernel has no watch to spare, or
// of another machine's writes.
type folderWatch struct {
	begun   bool
	fd      int
	created bool
}

// wasCreated reports whether a path's file was created under that name since the first call, and not renamed to it.
func (w *folderWatch) wasCreated(path string) bool {
	if !w.begun {
		var err error
		if w.fd, err = syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC); err != nil {
			return false
		}
		w.begun = true
	}
	const maskAt, lengthAt = 4, 12
	for buffer := make([]byte, 4096); ; {
		n, _ := syscall.Read(w.fd, buffer)
		if n <= 0 {
			break
		}
		for events := buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[maskAt:]), syscall.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[lengthAt:])
			name := string(bytes.TrimRight(events[syscall.SizeofInotifyEvent:end], "\x00"))
			if name == filepath.Base(path) || mask&(syscall.IN_Q_OVERFLOW|syscall.IN_IGNORED) != 0 {
				w.created = mask&syscall.IN_CREATE != 0
			}
			events = events[end:]
		}
	}
	_, _ = syscall.InotifyAddWatch(w.fd, filepath.Dir(path), syscall.IN_CREATE|syscall.IN_MOVED_TO) // again, since the folder may be another
	info, err := os.Lstat(path)
	return w.created && err == nil && info.Mode().IsRegular() // a new link says nothing of its target
}

func (w *folderWatch) close() {
	if w.begun {
		_ = syscall.Close(w.fd)
	}
}
