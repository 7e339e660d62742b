package console

import (
	"context"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
)

// renewWait bounds one look-up that renews the trust, and the pause before the next.
const renewWait = 10 * time.Second

// renewTrust looks up the last block whenever nobody else has for long, so that the trust does not expire in an idle console.
func (c *Console) renewTrust(ctx context.Context) {
	keeper := anchors.Keeper{Path: c.config.RosterFile, Log: c.config.Logger}
	for trust := c.reader.trusted(); pause(ctx, min(renewWait, trust.SaveEvery())); keeper.Keep(trust) {
		if time.Since(trust.AsOf) > trust.SaveEvery() {
			looking, cancel := context.WithTimeout(ctx, renewWait)
			_, _, _ = c.lastBlock(looking) // a failure shows once the trust has expired
			cancel()
		}
		trust = c.reader.trusted()
	}
}
