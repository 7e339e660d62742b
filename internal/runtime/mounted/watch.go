package mounted

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// State is what is known of a text.
type State int

// The states.
const (
	// Unproved may be a copy that has died half way.
	Unproved State = iota
	// Unfinished may be a copy that is still under way.
	Unfinished
	// Whole was put in place, by a rename or a link, after it was last written.
	Whole
)

// Watched is a File that also tells the State of its text. Only a proof makes that Whole, so whatever goes unseen does not. Each reading
// judges afresh, by the order of events or else by timestamps. It must be closed. See journal/bugs/bug-1340-a-finished-directory-was-never-taken-up.md.
type Watched struct {
	File
	folders folderWatch
	// placed is the text that was first read after a placing. Any other has been written since, as by another machine.
	placing uint64
	placed  string
}

// Read returns the text, or none and an error.
func (w *Watched) Read() (text string, _ State, _ error) {
	links, target := follow(w.Path)
	w.folders.watch(links, target)
	before := w.folders.order()
	text, file, err := w.readOpen()
	if err != nil {
		w.isAsBefore(links, target, before)
		return "", Unproved, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", Unproved, err
	}
	writing, known := isBeingWritten(file)
	whole := wasLinkedAfterwards(links, info, before.touched > 0)
	if named, _ := os.Lstat(target); !w.isAsBefore(links, target, before) || !os.SameFile(info, named) || writing {
		return text, Unfinished, nil
	}
	if before.placed > w.placing {
		w.placing, w.placed = before.placed, text
	}
	switch {
	case whole || before.placed > 0 && text == w.placed && !mayBeWrittenElsewhere(info):
		return text, Whole, nil
	case isFresh(info, known):
		return text, Unfinished, nil
	}
	return text, Unproved, nil
}

// order has the numbers of two events, or zero for none.
type order struct {
	placed  uint64 // put the target in place, which is known not to have been touched since
	touched uint64 // the last that happened to the target
}

// isAsBefore reports whether nothing has happened to the path during a reading. The events of other names are then of no more use.
func (w *Watched) isAsBefore(links []string, target string, before order) bool {
	after := w.folders.order()
	if linksNow, targetNow := follow(w.Path); after != before || targetNow != target || !slices.Equal(linksNow, links) {
		return false
	}
	w.folders.forgetOthers()
	return true
}

// Close ends the watch.
func (w *Watched) Close() { w.folders.close() }

// Settling is how long a file must have been left alone, since a script may open it anew for each row.
const Settling = 3 * time.Second

// isFresh allows for longer if the system does not tell of writers. A copy that has stalled for longer still passes for one that has ended.
func isFresh(file fs.FileInfo, writersKnown bool) bool {
	age := time.Since(file.ModTime()).Abs()
	return age < Settling || !writersKnown && age < time.Minute
}

// follow returns the links on a path, and the name that they lead to, which need not exist.
func follow(path string) (links []string, target string) {
	const mostLinks = 40
	for rest := path; rest != "" && len(links) <= mostLinks; {
		var name string
		if name, rest, _ = strings.Cut(rest, "/"); name == "" && target == "" {
			name = "/"
		}
		next := filepath.Join(target, name)
		to, err := os.Readlink(next)
		if err != nil {
			target = next
			continue
		}
		if links, rest = append(links, next), to+"/"+rest; filepath.IsAbs(to) {
			target = "/"
		}
	}
	return links, target
}
