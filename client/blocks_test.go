package client

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Questions returns how many reads the client has begun.
func (c *Client) Questions() uint64 { return c.requests.Load() }

func TestKeptBlocksAreBoundedInSizeAndAge(t *testing.T) {
	var bs blocks
	credits := make([]byte, blockBytes/64)
	add := func(last uint64, time int64, salts int) {
		u := &proof.Update{Credits: credits, Salts: credits[:salts]}
		u.Header.Position, u.Header.Time = last, time
		bs.add(u, nil, new(ledger.Roster))
	}
	for i := range uint64(200) {
		last := 1 + i*37%101 // in no order, and some twice
		if add(last, 1, 1); bs.bytes > blockBytes || bs.find(last) == nil || len(bs.byAge) != len(bs.byPosition) {
			t.Fatalf("after %d blocks, %d are kept in %d bytes", i+1, len(bs.byAge), bs.bytes)
		}
	}
	if add(200, 1+int64(blockAge), 0); bs.bytes < blockBytes/2 {
		t.Errorf("only %d bytes are kept to the end of their time", bs.bytes)
	}
	if add(200, 2+int64(blockAge), 0); bs.bytes != 0 || bs.find(1) != nil {
		t.Errorf("%d bytes are kept beyond their time", bs.bytes)
	}
}

func TestNoKeptBlockOutlastsTheFleetThatSealedIt(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	present := testnet.New(testnet.Shape{Seed: 1}).Roster
	retired := proof.NewProver(s.Seal(s.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 1)))).Update(0, true)
	fresh := &proof.Update{Salts: []byte{0}}
	fresh.Header.Position, fresh.Header.Time, fresh.Header.Roster = 100, retired.Header.Time, present.Hash
	var bs blocks
	bs.add(fresh, nil, present) // so the oldest in memory is not the stale one
	first := bs.add(retired, nil, present)
	fresh.Header.Time += int64(blockAge) / 2
	if bs.add(fresh, nil, present); bs.find(retired.Header.Position) != nil || bs.add(retired, nil, present) == first {
		t.Error("its receipts are still cut from memory")
	}
}

func TestTheReceiptsOfAllThatMayBePendingAreKept(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	u, count := busyUpdate(s)
	bs := blocks{maxPending: writer.DefaultMaxPending}
	for last := 1; last <= bs.maxPending; last += count {
		next := *u
		next.Header.Position = uint64(last)
		bs.add(&next, nil, s.State.Roster())
	}
	if bs.byAge[0].last != 1 {
		t.Errorf("the first %d receipts are gone", bs.byAge[0].last)
	}
}

// busyUpdate has two bundles of processor 0's.
func busyUpdate(s *testnet.Sealer) (u *proof.Update, count int) {
	var entries []ledger.Entry
	for key := range uint64(1000) {
		entries = append(entries, testnet.Transfer(1+key, "0:1", "1:1", 1))
	}
	w := s.Writer(0)
	return proof.NewProver(s.Seal(w.Bundle(entries[:500]...), w.Bundle(entries[500:]...))).Update(0, true), len(entries)
}

// Each copy is a group of its own in the shared form.
func TestALongCallCopiesOnlyReceiptsThatAreFewForTheirBlock(t *testing.T) {
	u, count := busyUpdate(testnet.New(testnet.Shape{}).Sealer())
	cutter := proof.NewCutter(u, nil)
	for _, c := range []struct{ pinned, step, groups int }{{0, 100, 2}, {pinnedBytes, 100, 10}, {pinnedBytes, 1, 2}} {
		g := &gathering{receipts: make([]proof.Proved, count)}
		g.pinned.Store(int64(c.pinned))
		wanted := []wantedReceipt{{position: u.Header.Position + 1}}
		for i := 0; i < count; i += c.step {
			wanted = append(wanted, wantedReceipt{u.Header.Position - uint64(i), i})
		}
		rest := g.cut(wanted, func(uint64) *proof.Cutter { return cutter })
		shared := proof.Share(g.receipts)
		if groups := len(shared.Blocks[0].Groups); len(rest) != 1 || groups != c.groups || len(shared.Positions()) != count/c.step {
			t.Errorf("%+v: %d groups have %d receipts, and %d are left", c, groups, len(shared.Positions()), len(rest))
		}
	}
}

func TestFewBlocksAreKeptUntilOneIsLookedFor(t *testing.T) {
	var bs blocks
	credits, position := make([]byte, 1<<19), uint64(0)
	load := func() { // about 10 MiB a second
		for range 200 {
			position++
			u := &proof.Update{Credits: credits, Salts: credits[:1]}
			u.Header.Position, u.Header.Time = position, int64(time.Hour+time.Duration(position)*time.Second/10)
			bs.add(u, nil, new(ledger.Roster))
		}
	}
	if load(); bs.bytes > unaskedBytes {
		t.Errorf("%d bytes are kept for nobody", bs.bytes)
	}
	bs.find(1)
	if load(); bs.bytes < blockBytes*9/10 {
		t.Errorf("only %d bytes are kept for one who asks", bs.bytes)
	}
}

func TestOnlyBlocksThatNobodyWaitsForGiveWayToPendingEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(50) {
			random, credits := rand.New(rand.NewPCG(seed, 0)), make([]byte, 1<<19)
			var bs blocks
			for position := range uint64(200) { // about 10 MiB a second
				u := &proof.Update{Credits: credits, Salts: credits[:1]}
				u.Header.Position, u.Header.Time = position+1, time.Now().UnixNano()
				bs.find(1)
				bs.add(u, nil, new(ledger.Roster))
				time.Sleep(time.Second / 10)
			}
			memory, waited, each := random.Int64N(2*blockBytes), random.IntN(80), bs.byAge[0].Size() // waited is in blocks
			had := len(bs.byAge)
			bs.giveWay(memory, time.Duration(waited)*time.Second/10)
			if want := min(had, max(waited+10, int(max(blockBytes-memory, unaskedBytes))/each)); len(bs.byAge) != want {
				t.Fatalf("seed %d: %d of %d blocks are kept, and not %d", seed, len(bs.byAge), had, want)
			}
		}
	})
}
