package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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
	e.changes(func(account ledger.Account, amount int64) {
		if account.Processor == s.processor {
			postings = append(postings, posting{e.Position, s.balances.add(account.Index, amount), account.Index})
			s.sinceCopy++
		}
	})
	return postings
}

func (e *Event) changes(change func(account ledger.Account, amount int64)) {
	(&ledger.Logged{Entry: e.Entry, Outcome: ledger.Posted}).Changes(change)
}

// writeSegment adds the postings up to the position end to the index, by account and then position.
func writeSegment(batch *pebble.Batch, end uint64, postings []posting) {
	order := make([]uint64, len(postings)) // readers share postings, and plain numbers sort fastest
	for i, p := range postings {
		order[i] = uint64(p.account)<<32 | uint64(i)
	}
	slices.Sort(order)
	var data []byte
	for page := range slices.Chunk(order, pagePostings) {
		var p posting
		data = data[:0]
		for _, i := range page {
			p = postings[uint32(i)]
			data = binary.BigEndian.AppendUint32(data, p.account)
			data = binary.BigEndian.AppendUint64(data, p.position)
			data = binary.BigEndian.AppendUint64(data, uint64(p.balance))
		}
		set(batch, indexKey(end, p.account, p.position), data)
	}
}

func indexKey(end uint64, account uint32, position uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key(indexTable, end), account), position)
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

// Statement returns up to limit lines of one of the processor's accounts, after a position.
func (s *Store) Statement(account uint32, after uint64, limit int) (Statement, error) {
	v := s.view()
	q := query{account: account, limit: limit, through: after}
	if err := q.searchIndex(s.db, v.Indexed); err != nil {
		return Statement{}, err
	}
	if q.through >= v.Indexed && q.through < v.Position && !q.full() {
		for i := 0; i < len(v.postings) && !q.full(); i++ {
			q.offer(v.postings[i])
		}
		q.searched(v.Position)
	}
	lines, err := s.lines(q.found)
	return Statement{lines, q.through, q.through < v.Position}, err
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

func (q *query) searchIndex(db *pebble.DB, indexed uint64) error {
	pages, err := table(db, indexTable)
	if err != nil {
		return err
	}
	segment := func() uint64 { return binary.BigEndian.Uint64(pages.Key()[1:]) }
	for n := 0; n < maxSegments && q.through < indexed && !q.full() && pages.SeekGE(key(indexTable, q.through+1)); n++ {
		end := segment()
		for ok := pages.SeekGE(indexKey(end, q.account, q.through+1)); ok && segment() == end && q.searchPage(pages.Value()); {
			ok = pages.Next()
		}
		if pages.Error() != nil {
			break
		}
		q.searched(end)
	}
	return pages.Close()
}

// searchPage reports whether the next page may hold more of what is wanted.
func (q *query) searchPage(data []byte) bool {
	var p posting
	for ; len(data) >= postingBytes; data = data[postingBytes:] {
		p = posting{binary.BigEndian.Uint64(data[4:]), int64(binary.BigEndian.Uint64(data[12:])), binary.BigEndian.Uint32(data)}
		q.offer(p)
	}
	return p.account == q.account && !q.full()
}

// lines fetches the event of each posting.
func (s *Store) lines(postings []posting) ([]Line, error) {
	chunks, err := table(s.db, eventsTable)
	if err != nil {
		return nil, err
	}
	lines := make([]Line, len(postings))
	for i, p := range postings {
		line := &lines[i]
		if chunks.SeekGE(key(eventsTable, p.position)) {
			readChunk(chunks.Value(), func(e *Event) bool {
				line.Event = *e
				return e.Position < p.position
			})
		}
		if line.Position != p.position {
			return nil, cmp.Or(chunks.Close(), fmt.Errorf("the event at position %d is missing", p.position))
		}
		line.Balance = p.balance
		line.changes(func(account ledger.Account, amount int64) {
			if account == (ledger.Account{Processor: s.processor, Index: p.account}) {
				line.Change = amount
			}
		})
	}
	return lines, chunks.Close()
}
