package ledger

import "testing"

// The room is part of the log's rules, so no network that an earlier release could found may get another.
func TestTheRoomForHoldsFollowsFromGenesis(t *testing.T) {
	const wide = MaxBatchBytes + 1
	for _, c := range []struct {
		protocol     Protocol
		batch, holds uint32
		room         int // zero if genesis is refused
	}{
		{4, MaxBatchBytes, 1 << 16, 1 << 20}, {6, MaxBatchBytes, 1 << 18, 1 << 20}, {6, MaxBatchBytes, 1<<18 + 1, 0},
		{5, wide, 7, 1 << 22}, {5, wide, 1 << 20, 1 << 22}, {5, wide, 1<<20 + 1, 0},
		{6, wide, 7, 1 << 22}, {6, wide, 5 << 19, 5 << 21}, {6, wide, 1 << 22, 1 << 24}, {6, wide, 1<<22 + 1, 0},
	} {
		g := &Genesis{Protocol: c.protocol, Params: Params{BatchBytes: c.batch}}
		g.Quota = DefaultQuota(g.Params)
		g.Quota.OpenHolds = c.holds
		books := Books{Roster: &Roster{Genesis: g}}
		if err := g.checkQuota(); (err == nil) != (c.room > 0) || err == nil && books.holdsInAll() != c.room {
			t.Errorf("%+v: the room is %d, and %v", c, books.holdsInAll(), err)
		}
	}
}
