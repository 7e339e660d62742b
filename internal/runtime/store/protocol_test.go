package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// switching is a story with a switch of protocol, unless that is to zero. It goes on under the new one, if this program can.
func switching(t *testing.T, from, to ledger.Protocol) *story {
	network := testnet.New(testnet.Shape{Protocol: from, EpochRounds: 4, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 }})
	sealer, follower := network.Sealer(), chain.New(network.Roster, network.Scheme)
	traffic := sealer.Traffic(1)
	sealer.Seal(traffic.Payments(3, 12)...)
	if to != 0 {
		sealer.Switch(to)
	}
	for i := 0; i < 3 && to <= ledger.LatestProtocol; i++ {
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
	s, p := switching(t, ledger.Protocol3, ledger.LatestProtocol), new(progress)
	var found []crash
	store := s.start(t, crashes(created(t), 1, p, func(c crash) { found = append(found, c) }))
	must(t, errors.Join(s.play(store.Store, p), store.Close()))
	isNew := func(record wal.Record) bool {
		c, ok := record.(*wal.Candidate)
		return ok && c.Header.Version == ledger.LatestProtocol
	}
	marks := map[ledger.Protocol]int{}
	for _, c := range found {
		unloaded, err := Open(dir, options(c.fs))
		must(t, err)
		marked := unloaded.protocol.marked
		if marks[marked]++; marked != ledger.LatestProtocol && slices.ContainsFunc(s.records[:c.appended], isNew) {
			t.Fatalf("a header of the new protocol was written under the mark %d", marked)
		}
		must(t, unloaded.Close())
		store := s.start(t, c.fs)
		s.checkWhole(t, store, c.synced, c.appended)
		must(t, store.Close())
	}
	if t.Logf("crashes by mark: %v", marks); len(marks) != 2 {
		t.Error("there were not crashes before and after the switch")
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

// unmark makes a folder like one in which only a program from before protocol 5 has run.
func unmark(t *testing.T, fs *vfs.MemFS) *vfs.MemFS {
	log, err := fs.OpenDir(fs.PathJoin(dir, "log"))
	must(t, err)
	must(t, errors.Join(fs.Remove(fs.PathJoin(dir, "log", markSegment.name())), log.Sync(), log.Close()))
	return fs
}

// A first start that is cut short may leave the folder to the older program, but must not cost it its votes.
func TestAnOlderFolderIsMarkedAtItsFirstStart(t *testing.T) {
	t.Parallel()
	s, p := switching(t, ledger.Protocol3, 0), new(progress)
	var found []crash
	fs := unmark(t, s.written(t))
	must(t, s.startWith(t, owned(crashes(killed(fs), 1, p, func(c crash) { found = append(found, c) }))).Close())
	marks := map[ledger.Protocol]int{}
	for _, c := range found {
		store, err := Open(dir, owned(c.fs))
		must(t, err)
		if marks[store.protocol.marked]++; store.Live().Floor == nil {
			t.Errorf("it has lost its votes under the mark %d", store.protocol.marked)
		}
		_, _, err = store.Load(s.network.Roster, s.network.Scheme)
		if must(t, errors.Join(err, store.Close())); store.protocol.marked != leastMark {
			t.Errorf("a whole start leaves the mark %d", store.protocol.marked)
		}
	}
	if marks[0] == 0 || marks[leastMark] == 0 {
		t.Errorf("the crashes did not fall on both sides of the mark: %v", marks)
	}
}
