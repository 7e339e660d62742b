package logcache

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
)

func TestTheLastSealOutlivesAKillAndNeverGoesBack(t *testing.T) {
	fleet, path := testnet.New(testnet.Shape{}).Sealer(), filepath.Join(t.TempDir(), "seal")
	open := func(network byte) *SealFile {
		f, err := OpenSeal(path, canon.Hash{network})
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	long := &fleet.Seal(fleet.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 1))).Sealed
	short := &fleet.Seal().Sealed
	if err := errors.Join(open(1).KeepSeal(long), open(1).KeepSeal(short), open(1).KeepSeal(long)); err != nil {
		t.Fatal(err)
	}
	if last := open(1).LastSeal(); last == nil || last.Header != short.Header || open(2).LastSeal() != nil {
		t.Fatalf("it has %v, and for another network %v", last, open(2).LastSeal())
	}
	both, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	both[bytes.Index(both, open(1).record(short))+9] ^= 1
	if err := os.WriteFile(path, both, 0o600); err != nil || open(1).LastSeal() == nil || open(1).LastSeal().Header != long.Header {
		t.Fatalf("a torn write has cost the seal before it: %v", err)
	}
	for at := range open(1).record(short) {
		torn := open(1).record(short)
		torn[at] ^= 1
		if err := os.WriteFile(path, torn, 0o600); err != nil || open(1).LastSeal() != nil {
			t.Fatalf("damage at byte %d passes: %v", at, err)
		}
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenSeal(filepath.Dir(path), canon.Hash{1}); err == nil {
		t.Error("a failed read passes for no seal")
	}
}

func TestASealIsSavedOrItsFailureIsTold(t *testing.T) {
	fleet, path := testnet.New(testnet.Shape{}).Sealer(), filepath.Join(t.TempDir(), "deleted", "seal")
	f, err := OpenSeal(path, canon.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	first := &fleet.Seal().Sealed
	if err := errors.Join(f.KeepSeal(first), os.Remove(path), os.Mkdir(path, 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := f.KeepSeal(&fleet.Seal().Sealed); err == nil || f.LastSeal() != first {
		t.Errorf("a write that cannot be made gives %v", err)
	}
}

func TestASightingIsKeptWithItsSeal(t *testing.T) {
	path, fleet := filepath.Join(t.TempDir(), "seal"), testnet.New(testnet.Shape{}).Sealer()
	open := func() *SealFile {
		f, err := OpenSeal(path, fleet.Network.Roster.Network)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	for _, seen := range []writer.Sighting{{Height: 1, Time: 2, Generation: 3}, {Generation: 3}, {Folder: 4, Standbys: [...]wire.FolderID{5, 6, 7, 8}}, {}} {
		f := open()
		f.NoteSighting(seen)
		if err := f.KeepSeal(&fleet.Seal().Sealed); err != nil || open().LastSighting() != seen {
			t.Errorf("it was given %+v, and has %+v: %v", seen, open().LastSighting(), err)
		}
	}
	last := &fleet.Seal().Sealed
	if err := open().write(open().record(last)); err != nil { // as a release without sightings does
		t.Fatal(err)
	}
	if seen := open().LastSighting(); seen != (writer.Sighting{Height: last.Header.Height, Time: last.Header.Time}) {
		t.Errorf("a seal by itself vouches for %+v", seen)
	}
}

func TestACopyOfTheWritersFolderDoesNotHoldItsGeneration(t *testing.T) {
	original, copied, fleet := t.TempDir(), t.TempDir(), testnet.New(testnet.Shape{}).Sealer()
	open := func(folder string) *SealFile {
		f, err := OpenSeal(filepath.Join(folder, "seal"), fleet.Network.Roster.Network)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	f := open(original)
	f.NoteSighting(writer.Sighting{Height: 1, Time: 2, Generation: 3, Folder: 4})
	if err := errors.Join(f.KeepSeal(&fleet.Seal().Sealed), os.CopyFS(copied, os.DirFS(original))); err != nil {
		t.Fatal(err)
	}
	if own, other := open(original).LastSighting(), open(copied).LastSighting(); own.Generation != 3 || other != (writer.Sighting{Height: 1, Time: 2}) {
		t.Errorf("the folder has %+v, and its copy %+v", own, other)
	}
}

// A snapshot of a volume cannot be told from the folder itself, so the same folder stands for it here.
func TestAStandbyKeepsOnlyASightingThatAStandbyMadeInItsFolder(t *testing.T) {
	fleet := testnet.New(testnet.Shape{}).Sealer()
	random, folder, wasStandby := rand.New(rand.NewPCG(1, 1405)), t.TempDir(), false
	for run := range uint64(100) {
		standby, copied := random.IntN(2) == 0, random.IntN(4) == 0
		if former := folder; copied {
			folder = t.TempDir()
			if err := os.CopyFS(folder, os.DirFS(former)); err != nil {
				t.Fatal(err)
			}
		}
		f, err := OpenSeal(filepath.Join(folder, "seal"), canon.Hash{})
		if err != nil {
			t.Fatal(err)
		}
		if standby {
			f.StandBy()
		}
		if kept := f.LastSighting().Height == run; run > 0 && kept != (!standby || wasStandby && !copied) {
			t.Fatalf("run %d: standby %t, after one %t, copied %t, and that it keeps the sighting is %t", run, standby, wasStandby, copied, kept)
		}
		if id := f.LastSighting().Folder; run > 0 && (id == 7) == copied {
			t.Fatalf("run %d: the folder has the ID %d, and that it is a copy is %t", run, id, copied)
		}
		f.NoteSighting(writer.Sighting{Height: run + 1, Time: 1, Folder: 7})
		if err := f.KeepSeal(&fleet.Seal().Sealed); err != nil {
			t.Fatal(err)
		}
		wasStandby = standby
	}
}

// The volume of a standby that has taken over is cloned, and the original goes on. The clone has the same folder, as that was.
func TestAStandbyOnASnapshotOfAnothersVolumeHasNoSighting(t *testing.T) {
	fleet, path := testnet.New(testnet.Shape{}).Sealer(), filepath.Join(t.TempDir(), "seal")
	open := func() *SealFile {
		f, err := OpenSeal(path, canon.Hash{})
		if err != nil {
			t.Fatal(err)
		}
		f.StandBy()
		return f
	}
	original := open()
	original.NoteSighting(writer.Sighting{Height: 1, Time: 1, Generation: 1})
	if err := original.KeepSeal(&fleet.Seal().Sealed); err != nil {
		t.Fatal(err)
	}
	seen := open().LastSighting()
	expected.Require(t, seen.Time == 0, "it speaks for height %d", seen.Height)
}

// A release that wrote no sighting wrote no origin either.
func TestAForwarderHasNoSightingInAFolderThatMayBeACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seal")
	if err := os.WriteFile(path, new(SealFile).record(&testnet.New(testnet.Shape{}).Sealer().Seal().Sealed), 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := OpenSeal(path, canon.Hash{})
	if err != nil || f.LastSighting().Height == 0 {
		t.Fatalf("the seal is not read: %v", err)
	}
	if f.Forward(); f.LastSighting().Height != 0 {
		t.Errorf("it speaks for %+v", f.LastSighting())
	}
}
