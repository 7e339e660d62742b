package shares

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Operators may restart the log above blocks that nobody has whole. No keeper can code those, and too few may have their descriptors
// to be believed. Each descriptor names the one before, so all coding would end there.
//
// A keeper then codes up to the hole, and takes from any one peer just the descriptors that cross it. They must follow its own, and
// each must have a block that it lacks. From the other side it codes by itself again. It keeps asking for those shares and blocks, so
// a disk that turns up later still fits in.

// strandedBeats is for how long no missing block must have come.
const strandedBeats = 5

// bridge is the search for such descriptors. It goes down a peer's chain.
type bridge struct {
	missing  uint64 // blocks above the chain
	since    time.Time
	stranded bool

	fetching *Gathering
	above    *Volume // the last that was looked at
	far      *Volume // the highest of those, up to that one, that all lack a block
	nextTry  time.Time
}

// orderedAt returns the highest block that a restart order has kept, or zero.
func orderedAt(roster *ledger.Roster) uint64 {
	for ordered := range roster.Orders() {
		return ordered.Order().Height
	}
	return 0
}

func (e *env) orderedAt() uint64 { return orderedAt(e.view.Books.Roster) }

// watchHoles notes whether the keeper is stranded: its last holes lie below an order, and do not shrink.
func (k *Keeper) watchHoles(now time.Time, holes []catchup.Span) {
	b, missing := &k.bridge, uint64(0)
	for _, hole := range catchup.Within(catchup.Span{First: k.frontier(), Last: k.view.Height}, holes) {
		missing += hole.Last - hole.First + 1
	}
	if missing != b.missing || !k.active() {
		b.missing, b.since = missing, now
	}
	b.stranded = missing > 0 && k.series != ofProfiles && !k.unsettled && holes[len(holes)-1].Last <= k.orderedAt() && now.Sub(b.since) > strandedBeats*k.period
}

// lacks reports whether a block is missing that it takes to code some.
func (k *Keeper) lacks(first, last uint64) bool {
	return len(catchup.Within(catchup.Span{First: first, Last: last + 1}, k.disk.Holes())) > 0
}

func (k *Keeper) cross(now time.Time) bool {
	b := &k.bridge
	if b.fetching != nil && !b.fetching.ended {
		return false
	}
	fetched := b.fetching
	if b.fetching = nil; !b.stranded || k.untied || k.adoption != nil || len(k.drafts) > 0 || k.ends() || !k.lacks(k.nextEnd(), k.nextEnd()) {
		return false
	} else if fetched == nil {
		return !now.Before(b.nextTry) && k.beginCrossing(now)
	}
	some, _ := fetched.described()
	for _, v := range some {
		if !k.code.isWellFormed(v) || v.Origin != k.origin || v.Last >= k.view.Height || v.Number < k.count() ||
			b.above != nil && (v.Number+1 != b.above.Number || v.Last+1 != b.above.First()) {
			return true
		}
		if b.above = v; !k.lacks(v.First(), v.Last) {
			b.far = nil
		} else if !k.mayEndThere(v) {
			return true
		} else if b.far == nil {
			b.far = v
		}
		if v.Number == k.count() {
			k.endCrossing(v)
			return true
		}
	}
	if len(some) > 0 {
		k.fetchBelow(b.above.Number, b.above.Previous)
	}
	return true
}

// beginCrossing draws one of the peers that have a longer chain.
func (k *Keeper) beginCrossing(now time.Time) bool {
	ahead := slices.DeleteFunc(slices.Sorted(maps.Keys(k.claims)), func(id ledger.ValidatorID) bool { return k.claims[id].Volumes <= k.count() })
	if k.bridge.nextTry, k.bridge.above, k.bridge.far = now.Add(k.period), nil, nil; len(ahead) > 0 {
		c := k.claims[ahead[k.random.IntN(len(ahead))]]
		k.fetchBelow(c.Volumes, c.Head)
	}
	return len(ahead) > 0
}

func (k *Keeper) fetchBelow(number uint64, hash canon.Hash) {
	k.bridge.fetching = k.descriptorGathering(number-1, hash)
	k.Gather(k.bridge.fetching)
}

func (k *Keeper) endCrossing(first *Volume) {
	var last canon.Hash
	if k.last != nil {
		last = k.last.Hash()
	}
	if far := k.bridge.far; far != nil && first.Previous == last && first.First() == k.frontier() && k.compare(far) != foreign {
		k.note("volumes_lost", "no validator gives all of the blocks %d to %d, which a restart order kept, so coding goes on after them", first.First(), far.Last)
		k.resume(far)
	}
}

// mayEndThere reports whether the blocks that are held of a volume fit in one. Only its last may be of a later checkpoint's epoch.
func (k *Keeper) mayEndThere(v *Volume) bool {
	first, last := v.First(), v.Last-1
	for _, hole := range catchup.Within(catchup.Span{First: first, Last: last}, k.disk.Holes()) {
		if hole.First == v.First() {
			first = hole.Last + 1
		}
		if hole.Last == v.Last-1 {
			last = hole.First - 1
		}
	}
	if first >= last {
		return true
	}
	earliest, err := k.disk.Block(first)
	if err != nil {
		return false
	}
	latest, err := k.disk.Block(last)
	every := k.view.Books.Roster.Genesis.Params.CheckpointEpochs
	return err == nil && earliest.Header.Epoch/every == latest.Header.Epoch/every
}

// isWellFormed reports whether a descriptor is safe to work with, although a liar may have made it.
func (c Code) isWellFormed(v *Volume) bool {
	for i, run := range v.Runs {
		if end := v.end(i); run.First >= end.First || run.Offset >= end.Offset || run.Before > end.Before {
			return false
		}
	}
	return v.Runs[0].Offset == 0 && len(v.Hashes) == c.Shards && c.shardSize(v) <= wire.MaxShard
}

// loss is the highest stretch of volumes, from below an order on, whose shares cannot be had. Its blocks are wanted whole, and the
// shares above it can be safe without it.
type loss struct {
	catchup.Span
	lowest, highest uint64 // volumes
}

// noteLost takes failed repairs, which end in any order. A few volumes among them may have had this validator's shard.
func (k *Keeper) noteLost(v *Volume) {
	switch l := &k.lost; {
	case k.series == ofProfiles || v.First() > k.orderedAt():
	case l.Last == 0 || v.Number > l.highest+maxRepairs:
		*l = loss{catchup.Span{First: v.First(), Last: v.Last}, v.Number, v.Number}
	case v.Number+maxRepairs >= l.lowest:
		*l = loss{catchup.Span{First: min(l.First, v.First()), Last: max(l.Last, v.Last)}, min(l.lowest, v.Number), max(l.highest, v.Number)}
	}
}
