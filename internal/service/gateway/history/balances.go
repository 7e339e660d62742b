package history

import "encoding/binary"

const (
	pageAccounts = 4096
	encodedPage  = 4 + 8*pageAccounts
)

// balances are the running balances of the processor's accounts. A page exists once an event touches it.
type balances struct {
	founded uint32 // the accounts below this index were in genesis,
	opening int64  // each with this balance
	pages   map[uint32]*[pageAccounts]int64
}

// add changes an account's balance, and returns the new one.
func (b *balances) add(account uint32, amount int64) int64 {
	balance := &b.page(account / pageAccounts)[account%pageAccounts]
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

// encode returns a copy of the balances: each page's number, and then its balances.
func (b *balances) encode() []byte {
	data := make([]byte, 0, len(b.pages)*encodedPage)
	for number, page := range b.pages {
		data = binary.BigEndian.AppendUint32(data, number)
		for _, balance := range page {
			data = binary.BigEndian.AppendUint64(data, uint64(balance))
		}
	}
	return data
}

// restore replaces the balances with a copy. An empty one stands for genesis.
func (b *balances) restore(data []byte) {
	b.pages = nil
	for ; len(data) >= encodedPage; data = data[encodedPage:] {
		page := b.page(binary.BigEndian.Uint32(data))
		for i := range page {
			page[i] = int64(binary.BigEndian.Uint64(data[4+8*i:]))
		}
	}
}
