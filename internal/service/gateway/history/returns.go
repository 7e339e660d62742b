package history

import (
	"sort"
	"sync"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// returnsAtOnce bounds the work of one call of ReturnsOf.
const returnsAtOnce = 256

func returnList(payment uint64) uint32 { return returnLists + uint32(payment%ledger.MaxAccounts) }

func returnPosting(e *Event) posting {
	return posting{position: e.Position, account: returnList(e.Returns)}
}

// ReturnsOf implements client.History. It searches one segment, or the tail.
func (s *Store) ReturnsOf(payment, after uint64) (events []Event, through uint64, err error) {
	v := s.view()
	if err := v.readable(after); err != nil || after >= v.Position {
		return nil, after, err
	}
	q := query{account: returnList(payment), limit: returnsAtOnce, through: after}
	if segments := v.segmentsAfter(after); len(segments) > 0 {
		err = segments[0].searchReturns(&q)
		q.searched(segments[0].To.Position)
	} else {
		q.searchTail(&v, sort.Search(len(v.postings), func(i int) bool { return v.postings[i].position > after }))
		q.searched(v.Position)
	}
	if err != nil {
		return nil, after, s.failed(err)
	}
	lines, err := s.lines(&v, q.found)
	if err != nil {
		return nil, after, s.failed(err)
	}
	for i := range lines {
		if lines[i].Returns == payment {
			events = append(events, lines[i].Event)
		}
	}
	return events, q.through, nil
}

// unlistedReturns stand in for the postings that a segment's index lacks. They are found once, by reading all of its events.
type unlistedReturns struct {
	mu       sync.Mutex
	found    bool
	postings []posting
}

func (s *segment) searchReturns(q *query) error {
	if s.listsReturns {
		_, err := s.scan(s.postings, pageKey{q.account, q.through + 1}, q.searchPage)
		return err
	}
	s.returns.mu.Lock()
	defer s.returns.mu.Unlock()
	if !s.returns.found {
		var postings []posting
		_, err := s.scan(s.events, pageKey{}, func(chunk page) bool {
			return readChunk(chunk.data, func(e *Event) bool {
				if e.Returns != 0 {
					postings = append(postings, returnPosting(e))
				}
				return true
			})
		})
		if err != nil {
			return err
		}
		s.returns.found, s.returns.postings = true, postings
	}
	for _, p := range s.returns.postings {
		q.offer(p)
	}
	return nil
}
