package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// history seals mixed traffic, with fences, passed slots and long blocks, past the first checkpoint.
func history(shape testnet.Shape, blocks int) *testnet.Sealer {
	s := testnet.New(shape).Sealer()
	traffic := s.Traffic(shape.Seed)
	for i := range blocks {
		switch i % 7 {
		case 3:
			s.Commit(testnet.Content{Rounds: 2, Fenced: []int{0}, Passed: []int{1}})
		default:
			s.Commit(testnet.Content{Bundles: traffic.Mixed(3, 20), Rounds: uint64(i % 3)})
		}
	}
	s.Seal()
	return s
}

// memory is a Source that decodes its blocks anew, as a real one would.
type memory struct {
	name   string
	blocks []*proof.Block
}

func (m memory) String() string                         { return m.name }
func (m memory) Origin() string                         { return m.name }
func (memory) Reject(string) bool                       { return false }
func (m memory) Height(context.Context) (uint64, error) { return uint64(len(m.blocks)), nil }

func (m memory) Block(_ context.Context, height uint64) (*proof.Block, error) {
	if height > uint64(len(m.blocks)) {
		return nil, io.EOF
	}
	b := new(proof.Block)
	return b, canon.Decode(canon.Encode(m.blocks[height-1]), b)
}

func options(s *testnet.Sealer) Options {
	return Options{Genesis: s.Network.Genesis, Trust: s.Network.Trust(), Scheme: s.Network.Scheme, Sources: []Source{memory{"memory", s.Blocks}}}
}

func run(t testing.TB, o Options) *Report {
	t.Helper()
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func fault(t testing.TB, o Options) *Fault {
	t.Helper()
	report, err := Run(t.Context(), o)
	f := new(Fault)
	if !errors.As(err, &f) {
		t.Fatalf("want a fault, got %+v and %v", report, err)
	}
	return f
}

func filesIn(dir string) Files {
	return Files{History: filepath.Join(dir, "history"), Balances: filepath.Join(dir, "balances"), Raw: filepath.Join(dir, "raw")}
}

func read(t testing.TB, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func write(t testing.TB, path, data string) {
	t.Helper()
	_ = os.Remove(path) // some file systems flush a file that is written over
	if err := os.WriteFile(path, []byte(data), 0o600); err != nil {
		t.Fatal(err)
	}
}

// model works out the history and the sorted rows of balances at a position, the slow and plain way.
func model(s *testnet.Sealer, until uint64) (history string, balances []string) {
	accounts := map[ledger.Account]int64{}
	for p, processor := range s.Network.Genesis.Processors {
		for i := range processor.Accounts {
			accounts[ledger.Account{Processor: ledger.ProcessorID(p), Index: i}] = processor.OpeningBalance
		}
	}
	history = "position,key,from,to,amount,outcome\n"
	counts, withAuthority := map[ledger.ProcessorID]uint32{ledger.Authority: 1}, false
	for a := range accounts {
		counts[a.Processor]++
	}
	for _, b := range s.Blocks {
		if n := len(b.Order); n > 0 && until > b.Order[n-1].Restart.Position {
			for book := range len(s.State.Roster().Former(b.Header.Roster).Processors) + 1 {
				for _, a := range b.Order {
					counts[ledger.BookOwner(book)] += a.LeftOut.Accounts
				}
			}
		}
		b.Each(func(bundle *ledger.Bundle, l *ledger.Logged) {
			if l.Position > until {
				return
			}
			if l.Kind == ledger.Transfer {
				history += fmt.Sprintf("%d,%s,%s,%s,%d,%s\n", l.Position, l.Key, l.From, l.To, l.Amount, l.Outcome)
			} else if l.Kind == ledger.Open {
				counts[bundle.ID.Processor]++
			}
			withAuthority = withAuthority || l.From.Processor == ledger.Authority || l.To.Processor == ledger.Authority
			l.Changes(func(a ledger.Account, amount int64) { accounts[a] += amount })
		})
	}
	for p, count := range counts {
		for i := range count {
			if p != ledger.Authority || withAuthority {
				accounts[ledger.Account{Processor: p, Index: i}] += 0
			}
		}
	}
	for a := range maps.Keys(accounts) {
		balances = append(balances, fmt.Sprintf("%s,%d", a, accounts[a]))
	}
	return history, slices.Sorted(slices.Values(append(balances, "account,balance")))
}

func checkExports(t *testing.T, s *testnet.Sealer, files Files, r *Report) {
	t.Helper()
	history, balances := model(s, r.Position)
	if got := read(t, files.History); got != history || int(r.Transfers) != strings.Count(history, "\n")-1 {
		t.Fatalf("at position %d, %d transfers and history\n%s\nwant\n%s", r.Position, r.Transfers, got, history)
	}
	if got := slices.Sorted(strings.FieldsSeq(read(t, files.Balances))); !slices.Equal(got, balances) {
		t.Fatalf("at position %d, balances are %v, want %v", r.Position, got, balances)
	}
}

// resealed returns the blocks with the seals that another validator might hold.
func resealed(s *testnet.Sealer) (blocks []*proof.Block) {
	fleet := proof.FleetOf(s.Network.Roster)
	for _, b := range s.Blocks {
		other := *b
		other.Seal = *s.Network.Certify(fleet, b.Header.Statement(proof.Commit, 1), len(fleet.Members))
		blocks = append(blocks, &other)
	}
	return blocks
}
