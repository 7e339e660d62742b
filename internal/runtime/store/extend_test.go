package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// importInto does what the command does, and returns the faults with the error.
func importInto(t *testing.T, fs vfs.FS, n *testnet.Network, from Import) (Imported, wal.Live, error) {
	t.Helper()
	o := options(fs)
	o.Owner = new(ledger.ValidatorID)
	store, err := Open(dir, o)
	must(t, err)
	defer func() { must(t, store.Close()) }()
	from.State, _, err = store.Load(n.Roster, n.Scheme)
	must(t, err)
	if from.Scheme = n.Scheme; from.Heights.Last == 0 {
		from.Heights = catchup.Span{First: 1, Last: math.MaxUint64}
	}
	done, err := store.Import(t.Context(), from)
	return done, store.Live(), errors.Join(append(done.Faults, err)...)
}

// requireHead returns the write-ahead log of a folder that loads up to a block.
func requireHead(t *testing.T, fs vfs.FS, n *testnet.Network, b *proof.Block) wal.Live {
	t.Helper()
	store, err := Open(dir, options(fs))
	must(t, err)
	defer store.Close()
	state, live, err := store.Load(n.Roster, n.Scheme)
	if must(t, err); state.HeadHash() != b.Header.Hash() || store.Height() != b.Header.Height || store.Holes() != nil {
		t.Fatalf("it loads up to block %d of %d, with the holes %v, and not up to the true block %d", state.Height(), store.Height(), store.Holes(), b.Header.Height)
	}
	return live
}

func folderWith(t *testing.T, blocks []*proof.Block, records ...wal.Record) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	o := options(fs)
	o.Owner = new(ledger.ValidatorID)
	must(t, Create(dir, o))
	store, err := Open(dir, o)
	must(t, err)
	for _, b := range blocks {
		must(t, store.Append(&wal.Sealed{Block: b}))
	}
	must(t, errors.Join(store.Append(records...), store.Close()))
	return fs
}

func sealUpTo(s *testnet.Sealer, height uint64) {
	for s.State.Height() < height {
		s.Seal()
	}
}

func TestAnImportExtendsAnEmptyLogByTrueBlocksOnly(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		own, other := twins(protocol)
		n, fs := own.Network, vfs.NewMem()
		unsealed, altered := slices.Clone(own.Blocks), slices.Clone(own.Blocks)
		unsealed[40], altered[40] = new(*own.Blocks[40]), new(*own.Blocks[40])
		unsealed[40].Seal.Signature, altered[40].Tips = other.Blocks[99].Seal.Signature, altered[40].Tips[1:]
		liars := []Donor{donating("false seal", unsealed), donating("false tips", altered)}
		if done, _, err := importInto(t, fs, n, Import{Trust: proof.Trust{Roster: n.Roster}, Donors: liars}); done.Height != 0 || !errors.Is(err, proof.ErrExpired) {
			t.Errorf("without a recent anchor it gives %+v", done)
		}
		both := []Donor{donating("one", own.Blocks), donating("another", other.Blocks)}
		if done, _, err := importInto(t, fs, n, Import{Trust: n.Trust(), Donors: both}); done.Height != 2 || err == nil || !strings.Contains(err.Error(), "two logs") {
			t.Errorf("two logs give %+v and %v", done, err)
		}
		if done, _, _ := importInto(t, fs, n, Import{Trust: n.Trust(), Donors: liars}); done.Height != 40 || len(done.Faults) != 2 {
			t.Errorf("false blocks give %+v", done)
		}
		from := Import{Trust: n.Trust(), Donors: append(liars, both...), Heights: catchup.Span{First: 1, Last: 90}}
		if done, live, err := importInto(t, fs, n, from); done.Blocks != 50 || live.Floor != nil || err != nil {
			t.Errorf("it gives %+v, the floor %v and %v", done, live.Floor, err)
		}
		requireHead(t, fs, n, own.Blocks[89])
	})
}

func TestAnImportFollowsARestartOrder(t *testing.T) {
	before, _ := twins(ledger.LatestProtocol)
	own, order := before.Restarted(50)
	sealUpTo(own, 70)
	n, fs, givenUp := own.Network, vfs.NewMem(), donating("given up", before.Blocks)
	if done, _, err := importInto(t, fs, n, Import{Trust: order, Donors: []Donor{givenUp}}); done.Height != 50 || err == nil {
		t.Errorf("the log that was given up gives %+v", done)
	}
	for fs, from := range map[vfs.FS]Import{
		fs:           {Trust: order, Donors: []Donor{givenUp, donating("true", own.Blocks)}},
		vfs.NewMem(): {Trust: n.Trust(), Donors: []Donor{donating("true", own.Blocks)}},
	} {
		_, _, _ = importInto(t, fs, n, from)
		requireHead(t, fs, n, own.Blocks[69])
	}
}

// The thief's log ends below the anchor's header, so only the missing chain of hashes gives it away.
func TestAnImportTakesRetiredKeysBlocksOnlyIfTheyLeadToTheAnchor(t *testing.T) {
	own, thief := twins(ledger.LatestProtocol)
	n := own.Network
	own.Enact(own.Writer(ledger.Authority), testnet.Handovers(n.Roster, n.NewVoteKeys(n.Roster, 1000))...)
	sealUpTo(own, own.State.Height()+3)
	trust, last := proof.TrustHeader(&own.State.Head().Header, own.State.Roster(), time.Now()), own.Blocks[len(own.Blocks)-1]
	trust.AsOf = time.Now()
	fs, forged := vfs.NewMem(), donating("forged", thief.Blocks)
	if done, _, err := importInto(t, fs, n, Import{Trust: trust, Donors: []Donor{forged}}); done.Height != 0 || !errors.Is(err, proof.ErrUnconfirmed) {
		t.Errorf("a forgery gives %+v", done)
	}
	_, _, err := importInto(t, fs, n, Import{Trust: trust, Donors: []Donor{forged, donating("true", own.Blocks)}})
	must(t, err)
	requireHead(t, fs, n, last)
}

func TestAnImportKeepsTheFloorOnlyForTheBlockThatWasBeingVotedOn(t *testing.T) {
	own, _ := twins(ledger.LatestProtocol)
	n, seal := own.Network, own.Blocks[10].Seal
	prepared := seal
	prepared.Phase = proof.Prepare
	votes := []wal.Record{&wal.Accepted{Statement: prepared.Statement}, &wal.Prepared{Certificate: prepared}}
	if !seal.Signers.Has(0) {
		t.Fatal("validator 0 has not signed")
	}
	for _, c := range []struct {
		last, votes int
		kept        bool
	}{{10, 0, true}, {11, 2, true}, {11, 1, false}, {11, 0, false}, {12, 2, false}} {
		fs := folderWith(t, own.Blocks[:10], votes[:c.votes]...)
		_, _, err := importInto(t, fs, n, Import{Trust: n.Trust(), Donors: []Donor{donating("export", own.Blocks[:c.last])}})
		must(t, err)
		if live := requireHead(t, fs, n, own.Blocks[c.last-1]); (live.Floor != nil) != c.kept {
			t.Errorf("%+v leaves the floor %v", c, live.Floor)
		}
	}
}

func TestAnExtensionSurvivesACrashAtAnyBlock(t *testing.T) {
	own, _ := twins(ledger.LatestProtocol)
	n, fs, export := own.Network, folderWith(t, own.Blocks[:10]), donating("export", own.Blocks[:40])
	var crashes []vfs.FS
	crashing := Donor{"export", func(height uint64) (*proof.Block, error) {
		crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{}), fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: rand.New(rand.NewPCG(height, 0))}))
		return export.Block(height)
	}}
	_, _, err := importInto(t, fs, n, Import{Trust: n.Trust(), Donors: []Donor{crashing}})
	must(t, err)
	for i, crashed := range crashes {
		if done, live, _ := importInto(t, crashed, n, Import{Trust: n.Trust()}); done.Height > 10 && live.Floor != nil {
			t.Errorf("crash %d keeps the floor with block %d", i, done.Height)
		}
		_, _, err := importInto(t, crashed, n, Import{Trust: n.Trust(), Donors: []Donor{export}})
		must(t, err)
		requireHead(t, crashed, n, own.Blocks[39])
	}
}

// Damage has set the state back to before an amendment and an order, and the anchors know neither.
func TestAnImportLearnsTheRostersOfAHole(t *testing.T) {
	before, _ := twins(ledger.LatestProtocol)
	n := before.Network
	before.Enact(before.Writer(ledger.Authority), testnet.Handovers(n.Roster, n.NewVoteKeys(n.Roster, 1000))...)
	height := before.State.Height() + 3
	sealUpTo(before, height+2)
	own, _ := before.Restarted(height)
	sealUpTo(own, height+20)
	doctored := slices.Clone(own.Blocks)
	doctored[height] = new(*doctored[height])
	doctored[height].Order = nil
	fs := folderWith(t, slices.Concat(own.Blocks[:10], own.Blocks[height+9:height+10]))
	done, _, err := importInto(t, fs, n, Import{Trust: n.Trust(), Donors: []Donor{donating("doctored", doctored)}})
	if !errors.Is(err, errUnknownRoster) || !slices.Equal(done.Missing, []catchup.Span{{First: height + 1, Last: height + 9}}) {
		t.Errorf("a copy without its order gives %+v", done)
	}
	_, _, err = importInto(t, fs, n, Import{Trust: n.Trust(), Donors: []Donor{donating("true", own.Blocks)}})
	must(t, err)
	requireHead(t, fs, n, own.Blocks[height+19])
}

// A folder that is pruned, or began at a checkpoint, lacks the block at which the logs part.
func TestAnImportStopsAtASecondLogThatIsPruned(t *testing.T) {
	own, other := twins(ledger.LatestProtocol)
	ordered, order := own.Restarted(50)
	sealUpTo(ordered, 80)
	damaged := slices.Clone(own.Blocks)
	damaged[59] = new(*damaged[59])
	damaged[59].Header.Previous, damaged[59].Header.Roster = canon.Hash{1}, canon.Hash{1}
	n := own.Network
	for name, c := range map[string]struct {
		trust         proof.Trust
		whole, pruned []*proof.Block
		height        uint64
	}{
		"a second log":      {n.Trust(), own.Blocks, other.Blocks, 59},
		"an unknown order":  {n.Trust(), own.Blocks, ordered.Blocks, 59},
		"a log given up":    {order, ordered.Blocks, own.Blocks, 80},
		"a header's damage": {n.Trust(), own.Blocks, damaged, 100},
	} {
		fs, pruned := vfs.NewMem(), Donor{"pruned", func(height uint64) (*proof.Block, error) {
			if height < 60 {
				return nil, catchup.ErrGone
			}
			return donating("", c.pruned).Block(height)
		}}
		for _, donors := range [][]Donor{{donating("whole", c.whole), pruned}, {pruned, donating("whole", c.whole)}} {
			done, _, err := importInto(t, fs, n, Import{Trust: c.trust, Donors: donors})
			if stopped := err != nil && strings.Contains(err.Error(), "whole and pruned have two logs"); done.Height != c.height || stopped != (c.height == 59) {
				t.Errorf("%s gives %+v and %v", name, done, err)
			}
		}
	}
}

// An index lists a block until someone has read it.
func TestAnImportMendsABlockThatHasRotted(t *testing.T) {
	s := told()
	whole := s.written(t)
	for _, path := range list(t, whole, "log") {
		if path == newestSegment(t, whole) || !strings.HasSuffix(path, walSeries) {
			continue
		}
		var entries []entry
		must(t, folderOn(whole, "").load(path+indexSuffix, new(summary), codeEntries(&entries)))
		fs, data := killed(whole), readFile(t, whole, path)
		data[entries[0].at.offset+entries[0].at.length-1] ^= 1
		writeFile(t, fs, path, data)
		donor := Donor{"export", func(height uint64) (*proof.Block, error) {
			if height > s.height() {
				return nil, catchup.ErrFuture
			}
			return s.blocks[height], nil
		}}
		if done, _, err := importInto(t, fs, s.network, Import{Trust: s.network.Trust(), Donors: []Donor{donor}}); err != nil || done.Blocks != 1 {
			t.Errorf("with block %d damaged, it takes %d: %v", entries[0].height, done.Blocks, err)
		}
	}
}

func TestAnImportSyncsNothingOfItsSource(t *testing.T) {
	s := told()
	fs := s.written(t)
	must(t, fs.Rename(dir, "/source"))
	readOnly := onWrites(fs, func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, "/source") {
			return syscall.EROFS
		}
		return nil
	})
	if done, _, err := importInto(t, readOnly, s.network, Import{Trust: s.network.Trust(), Folders: []string{"/source"}}); err != nil || done.Height != s.height() {
		t.Errorf("it comes to height %d: %v", done.Height, err)
	}
}
