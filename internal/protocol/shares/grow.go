package shares

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// How a keeper makes its chain longer, with what its coder gives.

// behind reports whether the keeper has yet to code volumes that had ended when it reached the present, or that the fleet holds.
func (k *Keeper) behind() bool {
	if k.place < 0 {
		return false
	}
	safe := max(k.disk.Safe(), k.disk.Widened())
	return k.series != ofProfiles && k.frontier() <= safe && safe < k.view.Height || k.nextEnd() < k.owed
}

// findOrigin looks above the highest hole for the first block of protocol 4, which is the only one with a blank ancestry.
// Earlier blocks are never coded, since validators hold different votes for them.
func (k *Keeper) findOrigin(now time.Time) bool {
	if k.origin != 0 || now.Before(k.nextSearch) {
		return false
	}
	k.nextSearch = now.Add(k.Timing.Heartbeat)
	low := uint64(1)
	if holes := k.disk.Holes(); len(holes) > 0 {
		low = min(holes[len(holes)-1].Last+1, k.view.Height)
	}
	b, err := k.disk.Block(low + uint64(sort.Search(int(k.view.Height-low), func(i int) bool {
		b, err := k.disk.Block(low + uint64(i))
		return err == nil && b.Header.Version >= ledger.Protocol4
	})))
	if err == nil && b.Header.Version >= ledger.Protocol4 && !slices.ContainsFunc(b.Ancestry, func(h canon.Hash) bool { return !h.IsZero() }) {
		k.origin, k.heldFrom = b.Header.Height, b.Header.Height
	}
	return true
}

// packIfTied packs only what follows a volume that is known to be of this log.
func (k *Keeper) packIfTied(now time.Time) bool {
	return k.origin != 0 && !k.untied && (k.stuckSince.IsZero() || k.bridge.stranded) && k.pack(now)
}

// grow stores the next volume.
func (k *Keeper) grow(time.Time) bool {
	v, share := k.finished()
	if v == nil {
		return false
	}
	if k.extend(v); !k.put(v, share) {
		k.doubt()
	}
	return true
}
