package ledger

import "github.com/tidewater-ledger/tidewater/canon"

// DescendsFrom reports whether r is the other roster, or was made from it by amendments.
func (r *Roster) DescendsFrom(other *Roster) bool {
	return r.After(len(other.Amendments)).Hash == other.Hash
}

// Former returns the roster with a hash, if that is r or one before it, and otherwise nil.
func (r *Roster) Former(hash canon.Hash) *Roster {
	for r != nil && r.Hash != hash {
		r = r.parent
	}
	return r
}

// Common returns the last roster from which two of one network both descend.
func (r *Roster) Common(other *Roster) *Roster {
	r, other = r.After(len(other.Amendments)), other.After(len(r.Amendments))
	for r.Hash != other.Hash {
		r, other = r.parent, other.parent
	}
	return r
}

// ForksFrom reports whether neither roster descends from the other.
func (r *Roster) ForksFrom(other *Roster) bool {
	return !r.DescendsFrom(other) && !other.DescendsFrom(r)
}

// Retired reports whether the key with which a validator voted under an earlier roster has left r. A restart order retires
// them all, since they may have sealed a log that it has given up.
func (r *Roster) Retired(earlier *Roster, id ValidatorID) bool {
	return !r.Has(id) || r.Validators[id].VoteKey != earlier.Validators[id].VoteKey || r.Incarnation() != earlier.Incarnation()
}

// Hostile returns how many of some validators of an earlier fleet may sign anything under it, to one who relies only on r's
// bound on liars. Those are all whose keys are retired, and as many others as either fleet tolerates: all the liars of a fleet
// that has grown may be among its earlier members.
func (r *Roster) Hostile(earlier *Roster, among []ValidatorID) int {
	count := Faults(max(len(earlier.Fleet), len(r.Fleet)))
	for _, id := range among {
		if r.Retired(earlier, id) {
			count++
		}
	}
	return count
}

// Upholds reports whether r's bound on liars implies an earlier roster's, so that every seal of that one still proves its header.
func (r *Roster) Upholds(earlier *Roster) bool {
	return r.Hostile(earlier, earlier.Fleet) <= Faults(len(earlier.Fleet))
}

// Outlives reports whether, within r's bound on liars, hostile keys could seal a whole false log under an earlier roster.
func (r *Roster) Outlives(earlier *Roster) bool {
	return r.Hostile(earlier, earlier.Fleet) >= Quorum(len(earlier.Fleet))
}
