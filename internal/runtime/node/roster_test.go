package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTheProtocolIsGivenTheNotedRoster(t *testing.T) {
	f := start(t, Options{})
	party, _ := f.Party("joiner")
	approved := f.Approve(f.Roster, ledger.KeyOf(1), &ledger.Amendment{Processors: []ledger.Party{party}})
	f.sealer.Seal(f.sealer.Writer(0).Bundle(approved))
	want, wiped, addresses := f.sealer.State.Books().Pending, *f.setup, freeAddresses(t)
	wiped.DataDir, wiped.RosterFile = t.TempDir(), filepath.Join(t.TempDir(), "roster")
	wiped.Listen, wiped.HTTP = addresses[0], addresses[1]
	must(t, durable.WriteJSON(wiped.RosterFile, history{want.Amendments}, 0o600))
	must(t, Create(&wiped))

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var noted *ledger.Roster
	must(t, Run(ctx, &wiped, Options{Wrap: func(core Core, c validator.Config) Core {
		noted = c.Noted
		stop()
		return core
	}}))
	if noted == nil || noted.Hash != want.Hash || len(noted.Amendments) != 1 {
		t.Error("the validator does not know of the amendment")
	}
}

// Either file may be all that keeps a log of retired keys out, so neither may be passed over.
func TestAStartThatADamagedDiskStopsSaysWhatToDo(t *testing.T) {
	f := start(t, Options{})
	for advice, damage := range map[string]func(dir string) error{
		"/plan there again": func(dir string) error {
			return os.WriteFile(filepath.Join(dir, "roster.json"), []byte(`{"amendments": [`), 0o600)
		},
		"on an empty data_dir": func(dir string) error { return os.Mkdir(filepath.Join(dir, "tentative"), 0o700) }, // reading it fails
	} {
		damaged, addresses := *f.setup, freeAddresses(t)
		damaged.DataDir, damaged.Listen, damaged.HTTP = t.TempDir(), addresses[0], addresses[1]
		must(t, damage(damaged.DataDir))
		ctx, stop := context.WithCancel(t.Context())
		err := Run(ctx, &damaged, Options{Wrap: func(core Core, _ validator.Config) Core {
			stop()
			return core
		}})
		if stop(); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("the start gave %v, without %q", err, advice)
		}
	}
}

// One start sees that the log and roster_file have all that the copy has. From then on the copy guards nothing.
func TestRotInAnOvertakenRosterNeedsNoOperator(t *testing.T) {
	f := start(t, Options{})
	party, _ := f.Party("joiner")
	approved := f.Approve(f.Roster, ledger.KeyOf(1), &ledger.Amendment{Processors: []ledger.Party{party}})
	f.sealer.Seal(f.sealer.Writer(0).Bundle(approved))
	setup := *f.setup
	setup.DataDir, setup.RosterFile = t.TempDir(), filepath.Join(t.TempDir(), "roster")
	must(t, Create(&setup))
	given := filepath.Join(setup.DataDir, "roster.json")
	must(t, durable.WriteJSON(given, history{}, 0o600))
	must(t, durable.WriteJSON(setup.RosterFile, history{f.sealer.State.Books().Pending.Amendments}, 0o600))
	run := func() error {
		addresses := freeAddresses(t)
		setup.Listen, setup.HTTP = addresses[0], addresses[1]
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		return Run(ctx, &setup, Options{Wrap: func(core Core, _ validator.Config) Core {
			stop()
			return core
		}})
	}
	must(t, run())
	if err := os.Truncate(given, 1); !os.IsNotExist(err) { // the validator may have deleted it
		must(t, err)
	}
	must(t, run())
}

func TestAGivenRosterStaysWhileItMayGuardAnything(t *testing.T) {
	network := testnet.New(testnet.Shape{})
	amended := func(name string) *ledger.Roster {
		sealer := network.Sealer()
		party, _ := network.Party(name)
		sealer.Seal(sealer.Writer(0).Bundle(network.Approve(network.Roster, ledger.KeyOf(1), &ledger.Amendment{Processors: []ledger.Party{party}})))
		return sealer.State.Books().Pending
	}
	founding, later, rival := network.Roster, amended("joiner"), amended("rival")
	for name, c := range map[string]struct {
		noted, logged   *ledger.Roster
		replaced, stays bool
	}{
		"overtaken":           {noted: later, logged: later},
		"ahead of the log":    {noted: later, logged: founding, stays: true},
		"ahead of the note":   {noted: founding, logged: later, stays: true},
		"of another history":  {noted: rival, logged: rival, stays: true},
		"replaced since then": {noted: later, logged: later, replaced: true, stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			setup := &config.Setup{Founding: founding, Node: config.Node{DataDir: t.TempDir(), RosterFile: filepath.Join(t.TempDir(), "roster")}}
			n := &node{setup: setup, log: slog.New(slog.DiscardHandler), feed: &feed{head: &head{books: &ledger.Books{Roster: c.logged}}}}
			given := filepath.Join(setup.DataDir, "roster.json")
			must(t, durable.WriteJSON(given, history{later.Amendments}, 0o600))
			must(t, durable.WriteJSON(setup.RosterFile, history{c.noted.Amendments}, 0o600))
			_, _, err := n.laterRoster()
			if must(t, err); c.replaced {
				must(t, durable.WriteJSON(given, history{rival.Amendments}, 0o600))
			}
			n.dropGivenRoster()
			if _, err := os.Stat(given); (err == nil) != c.stays {
				t.Errorf("looking for roster.json gives: %v", err)
			}
		})
	}
}
