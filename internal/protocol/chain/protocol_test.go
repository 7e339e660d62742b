package chain_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// logSwitch returns the outcome of an amendment of the protocol's version.
func logSwitch(s *testnet.Sealer, w *testnet.Writer, version ledger.Protocol) (outcome ledger.Outcome) {
	entry := s.Network.Approve(s.State.Books().Pending, ledger.KeyOf(s.State.Height()), &ledger.Amendment{Protocol: version})
	s.Seal(w.Bundle(entry)).Each(func(_ *ledger.Bundle, l *ledger.Logged) { outcome = l.Outcome })
	return outcome
}

func TestTheProtocolSwitchesAtTheStartOfAnEpochAndNeverBack(t *testing.T) {
	s := testnet.New(testnet.Shape{EpochRounds: 16}).Sealer()
	w := s.Writer(0)
	for _, step := range []struct {
		to   ledger.Protocol
		want ledger.Outcome
	}{{ledger.FirstProtocol, ledger.Invalid}, {ledger.ShortHeaders, ledger.Posted}, {ledger.FirstProtocol, ledger.Invalid}} {
		if got := logSwitch(s, w, step.to); got != step.want {
			t.Fatalf("a switch to version %d is %v", step.to, got)
		}
	}
	for s.State.Epoch().Plan.Epoch < s.Blocks[0].Header.Epoch+3 {
		s.Seal()
	}
	replica := chain.New(s.Network.Roster, s.Network.Scheme)
	for _, sealed := range s.Blocks {
		block, want := new(proof.Block), ledger.ShortHeaders
		must(t, canon.Decode(canon.Encode(sealed), block))
		if block.Header.Epoch == s.Blocks[0].Header.Epoch {
			want = ledger.FirstProtocol
		}
		if block.Header != sealed.Header || block.Header.Version != want {
			t.Fatalf("header %d, of epoch %d, is read as version %d", sealed.Header.Height, sealed.Header.Epoch, block.Header.Version)
		}
		must(t, block.Verify(s.Network.Scheme, replica.Roster()))
		_, err := replica.Replay(block)
		must(t, err)
	}
	long, short := canon.Encode(&s.Blocks[1].Header), canon.Encode(&s.Blocks[len(s.Blocks)-1].Header)
	if len(long)-len(short) != 78 {
		t.Errorf("a header went from %d bytes to %d", len(long), len(short))
	}
}

func TestAShortHeaderHasOneEncoding(t *testing.T) {
	header := proof.Header{Version: ledger.ShortHeaders, Roster: canon.Hash{1}, NextRoster: canon.Hash{2}}
	header.Reveal[0] = 3
	encoded := canon.Encode(&header)
	for value, usual := range map[byte]byte{2: 1, 3: 0} {
		spelt := bytes.Replace(encoded, []byte{1, value}, []byte{1, usual}, 1) // the flag, and the field's first byte
		if err := canon.Decode(spelt, new(proof.Header)); !errors.Is(err, canon.ErrMalformed) {
			t.Errorf("%x: %v", spelt, err)
		}
	}
}

// Old programs and new must log the amendment alike, or they would part before the switch.
func TestAnUnknownProtocolIsLoggedAndThenNothingIsExecuted(t *testing.T) {
	s := testnet.New(testnet.Shape{EpochRounds: 16}).Sealer()
	if got := logSwitch(s, s.Writer(0), ledger.LatestProtocol+1); got != ledger.Posted {
		t.Fatal(got)
	}
	s.EndEpoch()
	if _, err := s.State.Execute(proof.Header{}, nil, nil); !errors.Is(err, ledger.ErrOutdated) {
		t.Error(err)
	}
}
