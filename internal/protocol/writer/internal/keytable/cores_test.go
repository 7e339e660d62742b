package keytable

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/runtime/cores"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestPutsOnSeveralCoresKeepEveryRecordInOrder(t *testing.T) {
	m, count := NewMemoryIndex(1), uint64(0)
	m.UseCores(cores.Each)
	for _, size := range []int{pageRecords, 1, 5*pageRecords + 7, 0, pageRecords - 8, env.WorthCores, 9 * pageRecords} {
		records := make([]env.Record, size)
		for i := range records {
			count++
			records[i] = env.Record{Key: ledger.KeyOf(count), Position: count}
		}
		if err := m.Put(records, env.Cursor{}); err != nil {
			t.Fatal(err)
		}
	}
	position := uint64(0)
	for record := range m.All {
		position++
		if got, found, _ := m.Get(ledger.KeyOf(position)); !found || got != *record || got.Position != position {
			t.Fatalf("key %d has %v, and is listed as %v", position, got, record)
		}
	}
	if _, found, _ := m.Get(ledger.KeyOf(count + 1)); found || position != count {
		t.Errorf("%d of %d records are listed; a new key is found: %v", position, count, found)
	}
}

func TestPrefetchChangesNoAnswer(t *testing.T) {
	m, entries := NewMemoryIndex(1), make([]ledger.Entry, env.WorthCores+3)
	m.UseCores(cores.Each)
	for i := range entries {
		entries[i].Key = ledger.KeyOf(uint64(i))
	}
	for _, logged := range []int{0, len(entries) / parts, len(entries) - 1} {
		put := func() { _ = m.Put([]env.Record{{Key: entries[logged].Key}}, env.Cursor{}) }
		prefetch, setAside := func() { m.Prefetch(entries) }, func() { m.Forget(0) }
		for order, steps := range [][]func(){{put, prefetch}, {prefetch, put}, {put, setAside, prefetch}} {
			_ = m.Reset()
			for _, step := range steps {
				step()
			}
			for i := range entries {
				if _, found, _ := m.Get(entries[i].Key); found != (i == logged) {
					t.Fatalf("in order %d, key %d is logged, and key %d is found: %v", order, logged, i, found)
				}
			}
		}
	}
}
