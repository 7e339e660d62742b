// Package anchors reads and renews the files in which programs keep their trust in the roster. The rules are proof.Trust's.
package anchors

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Beside returns the path of the anchor that every command reads along with a genesis.
func Beside(genesis string) string { return genesis + ".anchor" }

// Read adds the anchor in a file to a trust.
func Read(t proof.Trust, path string) (proof.Trust, error) {
	text, err := ReadText(path)
	if err != nil {
		return t, err
	}
	if t, err = t.WithJSON(keys.BLS, text, time.Now()); err != nil {
		return t, fmt.Errorf("%s is not an anchor of this log: %w", path, err)
	}
	return t, nil
}

// ReadText returns the file of an anchor or a receipt in UTF-8. It may begin with a byte-order mark, of UTF-8 or UTF-16.
func ReadText(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}

// Load adds the anchors in those files that exist. One that is damaged is passed over, which is safe: the rest count only if they are
// recent. Two that contradict each other are an error, and so is a later program's.
func Load(t proof.Trust, log *slog.Logger, paths ...string) (proof.Trust, error) {
	var read []string
	for _, path := range paths {
		var err error
		switch t, err = Read(t, path); {
		case err == nil:
			read = append(read, path)
		case errors.Is(err, proof.ErrTwoAnchors):
			return t, fmt.Errorf("%w; the other is among %q: compare them with your peers' /plan, and delete the false one", err, read)
		case errors.Is(err, ledger.ErrOutdated):
			return t, err
		case !errors.Is(err, os.ErrNotExist):
			log.Warn("an anchor is passed over", "error", err)
		}
		if dated, err := Read(t, aheadOf(path)); err == nil && dated.Roster.Hash == t.Roster.Hash {
			t.AsOf = dated.AsOf
		}
	}
	return t, nil
}

// Write replaces an anchor, whatever the file had.
func Write(path string, t proof.Trust) error { return durable.WriteJSON(path, t.Anchor(), 0o644) }

// endOfTime lets an anchor count however slow this machine's clock is.
var endOfTime = time.Unix(0, math.MaxInt64)

// aheadOf returns where an anchor waits whose date is ahead of this machine's clock. Either of the two may be wrong, so it must
// neither be lost nor stand in the way of the present date.
func aheadOf(path string) string { return path + ".ahead" }

// Renew adds a trust to the anchor in a file, which so never goes back. It replaces a file that is damaged, but none that it cannot
// read, or that contradicts the trust. Programs that share the folder take turns.
func Renew(path string, t proof.Trust) error {
	folder := flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY))
	if err := folder.Lock(); err != nil {
		return err
	}
	defer folder.Close()
	text, err := ReadText(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	held, err := proof.Trust{Roster: t.Roster.After(0)}.WithJSON(keys.BLS, text, endOfTime)
	if errors.Is(err, ledger.ErrOutdated) {
		return fmt.Errorf("%s: %w", path, err)
	}
	if held.AsOf.IsZero() { // one without a date only says whom to dial
		return Write(path, t)
	}
	joined, err := t.Join(held)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, err := held.With(keys.BLS, held.Anchor(), time.Now()); err != nil && held.Roster.Hash == t.Roster.Hash {
		if moved, err := setAhead(path, held); err != nil {
			return err
		} else if moved {
			joined.AsOf = t.AsOf
		}
	}
	return Write(path, joined)
}

// setAhead has an anchor wait, unless one of that roster with a later date does. Either date may be the true one.
func setAhead(path string, held proof.Trust) (moved bool, err error) {
	text, err := ReadText(aheadOf(path))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	waiting, err := proof.Trust{Roster: held.Roster.After(0)}.WithJSON(keys.BLS, text, endOfTime)
	if err == nil && waiting.Roster.Hash == held.Roster.Hash && waiting.AsOf.After(held.AsOf) {
		return false, nil
	}
	return true, Write(aheadOf(path), held)
}

// retryAfter is the pause after a file could not be written.
const retryAfter = time.Minute

// Keeper renews one file for a running program. It does nothing if it has no path.
type Keeper struct {
	Path string
	Log  *slog.Logger

	saved    proof.Trust
	failedAt time.Time // zero unless the last write failed
	lookedAt time.Time
	missedAt time.Time // the trust's date when the file was last seen to be gone, or zero
}

// lookEvery is how often a keeper sees whether its file is still there.
const lookEvery = 10 * time.Second

// isGone reports whether the file has been deleted, and a later seal has come since. Operators move anchors aside on purpose
// while the log stands still, and such a one must not come back.
func (k *Keeper) isGone(t proof.Trust) bool {
	if time.Since(k.lookedAt) < lookEvery {
		return false
	}
	k.lookedAt = time.Now()
	if _, err := os.Lstat(k.Path); !errors.Is(err, os.ErrNotExist) {
		k.missedAt = time.Time{}
	} else if k.missedAt.IsZero() {
		k.missedAt = t.AsOf
	}
	return !k.missedAt.IsZero() && t.AsOf.After(k.missedAt)
}

// Keep writes the file if the trust has come far enough since it last did, or if it is gone.
func (k *Keeper) Keep(t proof.Trust) {
	if k.Path == "" || !t.Supersedes(k.saved) && !k.isGone(t) || time.Since(k.failedAt) < retryAfter {
		return
	}
	err := Renew(k.Path, t)
	if err == nil {
		k.saved, k.failedAt, k.missedAt = t, time.Time{}, time.Time{}
		return
	}
	if k.failedAt.IsZero() {
		k.Log.Warn("the anchor cannot be saved, so a start on an empty disk may need one from you", "error", err,
			"action", "set TIDEWATER_ROSTER_FILE to a path that can be written, outside the data folder")
	}
	k.failedAt = time.Now()
}
