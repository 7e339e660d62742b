package shares

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator that has been moved holds the shard of its former place, which after a disaster may be the last. It writes over that only
// once another has shown it the same shard: one whose place holds it now, or a former holder with a lower ID. So of the former holders, the
// lowest lets go last. They cannot all wait for each other while each shard has two places, since only one waits for each shard.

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
func (k *Keeper) finishHandover(i int) {
	p := &k.pass
	g := p.repairs[i]
	if k.release(g); g.err == nil {
		p.repairs[i] = k.code.gathering(g.volume, k.indexOf(g.number))
		k.Gather(p.repairs[i])
		return
	}
	k.note("share_missing", "of volume %d: this validator keeps the shard of its former place, until another has that", g.number)
	p.flawed, p.lost, p.repairs = max(p.flawed, g.volume.Last), p.lost+1, slices.Delete(p.repairs, i, i+1)
}
