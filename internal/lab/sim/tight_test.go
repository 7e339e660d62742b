package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// payFor pays at a rate, and returns the most transfers that have waited.
func (h *timed) payFor(length time.Duration, perSecond int) (most int) {
	const step = 25 * ms
	for end := h.now + length; h.now < end; h.runFor(step) {
		h.pay(perSecond / int(time.Second/step))
		most = max(most, h.payer.waiting)
	}
	return most
}

func (m *machine) bury() {
	m.kill()
	m.faulty, m.dead = true, true
}

// holdCommits makes a member late with its vote on each header.
func (m *machine) holdCommits(by time.Duration) {
	m.delay(func(message wire.Message) time.Duration {
		if v, ok := message.(*wire.Vote); ok && v.Committee == proof.Fleet && v.Phase == proof.Prepare {
			return by
		}
		return 0
	})
}

// A seal has only the quickest votes, so members that are back may never be in one. Then only their committee's batches tell of them.
// It is idle, so those are rare, and each reports on the one before.
func TestACommitteeWithNoVoteToSpareIsGoneRoundUntilItHasOne(t *testing.T) {
	t.Parallel()
	for _, quick := range []bool{true, false} {
		t.Run(fmt.Sprint("quick votes ", quick), func(t *testing.T) {
			t.Parallel()
			playTimed(t, 1, Shape{Committees: 16, Size: 7}, func(h *timed) { h.loseAndRegainSpareVotes(quick) })
		})
	}
}

func (h *timed) loseAndRegainSpareVotes(quick bool) {
	const short, allowed = 3, 5 * time.Second
	pair := h.followers(short)[:2]
	pair[0].kill()
	pair[1].kill()
	h.payFor(2*time.Second, 40_000)
	from := h.referee.height()
	h.payFor(time.Second, 40_000)
	if under := h.headersWith(short, from); under > 1 || h.referee.head().Epoch.Stalled() != 0 {
		h.fail("%d headers have needed its votes, and %v are stalled", under, h.referee.head().Epoch.Stalled())
	}

	pair[0].start()
	pair[1].start()
	h.orderVotes(pair, quick)
	voting := func() bool { return pair[0].core.Status().Voting && pair[1].core.Status().Voting }
	if quick {
		h.payFor(allowed, 400)
	} else {
		for end := h.now + allowed; h.now < end && !voting(); {
			h.payFor(100*ms, 400)
		}
		at := h.referee.head().Epoch
		h.payFor(2*time.Duration(at.ReportEvery(*h.params(), at.Round))*h.params().Round+time.Second, 400)
	}
	if avoided := h.referee.head().Block.Header.Stalled; avoided != 0 {
		h.fail("writers still go round %v", avoided)
	}
}

// orderVotes makes some validators' votes in the seal come before all others, or after them.
func (h *timed) orderVotes(some []*machine, first bool) {
	theirs := func(id ledger.ValidatorID) bool { return slices.Contains(some, h.byID[id]) }
	for _, m := range h.machines {
		m.delay(func(message wire.Message) time.Duration {
			if v, ok := message.(*wire.Vote); ok && v.Committee == proof.Fleet {
				if has := h.without(v, theirs).Signers.Count() < v.Signers.Count(); has != first {
					return 100 * ms
				}
			}
			return 0
		})
	}
}

// headersWith returns how many headers after a height have a batch of a committee.
func (w *world) headersWith(committee int, after uint64) (count int) {
	for _, c := range w.referee.log[after+1:] {
		if c.Block.Header.Endorsers.Has(committee) {
			count++
		}
	}
	return count
}

// censorAll ignores every bundle. A censor may ignore only the sender's, by the seed, and the payer is another processor.
func censorAll(m *machine) {
	m.ignore(func(message wire.Message) bool {
		_, submits := message.(*wire.Submit)
		return submits
	})
}

// The seal's leader and most committees' leaders count as few votes of the other committees as they can, and censor.
func TestLiarsCannotSteerWritersToThemselves(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 16, Size: 7}, func(h *timed) {
		at := h.referee.head().Epoch
		var honest []ledger.ValidatorID
		liars := []*machine{h.byID[h.referee.leader()]}
		for c := range at.Plan.Committees {
			if leader := h.byID[at.Leader(at.Plan, c)]; c < 12 && leader != liars[0] {
				liars = append(liars, leader)
			} else {
				honest = append(honest, h.followers(c)[1].id)
				h.followers(c)[0].bury() // so that the log has cause to doubt that committee
			}
		}
		for _, m := range liars {
			m.faulty = true
			signerPicker(func(id ledger.ValidatorID) bool { return slices.Contains(honest, id) })(m)
		}
		h.payFor(3*time.Second, 4000)
		if h.referee.head().Block.Header.Stalled == 0 {
			h.fail("the liars have steered nobody, so this shows nothing")
		}
		for _, m := range liars {
			censorAll(m)
		}
		h.pay(7000) // a bundle for each lane
		h.requireAnswers(h.bound(1), time.Minute)
	})
}

// Nine of thirty are dead, and two more stand still for a moment.
func TestACommitteeThatIsNearlyThereCostsNoSecondTry(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 2, Size: 30}, func(h *timed) {
		for _, m := range h.followers(0)[:9] {
			m.bury()
		}
		h.payFor(2*time.Second, 4000)
		for _, m := range h.followers(0)[9:11] {
			m.holdCommits(550 * ms)
		}
		tries, from := h.result.Events["second_try"], h.referee.height()
		h.payFor(400*ms, 4000)
		if h.runFor(500 * ms); h.result.Events["second_try"] != tries || h.headersWith(0, from) == 0 {
			h.fail("there were %d second tries, and %d headers with its batches", h.result.Events["second_try"]-tries, h.headersWith(0, from))
		}
	})
}
