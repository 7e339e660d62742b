package node

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Another's journal lacks this validator's last votes, and yet would pass for intact after a blackout.
func TestAnotherValidatorsFolderIsRefused(t *testing.T) {
	f := start(t, Options{})
	run := func(setup config.Setup, id ledger.ValidatorID, trust bool) error {
		addresses := freeAddresses(t)
		setup.ID, setup.Listen, setup.HTTP = id, addresses[0], addresses[1]
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		return Run(ctx, &setup, Options{TrustJournal: trust, Wrap: func(core Core, _ validator.Config) Core {
			stop()
			return core
		}})
	}
	for name, prepare := range map[string]func(*testing.T, *config.Setup){
		"created":       func(t *testing.T, s *config.Setup) { must(t, Create(s)) },
		"started empty": func(t *testing.T, s *config.Setup) { must(t, run(*s, 0, false)) },
		"written before folders had owners": func(t *testing.T, s *config.Setup) {
			must(t, Create(s))
			must(t, run(*s, 0, false))
			must(t, os.RemoveAll(filepath.Join(s.DataDir, "validator")))
			must(t, run(*s, 0, false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			setup := *f.setup
			setup.DataDir = t.TempDir()
			prepare(t, &setup)
			for _, trust := range []bool{false, true} {
				if err := run(setup, 1, trust); err == nil || !strings.Contains(err.Error(), "belongs to validator 0") {
					t.Errorf("validator 1 started on it, and got: %v", err)
				}
			}
			must(t, run(setup, 0, false))
			disk, err := store.Open(setup.DataDir, store.Options{})
			must(t, err)
			defer disk.Close()
			if intact := disk.Live().Floor != nil; intact != (name != "started empty") {
				t.Errorf("its owner's journal is intact: %v", intact)
			}
		})
	}
}
