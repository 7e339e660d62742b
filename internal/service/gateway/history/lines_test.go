package history

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"testing"
)

// One history has all of the log, and the other starts in its middle. Both have merged runs, and a tail.
func TestLinesAreThoseOfTheAccountsOwnStatements(t *testing.T) {
	f := newFixture(40, 1)
	for range 60 {
		f.seal(40, 200)
	}
	options, blocks := f.options(0), f.sealer.Blocks
	options.Pace.Records = 700
	whole, err := Open(t.TempDir(), options)
	must(t, err)
	defer whole.Close()
	f.feed(t, whole)
	late, err := Open(t.TempDir(), options)
	must(t, err)
	defer late.Close()
	news := newsOf(blocks[10])
	news.Start = &newsOf(blocks[9]).Cursor
	must(t, late.Append(news))
	f.feed(t, late)

	var all []AccountLine
	anchors := make([]Anchor, 40)
	for account := range uint32(40) {
		own, err := whole.Statement(account, 0, math.MaxInt)
		must(t, err)
		for _, line := range own.Lines {
			if all = append(all, AccountLine{line, account}); line.Position <= blocks[50].Header.Position {
				anchors[account] = Anchor{blocks[50].Header.Position, line.Balance}
			}
		}
	}
	inOrder := func(a, b AccountLine) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Account, b.Account))
	}
	slices.SortFunc(all, inOrder)
	for i := range 40 {
		s := []*Store{whole, late}[i%2]
		of := Selection{First: f.random.Uint32N(3), Last: 9 + f.random.Uint32N(50), Limit: 1 + f.random.IntN(300), Below: int64(i / 2 % 2 * 700)}
		of.After = s.Floor() + f.random.Uint64N(s.Position()/2)
		of.Until = of.After + 1000 + f.random.Uint64N(s.Position())
		of.Anchors = func(accounts []uint32) (given []Anchor, _ error) {
			for _, account := range accounts {
				given = append(given, anchors[account])
			}
			return given, nil
		}
		want := slices.DeleteFunc(slices.Clone(all), func(l AccountLine) bool {
			return l.Account < of.First || l.Account > of.Last || l.Position <= of.After || l.Position > of.Until ||
				of.Below > 0 && (l.Balance >= 700 || l.Balance-l.Change < 700)
		})
		var got []AccountLine
		for of.After < min(of.Until, s.Position()) {
			page, through, err := s.Lines(of)
			if must(t, err); len(page) > of.Limit+1 {
				t.Fatalf("a page has %d lines, with a limit of %d", len(page), of.Limit)
			}
			got, of.After = append(got, page...), through
		}
		if slices.SortFunc(got, inOrder); len(got) == 0 || !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v has %d lines, which differ from the %d of the statements", of, len(got), len(want))
		}
	}
}

// BenchmarkLines reads pages of 10,000 lines from the files, without a reading to go on from.
func BenchmarkLines(b *testing.B) {
	f := newFixture(agedAccounts, 1)
	s := f.open(b, b.TempDir())
	defer s.Close()
	for range 4_000_000 / agedBlock {
		f.payIn(b, s)
	}
	for b.Loop() {
		if lines, _, err := s.Lines(Selection{Last: agedAccounts, After: f.random.Uint64N(1_000_000), Until: math.MaxUint64, Limit: 10_000}); len(lines) != 10_000 {
			b.Fatal(len(lines), err)
		}
	}
}
