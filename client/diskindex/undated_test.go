package diskindex

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
)

func TestAnIndexThatKeepsUndatedKeysForgetsOnlyTheOthers(t *testing.T) {
	const horizon, blocks = 20 * time.Second, 200
	dir, began := t.TempDir(), time.Now().Add(-blocks*time.Second)
	options := Options{Network: canon.Hash{1}, Horizon: horizon, KeepUndated: true, Pace: Pace{Records: 1}}
	x, err := Open(dir, options)
	must(t, err)
	reopen := func(keepUndated bool) {
		must(t, x.Close())
		options.KeepUndated = keepUndated
		x, err = Open(dir, options)
		must(t, err)
	}
	for n := range uint64(blocks) {
		at := writer.Cursor{Time: began.Add(time.Duration(n) * time.Second).UnixNano()}
		at.Height = n + 1
		var records []writer.Record
		for _, keyOf := range keyForms {
			records = append(records, writer.Record{Key: keyOf(n)})
		}
		must(t, x.Put(records, at))
		x.Forget(writer.Retention(horizon))
		if settle(x); n%50 == 49 {
			reopen(true)
		}
		for old := range at.Height {
			for name, keyOf := range keyForms {
				if _, found, err := x.Get(keyOf(old)); found != (name != "dated" || old >= x.Floor().Height) || err != nil {
					t.Fatalf("with the floor at %d, the %s key of height %d: found %v, %v", x.Floor().Height, name, old+1, found, err)
				}
			}
		}
	}
	if floor := x.Floor().Height; floor > blocks-30 || floor < blocks-47 || len(x.tables) > 16 {
		t.Errorf("the floor is at height %d, and there are %d tables", floor, len(x.tables))
	}

	reopen(false)
	floor := x.Floor()
	if x.Forget(100 * time.Second); x.Floor() != floor {
		t.Errorf("the floor went from height %d to %d", floor.Height, x.Floor().Height)
	}
	x.Forget(writer.Retention(horizon))
	if reopen(true); x.Cursor().Height != 0 {
		t.Error("an index that has forgotten undated keys passes for one that keeps them")
	}
	must(t, x.Close())
}
