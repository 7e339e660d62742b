package node

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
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
