package ledger

import (
	"math/rand/v2"
	"testing"
)

func compareReaders(t *testing.T, data []byte) {
	from, to, amount, next := readMove(data)
	if f, o, a, n := scanMove(data); f != from || o != to || a != amount || n != next {
		t.Fatalf("%x is read as %v %v %v up to %d, and scanned as %v %v %v up to %d", data, from, to, amount, next, f, o, a, n)
	}
	value, next := moment(data, entryStart)
	if v, n := varint(data, entryStart); v != value || n != next {
		t.Fatalf("%x has the time %d up to %d, and the number %d up to %d", data, value, next, v, n)
	}
}

func TestEveryLayoutReadsWhatAScanDoes(t *testing.T) {
	random, quick := rand.New(rand.NewPCG(1, 1)), 0
	for bits := range 1 << layoutBytes {
		for try := range 200 {
			data := make([]byte, entryStart, entryStart+16)
			for i := range 16 {
				low := []byte{0, 1, 0x7f, byte(random.IntN(0x80))}[min(random.IntN(4+try/8), 3)]
				data = append(data, byte((bits|try<<layoutBytes)>>i<<7)|low)
			}
			if compareReaders(t, data); layoutOf(data) != nil {
				quick++
			}
			compareReaders(t, data[:random.IntN(len(data))])
		}
	}
	if quick < 100_000 {
		t.Errorf("only %d entries had a layout", quick)
	}
}

func FuzzLayouts(f *testing.F) {
	e := Entry{From: Account{Index: 1 << 21}, To: Account{59, 1<<28 - 1}, Amount: 127}
	f.Add(e.Append(e.Append(nil)))
	f.Fuzz(compareReaders)
}
