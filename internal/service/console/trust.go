package console

import (
	"context"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// renewWait bounds one look-up that renews the trust, and the pause before the next.
const renewWait = 10 * time.Second

// renewTrust looks up the last block whenever nobody else has for long, so that the trust does not expire in an idle console.
// It also does so if a status port names an unknown protocol, since only validators can show that the program is too old.
func (c *Console) renewTrust(ctx context.Context) {
	keeper := anchors.Keeper{Path: c.config.RosterFile, Log: c.config.Logger}
	for trust := c.reader.trusted(); pause(ctx, min(renewWait, trust.SaveEvery())); keeper.Keep(trust) {
		if trust.Check(time.Now()) != nil {
			c.reloadTrust(trust)
		}
		var tooNew bool
		c.with(func(p *picture) { tooNew = p.source.Protocol > ledger.LatestProtocol })
		if tooNew || time.Since(trust.AsOf) > trust.SaveEvery() {
			looking, cancel := context.WithTimeout(ctx, renewWait)
			if c.ruleOutOrders(looking) == nil {
				_, _, _ = c.lastBlock(looking) // a failure shows once the trust has expired
			}
			cancel()
		}
		trust = c.reader.trusted()
	}
}

// reloadTrust takes up a new anchor. Nothing else changes a trust that has expired.
func (c *Console) reloadTrust(expired proof.Trust) {
	trust, err := anchors.Load(expired, c.config.Logger, c.config.AnchorFile, c.config.RosterFile)
	if err != nil {
		c.config.Logger.Error("the new anchor cannot be used", "error", err)
		return
	}
	c.reader.mu.Lock()
	defer c.reader.mu.Unlock()
	c.reader.trust = trust
}
