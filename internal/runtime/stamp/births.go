package stamp

import (
	"os"
	"path/filepath"
	"time"
)

// Journal is what a start has found of the write-ahead log.
type Journal struct {
	End Reach
	// Newest is the path of its newest segment, or empty while the folder has no block.
	Newest string
	// Labelled is false if a program that makes no stamps wrote that segment.
	Labelled bool
	// Sealed is the time of the folder's last block, and Voted of one that was drafted while that segment took votes. Each is zero if none is known.
	Sealed, Voted time.Time
	// Skew is how far the log's time may be from this machine's.
	Skew time.Duration
}

// bornLate reports whether a write-ahead log for which no stamp vouches is younger than what it holds. No original is: its directory was
// there before the block that let it vote, and a segment before its votes and its last change. A copy may keep a file's time of
// change, but never its time of birth.
func (k *Keeper) bornLate(j Journal) (bool, error) {
	if j.Newest == "" || j.Labelled && len(k.found) > 0 {
		return false, nil
	}
	segment, err := identityOf(j.Newest)
	if err != nil {
		return false, err
	}
	if len(k.found) > 0 && k.found[0].born >= segment.born { // it has been adopted
		return false, nil
	}
	directory, err := identityOf(filepath.Dir(j.Newest))
	if err != nil {
		return false, err
	}
	info, err := os.Stat(j.Newest)
	if err != nil {
		return false, err
	}
	// A blackout can come just after a segment has begun, so only its times get the benefit of the skew.
	return directory.bornAfter(j.Sealed, 0) || segment.bornAfter(j.Voted, j.Skew) || segment.bornAfter(info.ModTime(), j.Skew), nil
}

// outlives reports whether a program that makes no stamps has voted since a stamp was copied. The log's own births then say whether that was here.
func (j Journal) outlives(copied identity) bool {
	return !j.Labelled && !j.Voted.IsZero() && copied.born != 0 && !copied.bornAfter(j.Voted, 0)
}

func (a identity) bornAfter(t time.Time, margin time.Duration) bool {
	return !t.IsZero() && time.Unix(0, int64(a.born)).Sub(t) > margin
}
