package ledger

import "fmt"

// Keeps reports whether a validator of this fleet has the same keys and address in an earlier one.
func (r *Roster) Keeps(earlier *Roster, id ValidatorID) bool {
	if !earlier.Has(id) {
		return false
	}
	now, then := &r.Validators[id], &earlier.Validators[id]
	return now.Identity == then.Identity && now.VoteKey == then.VoteKey && now.Address == then.Address
}

// Staying counts those that it Keeps.
func (r *Roster) Staying(earlier *Roster) (count int) {
	for _, id := range r.Fleet {
		if r.Keeps(earlier, id) {
			count++
		}
	}
	return count
}

// CheckQuorum refuses a fleet that cannot seal with just the validators that stay as they are from an earlier one. The others
// must be started anew, and one that starts on an empty disk votes only once the rest have sealed without it.
func (r *Roster) CheckQuorum(earlier *Roster) error {
	if staying, quorum := r.Staying(earlier), Quorum(len(r.Fleet)); staying < quorum {
		return fmt.Errorf("the log would stop: a quorum would be %d, and only %d validators stay as they are", quorum, staying)
	}
	return nil
}

// handsOver reports whether a roster could follow the one in force, and each that is pending: any of them may be in force just before it.
func (b *Books) handsOver(next *Roster) bool {
	for earlier := b.Pending; earlier != nil && len(earlier.Amendments) >= len(b.Roster.Amendments); earlier = earlier.parent {
		if next.CheckQuorum(earlier) != nil {
			return false
		}
	}
	return true
}
