package pending

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// No Writer bundles a key that is dated more than KeyLead after the head. logged.go says why. Requests that would break
// that rule wait here: until the Writer is current, and while the log is stalled.

// A Writer without a horizon takes any 128 bits, and one random key in 64 has the form of a version 7 UUID, with any date
// up to the year 10889. So a key counts as dated there only up to farthestDate ahead, which covers a wrong time zone. One
// random key in 200 million falls within that. So for a processor that is seen to use random keys, which no Writer with a
// horizon takes, the limit is farthestAmongRandom: one in 150 billion.
const (
	farthestDate        = 24 * time.Hour
	farthestAmongRandom = 2 * time.Minute
)

// AnyRandom reports whether some transfer's key is neither a UUID nor a number of 64 bits, like three in four random ones.
// Other entries say nothing of the application, since a gateway makes some of their keys from hashes.
func AnyRandom(entries []ledger.Entry) bool {
	for i := range entries {
		if key := &entries[i].Key; entries[i].Kind == ledger.Transfer && key[8]>>6 != 2 && binary.BigEndian.Uint64(key[:8]) != 0 {
			return true
		}
	}
	return false
}

// premature reports whether a key may not be bundled at some time of the log.
func premature(key ledger.Key, horizon time.Duration, random bool, now int64) bool {
	date, dated := key.Date()
	farthest := farthestDate
	if random {
		farthest = farthestAmongRandom
	}
	return dated && date > now+int64(KeyLead) && (horizon > 0 || date <= now+int64(farthest))
}

// CheckDates reports why a client should refuse the entries at once. Safety does not depend on it: it tells the caller
// of a mistake, and keeps keys from the future from waiting for long. Random says whether AnyRandom has ever held.
func CheckDates(entries []ledger.Entry, horizon time.Duration, random bool, now time.Time) error {
	for i := range entries {
		if _, dated := entries[i].Key.Date(); !dated && horizon > 0 {
			return fmt.Errorf("%w: entry %d: %w", env.ErrInvalid, i, env.ErrUndatedKey)
		}
		if premature(entries[i].Key, horizon, random, now.UnixNano()) {
			return fmt.Errorf("%w: entry %d: %w", env.ErrInvalid, i, env.ErrFutureKey)
		}
	}
	return nil
}

// early is the requests that wait for the log's time. Each stays whole, so that its linked transfers stay together.
type early struct {
	requests []earlyRequest
	keys     map[ledger.Key]int // how often each key is in them
	entries  int
	triedAt  uint64 // the height at which they were last gone through
}

type earlyRequest struct {
	request uint64
	entries []ledger.Entry
}

// ripe reports whether all of the entries may be bundled. Until the head is current, its time says nothing.
func (s *Set) ripe(entries []ledger.Entry) bool {
	horizon, now, current := s.env.Config.Horizon, s.head.Cursor().Time, s.head.Current()
	for i := range entries {
		if _, dated := entries[i].Key.Date(); dated && (!current || premature(entries[i].Key, horizon, s.randomKeys, now)) {
			return false
		}
	}
	return true
}

func (e *early) hold(request uint64, entries []ledger.Entry) {
	if e.keys == nil {
		e.keys = map[ledger.Key]int{}
	}
	r := earlyRequest{request: request}
	for _, entry := range entries {
		entry.Body = bytes.Clone(entry.Body)
		r.entries = append(r.entries, entry)
		e.keys[entry.Key]++
	}
	e.requests, e.entries = append(e.requests, r), e.entries+len(entries)
}

// takeRipe removes and returns the requests that need wait no longer, from the oldest.
func (s *Set) takeRipe() (ripe []earlyRequest) {
	e, height := &s.early, s.head.Cursor().Height
	if len(e.requests) == 0 || !s.head.Current() || e.triedAt == height {
		return nil
	}
	e.triedAt = height
	e.requests = slices.DeleteFunc(e.requests, func(r earlyRequest) bool {
		if !s.ripe(r.entries) {
			return false
		}
		ripe, e.entries = append(ripe, r), e.entries-len(r.entries)
		for i := range r.entries {
			key := r.entries[i].Key
			e.keys[key]--
			if e.keys[key] == 0 {
				delete(e.keys, key)
			}
		}
		return true
	})
	return ripe
}

// abandon returns a Pending answer for every entry that is held back.
func (e *early) abandon() (answers []env.Answer) {
	for _, r := range e.requests {
		for i := range r.entries {
			result := env.Result{Key: r.entries[i].Key, Status: env.Pending}
			answers = append(answers, env.Answer{Request: r.request, Index: i, Result: result})
		}
	}
	return answers
}
