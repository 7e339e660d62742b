package mounted

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// folderWatch follows what happens to the names in some folders. It learns nothing where the kernel has no watch to spare, of a folder
// before it has been given it, or of another machine's doings.
type folderWatch struct {
	begun   bool
	fd      int
	watches []int
	target  entry
	renamed map[entry]bool // of each name that has been touched, whether a rename to it came last
}

type entry struct {
	watch int
	name  string
}

// take reports whether anything has been seen to happen to a target since the last call, and whether the last of that was a rename to it.
// From now on it watches the target's folder and those of some links, any of which may be replaced by a file.
func (w *folderWatch) take(links []string, target string) (renamed, touched bool) {
	if !w.begun {
		var err error
		if w.fd, err = syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC); err != nil {
			return false, false
		}
		w.begun, w.renamed = true, map[entry]bool{}
	}
	const changes = syscall.IN_CREATE | syscall.IN_MODIFY | syscall.IN_DELETE | syscall.IN_MOVE
	former := w.watches
	w.watches = nil
	for _, path := range append(slices.Clip(links), target) {
		watch, _ := syscall.InotifyAddWatch(w.fd, filepath.Dir(path), changes) // a folder keeps its number, and no event has that of a failure
		w.watches, w.target = append(w.watches, watch), entry{watch, filepath.Base(path)}
	}
	for _, watch := range former {
		if !slices.Contains(w.watches, watch) {
			_, _ = syscall.InotifyRmWatch(w.fd, uint32(watch))
		}
	}
	w.drain()
	renamed, touched = w.renamed[w.target]
	clear(w.renamed)
	return renamed, touched
}

// touchedSince reports whether anything has happened to the target since take, whose next call still learns of it.
func (w *folderWatch) touchedSince() bool {
	w.drain()
	_, touched := w.renamed[w.target]
	return touched
}

func (w *folderWatch) drain() {
	const maskAt, lengthAt = 4, 12
	for buffer := make([]byte, 4096); w.begun; {
		n, _ := syscall.Read(w.fd, buffer)
		if n <= 0 {
			return
		}
		for events := buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[maskAt:]), syscall.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[lengthAt:])
			name := string(bytes.TrimRight(events[syscall.SizeofInotifyEvent:end], "\x00"))
			if mask&syscall.IN_Q_OVERFLOW != 0 { // a write may have followed any rename
				clear(w.renamed)
			} else {
				w.renamed[entry{int(int32(binary.NativeEndian.Uint32(events))), name}] = mask&syscall.IN_MOVED_TO != 0
			}
			events = events[end:]
		}
	}
}

func (w *folderWatch) close() {
	if w.begun {
		w.begun = false
		_ = syscall.Close(w.fd)
	}
}

// changed returns when a file was last written, renamed or the like. No program can set that.
func changed(file fs.FileInfo) time.Time { return time.Unix(file.Sys().(*syscall.Stat_t).Ctim.Unix()) }

// mayBeWrittenElsewhere reports whether a file's last change may be a write under another of its names, which no watch has seen.
func mayBeWrittenElsewhere(file fs.FileInfo) bool {
	return file.Sys().(*syscall.Stat_t).Nlink > 1 && !changed(file).After(file.ModTime())
}

// wasLinkedAfterwards reports whether one of the links to a file was made after its last change, by the clock of one file system.
// Within one tick of that the order is unknown, except that Kubernetes makes its link only to files that it has finished, in a folder
// that is new. So a file that was seen to be touched is not one of those.
func wasLinkedAfterwards(links []string, file fs.FileInfo, touched bool) bool {
	return slices.ContainsFunc(links, func(path string) bool {
		link, err := os.Lstat(path)
		if err != nil || link.Sys().(*syscall.Stat_t).Dev != file.Sys().(*syscall.Stat_t).Dev {
			return false
		}
		return link.ModTime().After(changed(file)) && changed(link).After(changed(file)) ||
			link.Name() == "..data" && !touched && !file.ModTime().After(link.ModTime())
	})
}
