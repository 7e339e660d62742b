package pbft

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about how the two uses differ: a committee commits on request, the fleet's prepare votes carry those
// commits, and its leader has a second try.

func TestAMemberCommitsExactlyTheCertificateThatItHolds(t *testing.T) {
	g := newGroup(t, 4)
	r, held := g.replicas[3], about(proof.Prepare, 1, digestA)
	r.Accept(next, digestA, 0)
	if r.MayCommit(about(proof.Prepare, 0, digestA)) {
		t.Error("it may commit on its own vote alone")
	}
	g.must(r.Certified(g.certify(held)))
	for _, other := range []proof.Statement{about(proof.Prepare, 0, digestA), about(proof.Prepare, 2, digestA), about(proof.Prepare, 1, digestB)} {
		if r.MayCommit(other) {
			t.Errorf("it may commit %+v", other)
		}
	}
	if r.Voting = false; r.MayCommit(held) {
		t.Error("a listener may commit")
	}
	if r.Voting = true; !r.MayCommit(held) || len(g.drain(3).Prepared) > 0 {
		t.Error("it may not commit what it holds, or has done so unasked")
	}
}

func TestACommitInAHigherViewEndsTheLowerOnes(t *testing.T) {
	for _, restart := range []bool{false, true} {
		g := newGroup(t, 4)
		r, lower := g.replicas[3], g.certify(about(proof.Prepare, 0, digestA))
		g.must(r.Certified(g.certify(about(proof.Prepare, 1, digestB))))
		g.commit(3)
		if g.drain(3); restart {
			r = g.restart(3)
		}
		g.must(r.Certified(lower))
		earlier := lower.Statement
		earlier.Sequence++
		g.must(r.Certified(g.certify(earlier)))
		if r.MayCommit(lower.Statement) || r.MayCommit(earlier) || r.Permits(next+2, digestA) {
			t.Errorf("it may still vote in view 0 (restart: %t)", restart)
		}
		g.settle([]int{3}) // a report for view 1 would be malformed
		g.summon(2, seats(1, 4))
		g.settle(seats(1, 4))
		if lock := g.replicas[2].Lock(next); lock == nil || lock.Digest != digestB {
			t.Errorf("the next view is locked to %v (restart: %t)", lock, restart)
		}
	}
}

func TestACommitteeHasNoCommitCertificate(t *testing.T) {
	g := newGroup(t, 4)
	if g.replicas[3].Certified(g.certify(about(proof.Commit, 0, digestA))) == nil {
		t.Error("it took one")
	}
}

func endorsing(view uint32, committees proof.Committees) proof.Statement {
	statement := about(proof.Prepare, view, digestA)
	statement.Endorsers = committees
	return statement
}

func TestTheLeaderWaitsForAQuorumOfEachEndorser(t *testing.T) {
	g := newFleet(t, 13)
	others := slices.Concat(seats(0, 6), seats(8, 13))
	for _, seat := range others {
		g.replicas[seat].Accept(next, digestA, 0b11)
	}
	if g.settle(others); g.replicas[0].Highest(next) != nil {
		t.Fatal("two of a committee of four endorsed a header")
	}
	g.replicas[6].Accept(next, digestA, 0b11)
	if g.settle(append(others, 6)); g.replicas[0].Decision(next) == nil {
		t.Error("three did not")
	}
}

// If it could lock, the header would be prepared again without its committees, and sealed with no endorsement.
func TestAPrepareCertificateWithoutACommitteeCountsNowhere(t *testing.T) {
	g := newFleet(t, 13)
	short := slices.Concat(seats(0, 6), seats(8, 13))
	for name, c := range map[string]struct {
		certificate *proof.Certificate
		valid       bool
	}{
		"all that it names":             {g.sign(endorsing(0, 0b01), short...), true},
		"one that is short":             {certificate: g.sign(endorsing(0, 0b11), short...)},
		"a committee that is not there": {certificate: g.sign(endorsing(0, 0b101), seats(0, 13)...)},
		"the committees alone":          {certificate: g.sign(endorsing(0, 0b11), seats(0, 8)...)},
	} {
		report := g.report(2, base, []*proof.Certificate{c.certificate}, 0)
		n := &NewView{Instance: g.config.Instance, View: 2, Reports: []Vote{*report, *g.report(2, base, nil, seats(1, 13)...)}}
		g.restart(1)
		g.summon(2, []int{1})
		for where, err := range map[string]error{
			"by itself": g.restart(12).Certified(c.certificate), "in a report": g.replicas[1].Collect(0, report), "in a NewView": g.restart(12).NewView(g.signed(n)),
		} {
			if (err == nil) != c.valid {
				t.Errorf("a certificate with %s, %s: %v", name, where, err)
			}
		}
	}
}

func TestALeaderHasOneSecondTry(t *testing.T) {
	g, all := newFleet(t, 4), seats(0, 4)
	leader := g.replicas[0]
	leader.Accept(next, digestA, 0)
	if g.replicas[1].MayRetry() || newGroup(t, 4).replicas[0].MayRetry() || !leader.MayRetry() {
		t.Fatal("it is not just the seal's leader that may try again")
	}
	leader.Retry()
	g.settle(all)
	if view, _ := leader.View(); view != 1 || !leader.Leading() || leader.MayRetry() {
		t.Fatalf("in view %d it leads: %t, and may try again: %t", view, leader.Leading(), leader.MayRetry())
	}
	g.decide(digestB, all)
}

func TestASecondTryKeepsWhatMayBeSealed(t *testing.T) {
	g := newFleet(t, 4)
	g.replicas[3].Accept(next, digestA, 0)
	g.must(g.replicas[3].Certified(g.certify(about(proof.Prepare, 0, digestA))))
	g.drain(3)
	g.replicas[0].Retry()
	g.settle([]int{0, 2, 3})
	if r := g.replicas[2]; r.Permits(next, digestB) || !r.Permits(next, digestA) {
		t.Error("it is not locked")
	}
}

// Every validator leads some far view, and could take any height by calling it.
func TestNobodyElseCanCallAViewAlone(t *testing.T) {
	g := newFleet(t, 7)
	forged := g.sign(complaint(1), 0)
	forged.Signature[0]++
	for name, call := range map[string]*proof.Certificate{
		"another's second view":    g.sign(complaint(1), 1, 2, 3),
		"a forged call":            forged,
		"its own first view":       g.sign(complaint(2), 1),
		"its own second view":      g.sign(complaint(3), 1),
		"the leader's next second": g.sign(complaint(15), 0),
		"the last view of all":     g.sign(complaint(1<<32-1), int(g.config.Leader(1<<32-1))),
	} {
		r := g.restart(6)
		_ = r.Certified(call)
		if view, _ := r.View(); view != 0 {
			t.Errorf("%s opened view %d", name, view)
		}
	}
	g.must(g.replicas[0].Collect(1, &Vote{Certificate: *g.certify(complaint(1))}))
	if len(g.drain(0).Certified) > 0 {
		t.Error("complaints opened a second view")
	}
}

// One that missed the complaints cannot be shown the leader's call alone, which it would ignore.
func TestAMemberThatIsBehindCanBeBroughtToASecondTry(t *testing.T) {
	g, present := newFleet(t, 4), seats(1, 4)
	g.summon(2, present)
	g.settle(present)
	g.replicas[1].Retry()
	g.settle(present)
	newView, _ := g.replicas[2].ViewProof()
	g.must(g.replicas[0].NewView(newView))
	if view, active := g.replicas[0].View(); view != 3 || !active {
		t.Errorf("it is in view %d (active: %t)", view, active)
	}
}
