package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
)

// runPuppet starts a validator, has it cast some votes, and stops it.
func runPuppet(t *testing.T, setup *config.Setup, given *Order, cast ...wire.Envelope) {
	t.Helper()
	core := &puppet{effects: make(chan catchup.Effects), received: make(chan delivery, 1)}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	running := &fixture{t: t, puppet: core, stopped: make(chan error, 1)}
	go func() {
		running.stopped <- Run(ctx, setup, Options{Order: given, Wrap: func(Core, validator.Config) Core { return core }})
	}()
	running.do(validator.Effects{Cast: cast})
	for range cast {
		await(t, core.received)
	}
	stop()
	must(t, await(t, running.stopped))
}

func hasFloor(t *testing.T, setup *config.Setup) bool {
	disk, err := store.Open(setup.DataDir, store.Options{})
	must(t, err)
	defer disk.Close()
	return disk.Live().Floor != nil
}

// A service has voted, with a roster_file that commands by hand are not given.
func TestEveryCommandJudgesAFolderAlike(t *testing.T) {
	f, quiet := start(t, Options{}), slog.New(slog.DiscardHandler)
	commands := map[string]func(*testing.T, *config.Setup){
		"a start":   func(t *testing.T, s *config.Setup) { runPuppet(t, s, nil) },
		"an import": func(t *testing.T, s *config.Setup) { _, _ = Import(t.Context(), s, quiet, store.Import{}) }, // it has no source
	}
	faults := map[string]func(service *config.Setup, trail string) error{
		"none":         func(*config.Setup, string) error { return nil },
		"a lost trail": func(_ *config.Setup, trail string) error { return os.Remove(trail) },
		"a later vote": func(s *config.Setup, _ string) error {
			other := *s
			other.DataDir = t.TempDir()
			runPuppet(t, &other, nil, note(0, 0))
			return nil
		},
		"a copy": func(s *config.Setup, _ string) error {
			original := s.DataDir
			s.DataDir = t.TempDir()
			return os.CopyFS(s.DataDir, os.DirFS(original))
		},
	}
	for fault, inflict := range faults {
		for command, run := range commands {
			t.Run(fmt.Sprint(command, " with ", fault), func(t *testing.T) {
				service, addresses := *f.setup, freeAddresses(t)
				service.Listen, service.HTTP = addresses[0], addresses[1]
				service.DataDir, service.Key, service.RosterFile = t.TempDir(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "roster.json")
				must(t, Create(&service))
				runPuppet(t, &service, nil, note(0, 0))
				checked := filepath.Join("volumes", "0000000000.checked-0")
				must(t, os.MkdirAll(filepath.Join(service.DataDir, "volumes"), 0o700))
				must(t, os.WriteFile(filepath.Join(service.DataDir, checked), nil, 0o600))
				must(t, inflict(&service, (&node{setup: &service}).trailBeside(service.RosterFile)))
				byHand := service
				byHand.RosterFile = config.RosterFileOf(service.Key)
				run(t, &byHand)
				_, err := os.Stat(filepath.Join(service.DataDir, checked))
				if sound := fault == "none"; hasFloor(t, &service) != sound || (err == nil) != sound {
					t.Errorf("that it trusts its votes is %t, and its tome's mark gives %v", hasFloor(t, &service), err)
				}
			})
		}
	}
}

func TestAnOrderIsComparedWithTheLastBlockThatCanBeRead(t *testing.T) {
	n, folder := testnet.New(testnet.Shape{}), t.TempDir()
	s := n.Sealer()
	order := n.Order(n.Roster, &s.Begin().Block.Header)
	s.Seal()
	for _, b := range s.Blocks { // each in a segment of its own
		disk, err := store.Open(folder, store.Options{SegmentBytes: 1})
		must(t, err)
		must(t, disk.Append(&wal.Sealed{Block: b}))
		must(t, disk.Close())
	}
	indexes, err := filepath.Glob(filepath.Join(folder, "log", "*.index"))
	must(t, err)
	for damaged, last := range []string{"", indexes[len(indexes)-1]} {
		if last != "" {
			must(t, os.Truncate(last[:len(last)-len(".index")], 0))
		}
		disk, err := store.Open(folder, store.Options{})
		must(t, err)
		if _, err := (&node{store: disk, options: Options{Order: &Order{Trust: order}}}).withOrder(n.Trust(), n.Sealer().State); (err == nil) != (damaged == 1) {
			t.Errorf("with %d damaged blocks it says: %v", damaged, err)
		}
		must(t, disk.Close())
	}
}
