package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// followers returns those of a committee that lead neither it nor the seal.
func (w *world) followers(committee int) (followers []*machine) {
	at := w.referee.head().Epoch
	for _, id := range at.Plan.Committees[committee].Members {
		if id != at.Leader(at.Plan, committee) && id != w.referee.leader() {
			followers = append(followers, w.byID[id])
		}
	}
	return followers
}

// paySteadily gives every slot a bundle, and returns the longest time between two blocks' rounds and their seals.
func (h *timed) paySteadily(length time.Duration) (longest time.Duration) {
	for end := h.now + length; h.now < end; h.runFor(h.params().Round) {
		for range h.params().Wave {
			h.sender.await(h.sender.sign())
		}
		at := h.referee.head().Epoch
		longest = max(longest, clock{}.read(h.now).Sub(at.Due(*h.params(), at.Round+1)))
	}
	return longest
}

// A draw that comes just before a mass failure leaves some committees like this. Their leaders go on proposing.
func TestCommitteesWithoutAQuorumCostNoLeaderAndNoLongWait(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 16, Size: 4}, func(h *timed) {
		h.paySteadily(time.Second)
		leader, healthy := h.referee.leader(), h.paySteadily(time.Second)
		for c := range 6 {
			for _, m := range h.followers(c)[:2] {
				m.kill()
			}
		}
		h.paySteadily(2 * time.Second)
		if later := h.paySteadily(8 * time.Second); later > healthy+150*ms || h.referee.leader() != leader {
			h.fail("rounds wait %v for their seals, and before %v; v%d leads, and before v%d", later, healthy, h.referee.leader(), leader)
		}
	})
}

// It waits out every fence, so that only certificates can show its guilt, and f of each committee show none.
func TestAPatientLeaderOfTheSealCannotLeaveOutALane(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 8, Size: 7}, func(h *timed) {
		h.paySteadily(time.Second)
		liar := h.byID[h.referee.leader()]
		liar.faulty = true
		lane := (liar.core.Status().Committee + 1) % int(h.params().Wave)
		liar.ignore(func(m wire.Message) bool {
			c, ok := m.(*wire.Certified)
			return ok && c.Phase == proof.Prepare && c.Committee != proof.Fleet && h.params().Lane(int(c.Committee)) == lane
		})
		for c := range h.shape.Committees {
			for _, m := range h.followers(c)[c%3:][:2] {
				m.faulty = true
				m.withhold(func(_ wire.Peer, m wire.Message) bool { _, shows := m.(*wire.Overlooked); return shows })
			}
		}
		if h.paySteadily(h.tenure()); h.referee.leader() == liar.id {
			h.fail("it still leads")
		}
	})
}

// The first draft lacks one committee's commits. Another has none to spare, and one of its members is away for the second.
func TestASecondTryDoesNotHangOnOneMember(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
		const short, tight = 0, 1
		leader, lacking, last := h.referee.leader(), h.followers(short)[:2], h.followers(tight)[1]
		h.followers(tight)[0].kill()
		h.paySteadily(time.Second)
		h.sever(func(from, _ *host, m wire.Message) bool {
			vote, ok := m.(*wire.Vote)
			return ok && vote.Committee == proof.Fleet && vote.Phase == proof.Prepare && h.mutes(vote, from, lacking, short, last)
		})
		h.paySteadily(2 * time.Second)
		if h.result.Events["second_try"] == 0 || h.referee.leader() != leader {
			h.fail("after %d second tries, v%d leads, and before v%d", h.result.Events["second_try"], h.referee.leader(), leader)
		}
	})
}

// mutes reports whether a prepare vote has one of some members' commits for their committee, or has another's in a second try.
func (w *world) mutes(vote *wire.Vote, from *host, members []*machine, committee int, other *machine) bool {
	sentBy := func(m *machine) bool { return m.host == from }
	return slices.ContainsFunc(members, sentBy) && vote.Endorsers.Has(committee) || sentBy(other) && vote.View%proof.SealViews == 1
}
