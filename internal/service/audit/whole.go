package audit

import (
	"errors"
	"os"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

const draftSuffix = ".partial"

// whole is an export that is written once, at the end. Half a row of it can look like a whole one, so a file is written under
// another name, and replaces the old one in one step. A nil one writes nothing.
type whole struct {
	path  string
	draft *output // nil for a pipe, and once it has its name
}

// draftOf returns the name under which an export is written, or nothing if it is not a file.
func draftOf(export string) string {
	if info, err := os.Stat(export); export == "" || err == nil && !info.Mode().IsRegular() {
		return ""
	}
	return resolve(export, maxLinks) + draftSuffix
}

// prepareWhole opens the draft at once, so that an audit which cannot write it does not first read the log.
func prepareWhole(path string) (w *whole, err error) {
	if path != "" {
		w = &whole{path: path}
		w.draft, err = openOutput(draftOf(path), extent{})
	}
	return w, err
}

func (w *whole) write(rows func(*output)) error {
	if w == nil {
		return nil
	}
	if w.draft == nil {
		pipe, err := openOutput(w.path, extent{})
		if err != nil {
			return err
		}
		rows(pipe)
		return pipe.close()
	}
	o := w.draft
	if old, err := os.Stat(w.path); err == nil {
		if err := o.file.Chmod(old.Mode()); err != nil {
			return err
		}
	}
	rows(o)
	if err := o.sync(); err != nil {
		return err
	}
	w.draft = nil
	return errors.Join(o.close(), durable.Rename(o.file.Name(), strings.TrimSuffix(o.file.Name(), draftSuffix)))
}

// close discards a draft that was not finished.
func (w *whole) close() error {
	if w == nil || w.draft == nil {
		return nil
	}
	return errors.Join(w.draft.file.Close(), os.Remove(w.draft.file.Name()))
}
