package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// An audit cuts its files back before it writes to them, so it must be their only writer. It locks its folder and every
// export before it touches any. Between runs, a note beside each export that will be continued names its folder.

// locks are held until an audit ends, or its process does.
type locks []*flock.Flock

// ownerOf returns the name of the note beside an export.
func ownerOf(export string) string { return export + ".state" }

func lockIn(state string) string { return filepath.Join(state, "lock") }

func lockFiles(state string, files Files) (held locks, err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, held.close())
		}
	}()
	if state != "" {
		if err := durable.MkdirAll(state, 0o700); err != nil {
			return held, err
		}
		if err := held.add(lockIn(state), state); err != nil {
			return held, err
		}
	}
	growing := files.growing()
	var continued []string
	for i, path := range append(growing, files.Balances) {
		info, err := os.Stat(path)
		if path == "" || err == nil && !info.Mode().IsRegular() {
			continue // a pipe keeps nothing that could be lost
		}
		existed := err == nil
		if err := held.add(path, path); err != nil {
			return held, err
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return held, err
		}
		if existed {
			if err := checkOwner(path, state); err != nil {
				return held, err
			}
		}
		if i < len(growing) {
			continued = append(continued, path)
		}
	}
	return held, noteOwner(continued, state)
}

func (l *locks) add(path, name string) error {
	lock := flock.New(path)
	if free, err := lock.TryLock(); err != nil {
		return err
	} else if !free {
		return fmt.Errorf("%s is in use by another audit", name)
	}
	*l = append(*l, lock)
	return nil
}

func (l locks) close() (err error) {
	for _, lock := range l {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// checkOwner refuses an export that the audit saved in another folder would go on with.
func checkOwner(export, state string) error {
	owner, err := os.ReadFile(ownerOf(export))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	theirs, err := os.Stat(progressIn(string(owner)))
	if len(owner) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if ours, _ := os.Stat(progressIn(state)); state != "" && os.SameFile(ours, theirs) {
		return nil
	}
	return fmt.Errorf("%s belongs to the audit that is saved in %s: name another file, or delete %s to write over it", export, owner, ownerOf(export))
}

func noteOwner(exports []string, state string) error {
	folder, err := filepath.Abs(state)
	for _, export := range exports {
		if state == "" {
			_ = os.Remove(ownerOf(export)) // if there is one, it is of a folder that has gone
		} else if owner, _ := os.ReadFile(ownerOf(export)); string(owner) != folder {
			err = errors.Join(err, durable.WriteFile(ownerOf(export), []byte(folder), 0o600))
		}
	}
	return err
}
