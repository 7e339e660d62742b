package shares

import (
	"cmp"
	"fmt"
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
	for _, id := range k.places {
		c := k.claims[id]
		if c == nil {
			continue
		}
		if c.Whole && id != k.Self {
			k.whole = append(k.whole, id)
		}
		if v := k.recalled(c.Volumes); v != nil && !k.untied && v.hash == c.Head && v.last == c.Through {
			agreeing = append(agreeing, c)
		}
	}
	k.weighWitnesses()

	// One honest validator's word that shares were once enough excuses fetching those blocks. It deletes none.
	safe := max(k.disk.Safe(), k.vouchedSafe())
	safe = max(safe, k.reach(agreeing, 0, safe+1))
	if safe < k.lost.Last {
		safe = max(safe, k.reach(agreeing, 0, k.lost.Last+1))
	}
	if safe > k.disk.Safe() {
		// The next slice drops them. The validator must first have seen Status, or it would fetch them again.
		if k.disk.SetSafe(safe) == nil {
			k.news, k.nextReview = true, now
		}
		return true
	}
	k.drop(agreeing, 0, catchup.Span{First: k.heldFrom, Last: k.safe()})
	if _, some := k.disk.OldestExtras(); some {
		k.wide.covered = k.covered(agreeing, 0, catchup.Span{First: k.heldFrom, Last: k.safe()})
	}
	k.watchSafe(now)
	return true
}

// watchSafe tells the operator why the disk grows, if coded blocks have long waited for claims.
func (k *Keeper) watchSafe(now time.Time) {
	const beats = 10
	if k.last == nil || k.safe() == k.last.Last || k.safe() != k.wasSafe || k.safeSince.IsZero() {
		k.wasSafe, k.safeSince, k.warned = k.safe(), now, now
	}
	if k.wide.stuck = now.Sub(k.safeSince); now.Sub(k.warned) <= beats*k.period {
		return
	}
	kept := "stay whole"
	if k.warned = now; k.excused() > k.safe() {
		kept = fmt.Sprintf("take %d shards in place of one", 1+k.extraCount)
	}
	k.note("too_few_shares", "blocks after %d %s: it takes %d validators that are complete, or more if regions are unequal, and %d are heard from",
		k.unsafe()-1, kept, k.code.Enough(len(k.places))+len(k.places)/4, len(k.claims))
}

// roomy returns the test of claims whose signers each keep so many extra shards. It requires room under the roster in force, and under
// the pending one among those who keep their places.
func (k *Keeper) roomy(extras int) func([]*wire.Claim) bool {
	books := k.view.Books
	enough, enoughThen := k.code.enoughWith(extras, len(books.Roster.Fleet)), k.code.enoughWith(extras, len(books.Pending.Fleet))
	return func(claims []*wire.Claim) bool {
		var now, then []ledger.ValidatorID
		for _, c := range claims {
			if now = append(now, c.Validator); k.staying[c.Validator] {
				then = append(then, c.Validator)
			}
		}
		return k.code.outlastRegion(books.Roster, now) >= enough && k.code.outlastRegion(books.Pending, then) >= enoughThen
	}
}

// decisive sorts the claims that cover a height, and returns the one with which they become roomy, or nil.
func (k *Keeper) decisive(claims []*wire.Claim, extras int, height uint64, order func(a, b *wire.Claim) int) *wire.Claim {
	claims = slices.DeleteFunc(slices.Clone(claims), func(c *wire.Claim) bool { return c.From > height || c.Through < height })
	slices.SortStableFunc(claims, order)
	roomy := k.roomy(extras)
	if i := sort.Search(len(claims), func(i int) bool { return roomy(claims[:i+1]) }); i < len(claims) {
		return claims[i]
	}
	return nil
}

// reach returns how far up from a height the claims are roomy, or zero.
func (k *Keeper) reach(claims []*wire.Claim, extras int, from uint64) uint64 {
	if c := k.decisive(claims, extras, max(from, k.origin), func(a, b *wire.Claim) int { return cmp.Compare(b.Through, a.Through) }); c != nil {
		return c.Through
	}
	return 0
}

// covered returns the end of a span for which the claims are roomy, or zero.
func (k *Keeper) covered(claims []*wire.Claim, extras int, span catchup.Span) catchup.Span {
	c := k.decisive(claims, extras, span.Last, func(a, b *wire.Claim) int { return cmp.Compare(a.From, b.From) })
	if c == nil || max(c.From, span.First, k.origin) > span.Last {
		return catchup.Span{}
	}
	return catchup.Span{First: max(c.From, span.First, k.origin), Last: span.Last}
}

// drop deletes the whole blocks that are old enough, whose shards it has read back, and for which fresh claims are roomy.
func (k *Keeper) drop(claims []*wire.Claim, extras int, held catchup.Span) {
	checkpoints := k.disk.Checkpoints()
	if k.Retention.Whole || held.Last == 0 || len(checkpoints) == 0 {
		return
	}
	cutoff := k.view.Time - int64(k.Retention.KeepsWhole())
	if held.Last = min(held.Last, max(checkpoints[0].First, 1)-1); k.last.Time > cutoff {
		old, _ := search(k.disk, func(v *Volume) bool { return v.Time > cutoff || v.Number >= k.count() })
		if old == nil {
			return
		}
		held.Last = min(held.Last, old.Last)
	}
	if span := k.covered(claims, extras, held); span.Last > 0 && k.disk.Drop(span) == nil && span.Last > k.dropped {
		k.dropped = span.Last
		k.note("drop", "blocks %d to %d, whose shares are held widely enough", span.First, span.Last)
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
