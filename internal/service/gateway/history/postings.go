package history

import (
	"encoding/binary"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Every search is of a list of postings. An account's list has that account's number, and the numbers above are other lists.
// A plain transfer is in none of those.
const (
	heldLists = ledger.MaxAccounts // by account: what its holds have set aside, as a running balance

	listsOfAKind   = 1 << 61
	endLists       = 1 * listsOfAKind // by a hold's position: the hold itself, and its end
	returnLists    = 2 * listsOfAKind // by a payment's position: the transfers that name it in Returns
	keyLists       = 3 * listsOfAKind // by the hash of an undated key: the holds that are payable to the processor; see also notices.go
	referenceLists = 4 * listsOfAKind // by the hash of a reference: the events that have it
	markList       = 5 * listsOfAKind // and those after it: see totals.go
)

func endList(hold uint64) uint64 { return endLists + hold%listsOfAKind }

func returnList(payment uint64) uint64 { return returnLists + payment%listsOfAKind }

func keyList(key ledger.Key) uint64 { return keyLists + listOf(key[:]) }

func referenceList(reference string) uint64 {
	return referenceLists + listOf([]byte(client.StorableReference(reference)))
}

// listOf uses a strong hash, since payers choose what is hashed.
func listOf(name []byte) uint64 {
	sum := canon.Sum("key-list", name)
	return binary.BigEndian.Uint64(sum[:]) % listsOfAKind
}

// posting says that the event at a position is in a list. In an account's, it has the balance that the event left.
type posting struct {
	list     uint64
	position uint64
	balance  int64
}

func (p *posting) before(other posting) bool {
	return p.list < other.list || p.list == other.list && p.position < other.position
}

// changes visits the running balances that an event changes, by the numbers of their lists.
func (s *Store) changes(e *Event, change func(list uint32, amount int64)) {
	e.Changes(func(account ledger.Account, amount int64) {
		if account.Processor == s.processor {
			change(account.Index, amount)
		}
	})
	e.HeldChanges(func(account ledger.Account, amount int64) {
		if account.Processor == s.processor {
			change(heldLists+account.Index, amount)
		}
	})
}

// post applies an event to the running balances, and appends its postings.
func (s *Store) post(postings []posting, e *Event) []posting {
	if !IsEvent(e, s.processor) {
		s.sinceCopy++
		return postings
	}
	had := len(postings)
	postings = s.count(postings, e)
	s.changes(e, func(list uint32, amount int64) {
		postings = append(postings, posting{uint64(list), e.Position, s.balances.add(list, amount)})
	})
	add := func(list uint64) { postings = append(postings, posting{list: list, position: e.Position}) }
	if e.Reference != "" {
		add(referenceList(e.Reference))
	}
	if e.Returns != 0 {
		add(returnList(e.Returns))
	}
	if e.EndsHold() {
		add(endList(e.Hold.Position))
	}
	if e.Outcome == ledger.Held {
		add(endList(e.Position))
		if _, dated := e.Key.Date(); !dated && e.To.Processor == s.processor {
			add(keyList(e.Key))
		}
	}
	if e.IsNotice() && e.To.Processor == s.processor {
		add(noticeList(&e.Entry))
	}
	s.sinceCopy += max(1, len(postings)-had) + len(e.Memo)/recordBytes
	return postings
}
