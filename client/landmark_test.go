package client_test

import (
	"encoding/json"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Validator 0's vote key is replaced, so a client with a landmark reads the blocks before that twice.
func TestALandmarkIsBelievedOnlyIfItIsIntact(t *testing.T) {
	t.Parallel()
	r := newRecording(t)
	rekeyed, _, _ := r.Network.Validator(4)
	rekeyed.Address = "127.0.0.1:1"
	amendment := &ledger.Amendment{Validators: []ledger.Change{{ID: 0, Validator: rekeyed}}}
	r.Seal(r.Writer(1).Bundle(r.Network.Approve(r.Network.Roster, ledger.KeyOf(1), amendment)))
	for r.State.Head().Header.Roster == r.Network.Roster.Hash {
		r.Seal()
	}
	for id := range 4 {
		r.serve(t, id, func(from uint64, send func(wire.Message)) {
			send(r.routes())
			r.updates(from, send)
		})
	}
	// learn returns how many amendments a client believes at its start, and its landmark at the end of the log.
	learn := func(landmark *client.Landmark) (believed int, after *client.Landmark) {
		c, err := client.Open(client.Options{Genesis: r.Network.Genesis, Key: r.Network.Processors[0], Landmark: landmark})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		believed = len(c.Roster().Amendments)
		e2e.Eventually(t, "the last block", func() bool { return c.Progress().Height == r.State.Height() })
		return believed, c.Landmark()
	}
	_, first := learn(nil)
	text, err := json.Marshal(first)
	var stored client.Landmark
	if err != nil || json.Unmarshal(text, &stored) != nil {
		t.Fatal(string(text), err)
	}
	if believed, _ := learn(&stored); believed != 1 {
		t.Error("the stored landmark was not believed")
	}
	stored.Since.Header[0]++ // no chain of hashes would lead to it
	if _, mended := learn(&stored); mended.Since.Header != r.Blocks[mended.Since.Height-1].Header.Hash() {
		t.Errorf("after damage, the landmark is %+v", mended.Since)
	}
}
