package messages

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Some faults come of a transaction's headers, or of what is not logged yet. Such a transaction may be sent again unchanged, so its
// rejection cannot bar it for good, as those of rejections.go do. But a copy that was sent earlier, and waits at another gateway, must not take
// effect after the RJCT. So the rejection first claims the next of its identifier's fences. A sound copy needs the first fence to be free that was
// not logged when that copy arrived.

// needsFence reports whether another copy may have been found sound.
func (x *exchange) needsFence(i int) bool {
	t := &x.transactions[i]
	return t.Circumstantial || t.Fault.Code == iso20022.NoOriginal
}

// fence returns the keys of a fence, with the present one first.
func (n *naming) fence(t *iso20022.Transaction, number uint64) []ledger.Key {
	return n.spellings(iso20022.KeyLike(t.Entry.Key, canon.Sum("message-fence", t.Entry.Key[:], binary.BigEndian.AppendUint64(nil, number))))
}

// findFences gives each of some transactions the fence that it is to claim if it has a fault, and that stops it otherwise.
func (x *exchange) findFences(ctx context.Context, n *naming, indexes []int, named []names) error {
	searching := make([]int, len(indexes))
	for k := range searching {
		searching[k] = k
	}
	for number := uint64(0); len(searching) > 0; number++ {
		var wanted []ledger.Key
		for _, k := range searching {
			named[k].fence = n.fence(&x.transactions[indexes[k]], number)
			wanted = append(wanted, named[k].fence...)
		}
		known, err := x.Client.Known(ctx, wanted...)
		if err != nil {
			return err
		}
		searching = slices.DeleteFunc(searching, func(k int) bool {
			return !slices.ContainsFunc(named[k].fence, func(key ledger.Key) bool {
				at := known[key].Position
				return at != 0 && (at <= x.arrived || x.transactions[indexes[k]].Fault != nil)
			})
		})
	}
	return nil
}
