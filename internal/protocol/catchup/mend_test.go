package catchup_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// rotting is a store with the whole log, whose files a test can spoil.
type rotting struct {
	*store.Store
	state *chain.State
	files vfs.FS
}

func (p *past) rotting(t *testing.T) rotting {
	files := vfs.NewMem()
	s, err := store.Open("/data", store.Options{FS: testdisk.Of(files), SegmentBytes: 32 << 10})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	for _, c := range p.committed[1:] {
		must(t, s.Append(&wal.Sealed{Block: c.Block}))
	}
	state, _, err := s.Load(p.Roster, p.Scheme)
	must(t, errors.Join(err, s.Flush()))
	return rotting{s, state, files}
}

func (r rotting) spoil(t *testing.T, name string, at int64, junk string) {
	file, err := r.files.OpenReadWrite("/data/"+name, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte(junk), at)
	must(t, errors.Join(err, file.Close()))
}

func TestCheckpointsThatRotAreMended(t *testing.T) {
	sealed()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, catchup.Config{})
		own := w.rotting(t)
		w.disk = own.Store
		w.start(catchup.Config{}, own.state)
		held := own.Checkpoints()
		manifest := func(i int) string {
			return fmt.Sprintf("checkpoints/%020d-%020d.manifest", held[i].First, held[i].Last)
		}
		emptied, err := own.files.Create(fmt.Sprintf("/data/checkpoints/%020d.chunks", held[0].First), vfs.WriteCategoryUnspecified)
		must(t, err)
		must(t, emptied.Close())
		own.spoil(t, fmt.Sprintf("checkpoints/%020d.chunks", held[1].First), 0, "junk")
		time.Sleep(3 * time.Minute)
		w.pass(time.Minute)
		for _, span := range held {
			if _, err := own.Chunk(span.First, 0); err != nil {
				t.Error(err)
			}
		}

		_, err = own.Manifest(held[1].Last) // so that only this one is in memory
		must(t, errors.Join(err, own.files.Remove("/data/"+manifest(1))))
		own.spoil(t, manifest(0), 20, "junk")
		time.Sleep(3 * time.Minute)
		if _, err := own.files.Stat("/data/" + manifest(1)); err != nil || len(own.Checkpoints()) != 1 {
			t.Errorf("with both manifests lost it offers %v, and the newer gives %v", own.Checkpoints(), err)
		}
	})
}

// Book 1 has two profiles. Every copy has one of them spoilt, each in its own way, and a liar spoils both.
func TestAPageThatIsDamagedEverywhereIsJoinedFromItsRemains(t *testing.T) {
	sealed()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, catchup.Config{})
		first := int64(w.Roster.Genesis.Processors[0].Accounts)
		var disks []rotting
		for i := range int64(6) {
			disks = append(disks, w.rotting(t))
			disks[i].spoil(t, "profiles/1", (first+i%2)*(2+ledger.MaxProfile)+10+i, "junk")
			_, _ = disks[i].Page(wire.PageID{Book: 1}, 1) // this finds the damage; a patrol would also mend it
		}
		if w.disk = disks[0].Store; !w.disk.PageHash(wire.PageID{Book: 1}).IsZero() {
			t.Fatal("the page is not damaged")
		}
		w.start(catchup.Config{}, disks[0].state)
		w.conduct = func(peer ledger.ValidatorID, request, _ wire.Message) (wire.Message, time.Duration) {
			answer := catchup.Serve(disks[1+peer%5], wire.Peer{}, request)
			if page, ok := answer.(*wire.Page); ok && peer == liar {
				page.Profiles[first], page.Profiles[first+1] = []byte("false"), nil
			}
			return answer, prompt
		}
		w.complete(10 * time.Minute)
	})
}

func TestAProfileThatIsDamagedInEveryCopyIsReadFromItsBlock(t *testing.T) {
	sealed()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, catchup.Config{})
		own := w.rotting(t)
		own.spoil(t, "profiles/1", int64(w.Roster.Genesis.Processors[0].Accounts)*(2+ledger.MaxProfile)+10, "junk")
		time.Sleep(30 * time.Minute)
		w.disk = own.Store
		w.start(catchup.Config{}, own.state)
		w.conduct = func(_ ledger.ValidatorID, request, _ wire.Message) (wire.Message, time.Duration) {
			return catchup.Serve(own, wire.Peer{}, request), prompt
		}
		w.complete(10 * time.Minute)
	})
}

// It could not start again by itself, nor help a wiped peer to.
func TestAValidatorWithNeitherItsOldBlocksNorACheckpointIsNotComplete(t *testing.T) {
	sealed()
	for _, name := range []string{"%020[1]d.chunks", "%020d-%020d.manifest"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, catchup.Config{})
			own := w.rotting(t)
			held := own.Checkpoints()
			must(t, errors.Join(own.Keep(catchup.Keep{PruneBelow: held[0].First}), own.Flush()))
			w.disk, w.conduct = own.Store, refuse
			coded := catchup.Coded{Origin: 1, Safe: held[0].First - 1, Next: held[0].First}
			w.start(catchup.Config{Coded: func() catchup.Coded { return coded }}, own.state)
			w.until("completion", time.Minute, func() bool { return w.replica.Status().Complete })
			for _, span := range held {
				own.spoil(t, "checkpoints/"+fmt.Sprintf(name, span.First, span.Last), 20, "junk")
			}
			time.Sleep(3 * time.Minute)
			if w.pass(time.Minute); w.replica.Status().Complete {
				t.Errorf("it is complete with the holes %v and the checkpoints %v", own.Holes(), own.Checkpoints())
			}
		})
	}
}
