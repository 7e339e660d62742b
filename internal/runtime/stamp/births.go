package stamp

import (
	"path/filepath"
	"time"
)

// Journal is what a start has found of the write-ahead log.
type Journal struct {
	// Forgetful is set if it has no Floor. It is then judged only by the stamp and by the trail's last run.
	Forgetful bool
	// Empty is set if the folder has no block either.
	Empty bool
	End   Reach
	// Newest is the path of its newest segment, or empty while the folder has no block.
	Newest string
	// Labelled is false if a program that makes no stamps wrote that segment.
	Labelled bool
	// Sealed is the time of the folder's last block, and Voted of one that was drafted while that segment took votes. Each is zero if none is known.
	Sealed, Voted time.Time
	// Skew is how far the log's time may be from this machine's.
	Skew time.Duration
}

// foreign says why a write-ahead log for which no stamp vouches may not be the one that this validator wrote last, or returns "".
func (k *Keeper) foreign(j Journal) (string, error) {
	if j.Newest == "" || j.Labelled && len(k.found) > 0 {
		return "", nil
	}
	segment, err := timesOf(j.Newest)
	if err != nil {
		return "", err
	}
	if len(k.found) > 0 && k.found[0].born >= segment.born { // it has been adopted
		return "", nil
	}
	directory, err := timesOf(filepath.Dir(j.Newest))
	if err != nil {
		return "", err
	}
	folder, err := timesOf(k.folder)
	switch {
	case err != nil:
		return "", err
	// No original is younger than what it holds: its directory was there before the block that let it vote, and a segment before its
	// votes and its last write. A copy may keep a file's time of writing, but never its time of birth.
	// A blackout can come just after a segment has begun, so only its times get the benefit of the skew.
	case directory.bornAfter(j.Sealed, 0) || segment.bornAfter(j.Voted, j.Skew) || segment.bornAfter(segment.written, j.Skew):
		return "it is a copy, since its files are younger than what they hold", nil
	case !j.Labelled && (segment.movedInto(directory, j.Skew) || directory.movedInto(folder, j.Skew)):
		return "its write-ahead log was moved into place, and does not say whose it is", nil
	case j.Labelled && len(k.found) == 0 && !k.trailed:
		return "it has no stamp, and " + k.trail + " is missing", nil
	}
	return "", nil
}

// times is what the file system says of a file's past.
type times struct {
	identity
	written time.Time
	changed time.Time // in any way, which includes its name; zero if that is not known
}

// moveTakes bounds the time between the two readings of the clock in one move, of which the directory's may be the first.
const moveTakes = 100 * time.Millisecond

// movedInto reports whether a file got its name after its last write. A move changes the file and writes the directory at once,
// where a new owner or mode changes only the file.
func (t times) movedInto(directory times, margin time.Duration) bool {
	return t.changed.Sub(t.written) > margin && t.changed.Sub(directory.written) <= moveTakes
}

func identityOf(path string) (identity, error) {
	t, err := timesOf(path)
	return t.identity, err
}

func (a identity) bornAfter(t time.Time, margin time.Duration) bool {
	return !t.IsZero() && time.Unix(0, int64(a.born)).Sub(t) > margin
}
