package polite

// Rank is how urgent a running validator's work is, beside that of others on its machine. Its value is a niceness.
type Rank int

// The ranks.
const (
	Leading   Rank = -12 // the whole fleet waits for it, and it has twice a voter's work
	Voting    Rank = 0
	Replaying Rank = 6
)

// Become gives the process another rank, if it has a session of its own. It is cheap, and is to be called often, since the system may
// put a change off. Leading takes CAP_SYS_NICE or a RLIMIT_NICE, and is otherwise the same as Voting.
func (r *Rank) Become(next Rank) {
	if *r != next && rankGroup(next) {
		*r = next
	}
}
