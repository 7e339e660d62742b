package audit

import (
	"context"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/proof"
)

// breaking serves only its first blocks.
type breaking struct{ Source }

func (b breaking) Block(ctx context.Context, height uint64) (*proof.Block, error) {
	if height > 2 {
		return nil, ErrUnavailable
	}
	return b.Source.Block(ctx, height)
}

func TestAnAuditThatFailsMidwayLosesNoEarlierExport(t *testing.T) {
	o := options(history(testnet.Shape{}, 10))
	o.Files = filesIn(t.TempDir())
	run(t, o)
	exported := func(suffix string) string {
		return read(t, o.Files.Raw+suffix) + read(t, SealsOf(o.Files.Raw)+suffix) + read(t, o.Files.History+suffix)
	}
	want, whole := exported(""), o.Sources
	o.Sources = []Source{breaking{whole[0]}}
	for _, c := range []struct{ state, suffix string }{{"", ""}, {t.TempDir(), ".before-audit"}} {
		o.State = c.state
		for range 2 {
			if _, err := Run(t.Context(), o); err == nil || exported(c.suffix) != want {
				t.Fatalf("%d of %d bytes are left, after %v", len(exported(c.suffix)), len(want), err)
			}
		}
	}
	o.Sources = whole
	run(t, o)
	if _, err := os.Stat(earlierOf(o.Files.Raw)); err == nil || !strings.HasSuffix(want, read(t, o.Files.History)) {
		t.Error("after a success the copy is left, or the exports differ")
	}
}

func TestAnAuditThatFailsPutsBackNoOtherRunsCopy(t *testing.T) {
	o := options(history(testnet.Shape{}, 10))
	o.Files = filesIn(t.TempDir())
	run(t, o)
	want := read(t, o.Files.History)
	stale := strings.Repeat("older", len(want))
	if err := os.WriteFile(earlierOf(o.Files.History), []byte(stale), 0o600); err != nil {
		t.Fatal(err)
	}
	o.Sources = []Source{breaking{o.Sources[0]}}
	if _, err := Run(t.Context(), o); err == nil || read(t, o.Files.History) != want || read(t, earlierOf(o.Files.History)) != stale {
		t.Errorf("the export or the older copy has changed, after %v", err)
	}
}

func TestAuditsThatFailLaterLoseNoShorterExport(t *testing.T) {
	o := options(history(testnet.Shape{}, 10))
	o.Files, o.Sources = filesIn(t.TempDir()), []Source{breaking{o.Sources[0]}}
	const only = "another log"
	if err := os.WriteFile(o.Files.History, []byte(only), 0o600); err != nil {
		t.Fatal(err)
	}
	for try := range 3 {
		if _, err := Run(t.Context(), o); err == nil || read(t, earlierOf(o.Files.History)) != only {
			t.Fatalf("run %d has replaced the copy, and says %v", try+1, err)
		}
	}
	if _, err := os.Stat(numbered(o.Files.History, 3)); err == nil {
		t.Error("one failure's output is kept twice")
	}
}

// holed has lost one block.
type holed struct {
	Source
	lost uint64
}

func (h holed) Block(ctx context.Context, height uint64) (*proof.Block, error) {
	if height == h.lost {
		return nil, ErrUnavailable
	}
	return h.Source.Block(ctx, height)
}

// The fleet has lost a block, so the auditor audits again up to some earlier one. Its former export has the only copy.
func TestAShorterAuditKeepsAnExportOfABlockThatTheFleetHasLost(t *testing.T) {
	s := history(testnet.Shape{}, 20)
	for seed := range uint64(8) {
		random, o := rand.New(rand.NewPCG(seed, 1408)), options(s)
		o.Files = filesIn(t.TempDir())
		run(t, o)
		raw, lost := read(t, o.Files.Raw), 5+random.IntN(14)
		o.Sources, o.Until = []Source{holed{o.Sources[0], uint64(lost)}}, new(s.Blocks[random.IntN(lost-2)].Header.Position)
		run(t, o)
		if left, err := os.ReadFile(earlierOf(o.Files.Raw)); string(left) != raw {
			t.Errorf("seed %d: the only copy of block %d is gone: %v", seed, lost, err)
		}
	}
}

// Audits of a growing log read it from validators whose seals differ, and leave their copies. Then the fleet loses its last blocks.
func TestACopyOfARawLogStaysWithItsSeals(t *testing.T) {
	s := history(testnet.Shape{BLS: true}, 12)
	fleets := [][]*proof.Block{s.Blocks, resealed(s)}
	for seed := range uint64(8) {
		random, o := rand.New(rand.NewPCG(seed, 1502)), options(s)
		o.Files = filesIn(t.TempDir())
		for height := 4; height < len(s.Blocks); height += 1 + random.IntN(3) {
			o.Sources = []Source{holed{memory{"one", fleets[random.IntN(2)]}, uint64(height + 1)}}
			if _, err := Run(t.Context(), o); err == nil {
				t.Fatal("an audit passes without a block")
			}
		}
		raw, seals := read(t, o.Files.Raw), read(t, SealsOf(o.Files.Raw))
		o.Sources = []Source{memory{"restored", s.Blocks[:2]}}
		if run(t, o); !isKept(o.Files, raw, seals) {
			t.Errorf("seed %d: no copy has both the %d bytes of the last export and their seals", seed, len(raw))
		}
	}
}

// The log that replaces a lost one has more blocks and fewer bytes, or the reverse. Audits of it fail before one passes.
func TestAFailedAuditPutsBackARawLogAndItsSealsOrNeither(t *testing.T) {
	logOf := func(blocks, payments int) *testnet.Sealer {
		s := testnet.New(testnet.Shape{}).Sealer()
		for traffic := s.Traffic(uint64(blocks)); len(s.Blocks) < blocks; {
			s.Seal(traffic.Transfers(1, payments)...)
		}
		return s
	}
	logs := []*testnet.Sealer{logOf(4, 1000), logOf(12, 1)}
	for seed := range uint64(8) {
		random, lost, later := rand.New(rand.NewPCG(seed, 1502)), logs[seed%2], logs[1-seed%2]
		o := options(lost)
		o.Files = filesIn(t.TempDir())
		run(t, o)
		raw, seals, whole := read(t, o.Files.Raw), read(t, SealsOf(o.Files.Raw)), options(later).Sources
		for range 1 + random.IntN(3) {
			o.Sources = []Source{holed{whole[0], uint64(len(later.Blocks) - random.IntN(2))}}
			if _, err := Run(t.Context(), o); err == nil {
				t.Fatal("an audit passes without a block")
			}
		}
		o.Sources = whole
		if run(t, o); !isKept(o.Files, raw, seals) {
			t.Errorf("seed %d: no copy has both the lost log and its seals", seed)
		}
	}
}

func isKept(f Files, raw, seals string) (kept bool) {
	for n := 1; n <= maxCopies; n++ {
		one, _ := os.ReadFile(numbered(f.Raw, n))
		other, _ := os.ReadFile(numbered(SealsOf(f.Raw), n))
		kept = kept || raw != "" && string(one) == raw && string(other) == seals
	}
	return kept
}

// hollow has lost what its blocks above some height contain.
type hollow struct {
	Source
	above uint64
}

func (h hollow) Block(ctx context.Context, height uint64) (*proof.Block, error) {
	b, err := h.Source.Block(ctx, height)
	if err == nil && height > h.above {
		b = &proof.Block{Sealed: b.Sealed}
	}
	return b, err
}

func TestASourceThatServesOnlyHeadersHasNoCopyDeleted(t *testing.T) {
	s := history(testnet.Shape{}, 10)
	o := options(s)
	o.Files = filesIn(t.TempDir())
	run(t, o)
	raw, seals := read(t, o.Files.Raw), read(t, SealsOf(o.Files.Raw))
	o.Sources, o.Until = []Source{hollow{o.Sources[0], 6}}, new(s.Blocks[1].Header.Position)
	if run(t, o); !isKept(o.Files, raw, seals) {
		t.Error("the only copy of the last blocks is gone")
	}
}
