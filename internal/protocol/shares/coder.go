package shares

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sliceBytes is about how much of the log is packed at a time. A block counts for blockWork more than its bytes.
const sliceBytes, blockWork = 512 << 10, 16 << 10

// A backlog is coded at backlogPace bytes a second, or twice as fast as it was logged if that is more. The whole fleet may have one.
const backlogPace = 12 << 20

// coder packs blocks into the next volume as they are sealed, while it encodes the one before. That is spread over most of
// the time that the volume took to fill, so the work is even, and validators finish at different moments.
type coder struct {
	filling *Volume // nil until it has a block
	data    []byte
	before  *proof.Block // the last that was packed
	first   proof.Header

	encoding       *encoding
	pause, hurried time.Duration // between stripes; the second if the next volume is waiting
	coded          time.Time     // the last stripe
	spare          []byte
}

// ends reports whether the volume that is being filled is complete: it is large enough, or has reached the next checkpoint's epoch.
func (k *Keeper) ends() bool {
	every := k.view.Books.Roster.Genesis.Params.CheckpointEpochs
	return k.filling != nil && (len(k.data) >= k.code.volumeBytes() || k.before.Header.Epoch/every != k.first.Epoch/every)
}

func (c Code) volumeBytes() int { return max(c.Needed*shardBytes, minVolumeBytes) }

// behind reports whether the keeper has yet to code volumes that had ended when it reached the present, or that the fleet holds.
func (k *Keeper) behind() bool {
	next := k.frontier()
	switch {
	case k.place < 0:
		return false
	case k.series != ofProfiles && next <= k.disk.Safe() && k.disk.Safe() < k.view.Height:
		return true
	case k.encoding != nil:
		next = k.encoding.volume.Last
	case k.ends():
		next = k.filling.Last
	case k.filling != nil:
		next = k.filling.Last + 1
	}
	return next < k.owed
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

func (k *Keeper) pack(now time.Time) (worked bool) {
	if k.origin == 0 || k.untied || !k.stuckSince.IsZero() || k.rests(now) {
		return false
	}
	for work := 0; work < sliceBytes && !k.ends(); worked = true {
		height := k.frontier()
		if k.before != nil {
			height = k.before.Header.Height + 1
		}
		if height >= k.view.Height {
			return worked
		}
		b, err := named(&k.blocks, height)
		if err != nil {
			return worked // it is on its way to the disk, or is a hole now
		}
		had := len(k.data)
		k.add(b)
		work += len(k.data) - had + blockWork
	}
	if k.ends() && k.encoding == nil {
		k.beginEncoding(now)
		return true
	}
	return worked
}

func (k *Keeper) add(b *proof.Block) {
	if k.filling == nil {
		k.filling, k.first = &Volume{Origin: k.origin, Prior: b.Header.Previous}, b.Header
	}
	if len(k.data) > minVolumeBytes/2 && cap(k.data) < k.code.volumeBytes() { // once, since each growth copies it all
		k.data = slices.Grow(k.data, k.code.volumeBytes())
	}
	v, before := k.filling, k.before
	if len(v.Runs) == 0 || len(k.data)-int(v.Runs[len(v.Runs)-1].Offset) >= runBytes {
		v.Runs, before = append(v.Runs, Run{b.Header.Height, b.Before(), uint32(len(k.data))}), nil
	}
	k.data, k.before = appendBlock(k.data, b, before), b
	v.Last, v.Position, v.Time, v.Size = b.Header.Height, b.Header.Position, b.Header.Time, uint32(len(k.data))
}

func (k *Keeper) beginEncoding(now time.Time) {
	v := k.filling
	if v.Number = k.count(); k.last != nil {
		v.Previous, v.Prior = k.last.Hash(), k.last.Prior
	}
	k.encoding = &encoding{volume: v, data: k.data, share: Share{Index: uint16(k.indexOf(v.Number))}}
	k.filling, k.data, k.spare = nil, k.spare[:0], nil
	took, stripes := min(time.Duration(v.Time-k.first.Time), k.period/2), time.Duration(ceil(k.code.shardSize(v), k.code.stripe()))
	k.pause, k.hurried = k.about(took/2)/stripes, min(took/2, time.Duration(v.Size)*time.Second/backlogPace)/stripes
}

// encode codes a stripe when that is due.
func (k *Keeper) encode(now time.Time) bool {
	e, due := k.encoding, k.coded.Add(k.pause)
	if k.ends() {
		due = k.coded.Add(min(k.pause, k.hurried))
	}
	if e == nil || now.Before(k.nextTry) || k.rests(now) {
		return false
	} else if now.Before(due) {
		k.workAt(due)
		return false
	}
	k.coded = now
	done, err := e.step(&k.bench)
	if err != nil {
		k.note("coding_failed", "volume %d: %v", e.volume.Number, err)
		k.coder, k.nextTry = coder{}, now.Add(k.period)
	} else if done {
		k.encoding, k.spare = nil, e.data
		if k.extend(e.volume); !k.put(e.volume, e.share) {
			k.doubt()
		}
	}
	return true
}
