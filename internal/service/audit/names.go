package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// ErrSameFile refuses an audit that would write over a file that it has another use for.
var ErrSameFile = errors.New("an audit cannot write to a file that it has another use for")

// CheckNames makes sure that all that the audit writes or deletes is distinct from the rest, and from what it reads.
// It touches nothing, so a refusal leaves every file as it was. Run begins with it.
func (o *Options) CheckNames() error {
	var used []place
	for _, name := range append([]string{o.From, o.To, o.Checkpoints}, o.Spare...) {
		if name != "" {
			used = append(used, placeOf(name))
		}
	}
	for _, source := range o.Sources {
		if f, ok := source.(*File); ok {
			used = append(used, placeOf(f.files[0].Name()), placeOf(f.files[1].Name()))
		}
	}
	for _, name := range o.written() {
		p := placeOf(name)
		if p.found != nil && p.found.Mode()&fs.ModeCharDevice != 0 {
			continue // a terminal or /dev/null keeps nothing
		}
		for _, other := range used {
			if !p.is(other) {
				continue
			}
			if other.name != name {
				name += ", which is " + other.name
			}
			return fmt.Errorf("%w: %s", ErrSameFile, name)
		}
		used = append(used, p)
	}
	for _, export := range append(o.Files.growing(), o.Files.Balances) {
		if path := resolve(export, maxLinks); o.Checkpoints != "" && filepath.Ext(path) == checkpointSuffix && placeOf(filepath.Dir(path)).is(placeOf(o.Checkpoints)) {
			return fmt.Errorf("%w: %s could be the name of a checkpoint", ErrSameFile, export)
		}
		if state, found := stateWith(export); found {
			return fmt.Errorf("%w: %s belongs to the audit that is saved in %s", ErrSameFile, export, state)
		}
	}
	return checkFolder(o.State)
}

// checkFolder refuses a state that would stand where another audit keeps a file, and one that has a folder where it needs a file.
func checkFolder(state string) error {
	if state == "" {
		return nil
	}
	for folder := resolve(state, maxLinks); folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if other, found := stateWith(folder); found {
			return fmt.Errorf("%w: %s belongs to the audit that is saved in %s", ErrSameFile, folder, other)
		}
	}
	for _, name := range filesOf(state) {
		if info, err := os.Stat(name); err == nil && info.IsDir() && name != keysIn(state) {
			return fmt.Errorf("%w: %s is a folder, so progress could not be saved in %s", ErrSameFile, name, state)
		}
	}
	return nil
}

// stateWith returns the folder of any audit that keeps a file of its own under this name. Such a folder has a lock and keys.
func stateWith(name string) (state string, found bool) {
	p, dir := placeOf(name), filepath.Dir(resolve(name, maxLinks))
	for _, state := range []string{dir, filepath.Join(dir, "..")} {
		_, noLock := os.Stat(lockIn(state))
		_, noKeys := os.Stat(keysIn(state))
		if noLock == nil && noKeys == nil && slices.ContainsFunc(filesOf(state, name), func(own string) bool { return p.is(placeOf(own)) }) {
			return state, true
		}
	}
	return "", false
}

// written names the exports, their notes, and the audit's own files in its folder.
func (o *Options) written() (names []string) {
	for _, export := range append(o.Files.growing(), o.Files.Balances) {
		if export == "" {
			continue
		}
		names = append(names, export)
		if info, err := os.Stat(export); err != nil || info.Mode().IsRegular() {
			names = append(names, ownerOf(resolve(export, maxLinks)))
		}
	}
	for _, export := range o.Files.copied() {
		for n := 1; n <= maxCopies; n++ {
			names = append(names, numbered(export, n), numbered(export, n)+draftSuffix)
		}
	}
	if draft := draftOf(o.Files.Balances); draft != "" {
		names = append(names, draft)
	}
	if o.State != "" {
		names = append(append(names, o.State), filesOf(o.State, slices.Concat(names, o.Spare)...)...)
	}
	return names
}

// filesOf names all that an audit keeps in its folder. Its keys take ever new names, so beside those that they have, it
// gives any that they may come to share with some other files.
func filesOf(state string, others ...string) []string {
	anchor := filepath.Join(state, anchorFile)
	names := []string{anchor, anchor + ".new", lockIn(state), progressIn(state), nextProgressIn(state), sentIn(state), tornIn(state), keysIn(state)}
	names = append(names, keyFilesIn(keysIn(state))...)
	for _, other := range others {
		base := filepath.Base(resolve(other, maxLinks))
		if name := filepath.Join(keysIn(state), base); keyFileName.MatchString(base) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// place identifies a file, by whatever name it is reached and even if it is yet to be made.
type place struct {
	name  string
	found fs.FileInfo // the file, or else the nearest folder above it that exists
	below string      // the path from that folder
}

func (p place) is(other place) bool {
	return p.below == other.below && os.SameFile(p.found, other.found)
}

func placeOf(name string) place {
	p := place{name: name}
	var err error
	if p.found, err = os.Stat(name); err == nil {
		return p
	}
	path := resolve(name, maxLinks) // it may exist, if the name leads through a folder that is yet to be made
	for p.found, err = os.Stat(path); err != nil && path != filepath.Dir(path); {
		path, p.below = filepath.Dir(path), filepath.Join(filepath.Base(path), p.below)
		p.found, err = os.Stat(path)
	}
	return p
}

// maxLinks ends a loop of symbolic links. Linux follows no more.
const maxLinks = 40

// resolve is filepath.EvalSymlinks for a path that need not exist. Writing to a link that dangles makes its target.
func resolve(path string, links int) string {
	if whole, err := filepath.EvalSymlinks(path); err == nil {
		return whole
	}
	dir, base := filepath.Split(path) // not cleaned, since ".." after a link is the parent of its target
	if len(dir) > 1 {
		dir = resolve(dir[:len(dir)-1], links)
	}
	path = filepath.Join(dir, base)
	target, err := os.Readlink(path)
	if err != nil || links == 0 {
		return path
	}
	if !filepath.IsAbs(target) {
		target = filepath.Dir(path) + string(filepath.Separator) + target
	}
	return resolve(target, links-1)
}
