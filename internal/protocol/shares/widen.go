package shares

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Extra shards are made once nothing has become safe for stuckBeats, and for shortOutage or ten times as long as blocks stay whole.
const stuckBeats, shortOutage = 4, time.Hour

// widening is how a keeper does without whole blocks while too few claim their shares. It keeps extra shards of every volume that is not
// safe, and claims those under a topic of their own, on which fewer claims are roomy. It deletes them once the shares alone are.
type widening struct {
	gossip
	stuck   time.Duration // for which nothing had become safe at the last review
	curious bool          // it lacks blocks that are not safe, which extra shards may excuse
	held    heldExtras
	covered catchup.Span // for which the claims of shares were roomy at the last review

	nextReview time.Time
}

// heldExtras is what a keeper has read back of its extra shards: all from the first volume that is not safe, up to a height.
type heldExtras struct {
	through uint64
	next    uint64 // the volume after that
	making  *making
	due     time.Time

	again    uint64 // the volume that is scrubbed next
	dueAgain time.Time
}

// making gets the extra shards that a volume lacks: from its whole blocks, or else from other validators.
type making struct {
	*Gathering
	extras   []Share // so far
	summing  *encoding
	gathered bool // it has been given to the gatherer
}

// ExtrasTopic returns what claims of extra shards are signed under, in place of the fleet.
func ExtrasTopic(fleet canon.Hash) canon.Hash { return canon.Sum("extra claims", fleet[:]) }

// allowsExtras is false before protocol 7, whose programs would neither ask for extra shards nor salvage them.
func (e *env) allowsExtras() bool {
	return e.series != ofProfiles && e.view.Books.Roster.Protocol >= ledger.Protocol7
}

// hearsOfExtras reports whether it asks for the claims of extra shards.
func (k *Keeper) hearsOfExtras() bool {
	return k.widens() || k.allowsExtras() && (k.wide.curious || k.stuck() || k.heldFrom > k.origin && k.orderedAt() >= k.origin)
}

func (k *Keeper) stuck() bool { return k.wide.stuck > stuckBeats*k.period }

// widens reports whether it is to hold extra shards. A short outage or a repair needs none, and has no time to spare for them.
func (k *Keeper) widens() bool {
	needed := k.stuck() && (k.wide.stuck > min(k.Retention.KeepsWhole(), shortOutage/10)*10 || len(k.wide.claims) > k.faults())
	return k.allowsExtras() && k.extraCount > 0 && k.last != nil && !k.untied && (needed || k.disk.Widened() > k.disk.Safe())
}

// unsafe returns the first height that shares alone have not made safe.
func (k *Keeper) unsafe() uint64 { return max(k.disk.Safe()+1, k.origin) }

// extrasThrough returns the height up to which it has read back both its shares and its extra shards, from unsafe on.
func (k *Keeper) extrasThrough() uint64 {
	if k.heldFrom > k.unsafe() {
		return 0
	}
	return k.wide.held.through
}

func (k *Keeper) lacksExtras() bool {
	return k.widens() && k.place >= 0 && k.excused() > max(k.disk.Safe(), k.extrasThrough())
}

func (k *Keeper) widen(now time.Time) bool {
	if k.wide.checkClaims(now) || k.allowsExtras() && k.reviewExtras(now) || k.shedExtras() {
		return true
	} else if !k.widens() {
		_, some := k.disk.OldestExtras()
		k.wide.held = heldExtras{}
		return some && k.allowsExtras() && k.claimExtras() // of no height, but others learn whom to ask
	}
	return k.claimExtras() || k.heldFrom <= k.unsafe() && !k.view.Replaying && (k.extendExtras(now) || k.scrubExtras(now))
}

// claimExtras says too that all below From is safe.
func (k *Keeper) claimExtras() bool {
	c, due := k.dueClaim(&k.wide.gossip)
	if due {
		c.From, c.Through, c.Safe = k.unsafe(), min(c.Through, k.extrasThrough()), k.withinChain(k.disk.Widened())
		k.wide.sign(c)
	}
	return due
}

// reviewExtras is review for extra shards.
func (k *Keeper) reviewExtras(now time.Time) bool {
	w := &k.wide
	if !w.news || now.Before(w.nextReview) {
		return false
	}
	w.news, w.nextReview = false, now.Add(k.about(k.period/6))
	var agreeing, fromOrigin []*wire.Claim
	for _, id := range k.places {
		c := w.claims[id]
		if c == nil {
			continue
		} else if v := k.recalled(c.Volumes); v != nil && !k.untied && v.hash == c.Head && c.Through <= v.last {
			agreeing, fromOrigin = append(agreeing, c), append(fromOrigin, &wire.Claim{Validator: id, Through: c.Through})
		}
	}
	// Each height up to there is safe by an honest validator's word, or else all the honest among these have its extra shards.
	if widened := max(w.vouchedSafe(), k.reach(fromOrigin, k.extraCount, k.origin)); widened > k.disk.Widened() {
		if k.disk.SetWidened(widened) == nil { // as in review, the next slice drops them
			w.news, w.nextReview = true, now
		}
	} else if k.widens() {
		k.drop(agreeing, k.extraCount, catchup.Span{First: k.unsafe(), Last: min(k.excused(), k.extrasThrough())})
	}
	return true
}

// shedExtras deletes the oldest, if fresh claims have shown that the shares alone would do.
func (k *Keeper) shedExtras() bool {
	number, some := k.disk.OldestExtras()
	covered := k.wide.covered
	if !some || covered.Last == 0 {
		return false
	}
	v, err := k.disk.Volume(number)
	if err != nil || v.First() < covered.First || v.Last > min(covered.Last, k.safe()) || k.disk.DeleteExtras(number) != nil {
		k.wide.covered = catchup.Span{} // until the next review
	}
	return true
}

// readExtras returns the true extra shards that the disk has of a volume, and which of this validator's are not among them.
func (k *Keeper) readExtras(v *Volume) (extras []Share, missing []int) {
	extras, err := k.disk.Extras(v.Number)
	k.noteUnread(err)
	extras = slices.DeleteFunc(slices.Clone(extras), func(share Share) bool { return !v.names(share) })
	return extras, slices.DeleteFunc(k.code.Extras(v.Number, k.Self, k.indexOf(v.Number), k.extraCount), func(index int) bool {
		return slices.ContainsFunc(extras, func(share Share) bool { return int(share.Index) == index })
	})
}

// describedOrDoubted begins a new pass if a descriptor has gone bad. The scrub mends that, but may be weeks away.
func (k *Keeper) describedOrDoubted(number uint64) *Volume {
	v, err := k.disk.Volume(number)
	if err != nil {
		k.note("share_damaged", "of volume %d, so this validator checks its shares again", number)
		k.doubtTome(number)
		k.doubt()
		return nil
	}
	return v
}

// extendExtras reads back those of the next volume, or goes on making them.
func (k *Keeper) extendExtras(now time.Time) bool {
	h := &k.wide.held
	if h.making != nil {
		return k.makeExtras(now)
	} else if now.Before(h.due) {
		k.workAt(h.due)
		return false
	}
	if h.through < k.unsafe() {
		_, v := search(k.disk, func(v *Volume) bool { return v.Last >= k.unsafe() })
		if v == nil {
			h.due = now.Add(k.Timing.Heartbeat)
			return false
		} else if h.next, h.again = v.Number, v.Number; v.First() > k.unsafe() { // the search has passed over one that it could not read
			k.describedOrDoubted(v.Number - 1)
			h.due = now.Add(k.Timing.Heartbeat)
			return true
		}
	}
	if h.next >= k.count() {
		return false
	}
	v := k.describedOrDoubted(h.next)
	if v == nil {
		return true
	}
	extras, missing := k.readExtras(v)
	if spend(&h.due, now, len(extras)*k.code.shardSize(v)+fileWork, k.pace(now)); len(missing) == 0 {
		h.through, h.next = v.Last, v.Number+1
	} else if k.Bindery != nil && k.Bindery.Room(v.Number/Tome) == Full {
		k.note("share_missing", "the extra shards of volume %d: the disk has too little room", v.Number)
		h.due = now.Add(k.period)
	} else {
		h.making = &making{Gathering: k.code.gathering(v, missing...), extras: extras}
		h.making.purpose = forExtras
	}
	return true
}

func (k *Keeper) makeExtras(now time.Time) bool {
	h, m := &k.wide.held, k.wide.held.making
	step := m.Decode
	if !m.gathered {
		step = func() (bool, error) { return m.stepFromBlocks(k.disk) }
	} else if !m.ended {
		return false
	}
	switch done, err := step(); {
	case err != nil && !m.gathered:
		m.gathered = true
		k.Gather(m.Gathering)
	case err != nil:
		k.note("share_missing", "the extra shards of volume %d: %v", m.number, err)
		h.making, h.due = nil, now.Add(k.period)
	case done:
		for _, index := range m.wanted {
			m.extras = append(m.extras, Share{uint16(index), m.shards[index]})
		}
		if h.making = nil; k.disk.PutExtras(m.number, m.extras) != nil { // otherwise the next step reads them back
			h.due = now.Add(k.period)
		}
		spend(&h.due, now, m.Fetched, k.repairPace(now))
	}
	return true
}

var errOtherShard = errors.New("its blocks give another shard than the descriptor names")

// stepFromBlocks cuts one plain shard, or works out a part of a wanted one. The gathering gets only true shards.
func (m *making) stepFromBlocks(disk Disk) (done bool, err error) {
	lacking := func(index int) bool { return m.shards[index] == nil }
	plain, next := m.bench.plain(), slices.IndexFunc(m.wanted, lacking)
	if next < 0 {
		return true, nil
	}
	var made Share
	if index := slices.IndexFunc(plain, lacking); index >= 0 {
		made.Index = uint16(index)
		made.Data, err = m.bench.cut(disk, m.volume, index)
	} else {
		if m.summing == nil {
			m.summing = &encoding{volume: m.volume, share: Share{Index: uint16(m.wanted[next])}}
		}
		if done, err = m.summing.stepFrom(&m.bench, func(index int) []byte { return m.shards[index] }); !done {
			return false, err
		}
		made, m.summing = m.summing.share, nil
	}
	if err == nil && !m.volume.names(made) {
		err = errOtherShard
	} else if err == nil {
		m.shards[int(made.Index)] = made.Data
	}
	return false, err
}

// scrubExtras reads them again and again. It claims none from a damaged one on, until that has been made again.
func (k *Keeper) scrubExtras(now time.Time) bool {
	h := &k.wide.held
	if h.through < k.unsafe() || now.Before(h.dueAgain) {
		return false
	}
	var v *Volume
	if h.again < h.next {
		if v = k.describedOrDoubted(h.again); v == nil {
			return true
		}
	}
	if v == nil || v.Last < k.unsafe() {
		if _, v = search(k.disk, func(v *Volume) bool { return v.Last >= k.unsafe() }); v != nil {
			h.again = v.Number
		}
		h.dueAgain = now.Add(k.period)
		return true
	}
	if _, missing := k.readExtras(v); len(missing) > 0 {
		k.note("share_damaged", "the extra shards of volume %d, which will be made again", v.Number)
		h.through, h.next, h.making = v.First()-1, v.Number, nil
	}
	h.again++
	spend(&h.dueAgain, now, k.extraCount*k.code.shardSize(v)+fileWork, scrubPace)
	k.workAt(h.dueAgain)
	return true
}
