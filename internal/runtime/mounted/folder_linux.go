package mounted

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// folderWatch numbers what happens to the names in some folders. It learns nothing where the kernel has no watch to spare, of a folder
// before it has been given it, or of another machine's doings.
type folderWatch struct {
	begun  bool
	fd     int
	path   []entry // the links, and then the target
	events uint64
	last   map[entry]event
	since  map[int]uint64 // of each watch, the event after which it has missed none
}

type entry struct {
	watch int
	name  string
}

type event struct {
	number uint64
	mask   uint32
}

// watch turns to the folders of a target and of the links to it.
func (w *folderWatch) watch(links []string, target string) {
	if !w.begun {
		var err error
		if w.fd, err = syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC); err != nil {
			return
		}
		w.begun, w.last = true, map[entry]event{}
	}
	// Without IN_MASK_ADD the kernel clears the mask of a folder that is watched already, and drops its events until it has set the new one.
	const changes = syscall.IN_CREATE | syscall.IN_MODIFY | syscall.IN_DELETE | syscall.IN_MOVE | syscall.IN_MASK_ADD
	w.path = nil
	for _, path := range append(slices.Clip(links), target) {
		watch, _ := syscall.InotifyAddWatch(w.fd, filepath.Dir(path), changes) // a folder keeps its number, and a failure gives -1
		w.path = append(w.path, entry{watch, filepath.Base(path)})
	}
	w.drain()
	former := w.since
	w.since = map[int]uint64{}
	for _, e := range w.path {
		if since, watched := former[e.watch]; watched {
			w.since[e.watch] = since
		} else if e.watch >= 0 {
			w.since[e.watch] = w.events
		}
	}
	for watch := range former {
		if _, kept := w.since[watch]; !kept {
			_, _ = syscall.InotifyRmWatch(w.fd, uint32(watch))
		}
	}
}

func (w *folderWatch) order() (o order) {
	if w.drain(); len(w.path) == 0 {
		return o
	}
	links, target := w.path[:len(w.path)-1], w.path[len(w.path)-1]
	if o.touched = w.last[target].number; w.last[target].mask&syscall.IN_MOVED_TO != 0 {
		o.placed = o.touched
	}
	since, watched := w.since[target.watch]
	for _, link := range links {
		if made := w.last[link].number; watched && made > max(since, o.touched) {
			o.placed = max(o.placed, made)
		}
	}
	return o
}

func (w *folderWatch) forgetOthers() {
	maps.DeleteFunc(w.last, func(e entry, _ event) bool { return !slices.Contains(w.path, e) })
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
			if w.events++; mask&syscall.IN_Q_OVERFLOW != 0 { // a write may have followed any placing
				clear(w.last)
			} else {
				w.last[entry{int(int32(binary.NativeEndian.Uint32(events))), name}] = event{w.events, mask}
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

// isBeingWritten reports whether a process of this machine has the file open for writing. The kernel tells that only to its owner, by refusing a lease.
func isBeingWritten(file *os.File) (writing, known bool) {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // as closing it does too
	}
	writing = errors.Is(err, unix.EAGAIN)
	return writing, writing || err == nil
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
