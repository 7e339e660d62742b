package diskindex

import (
	"context"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// KeepsUndated tells the client of Options.KeepUndated.
func (x *Index) KeepsUndated() bool { return x.keepUndated }

// thin is Forget for an index that keeps undated keys. It writes the oldest whole table anew without its dated keys, and merges
// such tables only with each other.
func (x *Index) thin() {
	next := slices.IndexFunc(x.tables, func(t *table) bool { return !t.thinned })
	if next < 0 {
		next = len(x.tables)
	}
	x.mergeAmong(x.tables[:next], func(t *table) bool { return !x.isMerging(t) })
	if next == len(x.tables) || !x.mayForget(x.tables[next]) || x.failure != nil {
		return
	}
	t := x.tables[next]
	x.begin([]*table{t}, func(ctx context.Context) (*table, error) {
		l := layout{salt: t.salt, thinned: true}
		if err := merge([]source{t.undated(ctx)}, func([]byte, uint64) { l.records++ }); err != nil {
			return nil, err
		}
		return writeTable(x.folder, t.From, t.To, l, []source{t.undated(ctx)})
	})
}

// undated returns a source of the records whose keys have no date.
func (t *table) undated(ctx context.Context) source {
	all := t.all(ctx)
	return func() (slot []byte, hash uint64, err error) {
		for {
			if slot, hash, err = all(); slot == nil || rankOf((*ledger.Key)(slot[1:keyEnd])).form != dated {
				return slot, hash, err
			}
		}
	}
}
