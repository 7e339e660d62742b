package shares

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The rules by which a validator does without whole blocks. spec/shares.m models them.

// review acts on new claims, a few times in a beat.
func (k *Keeper) review(now time.Time) bool {
	if !k.news || len(k.unchecked) > 0 || now.Before(k.nextReview) && !k.unsettled {
		return false
	}
	k.news, k.nextReview, k.whole = false, now.Add(k.about(k.period/6)), nil
	var agreeing []*wire.Claim
	var heard []uint64
	for _, id := range k.places {
		c := k.claims[id]
		if c == nil {
			continue
		}
		if heard = append(heard, c.Safe); c.Whole && id != k.Self {
			k.whole = append(k.whole, id)
		}
		if v := k.recalled(c.Volumes); v != nil && !k.untied && v.hash == c.Head && v.last == c.Through {
			agreeing = append(agreeing, c)
		}
	}
	k.weighWitnesses()

	// One honest validator's word that shares were once enough excuses fetching those blocks. It deletes none.
	safe := k.disk.Safe()
	if slices.Sort(heard); len(heard) > k.faults() {
		safe = max(safe, heard[len(heard)-1-k.faults()])
	}
	safe = max(safe, k.reach(agreeing, safe+1))
	if safe < k.lost.Last {
		safe = max(safe, k.reach(agreeing, k.lost.Last+1))
	}
	if safe > k.disk.Safe() {
		// The next slice drops them. The validator must first have seen Status, or it would fetch them again.
		if k.disk.SetSafe(safe) == nil {
			k.news, k.nextReview = true, now
		}
		return true
	}
	k.drop(agreeing)
	k.warnIfStuck(now)
	return true
}

// warnIfStuck tells the operator why the disk grows, if coded blocks have long waited for claims.
func (k *Keeper) warnIfStuck(now time.Time) {
	const beats = 10
	if k.last == nil || k.safe() == k.last.Last || k.safe() != k.wasSafe || k.safeSince.IsZero() {
		k.wasSafe, k.safeSince = k.safe(), now
	} else if now.Sub(k.safeSince) > beats*k.period {
		k.safeSince = now
		k.note("too_few_shares", "blocks after %d stay whole: it takes %d validators that are complete, or more if regions are unequal, and %d are heard from",
			max(k.safe()+1, k.origin)-1, k.code.Enough(len(k.places))+len(k.places)/4, len(k.claims))
	}
}

// roomy requires room under the roster in force, and under the pending one among those who keep their places.
func (k *Keeper) roomy(claims []*wire.Claim) bool {
	var now, then []ledger.ValidatorID
	for _, c := range claims {
		if now = append(now, c.Validator); k.staying[c.Validator] {
			then = append(then, c.Validator)
		}
	}
	return k.code.Roomy(k.view.Books.Roster, now) && k.code.Roomy(k.view.Books.Pending, then)
}

// decisive sorts the claims that cover a height, and returns the one with which they become roomy, or nil.
func (k *Keeper) decisive(claims []*wire.Claim, height uint64, order func(a, b *wire.Claim) int) *wire.Claim {
	claims = slices.DeleteFunc(slices.Clone(claims), func(c *wire.Claim) bool { return c.From > height || c.Through < height })
	slices.SortStableFunc(claims, order)
	if i := sort.Search(len(claims), func(i int) bool { return k.roomy(claims[:i+1]) }); i < len(claims) {
		return claims[i]
	}
	return nil
}

// reach returns how far up from a height the claims are roomy, or zero.
func (k *Keeper) reach(claims []*wire.Claim, from uint64) uint64 {
	if c := k.decisive(claims, max(from, k.origin), func(a, b *wire.Claim) int { return cmp.Compare(b.Through, a.Through) }); c != nil {
		return c.Through
	}
	return 0
}

// drop deletes the whole blocks that are old enough, whose share it has read back, and for which fresh claims are roomy.
func (k *Keeper) drop(claims []*wire.Claim) {
	checkpoints := k.disk.Checkpoints()
	if k.Retention.Whole || k.safe() == 0 || len(checkpoints) == 0 {
		return
	}
	last, cutoff := min(k.safe(), max(checkpoints[0].First, 1)-1), k.view.Time-int64(k.Retention.KeepsWhole())
	if k.last.Time > cutoff {
		old, _ := search(k.disk, func(v *Volume) bool { return v.Time > cutoff || v.Number >= k.count() })
		if old == nil {
			return
		}
		last = min(last, old.Last)
	}
	c := k.decisive(claims, last, func(a, b *wire.Claim) int { return cmp.Compare(a.From, b.From) })
	if c == nil {
		return
	}
	if span := (catchup.Span{First: max(c.From, k.heldFrom, k.origin), Last: last}); span.First <= last && k.disk.Drop(span) == nil && last > k.dropped {
		k.dropped = last
		k.note("drop", "blocks %d to %d, whose shares are held widely enough", span.First, last)
	}
}

// weighWitnesses looks for the latest head that more have named than may be faulty. The keeper takes it if it cannot code
// that far by itself, or has coded something else, unless its own log contradicts it.
func (k *Keeper) weighWitnesses() {
	var best *mark
	for m, by := range k.witnesses {
		if len(by) > k.faults() && (best == nil || m.volumes > best.volumes) {
			best = &m
		}
	}
	if best == nil || k.adoption != nil {
		return
	}
	own := k.recalled(best.volumes)
	differs := own != nil && own.hash != best.head
	if differs {
		k.note("volume_differs", "the fleet has coded volume %d otherwise, so this validator checks all its shares", own.number)
	}
	if differs || best.volumes > k.count() && (k.untied || !k.stuckSince.IsZero()) {
		k.adoption = k.descriptorGathering(best.volumes-1, best.head)
		k.Gather(k.adoption)
	} else {
		k.unsettled = false
	}
}

func (k *Keeper) adopt(time.Time) bool {
	if k.adoption == nil || !k.adoption.ended {
		return false
	}
	if s, err := k.adoption.described(); err == nil && k.compare(s[0]) == foreign {
		k.note("volume_differs", "others name a volume %d that is not of this log", s[0].Number)
		maps.DeleteFunc(k.witnesses, func(m mark, _ map[ledger.ValidatorID]bool) bool { return m.head == k.adoption.descriptor })
	} else if err == nil {
		k.resume(s[0])
		k.note("volumes_adopted", "%d, up to block %d", k.count(), k.last.Last)
		k.news, k.nextReview = true, time.Time{}
	}
	k.adoption = nil
	return true
}

// Expendable returns the highest stretch of whole blocks, up to a time, that were once shown to be safe, and whose shares this disk
// has. It takes no fresh claim, so it is only for a validator that could otherwise not run.
func Expendable(disk Disk, until int64) catchup.Span {
	span := catchup.Span{First: 1}
	v, _ := search(disk, func(v *Volume) bool { return v.Time > until || v.Last > disk.Safe() })
	for v != nil {
		b, err := disk.Block(v.Last)
		if err != nil || b.Header.Time != v.Time || b.Header.Position != v.Position {
			break
		}
		if share, err := disk.Share(v); err != nil || !v.names(share) {
			break
		}
		span = catchup.Span{First: v.First(), Last: max(span.Last, v.Last)}
		below, err := disk.Volume(v.Number - 1)
		if err != nil || below.Hash() != v.Previous {
			break
		}
		v = below
	}
	return span
}
