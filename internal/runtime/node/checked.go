package node

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
)

// checked is a core that claims to hold only what the store has checked. A replica takes all that is not a hole for held,
// and damage becomes a hole only when it is read. Operators replace disks on these claims, and peers prune.
type checked struct {
	Core
	disk    *store.Store
	sweep   time.Duration // a replica's step looks for holes if it has not for this long
	stepped time.Time
	spare   func(wire.PageID) bool // whether a page of profiles is one that the replica would not fetch again
}

func (c *checked) Step(now time.Time) (catchup.Effects, time.Time) {
	c.stepped = now
	effects, deadline := c.Core.Step(now)
	for _, e := range effects.Send {
		if holdings, ok := e.Message.(*wire.Holdings); ok && holdings.Archived > 0 {
			holdings.Archived = min(holdings.Archived, c.disk.Sound())
		}
	}
	return effects, deadline
}

// Status is not Complete after damage either, until the replica is sure to have seen the hole.
func (c *checked) Status() catchup.Status {
	status := c.Core.Status()
	status.Complete = status.Complete && c.disk.Checked(c.stepped.Add(-c.sweep), c.spare)
	return status
}
