package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// switching is a story with a switch of protocol. It goes on under the new one, if this program can.
func switching(t *testing.T, from, to ledger.Protocol) *story {
	network := testnet.New(testnet.Shape{Protocol: from, EpochRounds: 4, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 }})
	sealer, follower := network.Sealer(), chain.New(network.Roster, network.Scheme)
	traffic := sealer.Traffic(1)
	sealer.Seal(traffic.Payments(3, 12)...)
	sealer.Switch(to)
	for i := 0; i < 3 && to.Check() == nil; i++ {
		sealer.Seal(traffic.Payments(3, 12)...)
	}
	s := &story{network: network, profiles: map[ledger.Account][]byte{}}
	s.blocks, s.balances = append(s.blocks, nil), append(s.balances, copyBalances(follower))
	for _, b := range sealer.Blocks {
		committed, err := follower.Replay(b)
		must(t, err)
		s.add(committed)
		s.balances = append(s.balances, copyBalances(follower))
	}
	return s
}

func TestPowerLossAtEveryWriteOfASwitch(t *testing.T) {
	t.Parallel()
	s, p := switching(t, ledger.Protocol3, ledger.Protocol4), new(progress)
	var found []crash
	store := s.start(t, crashes(created(t), 1, p, func(c crash) { found = append(found, c) }))
	must(t, errors.Join(s.play(store.Store, p), store.Close()))
	isNew := func(record wal.Record) bool {
		c, ok := record.(*wal.Candidate)
		return ok && c.Header.Version == ledger.Protocol4
	}
	marks := map[ledger.Protocol]int{}
	for _, c := range found {
		unloaded, err := Open(dir, options(c.fs))
		must(t, err)
		marked := unloaded.protocol.marked
		if marks[marked]++; marked != ledger.Protocol4 && slices.ContainsFunc(s.records[:c.appended], isNew) {
			t.Fatalf("a header of the new protocol was written under the mark %d", marked)
		}
		must(t, unloaded.Close())
		store := s.start(t, c.fs)
		s.checkWhole(t, store, c.synced, c.appended)
		must(t, store.Close())
	}
	if t.Logf("crashes by mark: %v", marks); len(marks) != 3 {
		t.Error("there were not crashes before, during and after the switch")
	}
}

func TestAFolderThatHasSwitchedTooFarIsRefused(t *testing.T) {
	store, err := Open(dir, options(switching(t, ledger.LatestProtocol, ledger.LatestProtocol+1).written(t)))
	if err == nil {
		store.Close()
	}
	if !errors.Is(err, ledger.ErrOutdated) {
		t.Errorf("opening it gave %v", err)
	}
}

func TestAFolderIsMarkedBeforeABlockThatTheFirstProgramsWouldDelete(t *testing.T) {
	network := testnet.New(testnet.Shape{Protocol: ledger.Protocol3})
	s := &story{network: network}
	for name, e := range map[string]ledger.Entry{
		"a failed switch":            {Kind: ledger.Upgrade, Body: []byte("unapproved")},
		"a partial acceptance":       {Kind: ledger.Accept, Resolves: 1, Amount: 1},
		"a rotation with a memo key": {Kind: ledger.Rotate, Body: make([]byte, 192)},
		"an encrypted memo":          {To: testnet.Account("1:1"), Amount: 1, Memo: ledger.MemoMark + "text"},
		"nothing new":                {Kind: ledger.Accept, Resolves: 1},
	} {
		sealer := network.Sealer()
		e.Key = ledger.KeyOf(1)
		b := sealer.Seal(sealer.Writer(0).Bundle(e))
		for way, put := range map[string]func(*Store) error{
			"sealed":  func(store *Store) error { return store.Append(&wal.Sealed{Block: b}) },
			"fetched": func(store *Store) error { return store.Keep(catchup.Keep{Blocks: []*proof.Block{b}}) },
		} {
			fs := created(t)
			must(t, s.runOn(options(fs), put))
			if _, err := fs.Stat(fs.PathJoin(dir, "log", markSegment.name())); (err != nil) != (name == "nothing new") {
				t.Errorf("after a %s block with %s, the mark gives %v", way, name, err)
			}
		}
	}
}

// The first programs refuse a request that has raw_memo, even the retry of a paid one.
func TestAFolderIsMarkedBeforeARawMemo(t *testing.T) {
	network := testnet.New(testnet.Shape{Protocol: ledger.Protocol3})
	s, sealer, fs, e := &story{network: network}, network.Sealer(), created(t), testnet.Transfer(1, "0:1", "1:1", 1)
	e.Memo, e.RawMemo = "text", true
	b := sealer.Seal(sealer.Writer(0).Bundle(e))
	must(t, s.runOn(options(fs), func(store *Store) error { return store.Append(&wal.Sealed{Block: b}) }))
	_, err := fs.Stat(fs.PathJoin(dir, "log", markSegment.name()))
	expected.Require(t, err == nil, "the mark gives %v", err)
}
