package mounted

import (
	"os"
	"path/filepath"
	"strings"
)

// Watched is a File that also tells whether its text is known to be whole: that it was finished elsewhere, and then put in place. Any other
// text may be that of a copy that has stalled. So only a proof counts, and whatever goes unseen leaves the answer at no. It must be closed.
// See journal/bugs/bug-1280-a-file-of-unknown-origin-passed-for-renamed.md.
type Watched struct {
	File
	folders folderWatch
	last    *os.File // is kept open, or the next file could get its inode
	text    string
	whole   bool
}

// Read returns the text, or none and an error.
func (w *Watched) Read() (text string, whole bool, _ error) {
	links, target := follow(w.Path)
	renamed, touched := w.folders.take(links, target)
	text, file, err := w.readOpen()
	if err != nil {
		w.whole = false
		return "", false, err
	}
	now, _ := file.Stat()
	before, _ := w.last.Stat() // it may be nil
	named, _ := os.Lstat(target)
	switch {
	case !os.SameFile(now, named) || w.folders.touchedSince(): // it has changed meanwhile
		w.whole = false
	case renamed && !mayBeWrittenElsewhere(now):
		w.whole = true
	case os.SameFile(now, before):
		w.whole = w.whole && !touched && text == w.text
	default:
		w.whole = wasLinkedAfterwards(links, now, touched)
	}
	_ = w.last.Close()
	w.last, w.text = file, text
	return text, w.whole, nil
}

// Close ends the watch.
func (w *Watched) Close() {
	_ = w.last.Close()
	w.folders.close()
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
