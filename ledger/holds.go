package ledger

import (
	"math"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Hold is money that a transfer has set aside. It has left the payer's balance, and waits to be accepted or
// refused by the payee's processor before Until, or else to lapse.
type Hold struct {
	Position uint64  `json:"position"` // of the transfer, which is the hold's name
	From     Account `json:"from"`
	To       Account `json:"to"`
	Amount   int64   `json:"amount,string"`
	Until    int64   `json:"until_ns,string"`
}

// HoldSize is the length of a Hold's encoding.
const HoldSize = 8 + 6 + 6 + 8 + 8

// Code implements canon.Value.
func (h *Hold) Code(c *canon.Codec) {
	canon.U64(c, &h.Position)
	h.From.Code(c)
	h.To.Code(c)
	canon.U64(c, &h.Amount)
	canon.U64(c, &h.Until)
}

// MaxLapses is the most holds that lapse in one block, oldest first. The rest lapse in the next blocks, and
// can be neither accepted nor refused meanwhile.
const MaxLapses = 4096

// maxHeld bounds the holds on one account together. A credit that leaves a balance below it therefore leaves
// room for all of them to come back, and need not look them up.
const maxHeld = 1 << 62

// holdTable is the open holds. It has no pointers for the garbage collector to follow, and can be copied for
// a checkpoint in one step.
type holdTable struct {
	// list is in order of position. A hold that has ended stays until the next compaction, with its amount negated.
	list  []Hold
	ended int
	// due has, for each page of the list, a time that no open hold's Until is before.
	due  []int64
	held map[uint64]int64 // the sum of the open holds, by Account.number of the payer
}

const holdPage = 256

// add takes a hold at a later position than any other.
func (t *holdTable) add(h Hold) {
	if len(t.list) == len(t.due)*holdPage {
		t.due = append(t.due, math.MaxInt64)
	}
	t.list = append(t.list, h)
	t.noteOpen(len(t.list) - 1)
}

func (t *holdTable) noteOpen(i int) {
	h := &t.list[i]
	t.due[i/holdPage] = min(t.due[i/holdPage], h.Until)
	t.addHeld(h.From, h.Amount)
}

func (t *holdTable) heldBy(payer Account) int64 { return t.held[payer.number()] }

func (t *holdTable) addHeld(payer Account, amount int64) {
	if t.held == nil {
		t.held = map[uint64]int64{}
	}
	sum := t.heldBy(payer) + amount
	if sum == 0 {
		delete(t.held, payer.number())
	} else {
		t.held[payer.number()] = sum
	}
}

// number is a key for maps, which hash an integer much faster than a struct with padding.
func (a Account) number() uint64 { return uint64(a.Processor)<<32 | uint64(a.Index) }

// search returns the index of the first hold at or after a position.
func (t *holdTable) search(position uint64) int {
	return sort.Search(len(t.list), func(i int) bool { return t.list[i].Position >= position })
}

// find returns the index of the open hold at a position.
func (t *holdTable) find(position uint64) (i int, open bool) {
	i = t.search(position)
	return i, i < len(t.list) && t.list[i].Position == position && t.list[i].Amount > 0
}

func (t *holdTable) end(i int) {
	h := &t.list[i]
	h.Amount = -h.Amount
	t.addHeld(h.From, h.Amount)
	t.ended++
}

// reopen undoes end. No compaction may have come between.
func (t *holdTable) reopen(position uint64) {
	i := t.search(position)
	t.list[i].Amount = -t.list[i].Amount
	t.noteOpen(i)
	t.ended--
}

// dropAfter undoes the adding of the holds beyond a position, all of which must be open.
func (t *holdTable) dropAfter(position uint64) {
	keep := t.search(position + 1)
	for _, h := range t.list[keep:] {
		t.addHeld(h.From, -h.Amount)
	}
	t.list, t.due = t.list[:keep], t.due[:(keep+holdPage-1)/holdPage]
}

// endDue ends and returns the oldest holds whose time has come, MaxLapses at most.
func (t *holdTable) endDue(now int64) (lapsed []Hold) {
	for page, due := range t.due {
		if due > now {
			continue
		}
		next := int64(math.MaxInt64)
		for i := page * holdPage; i < min((page+1)*holdPage, len(t.list)); i++ {
			switch h := t.list[i]; {
			case h.Amount < 0:
			case h.Until > now:
				next = min(next, h.Until)
			case len(lapsed) == MaxLapses:
				return lapsed
			default:
				lapsed = append(lapsed, h)
				t.end(i)
			}
		}
		t.due[page] = next
	}
	return lapsed
}

// sparse reports whether the holds that have ended are the greater part.
func (t *holdTable) sparse() bool { return 2*t.ended > len(t.list) }

// compact forgets the holds that have ended, once the table is sparse.
func (t *holdTable) compact() {
	if !t.sparse() {
		return
	}
	t.list = slices.DeleteFunc(t.list, func(h Hold) bool { return h.Amount < 0 })
	t.ended, t.due = 0, t.due[:0]
	for page := range slices.Chunk(t.list, holdPage) {
		due := int64(math.MaxInt64)
		for i := range page {
			due = min(due, page[i].Until)
		}
		t.due = append(t.due, due)
	}
}

// Holds returns a copy of the open holds, by position. It includes the draft's changes.
func (s *State) Holds() []Hold {
	open := make([]Hold, 0, len(s.holds.list)-s.holds.ended)
	for _, h := range s.holds.list {
		if h.Amount > 0 {
			open = append(open, h)
		}
	}
	return open
}

// RestoreHolds gives an EmptyState the open holds that go with its books, by position.
func (s *State) RestoreHolds(open []Hold) {
	s.holds = holdTable{list: make([]Hold, 0, len(open))}
	for _, h := range open {
		s.holds.add(h)
	}
}
