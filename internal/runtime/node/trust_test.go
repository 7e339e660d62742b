package node

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestTheProtocolIsGivenTheNotedRoster(t *testing.T) {
	f := start(t, Options{})
	party, _ := f.Party("joiner")
	approved := f.Approve(f.Roster, ledger.KeyOf(1), &ledger.Amendment{Processors: []ledger.Party{party}})
	f.sealer.Seal(f.sealer.Writer(0).Bundle(approved))
	want, wiped, addresses := f.sealer.State.Books().Pending, *f.setup, freeAddresses(t)
	wiped.DataDir, wiped.RosterFile = t.TempDir(), filepath.Join(t.TempDir(), "roster")
	wiped.Listen, wiped.HTTP = addresses[0], addresses[1]
	must(t, durable.WriteJSON(wiped.RosterFile, proof.Anchor{Amendments: want.Amendments}, 0o600))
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

func TestAStartThatADamagedDiskStopsSaysWhatToDo(t *testing.T) {
	f := start(t, Options{})
	for advice, damage := range map[string]func(dir string) error{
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

// A start notes the anchors that it is given, so later damage to them costs nothing.
func TestRotInAGivenAnchorNeedsNoOperator(t *testing.T) {
	f := startEdited(t, Options{}, 0, nil, testnet.Shape{Edit: func(g *ledger.Genesis) { g.TrustPeriod = ledger.DefaultTrustPeriod }})
	setup, want := *f.setup, f.amended("joiner")
	setup.Genesis, setup.DataDir, setup.RosterFile = filepath.Join(t.TempDir(), "alone"), t.TempDir(), filepath.Join(t.TempDir(), "roster")
	given := filepath.Join(setup.DataDir, "roster.json")
	if _, err := notedAtStart(t, setup); !errors.Is(err, proof.ErrExpired) {
		t.Errorf("with no anchor, the start gives: %v", err)
	}
	must(t, anchors.Write(given, proof.Trust{Roster: want, AsOf: time.Now()}))
	for range 2 {
		noted, err := notedAtStart(t, setup)
		if must(t, err); noted.Hash != want.Hash {
			t.Error("the validator does not know of the amendment")
		}
		must(t, os.Truncate(given, 1))
	}
	must(t, anchors.Write(given, proof.Trust{Roster: f.amended("rival"), AsOf: time.Now()}))
	if _, err := notedAtStart(t, setup); !errors.Is(err, proof.ErrTwoAnchors) {
		t.Errorf("with two anchors, the start gives: %v", err)
	}
	later := []byte(`{"version": 2, "amendments": []}`)
	must(t, errors.Join(anchors.Write(given, f.Trust()), os.WriteFile(setup.RosterFile, later, 0o600)))
	_, err := notedAtStart(t, setup)
	if kept, _ := os.ReadFile(setup.RosterFile); !errors.Is(err, ledger.ErrOutdated) || !bytes.Equal(kept, later) {
		t.Errorf("with a later program's anchor, the start gives %v, and leaves %s", err, kept)
	}
	must(t, errors.Join(os.Truncate(given, 1), os.Remove(setup.RosterFile)))
	if _, err := notedAtStart(t, setup); !errors.Is(err, proof.ErrExpired) {
		t.Errorf("with only a damaged anchor, the start gives: %v", err)
	}
	want.Amendments[0].Approvals = want.Amendments[0].Approvals[1:]
	must(t, anchors.Write(given, proof.Trust{Roster: want, AsOf: time.Now()}))
	if _, err := notedAtStart(t, setup); !errors.Is(err, proof.ErrExpired) {
		t.Errorf("with only an anchor that lacks an approval, the start gives: %v", err)
	}
}

func (f *fixture) amended(joiner string) *ledger.Roster {
	sealer := f.Sealer()
	party, _ := f.Party(joiner)
	sealer.Seal(sealer.Writer(0).Bundle(f.Approve(f.Roster, ledger.KeyOf(1), &ledger.Amendment{Processors: []ledger.Party{party}})))
	return sealer.State.Books().Pending
}

// notedAtStart starts a validator, and returns the roster that its protocol was given.
func notedAtStart(t *testing.T, setup config.Setup) (noted *ledger.Roster, err error) {
	addresses := freeAddresses(t)
	setup.Listen, setup.HTTP = addresses[0], addresses[1]
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	err = Run(ctx, &setup, Options{Wrap: func(core Core, c validator.Config) Core {
		noted = c.Noted
		stop()
		return core
	}})
	return noted, err
}

// So it is when a whole fleet is restored from backups that are older than an amendment.
func TestALogThatPassesItsAnchorUnderAFormerRosterStopsTheValidator(t *testing.T) {
	f := start(t, Options{})
	setup, p, addresses := *f.setup, &puppet{effects: make(chan catchup.Effects, 1), received: make(chan delivery, 64)}, freeAddresses(t)
	setup.DataDir, setup.RosterFile, setup.Listen, setup.HTTP = t.TempDir(), filepath.Join(t.TempDir(), "roster"), addresses[0], addresses[1]
	must(t, anchors.Write(setup.RosterFile, proof.Trust{Roster: f.amended("joiner"), Since: proof.Mark{Height: 1}, AsOf: time.Now()}))
	p.effects <- catchup.Effects{Effects: validator.Effects{Committed: []chain.Committed{f.Sealer().Begin()}, Timelines: make([]validator.Timeline, 1)}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := Run(ctx, &setup, Options{Wrap: func(Core, validator.Config) Core { return p }}); !errors.Is(err, proof.ErrInvalid) {
		t.Errorf("it ended with: %v", err)
	}
}

func TestAnOldAmendmentDoesNotEndAVouchedValidatorsTrust(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1})
	sealer := n.Sealer()
	feed := newFeed(sealer.State, n.Trust())
	party, _ := n.Party("joiner")
	sealer.Seal(sealer.Writer(0).Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Processors: []ledger.Party{party}})))
	for len(sealer.State.Roster().Amendments) == 0 {
		sealer.EndEpoch()
	}
	vouched := feed.latest().trust.AsOf.Add(100 * 365 * 24 * time.Hour)
	feed.head.trust.AsOf = vouched
	feed.publish(new(sealer.Commit(testnet.Content{})), Block{Committed: vouched})
	if trust := feed.latest().trust; len(trust.Roster.Amendments) != 1 || trust.Check(vouched) != nil {
		t.Errorf("with %d amendments, its trust gives: %v", len(trust.Roster.Amendments), trust.Check(vouched))
	}
}
