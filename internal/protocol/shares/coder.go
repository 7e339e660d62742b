package shares

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sliceBytes is about how much of the log is packed at a time. A block counts for blockWork more than its bytes.
const sliceBytes, blockWork = 512 << 10, 16 << 10

// A backlog is coded at backlogPace bytes a second, or twice as fast as it was logged if that is more. The whole fleet may have one.
const backlogPace = 12 << 20

// maxWaiting bounds the bytes of the shares that wait for vouchers. Beyond it the oldest waits no longer.
const maxWaiting = 16 << 20

// coder packs blocks into the next volume as they are sealed, while it encodes the one before. That is spread over most of
// the time that the volume took to fill, so the work is even, and validators finish at different moments.
type coder struct {
	*env
	end      *chain
	vouchers *vouching
	blocks   inOrder
	bench    workbench
	rest     rest
	nextTry  time.Time
	underway

	codedAlone, codedByOthers uint64 // volumes, by who worked out their hashes
}

// underway is all that a coder has made beyond the end of the chain.
type underway struct {
	filling *Volume // nil until it has a block
	data    []byte
	before  *proof.Block // the last that was packed
	first   proof.Header

	drafts []*draft // consecutive, from the end of the chain on

	encoding *draft // that is being worked on, or nil
	coded    time.Time
	spare    []byte
}

// draft is a volume that is packed, and not stored yet. It holds its data only while it is worked on.
type draft struct {
	encoding
	tally    *tally        // nil if nobody vouches for it
	alone    bool          // this validator works out all its hashes
	repacked int           // runs that are in the data
	took     time.Duration // to fill
	pause    time.Duration // between steps
	hurried  time.Duration // likewise, if other work is waiting
}

// ends reports whether the volume that is being filled is complete: it is large enough, or has reached the next checkpoint's epoch.
func (c *coder) ends() bool {
	every := c.view.Books.Roster.Genesis.Params.CheckpointEpochs
	return c.filling != nil && (len(c.data) >= c.code.volumeBytes() || c.before.Header.Epoch/every != c.first.Epoch/every)
}

func (c Code) volumeBytes() int { return max(c.Needed*shardBytes, minVolumeBytes) }

// nextEnd returns the lowest height at which the first volume that is not stored can end.
func (c *coder) nextEnd() uint64 {
	switch {
	case len(c.drafts) > 0:
		return c.drafts[0].volume.Last
	case c.ends():
		return c.filling.Last
	case c.filling != nil:
		return c.filling.Last + 1
	}
	return c.end.frontier()
}

func (c *coder) pack(now time.Time) (worked bool) {
	if c.rests(now) {
		return false
	}
	for work := 0; work < sliceBytes && !c.ends(); worked = true {
		height := c.end.frontier()
		if c.before != nil {
			height = c.before.Header.Height + 1
		}
		if height >= c.view.Height {
			return worked
		}
		b, err := named(&c.blocks, height)
		if err != nil {
			return worked // it is on its way to the disk, or is a hole now
		}
		had := len(c.data)
		c.add(b)
		work += len(c.data) - had + blockWork
	}
	if c.ends() && c.encoding == nil && !c.overdue(now) {
		c.beginDraft(now)
		return true
	}
	return worked
}

func (c *coder) add(b *proof.Block) {
	if c.filling == nil {
		c.filling, c.first = &Volume{Origin: c.end.origin, Prior: b.Header.Previous}, b.Header
	}
	if len(c.data) > minVolumeBytes/2 && cap(c.data) < c.code.volumeBytes() { // once, since each growth copies it all
		c.data = slices.Grow(c.data, c.code.volumeBytes())
	}
	v, before := c.filling, c.before
	if len(v.Runs) == 0 || len(c.data)-int(v.Runs[len(v.Runs)-1].Offset) >= runBytes {
		v.Runs, before = append(v.Runs, Run{b.Header.Height, b.Before(), uint32(len(c.data))}), nil
	}
	c.data, c.before = appendBlock(c.data, b, before), b
	v.Last, v.Position, v.Time, v.Size = b.Header.Height, b.Header.Position, b.Header.Time, uint32(len(c.data))
}

func (c *coder) beginDraft(now time.Time) {
	v := c.filling
	v.Number = c.end.count() + uint64(len(c.drafts))
	header, votes := c.before.Header.Hash(), c.before.Votes().Hash()
	d := &draft{tally: c.vouchers.open(now, v, canon.Sum("volume end", header[:], votes[:])), repacked: len(v.Runs)}
	d.encoding = encoding{volume: v, data: c.data, share: Share{Index: uint16(c.indexOf(v.Number))}}
	if d.took = min(time.Duration(v.Time-c.first.Time), c.period/2); d.tally != nil { // others wait for it
		d.took = min(d.took, c.period/16)
	}
	c.drafts, c.filling, c.data, c.spare = append(c.drafts, d), nil, c.spare[:0], nil
	c.begin(d, d.tally == nil || c.vouchers.drawn(d.tally))
}

// begin works on a draft. Its one shard takes few steps, which are as far apart as the stripes of all.
func (c *coder) begin(d *draft, alone bool) {
	stripes := time.Duration(ceil(c.code.shardSize(d.volume), c.code.stripe()))
	d.pause, d.hurried = c.about(d.took/2)/stripes, min(d.took/2, time.Duration(d.volume.Size)*time.Second/backlogPace)/stripes
	c.encoding, d.alone = d, alone
}

// overdue reports whether the oldest draft has waited in vain for its hashes.
func (c *coder) overdue(now time.Time) bool {
	if len(c.drafts) == 0 || c.drafts[0].alone || c.drafts[0].tally.settled() {
		return false
	}
	waiting := 0
	for _, d := range c.drafts[1:] {
		waiting += len(d.share.Data)
	}
	c.workAt(c.drafts[0].tally.until)
	return !now.Before(c.drafts[0].tally.until) || waiting > maxWaiting
}

// encode does a step when that is due.
func (c *coder) encode(now time.Time) bool {
	if c.encoding == nil && c.overdue(now) {
		d := c.drafts[0]
		d.encoding, d.repacked, c.spare = encoding{volume: d.volume, data: c.spare[:0], share: Share{Index: d.share.Index}}, 0, nil
		c.begin(d, true)
	}
	d := c.encoding
	if d == nil || now.Before(c.nextTry) || c.rests(now) {
		return false
	}
	due := c.coded.Add(d.pause)
	if c.ends() || len(c.drafts) > 1 {
		due = c.coded.Add(min(d.pause, d.hurried))
	}
	if d.repacked == len(d.volume.Runs) && now.Before(due) {
		c.workAt(due)
		return false
	}
	c.coded = now
	done, err := c.step(d)
	if err != nil {
		c.note("coding_failed", "volume %d: %v", d.volume.Number, err)
		c.underway, c.nextTry = underway{}, now.Add(c.period)
	} else if done {
		c.encoding, c.spare, d.data = nil, d.data, nil
		if d.tally != nil && d.alone {
			c.vouchers.vouch(d.tally, d.volume.Hashes)
		} else if d.tally != nil {
			d.tally.own = HashShard(d.share.Data)
			c.vouchers.allowTime(now, d.tally) // it could not ask before
		}
	}
	return true
}

func (c *coder) step(d *draft) (done bool, err error) {
	v := d.volume
	switch {
	case d.repacked < len(v.Runs):
		d.data, err = c.blocks.appendRun(slices.Grow(d.data, int(v.Size)-len(d.data)), v.Runs[d.repacked].First, v.end(d.repacked).First)
		if d.repacked++; err != nil { // the blocks have become a hole, which holds up the next packing until it is filled
			c.underway = underway{}
		} else if len(d.data) != int(v.end(d.repacked-1).Offset) {
			return false, errors.New("its blocks are not as they were")
		}
		return false, nil
	case d.alone:
		return d.step(&c.bench)
	}
	return d.stepOwn(&c.bench)
}

// finished returns the volume that follows the chain, once its hashes are known.
func (c *coder) finished() (*Volume, Share) {
	if len(c.drafts) == 0 || c.drafts[0] == c.encoding || !c.drafts[0].alone && !c.drafts[0].tally.settled() {
		return nil, Share{}
	}
	d := c.drafts[0]
	if c.drafts = slices.Delete(c.drafts, 0, 1); d.alone {
		c.codedAlone++
	} else {
		d.volume.Hashes, c.codedByOthers = d.tally.hashes, c.codedByOthers+1
	}
	if last := c.end.last; last != nil {
		d.volume.Previous, d.volume.Prior = last.Hash(), last.Prior
	}
	return d.volume, d.share
}
