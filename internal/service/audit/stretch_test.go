package audit

import (
	"context"
	"errors"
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

// stretched is a log with holds, a change of every vote key, a new processor and, under protocol 3, a switch.
type stretched struct {
	*testing.T
	*testnet.Sealer
	bounds []string // genesis, each checkpoint, and the end
}

func newStretched(t *testing.T, protocol ledger.Protocol, seed uint64, repeats bool) *stretched {
	s := testnet.New(testnet.Shape{Protocol: protocol, EpochRounds: 6, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 2 }}).Sealer()
	var traffic *testnet.Traffic
	pay := func() {
		traffic = s.Traffic(seed)
		for range s.State.Books().Position { // a new Traffic begins with the same keys
			traffic.Key()
		}
		for i := range 14 {
			if s.Seal(traffic.Payments(3, 12)...); repeats && i%6 == 0 {
				s.Seal(traffic.Writer(0).Bundle(testnet.Transfer(1<<40, "0:1", "0:2", 1)))
			}
		}
	}
	pay()
	newcomer, _ := s.Network.Party("newcomer")
	a := &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}}}
	rekeying := testnet.Handovers(s.Network.Roster, s.Network.NewVoteKeys(s.Network.Roster, 100))
	a.Validators = rekeying[0].Validators
	if s.State.Roster().Protocol == ledger.Protocol3 {
		s.Switch(ledger.Protocol4)
	}
	pay()
	pay()
	for _, a := range []*ledger.Amendment{{Processors: []ledger.Party{newcomer}}, a} {
		s.Seal(traffic.Writer(ledger.Authority).Bundle(s.Network.Approve(s.State.Books().Pending, traffic.Key(), a)))
	}
	for range 4 {
		s.EndEpoch()
	}
	s.Enact(traffic.Writer(ledger.Authority), rekeying[1:]...)
	s.Seal(traffic.Writer(0).Bundle(testnet.Transfer(1<<41, "0:1", "0:2", 1), testnet.Transfer(1<<42, "0:1", "0:2", 1)))
	l := &stretched{T: t, Sealer: s}
	o := l.options()
	o.Checkpoints = t.TempDir()
	l.audit(o)
	saved, _ := filepath.Glob(filepath.Join(o.Checkpoints, "*"))
	if r := s.State.Roster(); len(saved) < 5 || r.Protocol != max(protocol, ledger.Protocol4) || !r.Suspended(1) || len(r.Processors) != 3 {
		t.Fatalf("the log has %d checkpoints and %d amendments, and went from protocol %d to %d", len(saved), len(r.Amendments), protocol, r.Protocol)
	}
	l.bounds = slices.Concat([]string{""}, saved, []string{""})
	return l
}

func (l *stretched) options() Options {
	o := options(l.Sealer)
	o.Key, o.Files.Balances = l.Network.Auditor, filepath.Join(l.TempDir(), "balances")
	o.Trust = proof.TrustHeader(&l.State.Head().Header, l.State.Roster(), time.Now())
	o.Trust.AsOf = time.Now()
	return o
}

func (l *stretched) audit(o Options) *Report {
	l.Helper()
	report, err := Run(l.Context(), o)
	if report == nil {
		l.Fatal(err)
	}
	return report
}

// between returns the options for the stretch between two bounds. The last bound is also -1.
func (l *stretched) between(from, to int) Options {
	o := l.options()
	o.From, o.To, o.Files.Result = l.bounds[from], l.bounds[(to+len(l.bounds))%len(l.bounds)], filepath.Join(l.TempDir(), "result")
	return o
}

func (l *stretched) result(o Options) string {
	l.Helper()
	l.audit(o)
	return o.Files.Result
}

func (l *stretched) mustJoin(until *uint64, results ...string) *Report {
	l.Helper()
	whole, o := l.options(), l.options()
	whole.Until = until
	want := l.audit(whole)
	want.Sources = results
	got, err := Join(l.Context(), o, results)
	if !reflect.DeepEqual(got, want) || (err != nil) != (want.Repeats != nil) || read(l, o.Files.Balances) != read(l, whole.Files.Balances) {
		l.Fatalf("the join gave %+v and %v, want %+v", got, err, want)
	}
	return got
}

func (l *stretched) mustNotJoin(why string, want error, results ...string) {
	l.Helper()
	if report, err := Join(l.Context(), l.options(), results); report != nil || !errors.Is(err, want) {
		l.Errorf("%s: the join gave %v, want %v", why, err, want)
	}
}

func TestStretchesJoinIntoTheWholeAudit(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		for _, repeats := range []bool{false, true} {
			l := newStretched(t, protocol, 1, repeats)
			whole := l.options()
			whole.Files = filesIn(t.TempDir())
			l.audit(whole)
			file, err := OpenFile(whole.Files.Raw)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			var results []string
			history := "position,key,from,to,amount,outcome\n"
			for i := range len(l.bounds) - 1 {
				o := l.between(i, i+1)
				o.Sources, o.Files.History = []Source{file}, filepath.Join(t.TempDir(), "history")
				results = slices.Insert(results, 0, l.result(o))
				_, rows, _ := strings.Cut(read(t, o.Files.History), "\n")
				history += rows
			}
			if r := l.mustJoin(nil, results...); (r.Repeats != nil) != repeats || history != read(t, whole.Files.History) {
				t.Errorf("the repeats are %v, or the histories differ", r.Repeats)
			}
			inside := l.between(1, -1)
			inside.Until = new(l.State.Books().Position - 1)
			first, second := l.result(l.between(0, 3)), l.result(inside)
			l.mustJoin(inside.Until, first, second)
			l.mustJoin(nil, append(results, first, second, first)...)
		}
	})
}

func TestAStretchResumes(t *testing.T) {
	l := newStretched(t, ledger.LatestProtocol, 1, true)
	o := l.between(1, 4)
	o.State = t.TempDir()
	for runs := 0; ; runs++ {
		ctx, cancel := context.WithCancel(t.Context())
		if o.Progress = func(p Progress) {
			if p.Height%7 == 0 {
				cancel()
			}
		}; runs == 0 {
			cancel()
		}
		report, err := Run(ctx, o)
		if cancel(); report != nil && runs > 2 {
			break
		} else if !errors.Is(err, context.Canceled) {
			t.Fatal(runs, err)
		}
		l.mustNotJoin("unfinished", ErrBadResult, o.Files.Result)
	}
	l.mustJoin(nil, l.result(l.between(0, 1)), l.result(o), l.result(l.between(4, -1)))
}

func TestAJoinFindsGapsAndOtherLogs(t *testing.T) {
	l, fork := newStretched(t, ledger.LatestProtocol, 1, false), newStretched(t, ledger.LatestProtocol, 2, false)
	first, rest := l.result(l.between(0, 1)), l.result(l.between(1, -1))
	l.mustNotJoin("no start", ErrGap, rest)
	l.mustNotJoin("no middle", ErrGap, first, l.result(l.between(2, -1)))
	checkpoint, err := readCheckpoint(l.bounds[1])
	if err != nil {
		t.Fatal(err)
	}
	short := l.between(0, -1)
	short.Until = new(checkpoint.Position - 1)
	l.mustNotJoin("one position short", ErrGap, l.result(short), rest)
	l.mustNotJoin("another log's start", ErrDisagree, fork.result(fork.between(0, 1)), rest)
	l.mustNotJoin("another log's overlap", ErrDisagree, first, rest, fork.result(fork.between(2, 3)))
	l.mustNotJoin("only a former roster's", proof.ErrUnconfirmed, first)
}

// doctored returns a changed copy of a result, signed by the same key.
func (l *stretched) doctored(path string, change func(tallies []*tally, balances [][]int64)) string {
	network := l.Network.Roster.Network
	r, err := openResult(path, network, l.Network.Auditor.Public())
	var tallies []*tally
	for ; err == nil && r.next != nil; err = r.advance() {
		tallies = append(tallies, r.next)
	}
	if err != nil {
		l.Fatal(err)
	}
	c, concluded := r.conclusion()
	balances, err := r.balances(&c)
	path = filepath.Join(l.TempDir(), "doctored")
	out, opened := openExports(Files{Result: path}, "", extents{})
	if err := errors.Join(concluded, err, opened, r.Close()); err != nil {
		l.Fatal(err)
	}
	change(tallies, balances)
	for _, t := range tallies {
		out.result.writeRecord(canon.Encode(t))
	}
	c.Balances = hashBalances(balances)
	if err := errors.Join(c.write(out.result, balances, network, l.Network.Auditor), out.close()); err != nil {
		l.Fatal(err)
	}
	return path
}

func TestAJoinFindsADoctoredResult(t *testing.T) {
	l := newStretched(t, ledger.LatestProtocol, 1, false)
	first, rest := l.result(l.between(0, 1)), l.result(l.between(1, -1))
	good, bad := read(t, first), filepath.Join(t.TempDir(), "bad")
	for at := len(resultHeading); at < len(good); at += len(good) / 50 {
		write(t, bad, good[:at]+string([]byte{good[at] ^ 1})+good[at+1:])
		l.mustNotJoin("a bit", ErrBadResult, bad, rest)
		write(t, bad, good[:at])
		l.mustNotJoin("a cut", ErrBadResult, bad, rest)
	}
	o := l.between(0, 1)
	_, o.Key = l.Network.Party("another auditor")
	l.mustNotJoin("another key", ErrBadResult, l.result(o), rest)

	l.mustJoin(nil, first, l.doctored(rest, func([]*tally, [][]int64) {}))
	richest := func(book []int64) *int64 { return &book[slices.Index(book, slices.Max(book))] }
	poorest := func(book []int64) *int64 { return &book[slices.Index(book, slices.Min(book))] }
	for name, c := range map[string]struct {
		change  func([]*tally, [][]int64)
		want    error
		overlap []string
	}{
		"a header":            {func(t []*tally, _ [][]int64) { t[3].header.Time++ }, ErrDisagree, nil},
		"the starting state":  {func(t []*tally, _ [][]int64) { t[0].header.Checkpoint.Root[0]++ }, ErrDisagree, nil},
		"money issued":        {func(t []*tally, _ [][]int64) { t[3].sums.Issued.Add(1) }, ErrBadResult, nil},
		"many more transfers": {func(t []*tally, _ [][]int64) { t[3].sums.Transfers += 99 }, ErrBadResult, nil},
		"a balance":           {func(_ []*tally, b [][]int64) { *poorest(b[1])++ }, ErrBadResult, nil},
		"money moved":         {func(_ []*tally, b [][]int64) { *richest(b[1])--; *poorest(b[2])++ }, ErrBadResult, nil},
		"within a processor":  {func(_ []*tally, b [][]int64) { *richest(b[1])--; *poorest(b[1])++ }, ErrDisagree, []string{rest}},
		"a transfer fewer":    {func(t []*tally, _ [][]int64) { t[5].sums.Transfers-- }, ErrDisagree, []string{rest}},
		"a key":               {func(t []*tally, _ [][]int64) { t[5].uses[0].high++ }, ErrDisagree, []string{rest}},
	} {
		l.mustNotJoin(name, c.want, append(c.overlap, first, l.doctored(rest, c.change))...)
	}
	l.mustNotJoin("the final state", ErrDisagree, l.doctored(first, func(t []*tally, _ [][]int64) { t[len(t)-1].completes.Root[0]++ }), rest)
}

func TestOnlyASealedCheckpointStartsAnAudit(t *testing.T) {
	l, fork := newStretched(t, ledger.LatestProtocol, 1, false), newStretched(t, ledger.LatestProtocol, 2, false)
	o, good := l.between(3, 4), read(t, l.bounds[3])
	o.From, o.State = filepath.Join(t.TempDir(), "bad"), t.TempDir()
	bad := []string{read(t, fork.bounds[3]), good + "x"}
	for at := 0; at < len(good); at += len(good) / 60 {
		bad = append(bad, good[:at], good[:at]+string([]byte{good[at] ^ 1})+good[at+1:])
	}
	for i, data := range bad {
		write(t, o.From, data)
		if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), o.From) {
			t.Errorf("from bad checkpoint %d, the audit gave %v", i, err)
		}
	}
	if _, err := os.Stat(progressIn(o.State)); err == nil {
		t.Error("progress was saved")
	}
	o = l.between(0, 2)
	o.To = fork.bounds[2]
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), o.To) {
		t.Errorf("up to another log's checkpoint, the audit gave %v", err)
	}
}
