package catchup

import "time"

// Fetching is paced by the validator's one budget for all that is not live work, which is in threads. See Config.Spare.
const (
	// threadBytes is about what one thread fetches, checks and stores in a second.
	threadBytes = 128 << 20
	// presumedSpare is the budget where nothing is known of the machine.
	presumedSpare = 0.25
	// leastUrgentPace restores 150 million accounts in under a minute, and leaves over half of a gigabit to the machine's voters.
	leastUrgentPace = 48 << 20
	// maxBacklog stops requests while the disk has this much to write. With a fetcher's window, it is what bounds memory.
	maxBacklog = 32 << 20
)

// pace returns the bytes that a validator may fetch in a second, beside its votes.
func (r *Replica) pace(now time.Time) int {
	spare := presumedSpare
	if r.config.Spare != nil {
		spare = r.config.Spare(now)
	}
	return min(int(spare*threadBytes), r.config.MaxPace)
}

// urgentPace is that for what it needs before it can vote. The log grows meanwhile, so going slowly costs everyone more in all.
func (r *Replica) urgentPace(now time.Time) int {
	return min(max(r.pace(now), leastUrgentPace), r.config.MaxPace)
}

// writable returns a pace, or zero while the disk is behind.
func (r *Replica) writable(now time.Time, pace int) int {
	if r.disk.Backlog() <= maxBacklog {
		return pace
	}
	r.wake(now.Add(r.config.Timing.Fetch / 4))
	return 0
}
