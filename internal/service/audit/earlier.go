package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/proof"
)

// An audit that starts afresh writes over the last exports, which may be the only copy of the log. So it keeps copies until it has
// succeeded. The exports themselves stay the same files, since they are locked, and others may be reading them as they grow.

func earlierOf(export string) string { return resolve(export, maxLinks) + ".before-audit" }

const maxCopies = 16

// numbered returns the name of an export's nth copy. There are several if runs have left different ones.
func numbered(export string, n int) string {
	return strings.TrimSuffix(fmt.Sprint(earlierOf(export), "-", n), "-1")
}

// copied returns the exports that can have copies. A pipe has none.
func (f Files) copied() []string {
	return slices.DeleteFunc(f.growing(), func(export string) bool {
		info, err := os.Stat(export)
		return export == "" || err == nil && !info.Mode().IsRegular()
	})
}

// keepEarlier copies the files that are about to be emptied, and notes where. All get one number, so that a raw log stays with its seals.
func (e *exports) keepEarlier() error {
	var paths []string
	for _, o := range e.unbegun {
		if !o.pipe && o.keep == 0 && o.found > 0 {
			paths = append(paths, o.file.Name())
		}
	}
	n, err := numberForCopies(paths)
	for _, path := range paths {
		if target := numbered(path, n); err == nil {
			err = copyWhole(target, path)
			e.copies[target] = err == nil
		}
		if err != nil {
			return fmt.Errorf("%s cannot be kept until the audit has succeeded, so move it aside or empty it: %w", path, err)
		}
	}
	return nil
}

// numberForCopies returns the first under which each export's copy is missing, or has only what that export begins with.
func numberForCopies(exports []string) (int, error) {
	for n := 1; n <= maxCopies; n++ {
		fits := true
		for _, export := range exports {
			replaces, err := mayReplace(export, numbered(export, n))
			if err != nil {
				return 0, err
			}
			fits = fits && replaces
		}
		if fits {
			return n, nil
		}
	}
	return 0, fmt.Errorf("audits that did not finish have left %d copies, from %s on", maxCopies, earlierOf(exports[0]))
}

func mayReplace(export, earlier string) (bool, error) {
	kept, err := os.Stat(earlier)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	has, err1 := hashOfStart(earlier, kept.Size())
	begins, err2 := hashOfStart(export, kept.Size())
	return has == begins, cmp.Or(err1, err2)
}

func copyWhole(to, from string) error {
	defer os.Remove(to + draftSuffix)
	if err := copyOver(to+draftSuffix, from); err != nil {
		return err
	}
	return durable.Rename(to+draftSuffix, to)
}

func hashOfStart(path string, size int64) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, io.LimitReader(file, size))
	return string(hash.Sum(nil)), err
}

func copyOver(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}

// irreplaceable returns the copies of the raw log, with their seals, that may have the only copy of a block. A restart order may have
// given it up, or the fleet may have been restored from before it.
func (a *auditor) irreplaceable(ctx context.Context) (copies []string) {
	f := a.Files
	if !slices.Contains(f.copied(), f.Raw) {
		return nil
	}
	for n := 1; n <= maxCopies; n++ {
		earlier := numbered(f.Raw, n)
		if first, last, err := endsOf(earlier); !errors.Is(err, os.ErrNotExist) && (err != nil || last != nil && !a.isForeign(first) && !a.logHas(ctx, last)) {
			copies = append(copies, earlier, numbered(SealsOf(f.Raw), n))
		}
	}
	return copies
}

// endsOf returns the lowest and the highest header of a raw log, whatever is damaged between them. They are nil if it has none.
func endsOf(path string) (first, last *proof.Header, err error) {
	err = withRecords(path, func(r *records) {
		for i := 0; i < len(r.sites) && first == nil; i++ {
			if b := r.at(r.sites[i]); b != nil {
				first = &b.Header
			}
		}
		for i := len(r.sites) - 1; i >= 0 && last == nil; i-- {
			if b := r.at(r.sites[i]); b != nil {
				last = &b.Header
			}
		}
	})
	return first, last, err
}

func withRecords(path string, use func(*records)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	r := records{decode: decodeCanonical}
	if err = r.open(file); err == nil {
		use(&r)
	}
	return err
}

// isForeign reports whether a raw log's first header shows it to be another network's.
func (a *auditor) isForeign(first *proof.Header) bool {
	return first.Height == 1 && first.Previous != a.founding.Network && first.Roster != a.founding.Network
}

// askPatience bounds the wait for the blocks outside the stretch that was audited.
const askPatience = 10 * time.Second

// logHas reports whether the new export has a header's block, or a source serves all the blocks from that export's end to it.
func (a *auditor) logHas(ctx context.Context, h *proof.Header) bool {
	var b *proof.Block
	_ = withRecords(a.Files.Raw, func(r *records) { b, _ = r.read(h.Height, nil) })
	if b != nil {
		return b.Header.Hash() == h.Hash()
	} else if _, givenUp := h.GivenUp(cmp.Or(a.Trust.Roster, a.founding)); givenUp {
		return false
	}
	var exported uint64
	if _, last, _ := endsOf(a.Files.Raw); last != nil && last.Height < h.Height {
		exported = last.Height
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return slices.ContainsFunc(a.Sources, func(s Source) bool {
		if end, err := s.Height(ctx); err != nil || end == Unknown || end < h.Height {
			return false
		}
		for height, hash := h.Height, h.Hash(); height > exported; height-- {
			b, err := s.Block(ctx, height)
			if err != nil || b.Header.Hash() != hash || b.Check() != nil {
				return false
			}
			hash = b.Header.Previous
		}
		return true
	})
}

// longerCopies tells of each copy whether it is longer than its export. Seals go by their raw log, so that both are put back or neither.
func (f Files) longerCopies() map[string]bool {
	longer := map[string]bool{}
	for n := 1; n <= maxCopies; n++ {
		for _, path := range f.copied() {
			if kept, err := os.Stat(numbered(path, n)); err == nil {
				written, _ := os.Stat(path)
				longer[numbered(path, n)] = written == nil || written.Size() < kept.Size()
			}
		}
		raw, hasRaw := longer[numbered(f.Raw, n)]
		if _, hasSeals := longer[numbered(SealsOf(f.Raw), n)]; hasRaw && hasSeals {
			longer[numbered(SealsOf(f.Raw), n)] = raw
		}
	}
	return longer
}

// settleEarlier drops the copies after a success, unless they are irreplaceable, or a follower was ended before it had come as far.
// After a failure it puts back this run's own, if their exports are shorter and will not be continued. Another run's may be older than the export.
func (a *auditor) settleEarlier(ctx context.Context, succeeded bool) (warnings []string, failures error) {
	o, own := &a.Options, a.exports.copies
	var others, spent []string
	if succeeded {
		others = a.irreplaceable(ctx)
	}
	longer := o.Files.longerCopies()
	for _, path := range o.Files.copied() {
		for n := 1; n <= maxCopies; n++ {
			earlier := numbered(path, n)
			shorter, exists := longer[earlier]
			if !exists {
				continue
			}
			var err error
			switch {
			case !succeeded && shorter && o.State == "" && own[earlier]:
				if err = copyOver(path, earlier); err != nil {
					return warnings, errors.Join(failures, fmt.Errorf("the earlier exports are kept in %s and the like: %w", earlier, err))
				}
			case !succeeded:
				err = fmt.Errorf("the earlier export is kept in %s", earlier)
			case slices.Contains(others, earlier):
				warnings = append(warnings, earlier+" is kept, since it has blocks that the log was not shown to have, as after a disaster")
				continue
			case o.Follow && shorter:
				continue
			}
			if err == nil {
				spent = append(spent, earlier)
			}
			failures = errors.Join(failures, err)
		}
	}
	for _, earlier := range spent { // only now, or a kill could leave a raw log's seals without it
		failures = errors.Join(failures, os.Remove(earlier))
	}
	return warnings, failures
}
