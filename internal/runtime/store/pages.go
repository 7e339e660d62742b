package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Reading profiles, a page at a time.

// page returns the profiles of a whole page's first accounts, and forgets a page that it finds damaged.
func (p *profiles) page(id wire.PageID, count int) ([][]byte, error) {
	p.cells.RLock()
	defer p.cells.RUnlock()
	sum, books := p.sum(id)
	if int(id.Book) >= len(books.Books) || uint64(id.Number)*ledger.ProfilePage+uint64(count) > uint64(books.Books[id.Book].Accounts) {
		return nil, catchup.ErrFuture
	}
	hashes := books.Books[id.Book].Profiles
	if int(id.Number) >= len(hashes) || hashes[id.Number].IsZero() {
		return make([][]byte, count), nil
	}
	// After a crash the cells may be ahead of the books, having outlived the block that opened them.
	opened := int(books.Books[id.Book].Accounts - id.First())
	ahead := int(sum.cells) > opened
	if !ahead && sum.hash != hashes[id.Number] {
		return nil, catchup.ErrGone
	}
	data, err := p.readChecked(id, sum)
	if err != nil {
		return nil, err
	}
	cells, list := parseCells(data), make([][]byte, count)
	if ahead && (&wire.Page{ID: id, Profiles: cells[:opened]}).Hash() != hashes[id.Number] {
		return nil, catchup.ErrGone
	}
	copy(list, cells)
	return list, nil
}

// readChecked returns the cells that a sum describes, or forgets the page if they are damaged. The caller holds p.cells.
func (p *profiles) readChecked(id wire.PageID, sum pageSum) ([]byte, error) {
	data, err := p.read(id, sum.cells)
	if errors.Is(err, errDamaged) {
		if p.setUnread(id, true) {
			p.log.Warn("a page of profiles cannot be read, and will be fetched again", "book", id.Book, "page", id.Number, "error", err)
		}
		return nil, catchup.ErrGone
	} else if err != nil {
		return nil, err
	}
	p.setUnread(id, false)
	if checksum(data) != sum.checksum {
		if p.partial(id) { // a crash can come between fetching a page and indexing it
			p.log.Debug("a page of profiles was not complete, and will be fetched again", "book", id.Book, "page", id.Number)
		} else {
			p.log.Warn("a page of profiles is damaged, and will be fetched again", "book", id.Book, "page", id.Number)
		}
		p.forget(id)
		return nil, catchup.ErrGone
	}
	return data, nil
}

// partial reports whether the books show that the index lacks some of a page.
func (p *profiles) partial(id wire.PageID) bool {
	sum, books := p.sum(id)
	if int(id.Book) >= len(books.Books) {
		return false
	}
	book := &books.Books[id.Book]
	return int(id.Number) < len(book.Profiles) && id.First()+uint32(sum.cells) <= book.Accounts && sum.hash != book.Profiles[id.Number]
}

func (p *profiles) setUnread(id wire.PageID, unread bool) (changed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	changed = p.unread[id] != unread
	if unread {
		p.unread[id], p.damaged[id] = true, true
	} else {
		delete(p.unread, id)
	}
	return changed
}

// indexed returns the pages for which the index has cells, in the order of their files.
func (p *profiles) indexed() (ids []wire.PageID) {
	p.mu.Lock()
	for id, sum := range p.pages {
		if sum.cells > 0 {
			ids = append(ids, id)
		}
	}
	p.mu.Unlock()
	slices.SortFunc(ids, inFileOrder)
	return ids
}

func inFileOrder(a, b wire.PageID) int {
	return cmp.Or(cmp.Compare(a.Book, b.Book), cmp.Compare(a.Number, b.Number))
}

// check reads a page back against the index alone. After damage the books may be older than the page, which will
// still count as held once they have caught up.
func (p *profiles) check(id wire.PageID) error {
	p.cells.RLock()
	defer p.cells.RUnlock()
	sum, _ := p.sum(id)
	_, err := p.readChecked(id, sum)
	return err
}

func (p *profiles) forget(id wire.PageID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pages[id], p.damaged[id] = pageSum{}, true
}

// mended reports whether every page that was found damaged is whole again. One of which the books know nothing
// yet cannot be fetched, so it does not count until they do. Nor does one that the validator does without.
func (p *profiles) mended(spare func(wire.PageID) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id := range p.damaged {
		if int(id.Book) >= len(p.books.Books) || spare != nil && spare(id) {
			continue
		}
		hashes := p.books.Books[id.Book].Profiles
		if int(id.Number) >= len(hashes) || hashes[id.Number].IsZero() {
			continue
		}
		if p.unread[id] || p.pages[id].hash != hashes[id.Number] {
			return false
		}
		delete(p.damaged, id)
	}
	return true
}

// PageHash implements catchup.Disk.
func (s *holdings) PageHash(id wire.PageID) canon.Hash {
	p := s.profiles
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unread[id] {
		return canon.Hash{}
	}
	return p.pages[id].hash
}

// Page implements catchup.Disk.
func (s *holdings) Page(id wire.PageID, count int) ([][]byte, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	if id.Number&catchup.Remains != 0 {
		data, err := s.profiles.read(wire.PageID{Book: id.Book, Number: id.Number &^ catchup.Remains}, uint16(count))
		return parseCells(data), err
	}
	return s.profiles.page(id, count)
}
