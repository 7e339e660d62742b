package chain_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// An older program executes the last block before a switch too, so the state after it must have nothing new.
func TestManifestsKeepWhenRostersWereReplacedOnlyUnderProtocol5(t *testing.T) {
	s := testnet.New(testnet.Shape{EpochRounds: 4, Protocol: ledger.Protocol4}).Sealer()
	if s.Switch(ledger.Protocol5); canon.Encode(s.State.Snapshot())[0] != byte(ledger.Protocol4) {
		t.Error("a block of protocol 4 has left a manifest of another version")
	}
	s.EndEpoch()
	want := []int64{s.State.Head().Header.Time}
	s.EndEpoch()

	var snapshot chain.Snapshot
	var balances bytes.Buffer
	must(t, errors.Join(canon.Decode(canon.Encode(s.State.Snapshot()), &snapshot), s.State.WriteBalances(&balances)))
	state, err := snapshot.State(s.Network.Roster, s.Network.Scheme, &balances)
	must(t, err)
	if got := state.Books().Replaced; !slices.Equal(got, want) {
		t.Errorf("the rosters were replaced at %v, not %v", got, want)
	}
}
