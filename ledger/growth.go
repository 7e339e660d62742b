package ledger

import "slices"

// A fleet that has doubled tolerates enough liars to make an earlier roster's quorum. For a trust period, a verifier may not know
// of that growth. It believes the earlier roster's seal if more of its keys remain than the fleet that it knows tolerates liars.
// So from protocol 5 on, a fleet grows that far only once no verifier can believe such a seal.

// Outgrown returns the earlier rosters, from the last back, for which the liars whom r tolerates could seal. There are none
// unless r's last amendment has raised their number.
func (r *Roster) Outgrown() (all []*Roster) {
	liars := Faults(len(r.Fleet))
	for earlier := r.parent; earlier != nil && Faults(len(r.parent.Fleet)) < liars; earlier = earlier.parent {
		if Quorum(len(earlier.Fleet)) <= liars {
			all = append(all, earlier)
		}
	}
	return all
}

// growsTooSoon reports whether the next roster's liars could deceive a verifier that still trusts a smaller fleet.
func (b *Books) growsTooSoon(next *Roster, c *clock) bool {
	trusted := func(r *Roster) bool {
		n := len(r.Amendments)
		return n >= len(b.Replaced) || !c.after(b.Replaced[n]+int64(r.Genesis.Trusted()))
	}
	for _, earlier := range next.Outgrown() {
		for known := b.Pending; known != earlier.parent && trusted(known); known = known.parent {
			if Faults(len(known.Fleet)) < Faults(len(next.Fleet)) && known.Hostile(earlier, earlier.Fleet) < len(earlier.Fleet) {
				return true
			}
		}
	}
	return false
}

// replaceRoster puts a roster in force. Those that were replaced under an earlier protocol count as replaced now.
func (b *Books) replaceRoster(next *Roster, now int64) {
	b.Replaced = slices.Clip(b.Replaced) // the sealed books share the array
	for b.Roster.Protocol >= Protocol5 && len(b.Replaced) < len(next.Amendments) {
		b.Replaced = append(b.Replaced, now)
	}
	b.Roster = next
}
