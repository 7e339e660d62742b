package ledger

import (
	"math/rand/v2"
	"testing"
)

func compareReaders(t *testing.T, data []byte) {
	if len(data) > 0 {
		data = append([]byte{byte(Transfer)}, data[1:]...)
	}
	var read [1]row
	var scanned row
	count, next := readRows(read[:], 7, data, 0, allFields)
	if n := scanned.scan(7, data); (n <= len(data)) != (count == 1) ||
		count == 1 && (n != next || scanned.From != read[0].From || scanned.To != read[0].To || scanned.Amount != read[0].Amount) {
		t.Fatalf("%x is read as %+v up to %d, and scanned as %+v up to %d", data, read, next, scanned, n)
	}
	if length := EntryLength(data); length != next {
		t.Fatalf("%x is measured as %d bytes, and read as %d", data, length, next)
	}
	value, next := moment(data, entryStart)
	if v, n := positive(data, entryStart); v != value || n != next {
		t.Fatalf("%x has the time %d up to %d, and the number %d up to %d", data, value, next, v, n)
	}
}

func TestEveryLayoutReadsWhatAScanDoes(t *testing.T) {
	random, quick := rand.New(rand.NewPCG(1, 1)), 0
	for bits := range 1 << layoutBytes {
		for try := range 200 {
			data := make([]byte, entryStart, layoutReach)
			for i := range layoutReach - entryStart {
				low := []byte{0, 1, 0x7f, byte(random.IntN(0x80))}[min(random.IntN(4+try/8), 3)]
				data = append(data, byte((bits|try<<layoutBytes)>>i<<7)|low)
			}
			if compareReaders(t, data); readLayouts(make([]row, 1), 0, data, 0, formOnly) > 0 {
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
