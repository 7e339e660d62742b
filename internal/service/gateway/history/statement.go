package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	postingBytes = 4 + 8 + 8
	pagePostings = 256
	// maxSegments bounds the work of one page of a statement, for an account that is seldom used.
	maxSegments = 4096
)

// posting says that the event at a position left an account with a balance.
type posting struct {
	position uint64
	balance  int64
	account  uint32
}

// post applies an event to the running balances, and appends its postings.
func (s *Store) post(postings []posting, e *Event) []posting {
	s.sinceCopy += len(e.Memo) / recordBytes
	e.Changes(func(account ledger.Account, amount int64) {
		if account.Processor == s.processor {
			postings = append(postings, posting{e.Position, s.balances.add(account.Index, amount), account.Index})
			s.sinceCopy++
		}
	})
	if e.Returns != 0 {
		postings = append(postings, returnPosting(e))
	}
	if e.Outcome == ledger.Held || e.EndsHold() {
		return s.postHold(postings, e)
	}
	return postings
}

// pagesOf makes an index of postings, by account and then position. A page's data is valid only until the next.
func pagesOf(postings []posting) iter.Seq[page] {
	order := make([]uint64, len(postings)) // readers share postings, and plain numbers sort fastest
	for i, p := range postings {
		order[i] = uint64(p.account)<<32 | uint64(i)
	}
	slices.Sort(order)
	return func(yield func(page) bool) {
		var data []byte
		for some := range slices.Chunk(order, pagePostings) {
			var p posting
			data = data[:0]
			for _, i := range some {
				p = postings[uint32(i)]
				data = binary.BigEndian.AppendUint32(data, p.account)
				data = binary.BigEndian.AppendUint64(data, p.position)
				data = binary.BigEndian.AppendUint64(data, uint64(p.balance))
			}
			if !yield(page{pageKey{p.account, p.position}, data}) {
				return
			}
		}
	}
}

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
	return s.statement(&v, account, after, limit)
}

func (s *Store) statement(v *view, account uint32, after uint64, limit int) (Statement, error) {
	err := v.readable(after)
	if err != nil {
		return Statement{}, err
	}
	q := query{account: account, limit: limit, through: after}
	err = q.searchSegments(v)
	if err != nil {
		return Statement{}, s.failed(err)
	}
	if q.through >= v.tailStart().Position && q.through < v.Position && !q.full() {
		start := sort.Search(len(v.postings), func(i int) bool { return v.postings[i].position > q.through })
		q.searchTail(v, start)
		q.searched(v.Position)
	}
	lines, err := s.lines(v, q.found)
	if err != nil {
		return Statement{}, s.failed(err)
	}
	return Statement{lines, q.through, q.through < v.Position}, nil
}

// query gathers one account's postings in order of position.
type query struct {
	account uint32
	limit   int
	through uint64
	found   []posting
}

func (q *query) full() bool { return len(q.found) >= q.limit }

func (q *query) offer(p posting) {
	if p.account == q.account && p.position > q.through && !q.full() {
		q.found, q.through = append(q.found, p), p.position
	}
}

// searched records that every posting up to a position has been offered.
func (q *query) searched(position uint64) {
	if !q.full() {
		q.through = position
	}
}

func (q *query) searchSegments(v *view) error {
	segments := v.segmentsAfter(q.through)
	for i := 0; i < min(len(segments), maxSegments) && !q.full(); i++ {
		_, err := segments[i].scan(segments[i].postings, pageKey{q.account, q.through + 1}, q.searchPage)
		if err != nil {
			return err
		}
		q.searched(segments[i].To.Position)
	}
	return nil
}

// searchPage reports whether the next page may hold more of what is wanted.
func (q *query) searchPage(postings page) bool {
	for data := postings.data; len(data) >= postingBytes; data = data[postingBytes:] {
		q.offer(posting{
			account:  binary.BigEndian.Uint32(data),
			position: binary.BigEndian.Uint64(data[4:]),
			balance:  int64(binary.BigEndian.Uint64(data[12:])),
		})
	}
	return postings.last.account == q.account && !q.full()
}

// lines fetches the event of each posting.
func (s *Store) lines(v *view, postings []posting) ([]Line, error) {
	lines := make([]Line, len(postings))
	for i, p := range postings {
		line := &lines[i]
		var err error
		line.Event, _, err = v.next(p.position - 1)
		if err != nil {
			return nil, err
		}
		if line.Position != p.position {
			return nil, fmt.Errorf("the event at position %d is missing", p.position)
		}
		line.Balance = p.balance
		changes, index := line.Changes, p.account
		if index >= heldLists {
			changes, index = line.HeldChanges, index-heldLists
		}
		changes(func(account ledger.Account, amount int64) {
			if account == (ledger.Account{Processor: s.processor, Index: index}) {
				line.Change = amount
			}
		})
	}
	return lines, nil
}
