package polite

// Rank is how urgent a running validator's work is, beside that of others on its machine. Its value is a niceness.
type Rank int

// The ranks.
const (
	Leading   Rank = -12 // the whole fleet waits for it, and it has twice a voter's work
	Voting    Rank = 0
	Replaying Rank = 15 // nobody waits for it, so it takes what the others leave
)

// Standing is the rank of a process. The zero value is Voting.
type Standing struct {
	rank Rank
	end  func() error // nil unless it gives way
}

// Become gives the process another rank, if it has a session of its own. It is cheap, and is to be called often, since the system may
// put a change off. Leading takes CAP_SYS_NICE or a RLIMIT_NICE, and is otherwise the same as Voting.
func (s *Standing) Become(next Rank) error {
	if s.rank == next || !ownsGroup() {
		return nil
	}
	if end := s.end; end != nil {
		s.end, s.rank = nil, Voting
		return end()
	}
	if next == Replaying && (s.rank == Voting || rankGroup(Voting)) {
		s.end, s.rank = giveWay(processPriority(), 0), next
	} else if next != Replaying && rankGroup(next) {
		s.rank = next
	}
	return nil
}
