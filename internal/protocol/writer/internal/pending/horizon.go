package pending

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/logged"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A Writer with a horizon bundles no key that is dated more than logged.KeyLead after the head. Package logged says
// why. Requests that would break that rule wait here: until the Writer is current, and while the log is stalled.

// CheckDates reports why a client with a horizon should refuse the entries at once. Safety does not depend on it:
// it tells the caller of a mistake, and keeps keys from the far future from waiting for ever.
func CheckDates(entries []ledger.Entry, now time.Time) error {
	for i := range entries {
		date, dated := entries[i].Key.Date()
		if !dated {
			return fmt.Errorf("%w: entry %d: %w", env.ErrInvalid, i, env.ErrUndatedKey)
		}
		if date > now.Add(logged.KeyLead).UnixNano() {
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
	latest  int64 // of the keys' dates
}

func latestDate(entries []ledger.Entry) (latest int64) {
	for i := range entries {
		date, _ := entries[i].Key.Date()
		latest = max(latest, date)
	}
	return latest
}

// ripe reports whether a key with that date may be bundled. Until the head is current, it may be of another log.
func (s *Set) ripe(date int64) bool {
	return s.head.Current() && date <= s.head.Cursor().Time+int64(logged.KeyLead)
}

func (e *early) hold(request uint64, entries []ledger.Entry) {
	if e.keys == nil {
		e.keys = map[ledger.Key]int{}
	}
	r := earlyRequest{request: request, latest: latestDate(entries)}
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
		if !s.ripe(r.latest) {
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
