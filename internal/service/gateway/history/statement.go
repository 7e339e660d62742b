package history

import (
	"errors"
	"fmt"
	"sort"
)

// Line is an event as it affected one account.
type Line struct {
	Event
	Change  int64
	Balance int64 // after the event
}

// Statement is part of an account's history.
type Statement struct {
	Lines   []Line
	Through uint64 // no line up to this position is left out
	More    bool   // whether the history goes on beyond Through
}

var errNoOwnBalances = errors.New("a history that did not start at genesis has no balances of its own")

// Statement returns up to limit lines of one of the processor's accounts, after a position.
func (s *Store) Statement(account uint32, after uint64, limit int) (Statement, error) {
	v := s.view()
	if v.proved && v.origin != 0 {
		return Statement{}, errNoOwnBalances
	}
	return s.statement(&v, uint64(account), after, limit)
}

// statement returns up to limit lines of any list, after a position.
func (s *Store) statement(v *view, list, after uint64, limit int) (Statement, error) {
	err := v.readable(after)
	if err != nil {
		return Statement{}, err
	}
	q := query{list: list, limit: limit, through: after}
	if err := s.search(v, &q); err != nil {
		return Statement{}, err
	}
	if err := v.readable(after); err != nil { // it may be a later view
		return Statement{}, err
	}
	lines, err := s.lines(v, q.found)
	if err != nil {
		return Statement{}, s.failed(err)
	}
	return Statement{lines, q.through, q.through < v.Position}, nil
}

// search answers a query. If runs are merged under it, it replaces the view with a later one of the same history, and goes on.
func (s *Store) search(v *view, q *query) error {
	err := q.searchRuns(v)
	for loads := v.loads; errors.Is(err, errRetired); err = q.searchRuns(v) {
		if *v = s.view(); !v.proved || v.loads != loads {
			return ErrRebuilding
		}
	}
	if err != nil {
		return s.failed(err)
	}
	if q.through < v.Position && !q.full() {
		q.searchTail(v, sort.Search(len(v.postings), func(i int) bool { return v.postings[i].position > q.through }))
		q.searched(v.Position)
	}
	return nil
}

// query gathers one list's postings in order of position.
type query struct {
	list    uint64
	limit   int
	through uint64
	found   []posting
}

func (q *query) full() bool { return len(q.found) >= q.limit }

func (q *query) offer(p posting) {
	if p.list == q.list && p.position > q.through && !q.full() {
		q.found, q.through = append(q.found, p), p.position
	}
}

// searched records that every posting up to a position has been offered.
func (q *query) searched(position uint64) {
	if !q.full() {
		q.through = position
	}
}

// nearPositions are cheaper to read through than to pass with a new search.
const nearPositions = 128

// lines fetches the event of each posting.
func (s *Store) lines(v *view, postings []posting) ([]Line, error) {
	lines := make([]Line, 0, len(postings))
	for len(postings) > 0 {
		left := len(postings)
		err := v.scan(postings[0].position-1, func(e *Event) bool {
			if p := postings[0]; e.Position == p.position {
				line := Line{Event: *e, Balance: p.balance}
				s.changes(e, func(list uint32, amount int64) {
					if uint64(list) == p.list {
						line.Change = amount
					}
				})
				lines, postings = append(lines, line), postings[1:]
			}
			return len(postings) > 0 && e.Position < postings[0].position && postings[0].position <= e.Position+nearPositions
		})
		if err != nil {
			return nil, err
		} else if len(postings) == left {
			return nil, fmt.Errorf("the event at position %d is missing", postings[0].position)
		}
	}
	return lines, nil
}
