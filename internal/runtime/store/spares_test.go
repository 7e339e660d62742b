package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// badInodes fails every call that names one of some files.
type badInodes struct {
	vfs.FS
	paths []string
}

func withBadInodes(fs vfs.FS, paths ...string) vfs.FS {
	return badInodes{errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(paths, op.Path) {
			return syscall.EBADMSG
		}
		return nil
	})), paths}
}

func (b badInodes) Rename(from, to string) error {
	if slices.Contains(b.paths, to) {
		return syscall.EBADMSG
	}
	return b.FS.Rename(from, to)
}

func allFiles(t *testing.T, fs vfs.FS, folder string) (files []string) {
	for _, path := range list(t, fs, folder) {
		info, err := fs.Stat(path)
		if must(t, err); info.IsDir() {
			files = append(files, allFiles(t, fs, strings.TrimPrefix(path, dir+"/"))...)
		} else {
			files = append(files, path)
		}
	}
	return files
}

var someVolumes = sync.OnceValue(func() *longChain {
	return chainOf(testnet.Shape{Committees: 4, Size: 4}, shares.Tome+2, 16)
})

// use does all that a validator does to its files. It takes the story's blocks as if from peers.
func (s *story) use(t *testing.T, store started, upTo uint64, bind bool) {
	t.Helper()
	must(t, store.VoteUnder(s.network.Order(s.network.Roster, &s.blocks[1].Header).Roster))
	must(t, errors.Join(store.Append(new(wal.Floor)), store.MarkArchive(), store.SetSafe(upTo)))
	for _, turn := range s.turns {
		if c := turn.keep.Committed; len(c) > 0 && store.state.Height() < c[0].Block.Header.Height && c[0].Block.Header.Height <= upTo {
			must(t, errors.Join(store.Append(turn.save...), store.Keep(turn.keep), store.Flush()))
		}
	}
	must(t, errors.Join(store.Keep(catchup.Keep{Blocks: s.blocks[1:upTo]}), store.Keep(catchup.Keep{PruneBelow: upTo / 4, PruneFleet: upTo}), store.Flush()))
	c, shelf := someVolumes(), store.HistoryShelf()
	for _, v := range c.volumes {
		if v.Number < 2 && !bind || v.Number >= shares.Tome {
			must(t, shelf.PutVolume(v, c.share(v.Number, 0)))
		}
		if bind && v.Number < shares.Tome {
			must(t, shelf.Bind(v, c.share(v.Number, 0), 0))
		}
	}
	must(t, errors.Join(shelf.SetScrubbed(upTo), store.ProfileShelf().PutVolume(c.volumes[0], c.share(0, 0)), store.Close()))
}

// Each file gets a bad inode in turn. A spare that is drawn from the seed then does too, and at last the faults pass.
func TestNoFileWithABadInodeStopsTheStore(t *testing.T) {
	s, c, random := told(), someVolumes(), rand.New(rand.NewPCG(1, 0))
	used := created(t)
	s.use(t, s.start(t, used), 14, false)
	s.use(t, s.start(t, used), 15, true)
	s.use(t, s.start(t, used), 16, false)
	writeFile(t, used, dir+"/volumes/"+checkedName(0, 0), nil)
	writeFile(t, used, dir+"/volumes/"+draftName, nil)
	writeFile(t, used, dir+"/log/left"+draftSuffix, nil)
	for _, path := range allFiles(t, used, "") {
		twice := random.IntN(2) == 0
		if path == dir+"/lock" { // package disk has that test
			continue
		}
		t.Run(strings.TrimPrefix(path, dir+"/"), func(t *testing.T) {
			t.Parallel()
			fs, bad := killed(used), []string{path}
			s.use(t, s.start(t, withBadInodes(fs, bad...)), 22, false)
			if _, err := fs.Stat(path + spareSuffix); err == nil && twice {
				bad = append(bad, path+spareSuffix)
			}
			s.use(t, s.start(t, withBadInodes(fs, bad...)), s.height(), true)
			for _, disk := range []vfs.FS{withBadInodes(killed(fs), bad...), fs} {
				store := s.start(t, disk)
				if s.checkTruth(t, store); store.state.Height() != s.height() || store.live.Floor == nil && path != dir+"/validator" || store.Safe() != s.height() {
					t.Errorf("it starts at height %d, with the floor %v, and knows %d to be safe", store.state.Height(), store.live.Floor, store.Safe())
				}
				for _, number := range []int{0, 1, shares.Tome + 1} {
					if share, err := store.Share(c.volumes[number]); err != nil || !slices.Equal(share.Data, c.share(uint64(number), 0).Data) {
						t.Errorf("the share of volume %d is wrong: %v", number, err)
					}
				}
				must(t, store.Close())
			}
		})
	}
}

func TestAFileThatCouldNotBeDeletedDoesNotComeBack(t *testing.T) {
	fs := created(t)
	writeFile(t, fs, dir+"/mark", []byte("old"))
	must(t, folderOn(withBadInodes(fs, dir+"/mark"), dir).remove("mark"))
	if _, names, err := folderOn(fs, "/").sub("data"); err != nil || slices.Contains(names, "mark") || !isLost(folderOn(fs, dir).load("mark")) {
		t.Errorf("the folder has %q: %v", names, err)
	}
}

func TestAnOrdersMarkThatGivesNoNumberCostsTheVotes(t *testing.T) {
	s := told()
	fs := s.written(t)
	writeFile(t, fs, dir+"/order", []byte("damaged"))
	store := s.start(t, fs)
	if must(t, errors.Join(store.VoteUnder(s.network.Roster), store.Close())); store.Live().Floor != nil {
		t.Error("it trusts votes that may be under any order")
	}
}

// A validator votes under an order, and its next start cannot read the mark of that. It may rejoin meanwhile.
func TestAnOrdersMarkThatCannotBeReadKeepsTheVotesForALaterStart(t *testing.T) {
	s := told()
	ordered, vote := s.network.Order(s.network.Roster, &s.blocks[s.height()].Header).Roster, s.records[len(s.records)-1]
	for _, rejoins := range []bool{false, true} {
		fs := s.written(t)
		store := s.start(t, fs)
		must(t, errors.Join(store.VoteUnder(ordered), store.Append(new(wal.Floor), vote), store.Close()))
		want := store.Live()
		store = s.start(t, withBadInodes(fs, dir+"/order"))
		if must(t, store.VoteUnder(ordered)); store.Live().Floor != nil || len(store.Live().Records) > 0 {
			t.Error("it trusts votes that may be under any order")
		}
		if rejoins {
			want.Floor, want.Records = &wal.Floor{Height: 99}, nil
			must(t, store.Append(want.Floor))
		}
		must(t, store.Close())
		store = s.start(t, fs)
		if must(t, errors.Join(store.VoteUnder(ordered), store.Close())); describe(store.Live()) != describe(want) {
			t.Errorf("once the fault has passed it has %s, and not %s", describe(store.Live()), describe(want))
		}
	}
}

func TestADraftThatCannotBeReachedDoesNotCountAsPublished(t *testing.T) {
	fs := created(t)
	writeFile(t, fs, dir+"/mark"+draftSuffix, nil)
	if folderOn(withBadInodes(fs, dir+"/mark"+draftSuffix), dir).fs.Rename(dir+"/mark"+draftSuffix, dir+"/mark") == nil {
		t.Error("it has been renamed to nothing")
	}
}
