package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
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

// keepEarlier copies a file that is about to be emptied, and notes where.
func (o *output) keepEarlier(copies map[string]bool) error {
	if o.pipe || o.keep > 0 || o.found == 0 {
		return nil
	}
	path := o.file.Name()
	target, err := placeForCopy(path)
	if err == nil {
		defer os.Remove(target + draftSuffix)
		if err = copyOver(target+draftSuffix, path); err == nil {
			err = durable.Rename(target+draftSuffix, target)
		}
		copies[target] = err == nil
	}
	if err != nil {
		return fmt.Errorf("%s cannot be kept until the audit has succeeded, so move it aside or empty it: %w", path, err)
	}
	return nil
}

// placeForCopy returns the first name that is free, or has only what the export begins with.
func placeForCopy(export string) (string, error) {
	for n := 1; n <= maxCopies; n++ {
		target := numbered(export, n)
		kept, err := os.Stat(target)
		if errors.Is(err, os.ErrNotExist) {
			return target, nil
		} else if err != nil {
			return "", err
		}
		has, err1 := hashOfStart(target, kept.Size())
		begins, err2 := hashOfStart(export, kept.Size())
		if err := cmp.Or(err1, err2); err != nil || has == begins {
			return target, err
		}
	}
	return "", fmt.Errorf("audits that did not finish have left %d copies, from %s on", maxCopies, earlierOf(export))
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

// otherLogs returns the copies of the raw log, with their seals, that begin as it does and then part from it.
// A restart order has given up their later blocks, so nobody else need have those.
func (f Files) otherLogs() (copies []string) {
	if !slices.Contains(f.copied(), f.Raw) {
		return nil
	}
	for n := 1; n <= maxCopies; n++ {
		if earlier := numbered(f.Raw, n); parts(earlier, f.Raw) {
			copies = append(copies, earlier, numbered(SealsOf(f.Raw), n))
		}
	}
	return copies
}

// parts reports whether a copy has a raw log's first record and, before either ends, another. One that cannot be read may have.
func parts(earlier, raw string) bool {
	var logs [2]io.Reader
	for i, path := range []string{earlier, raw} {
		file, err := os.Open(path)
		if err != nil {
			return i > 0 || !errors.Is(err, os.ErrNotExist)
		}
		defer file.Close()
		logs[i] = bufio.NewReader(file)
	}
	for first := true; ; first = false {
		was, err1 := readRecord(logs[0])
		is, err2 := readRecord(logs[1])
		if err := cmp.Or(err1, err2); err != nil {
			return !errors.Is(err, io.EOF) && !errors.Is(err, canon.ErrMalformed)
		} else if !bytes.Equal(was, is) {
			return !first
		}
	}
}

// settleEarlier drops the copies after a success, unless they are of another log, or a follower was ended before it had come as far.
// After a failure it puts back this run's own, if their exports are shorter and will not be continued. Another run's may be older than the export.
func (o *Options) settleEarlier(succeeded bool, own map[string]bool) (warnings []string, failures error) {
	var others []string
	if succeeded {
		others = o.Files.otherLogs()
	}
	for _, path := range o.Files.copied() {
		for n := 1; n <= maxCopies; n++ {
			earlier := numbered(path, n)
			kept, err := os.Stat(earlier)
			if err != nil {
				continue
			}
			written, _ := os.Stat(path)
			switch shorter := written == nil || written.Size() < kept.Size(); {
			case !succeeded && shorter && o.State == "" && own[earlier]:
				err = copyOver(path, earlier)
			case !succeeded:
				err = fmt.Errorf("the earlier export is kept in %s", earlier)
			case slices.Contains(others, earlier):
				warnings = append(warnings, earlier+" is kept, since it has other blocks than the log, as after a restart order")
				continue
			case o.Follow && shorter:
				continue
			}
			if err == nil {
				err = os.Remove(earlier)
			}
			failures = errors.Join(failures, err)
		}
	}
	return warnings, failures
}
