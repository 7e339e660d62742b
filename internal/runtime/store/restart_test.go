package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A validator starts under an order twice, and votes the first time. Power fails at every write, and it then starts once more.
func TestPowerLossAtEveryWriteOfARestartOrder(t *testing.T) {
	t.Parallel()
	s, p := told(), new(progress)
	ordered, next := s.network.Order(s.network.Roster, &s.blocks[s.height()].Header).Roster, s.height()+1
	vote := &wal.Accepted{Statement: proof.Statement{Instance: proof.Instance{Committee: proof.Fleet, Term: next}, View: 7, Sequence: next}}
	var found []crash
	disk := crashes(s.written(t), 1, p, func(c crash) { found = append(found, c) })
	for first := range 2 {
		store := s.start(t, disk)
		if must(t, store.VoteUnder(ordered)); first == 0 {
			must(t, errors.Join(store.Append(new(wal.Floor), vote), store.Sync()))
			p.Lock()
			p.synced = 1
			p.Unlock()
		}
		must(t, store.Close())
	}
	isNew := func(r wal.Record) bool { v, ok := r.(*wal.Accepted); return ok && *v == *vote }
	for i, c := range found {
		// One that has lost its anchor too must not vote in the old log, unless it still has its votes there.
		forgetful := s.start(t, killed(c.fs))
		must(t, forgetful.VoteUnder(s.network.Roster))
		if live := forgetful.Live(); live.Floor != nil && (len(live.Records) == 0 || slices.ContainsFunc(live.Records, isNew)) {
			t.Errorf("after crash %d, and without the order, it vouches for %+v", i, live.Records)
		}
		store := s.start(t, c.fs)
		must(t, store.VoteUnder(ordered))
		live := store.Live()
		if old := slices.DeleteFunc(slices.Clone(live.Records), isNew); len(old) > 0 || c.synced > 0 && (live.Floor == nil || len(live.Records) == 0) {
			t.Errorf("after crash %d it has the floor %v and the records %+v", i, live.Floor, live.Records)
		}
		if store.state.Height() != s.height() {
			t.Errorf("after crash %d it has %d blocks of %d", i, store.state.Height(), s.height())
		}
		must(t, errors.Join(forgetful.Close(), store.Close()))
	}
	t.Logf("%d crashes", len(found))
}

func TestPowerLossAtEveryWriteOfGivingUpALog(t *testing.T) {
	t.Parallel()
	s, fs := told(), told().written(t)
	operators, err := fs.Create(dir+"/validator.key", "")
	must(t, errors.Join(err, operators.Close()))
	var found []crash
	disk := crashes(fs, 1, new(progress), func(c crash) { found = append(found, c) })
	store := s.start(t, disk)
	must(t, errors.Join(store.GiveUp(0), store.Close()))
	must(t, s.start(t, disk).Close())
	outcomes := map[bool]int{}
	for i, c := range append(found, crash{fs: fs}) {
		store := s.start(t, c.fs)
		must(t, store.Close())
		emptied := store.state.Height() == 0
		if outcomes[emptied]++; emptied {
			if store.live.Floor != nil || len(store.Checkpoints()) > 0 {
				t.Errorf("after crash %d, some of the log is left", i)
			}
			aside, err := Open(dir+"/given-up-1", options(c.fs))
			must(t, err)
			store.state, _, err = aside.Load(s.network.Roster, s.network.Scheme)
			must(t, errors.Join(err, aside.Close()))
		}
		if store.state.Height() != s.height() {
			t.Errorf("after crash %d, %d blocks of %d are kept", i, store.state.Height(), s.height())
		}
	}
	if t.Logf("crashes, by whether the log was given up: %v", outcomes); len(outcomes) != 2 {
		t.Error("there were not crashes before and after")
	}
	names, err := s.written(t).List(dir)
	must(t, err)
	for _, name := range names {
		if _, err := fs.Stat(dir + "/given-up-1/" + name); err != nil && !strings.HasPrefix(name, "lock") {
			t.Errorf("%s is not put aside: %v", name, err)
		}
	}
	if _, err := fs.Stat(dir + "/validator.key"); err != nil {
		t.Errorf("the operator's own file has gone: %v", err)
	}
}
