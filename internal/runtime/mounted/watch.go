package mounted

import (
	"os"
	"path/filepath"
)

// Watched is a File that also tells whether its text was written under its name, and so may be only half there. It must be closed.
type Watched struct {
	File
	folder  folderWatch
	target  string      // where links lead, or last led
	behind  folderWatch // of the target
	last    *os.File    // is kept open, or the next file could get its inode
	text    string
	inPlace bool
}

// Read returns the text, or none and an error.
func (w *Watched) Read() (text string, inPlace bool, _ error) {
	created := w.wasCreated()
	text, file, err := w.readOpen()
	if err != nil {
		return "", false, err
	}
	w.inPlace = isSame(w.last, file) && (w.inPlace || text != w.text)
	_ = w.last.Close() // it may be nil
	w.last, w.text = file, text
	return text, w.wasCreated() || created || w.inPlace, nil
}

// wasCreated asks of the file's own name, and of the one that links lead to.
func (w *Watched) wasCreated() bool {
	if target, err := filepath.EvalSymlinks(w.Path); err == nil && target != w.target {
		w.behind.close()
		w.target, w.behind = target, folderWatch{}
	}
	named := w.folder.wasCreated(w.Path)
	return w.target != "" && w.behind.wasCreated(w.target) || named
}

// Close ends the watch.
func (w *Watched) Close() {
	_ = w.last.Close()
	w.folder.close()
	w.behind.close()
}

func isSame(a, b *os.File) bool {
	first, _ := a.Stat()
	second, _ := b.Stat()
	return os.SameFile(first, second)
}
