package validator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about how one leader follows another.

// bystander returns a voter that is far from leading anything, in a fleet of fourteen.
func bystander(t *testing.T) *trial {
	fleet := newFleet(2, 7)
	return voting(t, fleet, follower(fleet, 0))
}

// relayed has a message's recipient pass it on to its row.
func relayed[M wire.Message](from ledger.ValidatorID, m M) (ledger.ValidatorID, wire.Message) {
	return from, &wire.Relay{Inner: m}
}

// Every validator leads some far view, and could take any height by calling it.
func TestOnlyEnoughTrueComplaintsOpenAView(t *testing.T) {
	for name, c := range map[string]struct {
		view          uint32
		signers       int // the view's leader first
		forged, opens bool
	}{
		"ten of thirty":            {view: 2, signers: 10, opens: true},
		"nine":                     {view: 2, signers: 9},
		"a forgery":                {view: 2, signers: 10, forged: true},
		"all, for a second try":    {view: 1, signers: 30},
		"a successor's own":        {view: 2, signers: 1},
		"its own, for a second":    {view: 3, signers: 1},
		"the leader's next second": {view: 61, signers: 1},
		"the last view of all":     {view: 1<<32 - 1, signers: 1},
	} {
		for _, inDraft := range []bool{false, true} {
			fleet := newFleet(1, 30)
			s := voting(t, fleet, follower(fleet, 0))
			caller := s.plan().SealLeader(c.view)
			summons := s.signed(s.complaint(c.view), append([]ledger.ValidatorID{caller}, except(s.members(0), caller)...)[:c.signers]...)
			if c.forged {
				forged(summons)
			}
			if _, draft := s.draft(s.freshHeader()); inDraft && c.view > 1 {
				draft.View, draft.Summons = c.view, summons
				s.hear(s.signDraft(draft))
			} else {
				s.hear(caller, &wire.Certified{Certificate: *summons})
			}
			if s.run(0); (s.Status().SealView != 0) != c.opens {
				t.Errorf("%s: it is in view %d (in a draft: %t)", name, s.Status().SealView, inDraft)
			}
		}
	}
}

func TestADraftAloneBringsAVoterToALaterLeadersSecondTry(t *testing.T) {
	s := bystander(t)
	s.try = sealTry{instance: s.instance(proof.Fleet), view: 3}
	leader, draft := s.draft(s.freshHeader())
	draft.Summons = s.signed(s.complaint(2))
	s.hear(leader, draft)
	if s.run(0); s.Status().SealView != 3 || !s.preparedHeader() {
		t.Errorf("it is in view %d, and prepares: %t", s.Status().SealView, s.preparedHeader())
	}
}

// Liars could otherwise collect complaints one by one, and depose any leader when they like.
func TestComplaintsExpire(t *testing.T) {
	for name, c := range map[string]struct {
		complaint func(*trial) proof.Statement
		heights   int // for which it counts
	}{
		"of a late seal":  {func(s *trial) proof.Statement { return s.complaint(2) }, 1},
		"of misconduct":   {func(s *trial) proof.Statement { return s.lastingComplaint(2, 2) }, 3},
		"for a long time": {func(s *trial) proof.Statement { return s.lastingComplaint(2, 1000) }, 0},
		"of another roster": {func(s *trial) proof.Statement {
			complaint := s.lastingComplaint(2, 2)
			complaint.Digest[0]++
			return complaint
		}, 0},
	} {
		for later := range 5 {
			s := bystander(t)
			complaint := c.complaint(s)
			for range later {
				s.sealed(idle(s.fleet, 1))
			}
			s.certify(complaint)
			if s.run(0); (s.Status().SealView == 2) != (later < c.heights) {
				t.Errorf("%d heights after complaints %s, they leave it in view %d", later, name, s.Status().SealView)
			}
		}
	}
}

// It may only have been cut off.
func TestALateSealEarnsNoLastingComplaint(t *testing.T) {
	s := bystander(t)
	s.until("it complains", s.complains)
	s.run(s.env.Timing.Tenure)
	if slices.ContainsFunc(sentOf[*wire.Vote](s), func(v *wire.Vote) bool { return v.Committee == proof.Fleet && !v.Digest.IsZero() }) {
		t.Error("it has made one")
	}
}

func TestATurnOutlastsHeightsAndRestarts(t *testing.T) {
	s := bystander(t)
	s.certify(s.complaint(4))
	s.run(0)
	if s.resume(); s.Status().SealView != 4 {
		t.Fatalf("after a restart it is in view %d", s.Status().SealView)
	}
	s.seal(&s.lockIn(5).Header)
	if s.Status().SealView != 4 {
		t.Errorf("after a seal in view 5, the next height begins in view %d", s.Status().SealView)
	}
	s.resume()
	s.hear(relayed(s.call(s.complaint(2))))
	s.run(0)
	if !slices.ContainsFunc(sentOf[*wire.Certified](s), func(m *wire.Certified) bool { return m.View == 5 }) {
		t.Error("after a restart, it does not show an earlier caller whose turn it is")
	}
}

func TestOnlyASuccessorsOwnCallIsAnswered(t *testing.T) {
	for name, lie := range map[string]func(s *trial, m *wire.Call){
		"":                     func(*trial, *wire.Call) {},
		"unsigned":             func(_ *trial, m *wire.Call) { clear(m.Signature[:]) },
		"signed for another":   func(_ *trial, m *wire.Call) { m.View += proof.SealViews },
		"of the height before": func(s *trial, _ *wire.Call) { s.sealed(idle(s.fleet, 1)) },
		"moved up a height":    func(s *trial, m *wire.Call) { s.sealed(idle(s.fleet, 1)); m.Term++ },
		"for a second try":     func(s *trial, m *wire.Call) { _, call := s.call(s.complaint(3)); *m = *call },
		"a whole order ahead": func(s *trial, m *wire.Call) {
			_, call := s.call(s.complaint(m.View + uint32(len(s.plan().Succession))*proof.SealViews))
			*m = *call
		},
		"for the last turn of all": func(s *trial, m *wire.Call) { _, call := s.call(s.complaint(1<<32 - 2)); *m = *call },
	} {
		s := bystander(t)
		_, call := s.call(s.complaint(2))
		lie(s, call)
		s.hear(s.neighbour(), call)
		if s.run(s.sealer.Overdue().Sub(s.now) + 4*s.env.Timing.Tenure); s.answered(call.View) != (name == "") {
			t.Errorf("%q: it answers: %t", name, s.answered(call.View))
		}
	}
}

// The liar calls first, and again and again. Each nearer caller must have its time to use the voter's complaint.
func TestALiarCannotJumpTheQueueOfSuccessors(t *testing.T) {
	const first, second, liars = 2, 4, 8
	s := bystander(t)
	s.hear(s.call(s.complaint(liars)))
	s.run(s.sealer.Overdue().Sub(s.now) - time.Millisecond)
	s.hear(s.call(s.complaint(second)))
	s.hear(s.call(s.complaint(first)))
	for i, view := range []uint32{first, second, liars} {
		took := s.until("it answers", func() bool {
			s.hear(s.call(s.complaint(liars)))
			return s.answered(view)
		})
		if i > 0 && took < s.env.Timing.Summon()-time.Millisecond {
			t.Errorf("it answers the call for view %d only %v after the one before", view, took)
		}
	}
}

func TestACommitteesLeaderThatMissesASlotStaysOnlyIfItIsThere(t *testing.T) {
	for name, c := range map[string]struct{ silent, restarted, missed, replaced bool }{
		"it answers":                   {missed: true},
		"it is silent":                 {missed: true, silent: true, replaced: true},
		"it is catching up":            {missed: true, silent: true, restarted: true, replaced: true},
		"it is silent, but has passed": {silent: true},
	} {
		s := bystander(t)
		for began := s.now; s.now.Sub(began) < s.env.Timing.Heartbeat; { // probes are spaced, and it made one as it rejoined
			s.sealed(idle(s.fleet, 1))
		}
		if s.silent = c.silent; c.restarted {
			s.hear(s.leader(), &wire.Presence{})
		}
		content, wait := idle(s.fleet, 1), s.env.Timing.Height
		if c.missed {
			content = testnet.Content{Fenced: []int{0}}
		}
		if c.restarted {
			wait = 0
		}
		s.sealed(content)
		if s.run(wait); s.voted(proof.Complaint) != c.replaced {
			t.Errorf("%s: the member complains: %t", name, s.voted(proof.Complaint))
		}
	}
}

// Nearer successors may all be dead or deaf, so a place in the order must delay a caller's turn and never cancel it.
func TestEverySuccessorCanGetAComplaint(t *testing.T) {
	for turn := 1; turn < len(bystander(t).plan().Succession); turn++ {
		s, view := bystander(t), uint32(turn)*proof.SealViews
		if s.plan().SealLeader(view) != s.config.Self {
			s.hear(s.call(s.complaint(view)))
			s.until(fmt.Sprint("it answers successor ", turn), func() bool { return s.answered(view) })
		}
	}
}

func TestARefutedLeaderGetsAComplaintAtOnce(t *testing.T) {
	s, block := voter(t, testnet.Content{})
	spoilt := *block
	spoilt.Header.Position++
	s.hear(s.draft(&spoilt))
	s.run(0)
	expected.Require(t, s.complains(), "the voter waits for nearer successors to call")
}
