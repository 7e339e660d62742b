package mounted

import "os"

// Watched is a File that also tells whether its text was written under its name, and so may be only half there. It must be closed.
type Watched struct {
	File
	folder  folderWatch
	last    *os.File // is kept open, or the next file could get its inode
	text    string
	inPlace bool
}

// Read returns the text, or none and an error.
func (w *Watched) Read() (text string, inPlace bool, _ error) {
	created := w.folder.wasCreated(w.Path)
	text, file, err := w.readOpen()
	if err != nil {
		return "", false, err
	}
	w.inPlace = isSame(w.last, file) && (w.inPlace || text != w.text)
	_ = w.last.Close() // it may be nil
	w.last, w.text = file, text
	return text, w.folder.wasCreated(w.Path) || created || w.inPlace, nil
}

// Close ends the watch.
func (w *Watched) Close() {
	_ = w.last.Close()
	w.folder.close()
}

func isSame(a, b *os.File) bool {
	first, _ := a.Stat()
	second, _ := b.Stat()
	return os.SameFile(first, second)
}
