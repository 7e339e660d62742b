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

// keepEarlier copies a file that is about to be emptied, unless a run that failed has left a copy that is as long.
func (o *output) keepEarlier() error {
	if o.pipe || o.keep > 0 || o.found == 0 {
		return nil
	}
	path := o.file.Name()
	kept, err := os.Stat(earlierOf(path))
	if errors.Is(err, os.ErrNotExist) || err == nil && kept.Size() < o.found {
		draft := earlierOf(path) + draftSuffix
		defer os.Remove(draft)
		if err = copyOver(draft, path); err == nil {
			err = durable.Rename(draft, earlierOf(path))
		}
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
// back those whose exports are shorter and will not be continued.
func (o *Options) settleEarlier(succeeded bool) (failures error) {
	for _, path := range o.Files.growing() {
		kept, err := os.Stat(earlierOf(path))
		if path == "" || err != nil {
			continue
		}
		written, _ := os.Stat(path)
		switch shorter := written == nil || written.Size() < kept.Size(); {
		case !succeeded && shorter && o.State == "":
			err = copyOver(path, earlierOf(path))
		case !succeeded:
			err = fmt.Errorf("the earlier export is kept in %s", earlierOf(path))
		case o.Follow && shorter:
			continue
		}
		if err == nil {
			err = os.Remove(earlierOf(path))
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
