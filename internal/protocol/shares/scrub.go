package shares

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
)

const (
	// In bytes a second, shares are fetched at repairPace, read back at checkPace until all are known to be sound, and
	// from then on at scrubPace. A file counts for fileWork more than its shard.
	repairPace, checkPace, scrubPace, fileWork = 16 << 20, 32 << 20, 2 << 20, 32 << 10
	// maxRepairs is how many shares are fetched at once. Each may need a volume's worth of memory.
	maxRepairs = 4
	// maxCredit is how far a pass may make up for being behind its pace.
	maxCredit = 100 * time.Millisecond
)

// pass goes down the chain of descriptors, from the newest. It reads back each share, and repairs what is missing or wrong for
// any reason. So a start, a lost disk, a new place and rot are all one case, and nothing of it need be remembered.
type pass struct {
	left     uint64     // the volumes below this number have not been looked at
	want     canon.Hash // of the highest of those
	reached  uint64     // the first height of the last volume that was
	fetching *Gathering // of a descriptor
	repairs  []*Gathering
	flawed   uint64 // the last height of the highest volume that could not be repaired
	lost     uint64 // how many could not
	next     time.Time
}

func (k *Keeper) beginPass() {
	k.pass = pass{left: k.count(), want: k.last.Hash(), reached: k.frontier()}
}

// doubt claims nothing until it has been read back again.
func (k *Keeper) doubt() {
	if k.heldFrom = k.frontier(); k.last != nil {
		k.beginPass()
	}
}

func (k *Keeper) indexOf(volume uint64) int { return k.code.Deal(volume, k.place+1)[k.place] }

func (k *Keeper) holds(v *Volume) bool {
	share, err := k.disk.Share(v.Number)
	return err == nil && int(share.Index) == k.indexOf(v.Number) && HashShard(share.Data) == v.Hashes[share.Index]
}

// put reports whether a share is durable, and has been read back.
func (k *Keeper) put(v *Volume, share Share) bool {
	return k.disk.PutVolume(v, share) == nil && k.holds(v)
}

// spend holds the pass to a pace. Time that it has just spent in waiting for others counts towards that.
func (p *pass) spend(now time.Time, bytes, pace int) {
	if earliest := now.Add(-maxCredit); p.next.Before(earliest) {
		p.next = earliest
	}
	p.next = p.next.Add(time.Duration(bytes) * time.Second / time.Duration(pace))
}

func (k *Keeper) scrub(now time.Time) bool {
	p := &k.pass
	if k.last == nil || k.view.Replaying || len(p.repairs) >= maxRepairs || p.fetching != nil && !p.fetching.ended || p.left == 0 && len(p.repairs) > 0 {
		return false
	} else if now.Before(p.next) {
		k.workAt(p.next)
		return false
	} else if p.left == 0 {
		k.beginPass()
	}
	defer k.progress(now)
	v, err := k.disk.Volume(p.left - 1)
	described := err == nil && v.Hash() == p.want
	if !described && p.fetching == nil {
		k.heldFrom, p.fetching = max(k.heldFrom, p.reached), descriptorGathering(p.left-1, p.want)
		k.Gather(p.fetching)
		return true
	} else if !described {
		v, err = p.fetching.described()
	}
	if p.fetching = nil; err != nil {
		k.note("share_missing", "the descriptor of volume %d: %v", p.left-1, err)
		p.lost, p.left = p.lost+p.left, 0
		return true
	}
	if p.left, p.want, p.reached = v.Number, v.Previous, v.First(); len(k.recent) < maxRecent && k.recent[0].number == v.Number+1 {
		k.recent = slices.Insert(k.recent, 0, summarize(v))
	}
	if !described || !k.holds(v) {
		if v.First() >= k.heldFrom {
			k.note("share_damaged", "of volume %d, which will be fetched again", v.Number)
		}
		repair := k.code.gathering(v, k.indexOf(v.Number))
		k.heldFrom, p.repairs = max(k.heldFrom, v.Last+1), append(p.repairs, repair)
		k.Gather(repair)
		p.spend(now, k.code.shardSize(v), repairPace)
	} else if k.heldFrom > k.origin {
		p.spend(now, k.code.shardSize(v)+fileWork, checkPace)
	} else {
		p.spend(now, k.code.shardSize(v)+fileWork, scrubPace)
	}
	return true
}

// repair decodes a little, or stores a share that has come.
func (k *Keeper) repair(now time.Time) bool {
	p := &k.pass
	i := slices.IndexFunc(p.repairs, func(g *Gathering) bool { return g.ended })
	if i < 0 {
		return false
	}
	g, v := p.repairs[i], p.repairs[i].volume
	done, err := g.Decode()
	if !done {
		return true
	}
	if err != nil {
		k.note("share_missing", "of volume %d: %v", v.Number, err)
		if had, err := k.disk.Volume(v.Number); err != nil || had.Hash() != v.Hash() {
			_ = k.disk.PutVolume(v, Share{}) // others need the descriptor, and a disk that fails stops the validator
		}
	}
	if err != nil || !k.put(v, Share{uint16(g.wanted[0]), g.shards[g.wanted[0]]}) {
		p.flawed, p.lost = max(p.flawed, v.Last), p.lost+1
	}
	p.repairs = slices.Delete(p.repairs, i, i+1)
	p.spend(now, max(g.Fetched-k.code.shardSize(v), 0), repairPace)
	k.progress(now)
	return true
}

// progress claims all that lies above the pass's highest gap, and sets the time of the next pass once this one is over.
func (k *Keeper) progress(now time.Time) {
	p := &k.pass
	sound := max(p.reached, p.flawed+1)
	if len(p.repairs) > 0 {
		sound = max(sound, p.repairs[0].volume.Last+1)
	} else if p.left == 0 {
		p.next = now.Add(k.about(k.period))
	}
	k.heldFrom = min(k.heldFrom, sound)
}
