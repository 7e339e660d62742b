package shares

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator that has been moved holds the shard of its former place, which after a disaster may be the last. It writes over that only
// once others have shown it the same shard, or else enough to decode the volume. Only those count whose places hold those shards now, and
// former holders with lower IDs. So the lowest that lets go relies on shards that stay. The same shard alone would not do: in a fleet
// that has shrunk, a shard may have no place, or two validators may swap the only places of two.

// handoverOf returns the gathering that must succeed before a volume's share is replaced, or nil if that is no true shard of another place.
func (k *Keeper) handoverOf(v *Volume) *Gathering {
	share, err := k.disk.Share(v)
	if err != nil || int(share.Index) == k.indexOf(v.Number) || !v.names(share) {
		return nil
	}
	g := k.code.gathering(v, int(share.Index))
	g.purpose = forHandover
	return g
}

func (k *gatherer) elders(former []ledger.ValidatorID) []ledger.ValidatorID {
	return slices.DeleteFunc(k.others(former), func(id ledger.ValidatorID) bool { return id > k.Self })
}

// finishHandover goes on to the repair, or leaves that to the next pass.
func (k *Keeper) finishHandover(now time.Time, i int) {
	p := &k.pass
	g := p.repairs[i]
	spend(&p.next, now, max(g.Fetched-k.code.shardSize(g.volume), 0), k.repairPace(now))
	if k.release(g); g.err == nil {
		p.repairs[i] = k.code.gathering(g.volume, k.indexOf(g.number))
		k.Gather(p.repairs[i])
		return
	}
	k.note("share_missing", "of volume %d: this validator keeps the shard of its former place, until others have that or enough to decode it", g.number)
	p.flawed, p.lost, p.repairs = max(p.flawed, g.volume.Last), p.lost+1, slices.Delete(p.repairs, i, i+1)
}
