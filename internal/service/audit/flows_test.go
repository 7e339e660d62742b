package audit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestFlowsGiveAnAuditsNetPositionsForAnyPeriod(t *testing.T) {
	l, dir, random := newStretched(t, ledger.LatestProtocol, 1, false), t.TempDir(), rand.New(rand.NewPCG(1, 1))
	traffic := l.Traffic(2)
	for range 2 * l.State.Books().Position {
		traffic.Key()
	}
	for len(l.Blocks) < 2*wholeEvery+5 { // only one pair's sum changes, so the others come from whole records
		l.Seal(traffic.Writer(0).Bundle(ledger.Entry{Key: traffic.Key(), From: ledger.Account{Index: random.Uint32N(50)}, To: ledger.Account{Processor: ledger.Authority}, Amount: 1}))
	}
	o, end := options(l.Sealer), l.State.Books().Position
	o.Files.Flows, o.State = filepath.Join(dir, "flows"), filepath.Join(dir, "state")
	for _, until := range []*uint64{new(end / 3), new(end/3 + 1), new(end / 2), nil} {
		o.Until = until
		run(t, o)
	}
	stretch := options(l.Sealer)
	stretch.Files.Flows, stretch.From = filepath.Join(dir, "stretch"), l.bounds[1]
	began := time.Unix(0, l.Blocks[run(t, stretch).From.Height].Header.Time)

	someTime := func() time.Time {
		if random.IntN(6) == 0 {
			return time.Time{}
		}
		return time.Unix(0, l.Blocks[random.IntN(len(l.Blocks))].Header.Time+random.Int64N(3)-1)
	}
	paying := 0
	for range 40 {
		whole := options(l.Sealer)
		whole.Net = &Range{Since: someTime(), Before: someTime()}
		want := run(t, whole).Net
		paying += min(len(want.Pairs), 1)
		for _, path := range []string{o.Files.Flows, stretch.Files.Flows} {
			got, err := ReadFlows(path, whole.Net.Since, whole.Net.Before)
			if path == stretch.Files.Flows && whole.Net.Since.Before(began) {
				if !errors.Is(err, ErrBeforeFlows) {
					t.Fatalf("%+v begins before the stretch, and gave %v", whole.Net, err)
				}
			} else if err != nil || !reflect.DeepEqual(&got.Settlement, want) {
				t.Fatalf("%s has\n%+v, and not\n%+v: %v", path, got, want, err)
			}
		}
	}
	if paying < 10 {
		t.Errorf("only %d periods had payments", paying)
	}

	text := read(t, o.Files.Flows)
	lines := strings.SplitAfter(text, "\n")
	for _, lost := range []int{wholeEvery, wholeEvery + 1, wholeEvery + 3} {
		write(t, o.Files.Flows, strings.Replace(text, lines[lost], "", 1))
		if got, err := ReadFlows(o.Files.Flows, time.Time{}, time.Unix(0, l.Blocks[wholeEvery+3].Header.Time)); err == nil {
			t.Errorf("without the line of block %d: %+v", lost, got)
		}
	}
	write(t, o.Files.Flows, text[:len(text)-9])
	if got, err := ReadFlows(o.Files.Flows, time.Time{}, time.Time{}); err != nil || got.Position != end-1 {
		t.Errorf("with an unfinished line: %+v, %v", got, err)
	}
	for changed, want := range map[string]string{text[:len(text)-13] + "////" + text[len(text)-9:]: "damaged", text[1:]: "does not begin", flowsHeading: "no block"} {
		write(t, o.Files.Flows, changed)
		if _, err := ReadFlows(o.Files.Flows, time.Time{}, time.Time{}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// BenchmarkReadFlows has 60 processors that all pay one another in every block. The largest file has 2.8 GB.
func BenchmarkReadFlows(b *testing.B) {
	path := filepath.Join(b.TempDir(), "flows")
	exports, err := openExports(Files{Flows: path}, "", extents{})
	if err != nil {
		b.Fatal(err)
	}
	defer exports.close()
	a, block := auditor{founding: new(ledger.Roster), exports: exports}, new(tally)
	for i := range ledger.ProcessorID(60 * 59) {
		block.paid.of(i/59, (i/59+1+i%59)%60).Add(1)
	}
	for _, blocks := range []int64{300, 3000, 30_000} {
		for block.header.Time < blocks {
			block.header = proof.Header{Height: block.header.Height + 1, Position: block.header.Height + 1, Time: block.header.Time + 1}
			a.writeFlows(block, block.header.Position-1)
		}
		if err := exports.sync(); err != nil {
			b.Fatal(err)
		}
		b.Run(fmt.Sprint(blocks), func(b *testing.B) {
			for b.Loop() {
				since, length := 1+rand.Int64N(blocks/2), 1+rand.Int64N(blocks/2)
				if got, err := ReadFlows(path, time.Unix(0, since), time.Unix(0, since+length)); err != nil || got.Pairs[0].Sent != ledger.MoneyOf(length) {
					b.Fatal(got, err)
				}
			}
		})
	}
}
