package audit

import (
	"context"
	"errors"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestEveryPositionIsDescribedExactly(t *testing.T) {
	s := history(testnet.Shape{Accounts: 5}, 6)
	hashes, previousRaw := map[canon.Hash]bool{}, ""
	for until := range s.State.Books().Position + 1 {
		o, seen := options(s), uint64(0)
		o.Until, o.Files, o.Entry = &until, filesIn(t.TempDir()), func(*ledger.Logged) { seen++ }
		report := run(t, o)
		if report.Position != until || seen != until || hashes[report.LogHash] {
			t.Fatalf("until %d: saw %d entries, and reported %+v", until, seen, report)
		}
		checkExports(t, s, o.Files, report)
		raw := read(t, o.Files.Raw)
		if !strings.HasPrefix(raw, previousRaw) {
			t.Fatalf("the raw log until %d does not extend the one before", until)
		}
		hashes[report.LogHash], previousRaw = true, raw
	}
}

func TestCopiesWithOtherSealsAndLengthsExportTheSameBytes(t *testing.T) {
	s := history(testnet.Shape{BLS: true}, 10)
	one, other := options(s), options(s)
	s.Seal()
	other.Sources = []Source{memory{"other", resealed(s)}}
	one.Files, other.Files = filesIn(t.TempDir()), filesIn(t.TempDir())
	if a, b := run(t, one), run(t, other); a.Totals != b.Totals || a.Height == b.Height {
		t.Errorf("one reports %+v, and the other %+v", a, b)
	}
	if read(t, one.Files.Raw) != read(t, other.Files.Raw) || read(t, SealsOf(one.Files.Raw)) == read(t, SealsOf(other.Files.Raw)) {
		t.Error("the raw logs differ, or the seals do not")
	}
}

func TestUntilBeyondTheLogFails(t *testing.T) {
	s := history(testnet.Shape{}, 3)
	o, until := options(s), s.State.Books().Position+5
	o.Until = &until
	if f := fault(t, o); f.Position != until-4 {
		t.Error(f)
	}
}

func TestGenesisNeedsProofsOfPossession(t *testing.T) {
	s := history(testnet.Shape{Edit: func(g *ledger.Genesis) { g.Validators[3].Possession = g.Validators[2].Possession }}, 1)
	if _, err := Run(t.Context(), options(s)); err == nil || !strings.Contains(err.Error(), "possession") {
		t.Errorf("got %v", err)
	}
}

func TestRepeatedKey(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	w, other := s.Writer(0), s.Writer(1)
	s.Seal(w.Bundle(testnet.Transfer(0, "0:1", "0:2", 5), testnet.Transfer(7, "0:1", "0:2", math.MaxInt64)))
	s.Seal(other.Bundle(testnet.Transfer(7, "1:1", "0:2", 5)))
	w = s.Writer(0)
	state := t.TempDir()
	o := options(s)
	o.State = state
	run(t, o) // another processor's key, and the keyless generation entries, are no repeats

	s.Seal(w.Bundle(testnet.Transfer(8, "0:1", "0:2", 5), ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(7)}))
	s.Seal(w.Bundle(testnet.Transfer(0, "0:1", "0:2", 5)))
	s.Seal(other.Bundle(testnet.Transfer(9, "1:1", "0:2", 1)), w.Bundle(testnet.Transfer(7, "0:1", "1:2", 3)))
	want := []Repeats{{0, 3, []Repeat{{ledger.KeyOf(7), 8, 4}, {ledger.KeyOf(0), 9, 3}, {ledger.KeyOf(7), 11, 4}}}}
	for _, state := range []string{"", state, state} {
		o = options(s)
		o.State, o.Files.Balances = state, filepath.Join(t.TempDir(), "balances.csv")
		report, err := Run(t.Context(), o)
		if !errors.Is(err, ErrRepeatedKeys) || !strings.Contains(err.Error(), "processor 0 used key 7 at position 4, and again at 8") {
			t.Fatal(err)
		}
		balances, _ := os.ReadFile(o.Files.Balances)
		if !reflect.DeepEqual(report.Repeats, want) || report.Position != 11 || !strings.Contains(string(balances), "\n1:2,1003\n") {
			t.Errorf("the report is %+v, with %d bytes of balances", report, len(balances))
		}
	}
	o = options(s)
	o.Net = &Range{From: 10}
	if report, _ := Run(t.Context(), o); len(report.Net.Pairs) != 1 || report.Net.Pairs[0].Net.String() != "2" {
		t.Errorf("the net positions are %+v", report.Net)
	}

	s.Seal().Seal.Signature[0]++ // neither must hide the other
	report, err := Run(t.Context(), options(s))
	if f := new(Fault); report != nil || !errors.As(err, &f) || f.Position != 12 || !errors.Is(err, ErrRepeatedKeys) {
		t.Errorf("with a bad seal as well: %v", err)
	}
}

func TestOneProcessorsRepeatsAreBoundedAndHideNoOthers(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	flooder, other := s.Writer(0), s.Writer(1)
	s.Seal(flooder.Bundle(slices.Repeat([]ledger.Entry{testnet.Transfer(1, "0:1", "0:2", 1)}, 500)...))
	s.Seal(other.Bundle(testnet.Transfer(1, "1:1", "1:2", 1), testnet.Transfer(1, "1:1", "1:2", 1)))
	report, _ := Run(t.Context(), options(s))
	if r := report.Repeats; len(r) != 2 || r[0].Count != 499 || len(r[0].Listed) != maxListed || r[1].Count != 1 {
		t.Errorf("got %v", r)
	}
}

func TestOutstandingMoneyBeyond64Bits(t *testing.T) {
	s := testnet.New(testnet.Shape{Accounts: 10, OpeningBalance: math.MaxInt64 - 9}).Sealer()
	authority := testnet.Account("65535:0")
	s.Seal(s.Writer(ledger.Authority).Bundle(
		ledger.Entry{Kind: ledger.Issue, Key: ledger.KeyOf(1), From: authority, To: authority, Amount: math.MaxInt64},
		ledger.Entry{Kind: ledger.Redeem, Key: ledger.KeyOf(2), From: authority, To: authority, Amount: 100},
		ledger.Entry{Kind: ledger.Issue, Key: ledger.KeyOf(3), From: authority, To: testnet.Account("0:0"), Amount: 10},
	))
	want := big.NewInt(math.MaxInt64)
	want.Sub(want.Mul(want, big.NewInt(21)), big.NewInt(20*9+100))
	if got := run(t, options(s)).Outstanding.String(); got != want.String() {
		t.Errorf("%s is outstanding, want %s", got, want)
	}
}

// No log can give wrong balances while execution is right, so this test spoils the state itself.
func TestBalancesThatDoNotAddUp(t *testing.T) {
	a, err := open(options(history(testnet.Shape{}, 0)))
	if err != nil {
		t.Fatal(err)
	}
	defer a.close()
	balances := a.state.AllBalances()
	if balances[1][0] += 1001; a.settle() == nil {
		t.Error("money from nowhere went unnoticed")
	}
	if balances[1][1] -= 1001; a.settle() == nil {
		t.Error("a negative balance went unnoticed")
	}
	if a.checkDebits([]debit{{testnet.Account("0:1"), 1}}) == nil {
		t.Error("a payer's negative balance went unnoticed after its block")
	}
}

func TestResumingChangesNothing(t *testing.T) {
	s := history(testnet.Shape{Accounts: 40_000, EpochRounds: 4}, 24) // checkpoints take several blocks
	whole := options(s)
	whole.Files, whole.Net, whole.State = filesIn(t.TempDir()), &Range{From: 20}, t.TempDir()
	want := run(t, whole)
	if s.State.Head().Header.Checkpoint.Height == 0 {
		t.Fatal("the history has no checkpoint")
	}

	o := whole
	o.Files, o.State = filesIn(t.TempDir()), filepath.Join(t.TempDir(), "new")
	o.Files.Balances = ""
	next := uint64(1)
	for _, b := range s.Blocks[1:] { // the first has no position
		until := max(next-1, b.Header.Position-2) // the run goes on to write more than it saves, as in a crash
		o.Until = &until
		if r := run(t, o); r.Position != until || r.ResumedAt > until || b.Header.Height > 4 && r.ResumedAt == 0 {
			t.Fatalf("until %d: %+v", until, r)
		}
		next = until + 1
	}
	o.Until, o.Files.Balances = nil, filepath.Join(t.TempDir(), "balances")
	got := run(t, o)
	if got.ResumedAt = 0; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for _, paths := range [][2]string{{o.Files.History, whole.Files.History}, {o.Files.Balances, whole.Files.Balances}, {o.Files.Raw, whole.Files.Raw}} {
		if read(t, paths[0]) != read(t, paths[1]) {
			t.Errorf("%s differs", filepath.Base(paths[0]))
		}
	}
}

func TestResumingRefusesWhatItCannotContinue(t *testing.T) {
	s, early := history(testnet.Shape{}, 3), uint64(2)
	for name, spoil := range map[string]func(*Options){
		"another network": func(o *Options) { o.Genesis = testnet.New(testnet.Shape{Seed: 9}).Genesis },
		"a new export":    func(o *Options) { o.Files.Raw = o.Files.History + ".raw" },
		"a new range":     func(o *Options) { o.Net = &Range{} },
		"an early until":  func(o *Options) { o.Until = &early },
		"a short export":  func(o *Options) { write(t, o.Files.History, "") },
		"damage": func(o *Options) {
			data := []byte(read(t, filepath.Join(o.State, "progress")))
			data[len(data)-40]++
			write(t, filepath.Join(o.State, "progress"), string(data))
		},
	} {
		o := options(s)
		o.State, o.Files.History = t.TempDir(), filepath.Join(t.TempDir(), "history")
		run(t, o)
		spoil(&o)
		if _, err := Run(t.Context(), o); err == nil || errors.As(err, new(*Fault)) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnInterruptedAuditSavesItsWork(t *testing.T) {
	s := history(testnet.Shape{}, 20)
	ctx, cancel := context.WithCancel(t.Context())
	o := options(s)
	o.State, o.Files = t.TempDir(), filesIn(t.TempDir())
	o.Progress = func(p Progress) {
		if p.Height == 9 {
			cancel()
		}
	}
	if _, err := Run(ctx, o); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	report := run(t, o)
	if checkExports(t, s, o.Files, report); report.ResumedAt != s.Blocks[8].Header.Position {
		t.Errorf("resumed at %d", report.ResumedAt)
	}
}

func TestAFullDiskIsAnError(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	for _, files := range []Files{{History: "/dev/full"}, {Balances: "/dev/full"}} {
		o := options(history(testnet.Shape{}, 3))
		o.Files = files
		if _, err := Run(t.Context(), o); err == nil {
			t.Errorf("%+v: no error", files)
		}
	}
}

func TestNetPositions(t *testing.T) {
	s := testnet.New(testnet.Shape{Processors: 3}).Sealer()
	w := []*testnet.Writer{s.Writer(0), s.Writer(1), s.Writer(2)} // positions 1 to 3
	s.Seal(w[0].Bundle(testnet.Transfer(1, "0:1", "1:1", 100), testnet.Transfer(2, "0:1", "0:2", 7), testnet.Transfer(3, "0:1", "2:1", 5000)))
	cut := time.Unix(0, s.Seal(w[1].Bundle(testnet.Transfer(1, "1:1", "0:1", 130), testnet.Transfer(2, "1:1", "2:1", 20))).Header.Time)
	s.Seal(w[2].Bundle(testnet.Transfer(1, "2:1", "1:1", 20)))
	m := func(n uint64) ledger.Money { return ledger.MoneyOf(int64(n)) }
	for _, c := range []struct {
		Range
		first, last uint64
		closed      bool
		pairs       []Pair
	}{
		{Range{}, 1, 9, false, []Pair{{1, 0, m(130), m(100), m(30)}, {1, 2, m(20), m(20), m(0)}}},
		{Range{From: 5, To: 7}, 5, 7, true, []Pair{{1, 0, m(130), m(0), m(130)}}},
		{Range{Before: cut}, 1, 6, true, []Pair{{0, 1, m(100), m(0), m(100)}}},
		{Range{Since: cut, To: 8}, 7, 8, true, []Pair{{1, 0, m(130), m(0), m(130)}, {1, 2, m(20), m(0), m(20)}}},
		{Range{From: 10, To: 11}, 0, 0, false, nil},
	} {
		o := options(s)
		o.Net = &c.Range
		got := run(t, o).Net
		var sum ledger.Money
		for _, p := range got.Processors {
			sum = sum.Plus(p.Net)
		}
		if got.First != c.first || got.Last != c.last || got.Closed != c.closed || !slices.Equal(got.Pairs, c.pairs) || sum != (ledger.Money{}) {
			t.Errorf("%+v: got %+v", c.Range, got)
		}
		if c.From == 5 && got.Processors[1].Net.String() != "-130" {
			t.Errorf("processor 1 has %+v", got.Processors[1])
		}
	}
}

func TestTheAuditFollowsAmendments(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	traffic, amendments := s.Traffic(1), testnet.Handovers(s.Network.Roster, s.Network.NewKeys(s.Network.Roster, 100))
	s.Enact(traffic.Writer(0), amendments...)
	last := s.Seal(traffic.Mixed(2, 5)...)
	if got := run(t, options(s)); got.Position != last.Header.Position || len(s.State.Roster().Amendments) != len(amendments) {
		t.Fatalf("got %+v", got)
	}
	last.Seal = *s.Network.Certify(proof.FleetOf(s.Network.Roster), last.Seal.Statement, 8)
	if f := fault(t, options(s)); f.Height != last.Header.Height {
		t.Errorf("a seal under the old keys: %v", f)
	}
}
