package client_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The operators replace a committee with new validators, so one of those leads. The client's source gives the true
// schedule, but leaves the amendment out of its Routes.
func TestAScheduleBeforeItsRosterCrashesNoClient(t *testing.T) {
	t.Parallel()
	r, amendment := newRecording(t), &ledger.Amendment{}
	for id := range ledger.ValidatorID(4) {
		removed := r.Network.Roster.Validators[id]
		removed.Removed = true
		added, _, _ := r.Network.Validator(4 + int(id))
		added.Address = "127.0.0.1:1"
		amendment.Validators = append(amendment.Validators, ledger.Change{ID: id, Validator: removed}, ledger.Change{ID: 4 + id, Validator: added})
	}
	r.Seal(r.Writer(1).Bundle(r.Network.Approve(r.Network.Roster, ledger.KeyOf(1), amendment)))
	for len(r.State.Roster().Amendments) == 0 {
		r.Seal()
	}
	for id := range 4 {
		r.serve(t, id, func(from uint64, send func(wire.Message)) {
			routes := r.routes()
			routes.Amendments = nil
			send(routes)
			r.updates(from, send)
		})
	}
	c, err := client.Open(client.Options{Genesis: r.Network.Genesis, Key: r.Network.Processors[0], Landmark: r.Network.Trust().Anchor()})
	if err != nil {
		t.Fatal(err)
	}
	e2e.Eventually(t, "the last block", func() bool { return c.Progress().Height == r.State.Height() })
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
}
