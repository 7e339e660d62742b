package pbft

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestTwentyOfThirtyDecideAndNineteenDoNot(t *testing.T) {
	newGroup(t, 30).decide(digestA, seats(0, 20))

	g := newGroup(t, 30)
	for seat := range 19 {
		g.replicas[seat].Accept(next, digestA)
	}
	if g.settle(seats(0, 19)); g.replicas[0].Highest(next) != nil {
		t.Error("nineteen made a certificate")
	}
}

// deceive has the liars lead one side through both phases. They add their own votes to all that they get,
// and show the sum however short it is. It reports whether a quorum has committed.
func (g *group) deceive(liars, side []int, digest canon.Hash) bool {
	statement, voters := about(proof.Prepare, 0, digest), slices.Clone(liars)
	for _, seat := range side {
		g.replicas[seat].Accept(next, digest)
		if slices.ContainsFunc(g.drain(seat).Votes, func(v *Vote) bool { return v.Statement == statement }) {
			voters = append(voters, seat)
		}
	}
	for _, seat := range side {
		_ = g.replicas[seat].Certified(g.sign(statement, voters...))
	}
	committed := slices.DeleteFunc(slices.Clone(side), func(seat int) bool { return !g.commit(seat) })
	return len(committed) > 0 && len(liars)+len(committed) >= g.Quorum()
}

// forks reports whether some split of the honest members lets the liars have two digests decided.
func forks(t *testing.T, size, liars int) bool {
	for split := liars; split <= size; split++ {
		g := newGroup(t, size)
		if g.deceive(seats(0, liars), seats(liars, split), digestA) && g.deceive(seats(0, liars), seats(split, size), digestB) {
			return true
		}
	}
	return false
}

// With a quorum of 2f+1 = 19, nine liars would fork thirty: 9+10 on one side and 9+11 on the other.
func TestTheNineteenOfThirtyFork(t *testing.T) {
	if forks(t, 30, 9) {
		t.Error("nine liars forked a committee of thirty")
	}
	if !forks(t, 30, 10) {
		t.Error("ten liars could not, so the attack is too weak to show anything")
	}
	for size := 4; size <= 12; size++ {
		if forks(t, size, (size-1)/3) {
			t.Errorf("%d liars forked a committee of %d", (size-1)/3, size)
		}
	}
}

func TestOneDigestForEachViewAcrossARestart(t *testing.T) {
	g := newGroup(t, 4)
	r := g.replicas[1]
	if r.Accept(base, digestA) || r.Accept(base+r.Window+1, digestA) {
		t.Error("it voted outside the window")
	}
	if !r.Accept(next, digestA) || r.Accept(next, digestB) {
		t.Error("it did not accept exactly the first digest")
	}
	if out := g.drain(1); len(out.Votes) != 1 || !slices.Equal(out.Accepted, []proof.Statement{out.Votes[0].Statement}) {
		t.Error("its vote does not come with its record for the journal")
	}
	if r = g.restart(1); r.Accept(next, digestB) || !r.Accept(next, digestA) {
		t.Error("a restart changed its mind")
	}
}

func TestAListenerCastsNothing(t *testing.T) {
	g := newGroup(t, 4)
	r := g.replicas[3]
	r.Voting = false
	r.Accept(next, digestA)
	g.must(r.Certified(g.certify(about(proof.Prepare, 0, digestA))))
	g.commit(3)
	g.summon(1, []int{3})
	r.Tick(dawn, true, time.Second, nobody)
	if out := g.drain(3); len(out.Votes) > 0 || len(out.Prepared) > 0 || r.Highest(next) == nil {
		t.Errorf("it cast %d votes, and learnt the certificate %v", len(out.Votes), r.Highest(next))
	}
}

func TestBadCertificatesAreRefused(t *testing.T) {
	g, good, other := newGroup(t, 7), about(proof.Prepare, 0, digestA), about(proof.Commit, 0, digestA)
	g.must(g.replicas[5].Certified(g.certify(good)))
	for name, spoil := range map[string]func(*proof.Certificate){
		"a vote short":      func(c *proof.Certificate) { *c = *g.sign(good, 0, 1, 2, 3) },
		"another digest":    func(c *proof.Certificate) { c.Digest = digestB },
		"a signer added":    func(c *proof.Certificate) { c.Signers.Add(6) },
		"a seat too high":   func(c *proof.Certificate) { c.Signers.Add(7) },
		"no signers":        func(c *proof.Certificate) { c.Signers = nil },
		"another epoch":     func(c *proof.Certificate) { c.Term++; g.secrets.Sign(g.Group, c) },
		"another committee": func(c *proof.Certificate) { c.Committee++; g.secrets.Sign(g.Group, c) },
		"reports":           func(c *proof.Certificate) { c.Phase = proof.Report; g.secrets.Sign(g.Group, c) },
		"liars' complaints": func(c *proof.Certificate) { *c = *g.sign(complaint(1), 0, 1) },
		"the other phase":   func(c *proof.Certificate) { c.Signature = g.certify(other).Signature },
	} {
		c, r := g.certify(good), g.restart(6)
		spoil(c)
		err := r.Certified(c)
		if view, _ := r.View(); !errors.Is(err, proof.ErrInvalid) && !errors.Is(err, ErrMisplaced) || r.peek(next) != (slot{}) || view != 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAForgedVoteCostsOnlyItsSender(t *testing.T) {
	g := newGroup(t, 7)
	leader, prepare := g.replicas[0], about(proof.Prepare, 0, digestA)
	leader.Accept(next, digestA)
	forged := g.sign(prepare, 0, 1, 2, 3)
	forged.Signature[0]++
	g.must(leader.Collect(6, &Vote{Certificate: *forged}))
	for seat := range 5 {
		g.must(leader.Collect(ledger.ValidatorID(seat), &Vote{Certificate: *g.sign(prepare, seat)}))
	}
	if out := leader.Drain(); len(out.Certified) != 1 || !slices.Equal(out.Forgers, []ledger.ValidatorID{6}) {
		t.Errorf("%d certificates, and the forgers are %v", len(out.Certified), out.Forgers)
	}
}

func TestATallyIsBoundedForEachSender(t *testing.T) {
	g := newGroup(t, 4)
	tally, honest := NewTally(g.Group, g.secrets.Scheme), complaint(0)
	tally.Add(0, &Vote{Certificate: *g.sign(honest, 0)})
	for view := range uint32(10 * maxStatements) {
		tally.Add(3, &Vote{Certificate: *g.sign(complaint(view), 3)})
	}
	if held := len(tally.Statements()); held > maxStatements+1 || tally.Sum(honest, 1, nil) == nil {
		t.Errorf("it holds %d statements, and %d votes for the honest one", held, tally.Named(honest))
	}
}
