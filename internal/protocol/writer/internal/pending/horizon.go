package pending

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A Writer with a horizon bundles no key that is dated more than ledger.KeyLead after the head. logged.go says why. Requests
// that would break that rule wait here: until the Writer is current, and while the log is stalled.

// premature reports whether a key is dated too far after some time of the log.
func premature(key ledger.Key, now int64) bool {
	date, dated := key.Date()
	return dated && date > now+int64(ledger.KeyLead)
}

// CheckDates reports why a client with a horizon should refuse the entries at once. Safety does not depend on it: it tells
// the caller of a mistake, and keeps keys from the future from waiting for long.
func CheckDates(entries []ledger.Entry, now time.Time, mayBeUndated bool) error {
	for i := range entries {
		if _, dated := entries[i].Key.Date(); !dated && !mayBeUndated {
			return fmt.Errorf("%w: entry %d: %w", env.ErrInvalid, i, env.ErrUndatedKey)
		}
		if premature(entries[i].Key, now.UnixNano()) {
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

// ripe reports whether each of the entries may be bundled, or need not be. Until the head is current, its time says nothing.
func (s *Set) ripe(entries []ledger.Entry) bool {
	if s.env.Config.Horizon == 0 {
		return true
	}
	now, current := s.head.Cursor().Time, s.head.Current()
	for i := range entries {
		if _, dated := entries[i].Key.Date(); dated && (!current || premature(entries[i].Key, now) && !s.isLogged(entries[i].Key)) {
			return false
		}
	}
	return true
}

// isLogged can be true of a premature key, since a Writer without a horizon takes any date.
func (s *Set) isLogged(key ledger.Key) bool {
	record, found := s.keys.Find(key)
	return found && !record.Forgotten()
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
		ripe = append(ripe, r)
		e.forget(r)
		return true
	})
	return ripe
}

// forget stops counting a request that is being removed.
func (e *early) forget(r earlyRequest) {
	e.entries -= len(r.entries)
	for i := range r.entries {
		key := r.entries[i].Key
		e.keys[key]--
		if e.keys[key] == 0 {
			delete(e.keys, key)
		}
	}
}

// abandon returns a Pending answer for every entry that is held back.
func (e *early) abandon() (answers []env.Answer) {
	for _, r := range e.requests {
		answers = r.appendPending(answers)
	}
	return answers
}

func (r earlyRequest) appendPending(answers []env.Answer) []env.Answer {
	for i := range r.entries {
		answers = append(answers, env.Answer{Request: r.request, Index: i, Result: env.Result{Key: r.entries[i].Key, Status: env.Pending}})
	}
	return answers
}
