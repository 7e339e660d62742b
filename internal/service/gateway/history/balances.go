package history

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

const pageAccounts = 4096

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

// copy saves the balances as of a position, and has the batch delete older copies. The pages are too many
// for one batch, but Pebble keeps writes in order, so a crash that spares the batch spares them too.
func (b *balances) copy(db *pebble.DB, batch *pebble.Batch, position uint64) error {
	data := make([]byte, 0, 8*pageAccounts)
	for number, page := range b.pages {
		data = data[:0]
		for _, balance := range page {
			data = binary.BigEndian.AppendUint64(data, uint64(balance))
		}
		if err := db.Set(binary.BigEndian.AppendUint32(key(balancesTable, position), number), data, pebble.NoSync); err != nil {
			return err
		}
	}
	return batch.DeleteRange(key(balancesTable, 0), key(balancesTable, position), nil)
}

// load reads the copy that was made at a position.
func (b *balances) load(db *pebble.DB, position uint64) error {
	pages, err := db.NewIter(&pebble.IterOptions{LowerBound: key(balancesTable, position), UpperBound: key(balancesTable, position+1)})
	if err != nil {
		return err
	}
	for pages.First(); pages.Valid(); pages.Next() {
		data := pages.Value()
		if len(data) != 8*pageAccounts {
			return errors.Join(errors.New("a page of balances has the wrong size"), pages.Close())
		}
		page := b.page(binary.BigEndian.Uint32(pages.Key()[9:]))
		for i := range page {
			page[i] = int64(binary.BigEndian.Uint64(data[8*i:]))
		}
	}
	return pages.Close()
}
