package chain_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func pacedSealer(protocol ledger.Protocol, accounts uint32) *testnet.Sealer {
	return testnet.New(testnet.Shape{Protocol: protocol, Edit: func(g *ledger.Genesis) {
		g.Params.Round, g.Params.Window, g.Params.EpochRounds, g.Params.CheckpointEpochs = 50*time.Millisecond, 48, 48, 1
		g.Processors[0].Accounts = accounts
	}}).Sealer()
}

// Protocol 6 has a tuning of its own, and a header of protocol 3 states no pace.
func TestAReplayTakesMorePacesThanAVoter(t *testing.T) {
	for protocol := ledger.Protocol4; protocol <= ledger.LatestProtocol; protocol++ {
		t.Run(fmt.Sprint(protocol), func(t *testing.T) { tryPaces(t, pacedSealer(protocol, 10)) })
	}
}

func tryPaces(t *testing.T, s *testnet.Sealer) {
	s.Seal()
	honest := s.Execute(testnet.Content{Rounds: uint64(s.State.Epoch().Flight) - 1}).Header
	for name, c := range map[string]struct {
		change             func(*proof.Pace)
		replayed, admitted bool
	}{
		"a little shorter":       {func(p *proof.Pace) { p.Flight-- }, true, true},
		"one round":              {func(p *proof.Pace) { p.Flight = 1 }, true, false},
		"the window":             {func(p *proof.Pace) { p.Flight = 48 }, true, false},
		"a needless slip":        {func(p *proof.Pace) { p.Origin++ }, true, false},
		"a scan that stands":     {func(p *proof.Pace) { p.Chunks = 0 }, true, false},
		"a scan that races":      {func(p *proof.Pace) { p.Chunks = 256 }, true, false},
		"no flight":              {change: func(p *proof.Pace) { p.Flight = 0 }},
		"beyond the window":      {change: func(p *proof.Pace) { p.Flight = 49 }},
		"an earlier timetable":   {change: func(p *proof.Pace) { p.Origin-- }},
		"a closed round not due": {change: func(p *proof.Pace) { p.Origin += int64(time.Second) }},
		"too many chunks":        {change: func(p *proof.Pace) { p.Chunks = 257 }},
	} {
		h := honest
		h.Time++
		c.change(&h.Pace)
		_, err := s.State.Execute(h, nil, nil)
		if (err == nil) != c.replayed || err != nil && !errors.Is(err, chain.ErrRejected) {
			t.Errorf("%s: a replay says %v", name, err)
		}
		if err := s.State.Admit(&h); c.replayed && (err == nil) != c.admitted {
			t.Errorf("%s: a voter says %v", name, err)
		}
	}
}

func TestAScanIsGentle(t *testing.T) {
	const chunks = 120
	for _, rounds := range []uint64{1, 3} {
		s := pacedSealer(ledger.LatestProtocol, chunks*chain.ChunkAccounts)
		s.EndEpoch()
		began := s.State.Time()
		for s.Commit(testnet.Content{Rounds: rounds}).Manifest == nil {
		}
		if took := time.Duration(s.State.Time() - began); took < 3800*time.Millisecond || took > 4400*time.Millisecond {
			t.Errorf("at %d rounds a block, %d chunks took %v", rounds, chunks, took)
		}
	}
}
