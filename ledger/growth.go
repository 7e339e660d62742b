package ledger

import "slices"

// A verifier believes a roster for a trust period after it was last in force, and may know of no later one. A fleet that has
// doubled tolerates enough liars to make that roster's quorum. So from protocol 5 on, it cannot grow so far within the period.

// Outgrown returns the last roster before r that the liars whom r tolerates could seal for, and those before r's last amendment
// could not. It returns nil if there is none.
func (r *Roster) Outgrown() *Roster {
	for earlier := r.parent; earlier != nil; earlier = earlier.parent {
		if quorum := Quorum(len(earlier.Fleet)); Faults(len(r.parent.Fleet)) < quorum && quorum <= Faults(len(r.Fleet)) {
			return earlier
		}
	}
	return nil
}

// growsTooSoon reports whether the next roster outgrows one that a verifier may still believe.
func (b *Books) growsTooSoon(next *Roster, c *clock) bool {
	earlier := next.Outgrown()
	if earlier == nil {
		return false
	}
	n := len(earlier.Amendments)
	return n >= len(b.Replaced) || !c.after(b.Replaced[n]+int64(next.Genesis.Trusted()))
}

// replaceRoster puts a roster in force. Those that were replaced under an earlier protocol count as replaced now.
func (b *Books) replaceRoster(next *Roster, now int64) {
	b.Replaced = slices.Clip(b.Replaced) // the sealed books share the array
	for b.Roster.Protocol >= Protocol5 && len(b.Replaced) < len(next.Amendments) {
		b.Replaced = append(b.Replaced, now)
	}
	b.Roster = next
}
