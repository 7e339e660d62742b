package writer

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A Writer with a horizon forgets old keys, and still logs no key twice. It can, because it takes only keys that
// carry a date, and keeps two rules, both by the log's own clock:
//
//  1. It bundles no key that is dated more than KeyLead after the last header that it has verified. So a key can
//     only be in a block whose time is later than its date less KeyLead.
//  2. Its index has every key that was logged after some block, the floor. A key that the index lacks is taken to be
//     new only if, by rule 1, it cannot be in the floor or before it. Otherwise the answer is Forgotten.
//
// So wrong clocks, at the application, the Writer or a validator, can have keys refused but never repeated. Rule 1
// must have held for every earlier writer of the processor, as it does if none was given a key dated in the future.
const (
	// KeyLead is part of the protocol between a processor's writers: all must use the same.
	KeyLead = 10 * time.Second
	// MinHorizon leaves a key time to travel from the application to the Writer.
	MinHorizon = time.Second
)

// forgottenPosition marks the stand-in for the record of a key that may have been forgotten.
const forgottenPosition = math.MaxUint64

// Retention returns how much of the log must be remembered for a horizon. Zero means all of it, in both.
func Retention(horizon time.Duration) time.Duration {
	if horizon == 0 {
		return 0
	}
	return horizon + KeyLead
}

// CheckDates reports why a client with a horizon should refuse the entries at once. Safety does not depend on it:
// it tells the caller of a mistake, and keeps keys from the far future from waiting for ever.
func CheckDates(entries []ledger.Entry, now time.Time) error {
	for i := range entries {
		date, dated := entries[i].Key.Date()
		if !dated {
			return fmt.Errorf("%w: entry %d: %w", ErrInvalid, i, ErrUndatedKey)
		}
		if date > now.Add(KeyLead).UnixNano() {
			return fmt.Errorf("%w: entry %d: %w", ErrInvalid, i, ErrFutureKey)
		}
	}
	return nil
}

// horizon applies those rules. Its zero value forgets nothing and holds nothing back.
type horizon struct {
	length time.Duration

	// early has the requests that wait for rule 1: until the Writer is current, and while the log is stalled.
	early     []earlyRequest
	earlyKeys map[ledger.Key]int // how often each key is in early
	waiting   int                // entries in early
	triedAt   uint64             // the height at which early was last gone through
}

type earlyRequest struct {
	request uint64
	entries []ledger.Entry
	latest  int64 // of the keys' dates
}

// forgotten reports whether a key that the index lacks may have been logged even so, or is older than the horizon.
// The second keeps answers from depending on how much a particular index happens to hold.
func (h *horizon) forgotten(key ledger.Key, floor, at Cursor) bool {
	date, dated := key.Date()
	return !dated || date < at.Time-int64(h.length) || floor.Height > 0 && date < floor.Time+int64(KeyLead)
}

// covers reports whether an index with that floor has all that the horizon needs at a cursor.
func (h *horizon) covers(floor, at Cursor) bool {
	return floor.Height == 0 || h.length > 0 && floor.Time <= at.Time-int64(Retention(h.length))
}

// holdBack keeps a request if it must wait for rule 1, and reports whether it did. A request stays whole, so that
// its linked transfers stay together.
func (h *horizon) holdBack(request uint64, entries []ledger.Entry, log *learnt) bool {
	if h.length == 0 {
		return false
	}
	r := earlyRequest{request: request}
	for i := range entries {
		date, _ := entries[i].Key.Date()
		r.latest = max(r.latest, date)
	}
	if r.ripe(log) {
		return false
	}
	if h.earlyKeys == nil {
		h.earlyKeys = map[ledger.Key]int{}
	}
	for _, entry := range entries {
		entry.Body = bytes.Clone(entry.Body)
		r.entries = append(r.entries, entry)
		h.earlyKeys[entry.Key]++
	}
	h.early, h.waiting = append(h.early, r), h.waiting+len(entries)
	return true
}

// ripe reports whether rule 1 lets the request pass. Until the Writer is current, its cursor may be of another log.
func (r *earlyRequest) ripe(log *learnt) bool {
	return log.current && r.latest <= log.cursor.Time+int64(KeyLead)
}

// release returns the requests that need wait no longer, from the oldest.
func (h *horizon) release(log *learnt) (ripe []earlyRequest) {
	if len(h.early) == 0 || !log.current || h.triedAt == log.cursor.Height {
		return nil
	}
	h.triedAt = log.cursor.Height
	h.early = slices.DeleteFunc(h.early, func(r earlyRequest) bool {
		if !r.ripe(log) {
			return false
		}
		ripe, h.waiting = append(ripe, r), h.waiting-len(r.entries)
		for i := range r.entries {
			key := r.entries[i].Key
			h.earlyKeys[key]--
			if h.earlyKeys[key] == 0 {
				delete(h.earlyKeys, key)
			}
		}
		return true
	})
	return ripe
}

// abandon returns a Pending answer for every entry that is held back.
func (h *horizon) abandon() (answers []Answer) {
	for _, r := range h.early {
		for i := range r.entries {
			answers = append(answers, Answer{r.request, i, Result{Key: r.entries[i].Key, Status: Pending}})
		}
	}
	return answers
}
