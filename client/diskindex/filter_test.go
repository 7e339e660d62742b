package diskindex

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

func TestRisingKeysReadNothingOfOlderTables(t *testing.T) {
	for name, keyOf := range keyForms {
		x := open(t, t.TempDir())
		for block := range uint64(7) {
			putNew(t, x, keyOf, block*perBlock)
			x.beginSave()
			settle(x)
		}
		for n := range uint64(7 * perBlock) {
			if record, found, err := x.Get(keyOf(n)); !found || record.Position != n {
				t.Fatalf("%s key %d: found %v, %+v, %v", name, n, found, record, err)
			}
		}
		for _, table := range x.tables {
			table.filter.limit(0)
			must(t, table.reader.Close())
		}
		if _, _, err := x.Get(keyOf(7 * perBlock)); (err != nil) != (name == "random") {
			t.Errorf("with no table to be read, a new %s key gave %v", name, err)
		}
		must(t, x.Close())
	}
}

func TestAFilterIsRightWhetherOrNotItIsInMemory(t *testing.T) {
	dir := t.TempDir()
	x := open(t, dir)
	defer x.Close()
	grow(t, x, 40)
	x.beginSave()
	x.awaitSave()
	f := &x.tables[0].filter
	clear(f.pieces)
	if f.limit(filterPiece); f.size <= 2*filterPiece {
		t.Fatal("the filter is too small to show anything")
	}
	must(t, check(t, x))
	if f.atHand(0) == nil || f.atHand(filterPiece) != nil {
		t.Error("it did not keep just its first piece")
	}

	paths, err := filepath.Glob(filepath.Join(dir, "*.part"))
	must(t, err)
	data, err := os.ReadFile(paths[0])
	must(t, err)
	clear(data[len(data)-4*4096:][:filterBlock])
	must(t, os.WriteFile(paths[0], data, 0o600))
	if !isDamage(check(t, x)) {
		t.Error("damage to the filter went unnoticed")
	}
}

// The first release wrote no spans, and no filter for a large table.
func TestATableWithoutSpansOrFilterIsUsedAndWrittenAnew(t *testing.T) {
	dir := t.TempDir()
	x := open(t, dir)
	grow(t, x, 9)
	x.beginSave()
	x.awaitSave()
	table, l := x.tables[0], x.tables[0].layout
	l.spans = nil
	_, err := x.folder.Write(table.From, table.To, &l, func(d *logcache.Draft) error {
		slots, err := table.reader.Read(new([]byte), 0, l.slots*slotBytes)
		d.Append(slots)
		return err
	})
	must(t, err)
	x.folder.Remove(table.Part)
	must(t, x.Close())

	x = open(t, dir)
	defer x.Close()
	if must(t, check(t, x)); x.Cursor().Height != 9 || x.tables[0].spans != nil {
		t.Fatal("the old table was not opened")
	}
	grow(t, x, 1)
	x.beginSave()
	settle(x)
	if must(t, check(t, x)); x.tables[0].spans == nil || x.tables[0].filter.size == 0 {
		t.Error("the old table was not written anew")
	}
}
