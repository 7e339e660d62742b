package pbft

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are about a member's commit, which it makes on request, and which its vote on a header carries.

func TestAMemberCommitsExactlyTheCertificateThatItHolds(t *testing.T) {
	g := newGroup(t, 4)
	r, held := g.replicas[3], about(proof.Prepare, 1, digestA)
	r.Accept(next, digestA)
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
