package history

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
)

const (
	pageAccounts = 4096
	encodedPage  = 4 + 8*pageAccounts
)

// balances are the running balances of the processor's accounts. A page exists once an event touches it.
type balances struct {
	founded uint32 // the accounts below this index were in genesis,
	opening int64  // each with this balance
	pages   map[uint32]*[pageAccounts]int64

	// A copy is written in the background while the balances go on changing. For each page that it has yet to write,
	// unwritten has what is needed to undo those changes. The copy and add take turns by mu.
	mu        sync.Mutex
	unwritten map[uint32][]former
}

// former is what an account had before a change.
type former struct {
	account uint32
	balance int64
}

// add changes an account's balance, and returns the new one.
func (b *balances) add(account uint32, amount int64) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	number := account / pageAccounts
	balance := &b.page(number)[account%pageAccounts]
	if changes, awaited := b.unwritten[number]; awaited {
		b.unwritten[number] = append(changes, former{account, *balance})
	}
	*balance += amount
	return *balance
}

// get returns an account's balance.
func (b *balances) get(account uint32) int64 {
	page := b.pages[account/pageAccounts]
	switch {
	case page != nil:
		return page[account%pageAccounts]
	case account < b.founded:
		return b.opening
	}
	return 0
}

func (b *balances) page(number uint32) *[pageAccounts]int64 {
	page := b.pages[number]
	if page == nil {
		page = new([pageAccounts]int64)
		for i := uint32(0); i < pageAccounts && number*pageAccounts+i < b.founded; i++ {
			page[i] = b.opening
		}
		if b.pages == nil {
			b.pages = map[uint32]*[pageAccounts]int64{}
		}
		b.pages[number] = page
	}
	return page
}

// size returns the number of balances in a copy.
func (b *balances) size() int { return len(b.pages) * pageAccounts }

// beginCopy fixes the moment of a copy, and returns its pages' numbers. No other copy may be under way.
func (b *balances) beginCopy() []uint32 {
	b.page(0) // an empty copy would pass for none
	b.unwritten = make(map[uint32][]former, len(b.pages))
	for number := range b.pages {
		b.unwritten[number] = nil
	}
	return slices.Collect(maps.Keys(b.pages))
}

// endCopy is for when the copy has been written, or has failed.
func (b *balances) endCopy() { b.unwritten = nil }

// appendPage encodes a page as it was at beginCopy: its number, and then its balances.
func (b *balances) appendPage(data []byte, number uint32) []byte {
	b.mu.Lock()
	page, changes := *b.pages[number], b.unwritten[number]
	delete(b.unwritten, number)
	b.mu.Unlock()
	for _, change := range slices.Backward(changes) {
		page[change.account%pageAccounts] = change.balance
	}
	data = binary.BigEndian.AppendUint32(data, number)
	for _, balance := range &page {
		data = binary.BigEndian.AppendUint64(data, uint64(balance))
	}
	return data
}

// restorePage is the inverse of appendPage.
func (b *balances) restorePage(data []byte) {
	page := b.page(binary.BigEndian.Uint32(data))
	for i := range page {
		page[i] = int64(binary.BigEndian.Uint64(data[4+8*i:]))
	}
}
