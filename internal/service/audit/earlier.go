package audit

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// An audit that starts afresh writes over the last exports, which may be the only copy of the log. So it keeps copies until it has
// succeeded. The exports themselves stay the same files, since they are locked, and others may be reading them as they grow.

func earlierOf(export string) string { return resolve(export, maxLinks) + ".before-audit" }

// secondCopy ends the name of a copy while an earlier run has left a longer one.
const secondCopy = "-2"

// keepEarlier copies a file that is about to be emptied, and notes where.
func (o *output) keepEarlier(copies map[string]bool) error {
	if o.pipe || o.keep > 0 || o.found == 0 {
		return nil
	}
	path := o.file.Name()
	target := earlierOf(path)
	kept, err := os.Stat(target)
	if err == nil && kept.Size() >= o.found {
		target += secondCopy
	}
	if err == nil || errors.Is(err, os.ErrNotExist) {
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

// settleEarlier drops the copies after a success, unless a follower was ended before it had come as far. After a failure it puts
// back this run's own, if their exports are shorter and will not be continued. Another run's may be older than the export.
func (o *Options) settleEarlier(succeeded bool, own map[string]bool) (failures error) {
	for _, path := range o.Files.growing() {
		for _, earlier := range []string{earlierOf(path), earlierOf(path) + secondCopy} {
			kept, err := os.Stat(earlier)
			if path == "" || err != nil {
				continue
			}
			written, _ := os.Stat(path)
			switch shorter := written == nil || written.Size() < kept.Size(); {
			case !succeeded && shorter && o.State == "" && own[earlier]:
				err = copyOver(path, earlier)
			case !succeeded:
				err = fmt.Errorf("the earlier export is kept in %s", earlier)
			case o.Follow && shorter:
				continue
			}
			if err == nil {
				err = os.Remove(earlier)
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
