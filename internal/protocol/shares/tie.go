package shares

import (
	"cmp"
	"time"
)

// A disk's volumes need not be of its log. A fleet that is restored from backups may keep volumes of blocks that it then seals
// anew. So a volume that this process has not coded is compared with the log before it is claimed, built on or adopted.

// kinship is what the log says of a volume.
type kinship int

const (
	unproven kinship = iota // the blocks are not at hand
	native
	foreign
)

// compareEnd goes by the height, time and position of a volume's last block. The keeper must be active, so that its log
// reaches the present.
func (k *Keeper) compareEnd(v *Volume) kinship {
	if k.series == ofProfiles { // those are of genesis
		return native
	} else if v.Last >= k.view.Height {
		return foreign
	}
	switch b, err := k.disk.Block(v.Last); {
	case err != nil:
		return unproven
	case b.Header.Time != v.Time || b.Header.Position != v.Position:
		return foreign
	}
	return native
}

// compare also cuts the shards of the last run again. They hold the last header, which names all before it.
func (k *Keeper) compare(v *Volume) kinship { return k.compareFrom(v, len(v.Runs)-1) }

func (k *Keeper) compareFrom(v *Volume, run int) kinship {
	if end := k.compareEnd(v); end != native || k.series == ofProfiles {
		return end
	}
	for index := int(v.Runs[run].Offset) / k.code.shardSize(v); index < k.code.Needed; index++ {
		if shard, err := k.code.cut(k.disk, v, index); err != nil {
			return unproven
		} else if !v.names(Share{uint16(index), shard}) {
			return foreign
		}
	}
	return native
}

// newest returns the highest volume that can be read, from one number on and below another, or nil.
func (k *Keeper) newest(from, below uint64) *Volume {
	for n := below; n > from && below-n < maxRecent; n-- {
		if v, err := k.disk.Volume(n - 1); err == nil {
			return v
		}
	}
	return nil
}

// goBackTo goes on from a volume of the disk, once tie has accepted it. With nil it begins at the origin.
func (k *Keeper) goBackTo(v *Volume) {
	if k.nextTie = (time.Time{}); v != nil {
		k.resume(v)
		k.untied = k.series != ofProfiles
		return
	}
	if k.origin = 0; k.foundedCoded {
		k.origin = 1
	}
	k.last, k.recent, k.underway, k.untied = nil, nil, underway{}, false
	k.abandonRepairs()
	k.heldFrom, k.pass, k.wide.held = k.origin, pass{reached: k.origin}, heldExtras{}
}

// tie compares the newest volume on the disk with the log. That is the one from which the keeper would go on, or one above it,
// as when the start could not read it.
func (k *Keeper) tie(now time.Time) bool {
	if !k.untied && k.disk.Volumes() <= k.count() || now.Before(k.nextTie) {
		return false
	}
	k.nextTie = now.Add(k.Timing.Heartbeat)
	v := k.newest(k.count(), k.disk.Volumes())
	if k.untied {
		switch k.compare(k.last) {
		case native:
			k.untied = false
		case foreign:
			k.abandon(k.last)
			return true
		case unproven:
		}
	}
	if v == nil {
		return true
	}
	if kin := k.compare(v); kin == foreign || !k.untied && v.Last < k.frontier() {
		k.abandon(v)
	} else if kin == native && (k.untied || !k.stuckSince.IsZero() || k.leadsOn()) {
		k.resume(v)
	}
	return true
}

// leadsOn reports whether the disk has the volume that follows the keeper's last.
func (k *Keeper) leadsOn() bool {
	next, err := k.disk.Volume(k.count())
	return err == nil && k.last != nil && next.Previous == k.last.Hash()
}

// Unmark forgets that the blocks from a height on have been shown to be safe, in either way.
func Unmark(disk Disk, from uint64) error {
	return cmp.Or(disk.SetWidened(min(disk.Widened(), from-1)), disk.SetSafe(min(disk.Safe(), from-1)))
}

// abandon sets a volume aside. What was heard of its shares says nothing of the blocks that this log has at those heights.
func (k *Keeper) abandon(v *Volume) {
	k.note("volume_differs", "volume %d, of blocks %d to %d, is not of this log, and is set aside", v.Number, v.First(), v.Last)
	if v == k.last && Unmark(k.disk, v.First()) != nil || k.disk.SetAside(v) != nil {
		return
	}
	if k.nextTie = (time.Time{}); v == k.last {
		k.goBackTo(k.newest(0, v.Number))
	}
}
