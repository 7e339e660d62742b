package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAnOperatorsWordMakesUpForOneLostBlock(t *testing.T) {
	for name, c := range map[string]struct {
		lost             uint64
		trusted, resumes bool
	}{"the last": {1, true, true}, "without the word": {1, false, false}, "two": {2, true, false}} {
		s := restarted(t, newFleet(1, 4), 3)
		s.config.TrustJournal, s.disk.Height = c.trusted, s.state.Height()+c.lost
		s.Validator = New(s.now, s.config, s.state, s.disk)
		if s.processorsConsent(s.now, s.config.Nonce); s.resumes() != c.resumes {
			t.Errorf("%s: it resumed: %t", name, !c.resumes)
		}
	}
}

// One of four is dead. Another has lost a block that only it held, and without it there is no quorum.
func TestAStallEndsWithoutALostLastBlock(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 4})
	c.commit(c.payment())
	lost := c.head().Header
	c.blocks, c.sealedAt, c.mail = c.blocks[:lost.Height-1], c.sealedAt[:lost.Height-1], nil
	replayed := func() *chain.State {
		state := chain.New(c.network.Roster, c.network.Scheme)
		for _, block := range c.blocks {
			if _, err := state.Replay(block); err != nil {
				t.Fatal(err)
			}
		}
		return state
	}
	c.log, c.nodes[0].dead = replayed(), true
	for id, v := range c.nodes {
		config, disk := c.config(ledger.ValidatorID(id), 2), wal.Live{Floor: &wal.Floor{}, Height: lost.Height - 1}
		if id == 1 {
			config.TrustJournal, disk.Height = true, lost.Height
		}
		v.Validator, v.wakeAt = New(c.now, config, replayed(), disk), c.now
		v.processorsConsent(c.now, config.Nonce)
	}
	c.until("the log goes on", func() bool { return c.log.Height() > lost.Height })
}
