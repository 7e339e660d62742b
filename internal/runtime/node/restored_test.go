package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/proof"
)

// /dev/null refuses every sync, and the store never opens a file of this name.
func TestMarkRestoredSyncsEveryFileOfTheCopy(t *testing.T) {
	setup := *start(t, Options{}).setup
	setup.DataDir = t.TempDir()
	must(t, Create(&setup))
	must(t, os.Symlink(os.DevNull, filepath.Join(setup.DataDir, "checkpoints", "unsyncable")))
	if _, err := MarkRestored(&setup, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "unsyncable") {
		t.Errorf("it ended with %v", err)
	}
}

func TestMarkRestoredTakesNoTomeOfTheCopyForChecked(t *testing.T) {
	setup := *start(t, Options{}).setup
	setup.DataDir = t.TempDir()
	must(t, Create(&setup))
	mark := filepath.Join(setup.DataDir, "volumes", "0000000000.checked-0")
	must(t, os.MkdirAll(filepath.Dir(mark), 0o700))
	must(t, os.WriteFile(mark, nil, 0o600))
	_, err := MarkRestored(&setup, slog.New(slog.DiscardHandler))
	must(t, err)
	if _, err := os.Stat(mark); !os.IsNotExist(err) {
		t.Errorf("the mark is still there: %v", err)
	}
}

// The machine is unbroken, as after a snapshot, and its data_dir is empty. The command may not know the service's roster_file, and that may move.
func TestAMarkWithoutAFolderReachesEveryLaterStart(t *testing.T) {
	f := start(t, Options{})
	for given := range 4 {
		service, addresses := *f.setup, freeAddresses(t)
		service.Listen, service.HTTP = addresses[0], addresses[1]
		service.DataDir, service.Key, service.RosterFile = t.TempDir(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "roster.json")
		runPuppet(t, &service, nil)
		n := &node{setup: &service}
		must(t, n.writeArrival(arrival{date: 1, marked: "an order"}))
		service.DataDir = t.TempDir()
		byHand, marked := service, time.Now().Unix()
		if given&1 == 0 {
			byHand.RosterFile = config.RosterFileOf(service.Key)
		}
		if _, err := MarkRestored(&byHand, slog.New(slog.DiscardHandler)); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("it ended with %v", err)
		}
		if runPuppet(t, &service, nil); given&2 == 0 {
			service.RosterFile = filepath.Join(t.TempDir(), "roster.json")
			runPuppet(t, &service, nil)
		}
		if a, _ := readArrivalFile(n.arrivalBeside(service.RosterFile)); a.date < marked || a.marked != "" {
			t.Errorf("case %d: it was marked at %d, and has arrived at %+v", given, marked, a)
		}
	}
}

func TestMarkRestoredSaysIfItCannotMarkTheMachine(t *testing.T) {
	setup := *start(t, Options{}).setup
	setup.DataDir, setup.RosterFile = t.TempDir(), filepath.Join(os.DevNull, "roster.json")
	if _, err := MarkRestored(&setup, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "NOT marked") {
		t.Errorf("it ended with %v", err)
	}
}

func TestRootsCommandsLeaveAFolderToItsOwner(t *testing.T) {
	const user = 65532
	f, quiet := start(t, Options{}), slog.New(slog.DiscardHandler)
	for name, run := range map[string]func(*config.Setup){
		"mark-restored": func(s *config.Setup) { _, err := MarkRestored(s, quiet); must(t, err) },
		"import":        func(s *config.Setup) { _, _ = Import(t.Context(), s, quiet, store.Import{}) }, // it has no source
	} {
		setup, outside := *f.setup, filepath.Join(t.TempDir(), "outside")
		setup.DataDir = t.TempDir()
		must(t, Create(&setup))
		if err := filepath.WalkDir(setup.DataDir, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, user, user) }); err != nil {
			t.Skip("it takes root:", err)
		}
		must(t, os.WriteFile(outside, nil, 0o600))
		must(t, errors.Join(os.Symlink(outside, filepath.Join(setup.DataDir, "link")), os.Link(outside, filepath.Join(setup.DataDir, "hard-link"))))
		run(&setup)
		must(t, filepath.WalkDir(setup.DataDir, func(path string, _ fs.DirEntry, _ error) error {
			info, err := os.Stat(path)
			if err == nil && (statOf(info).Uid == user) == strings.HasSuffix(path, "link") {
				t.Errorf("after %s, %s is user %d's", name, path, statOf(info).Uid)
			}
			return err
		}))
	}
}

// No link is followed, since the owner may have planted it. And a command gives the files only when it ends.
func TestRootsCommandsLeaveEveryPartOfAFolderToItsOwner(t *testing.T) {
	const user = 65532
	network := testnet.New(testnet.Shape{})
	rootsFiles := func(folder string) (names []string) {
		must(t, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
			info, err := os.Stat(path)
			if err == nil && statOf(info).Uid != user {
				names = append(names, info.Name())
			}
			return err
		}))
		return names
	}
	give := func(t *testing.T, folder string) {
		if err := filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, user, user) }); err != nil {
			t.Skip("it takes root:", err)
		}
	}
	t.Run("behind a link", func(t *testing.T) {
		setup, elsewhere := idleSetup(t, network), filepath.Join(t.TempDir(), "log")
		give(t, setup.DataDir)
		must(t, os.Rename(filepath.Join(setup.DataDir, "log"), elsewhere))
		must(t, os.Symlink(elsewhere, filepath.Join(setup.DataDir, "log")))
		_, err := MarkRestored(setup, slog.New(slog.DiscardHandler))
		must(t, err)
		left := rootsFiles(elsewhere)
		expected.Require(t, left == nil, "these are root's: %v", left)
	})
	t.Run("when killed", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(testnet.Start))
			setup := idleSetup(t, network)
			setup.Genesis = filepath.Join(t.TempDir(), "genesis.json")
			must(t, anchors.Write(setup.RosterFile, network.Trust()))
			give(t, setup.DataDir)
			var left []string // as a kill would leave them while a block is read
			asked := false
			donor := store.Donor{Block: func(uint64) (*proof.Block, error) {
				left, asked = rootsFiles(setup.DataDir), true
				return nil, catchup.ErrFuture
			}}
			_, err := Import(t.Context(), setup, slog.New(slog.DiscardHandler), store.Import{Heights: catchup.Span{First: 1, Last: 9}, Donors: []store.Donor{donor}})
			if !asked {
				t.Fatal(err)
			}
			expected.Require(t, left == nil, "these are root's: %v", left)
		})
	})
}
