package store

import (
	"cmp"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// opened is the profiles that one block adds to a page, from one cell on.
type opened struct {
	first    uint16
	profiles [][]byte
}

// openedBy is given the books after that block, or later ones.
func openedBy(b *proof.Block, books *ledger.Books) (order []wire.PageID, added map[wire.PageID]*opened) {
	added = map[wire.PageID]*opened{}
	for s := range b.Slots {
		for i, bundle := range b.Slots[s].Bundles() {
			result := &b.Slots[s].Results[i]
			if result.Skip != ledger.NotSkipped || result.Accounts == books.Of(bundle.ID.Processor).Accounts {
				continue // nearly always: its processor opens nothing from here to the block's end
			}
			result.Each(bundle, func(l *ledger.Logged) {
				if l.Kind != ledger.Open || l.Outcome != ledger.Posted || len(l.Body) == 0 {
					return
				}
				id := wire.PageID{Book: uint16(bundle.ID.Processor.Book()), Number: l.Opened / ledger.ProfilePage}
				cell := uint16(l.Opened % ledger.ProfilePage)
				if added[id] == nil {
					added[id], order = &opened{first: cell}, append(order, id)
				}
				o := added[id]
				o.profiles = append(append(o.profiles, make([][]byte, int(cell-o.first)-len(o.profiles))...), l.Body)
			})
		}
	}
	return order, added
}

// reopening writes the profiles of pages that no peer has given again, from the blocks that opened their accounts. It lasts for one patrol.
type reopening struct {
	*holdings
	books   *ledger.Books
	lacking map[wire.PageID]bool // true once it has been written to
}

func (s *scrubber) newReopening() reopening {
	_, books := s.profiles.sum(wire.PageID{})
	r := reopening{s.holdings, books, map[wire.PageID]bool{}}
	for i := range books.Books {
		for number := range books.Books[i].Profiles {
			if id := (wire.PageID{Book: uint16(i), Number: uint32(number)}); s.profiles.partial(id) {
				r.lacking[id] = false
			}
		}
	}
	return r
}

func (r reopening) take(b *proof.Block) {
	if len(r.lacking) == 0 || b.Header.Position > r.books.Position || r.books.Roster.Former(b.Header.Roster) == nil || r.tentative.value.Load() != 0 {
		return
	}
	order, added := openedBy(b, r.books)
	for _, id := range order {
		if _, lacks := r.lacking[id]; lacks {
			var cells []byte
			for _, profile := range added[id].profiles {
				cells = appendCell(cells, profile)
			}
			r.lacking[id] = true
			r.change(id, func() error { return r.profiles.write(id, added[id].first, cells) })
		}
	}
}

// finish sums the pages up. Their sealed hashes then say whether they are whole.
func (r reopening) finish() {
	for id, written := range r.lacking {
		if written {
			r.change(id, func() error {
				_, books := r.profiles.sum(id)
				_ = r.profiles.resum(id, uint16(min(books.Books[id.Book].Accounts-id.First(), ledger.ProfilePage))) // the next patrol tries again
				r.profiles.fetched++
				r.profiles.unsettled.Add(1)
				return nil
			})
		}
	}
}

// change leaves a page alone that has become whole meanwhile.
func (r reopening) change(id wire.PageID, change func() error) {
	r.keeping.Lock()
	defer r.keeping.Unlock()
	if p := r.profiles; r.Err() == nil && p.partial(id) {
		p.cells.Lock()
		err := change()
		p.cells.Unlock()
		_ = r.fail(cmp.Or(err, p.pace()))
	}
}
