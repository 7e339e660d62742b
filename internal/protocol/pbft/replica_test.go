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
	forBoth(t, func(t *testing.T, start func(*testing.T, int) *group) {
		start(t, 30).decide(digestA, seats(0, 20))

		g := start(t, 30)
		for seat := range 19 {
			g.replicas[seat].Accept(next, digestA, 0)
		}
		if g.settle(seats(0, 19)); g.replicas[0].Highest(next) != nil {
			t.Error("nineteen made a certificate")
		}
	})
}

// deceive has the liars lead one side through both phases. They add their own votes to all that they get,
// and show the sum however short it is. It reports whether anyone on that side decided.
func (g *group) deceive(liars, side []int, digest canon.Hash) bool {
	for _, seat := range side {
		g.replicas[seat].Accept(next, digest, 0)
	}
	for _, phase := range []proof.Phase{proof.Prepare, proof.Commit} {
		if phase == proof.Commit && !g.config.seals() {
			committed := slices.DeleteFunc(slices.Clone(side), func(seat int) bool { return !g.commit(seat) })
			return len(committed) > 0 && len(liars)+len(committed) >= g.Quorum()
		}
		statement, voters := about(phase, 0, digest), slices.Clone(liars)
		statement.Instance = g.config.Instance
		for _, seat := range side {
			if slices.ContainsFunc(g.drain(seat).Votes, func(v *Vote) bool { return v.Statement == statement }) {
				voters = append(voters, seat)
			}
		}
		for _, seat := range side {
			_ = g.replicas[seat].Certified(g.sign(statement, voters...))
		}
	}
	return slices.ContainsFunc(side, func(seat int) bool { return g.replicas[seat].Decision(next) != nil })
}

// forks reports whether some split of the honest members lets the liars have two digests decided.
func forks(t *testing.T, start func(*testing.T, int) *group, size, liars int) bool {
	for split := liars; split <= size; split++ {
		g := start(t, size)
		if g.deceive(seats(0, liars), seats(liars, split), digestA) && g.deceive(seats(0, liars), seats(split, size), digestB) {
			return true
		}
	}
	return false
}

// With a quorum of 2f+1 = 19, nine liars would fork thirty: 9+10 on one side and 9+11 on the other.
func TestTheNineteenOfThirtyFork(t *testing.T) { forBoth(t, theNineteenOfThirtyFork) }

func theNineteenOfThirtyFork(t *testing.T, start func(*testing.T, int) *group) {
	if forks(t, start, 30, 9) {
		t.Error("nine liars forked a committee of thirty")
	}
	if !forks(t, start, 30, 10) {
		t.Error("ten liars could not, so the attack is too weak to show anything")
	}
	for size := 4; size <= 12; size++ {
		if forks(t, start, size, (size-1)/3) {
			t.Errorf("%d liars forked a committee of %d", (size-1)/3, size)
		}
	}
}

func TestOneDigestForEachViewAcrossARestart(t *testing.T) {
	g := newGroup(t, 4)
	r := g.replicas[1]
	if r.Accept(base, digestA, 0) || r.Accept(base+r.Window+1, digestA, 0) {
		t.Error("it voted outside the window")
	}
	if !r.Accept(next, digestA, 0) || r.Accept(next, digestB, 0) {
		t.Error("it did not accept exactly the first digest")
	}
	if r.Vote(proof.Prepare, next) != nil {
		t.Error("a vote could be repeated before it was in the journal")
	}
	if g.drain(1); r.Vote(proof.Prepare, next) == nil {
		t.Error("a drained vote could not be repeated")
	}
	if r = g.restart(1); r.Accept(next, digestB, 0) || !r.Accept(next, digestA, 0) {
		t.Error("a restart changed its mind")
	}
}

func TestCommitsOnlyWhatItAccepted(t *testing.T) {
	g := newFleet(t, 4)
	r := g.replicas[3]
	r.Accept(next, digestA, 0)
	g.drain(3)
	g.must(r.Certified(g.certify(about(proof.Prepare, 0, digestB))))
	g.must(r.Certified(g.certify(about(proof.Prepare, 1, digestA))))
	if out := g.drain(3); len(out.Votes) > 0 {
		t.Errorf("it voted %+v", out.Votes[0].Statement)
	}
}

func TestAListenerCastsNothing(t *testing.T) {
	g := newFleet(t, 4)
	r := g.replicas[3]
	r.Voting = false
	r.Accept(next, digestA, 0)
	g.must(r.Certified(g.certify(about(proof.Prepare, 0, digestA))))
	g.must(r.Certified(g.certify(about(proof.Commit, 0, digestA))))
	g.summon(g.viewOf(1), []int{3})
	r.Tick(dawn, true, time.Second, nobody)
	if out := g.drain(3); len(out.Votes) > 0 || r.Decision(next) == nil {
		t.Errorf("it cast %d votes, and learnt the decision %v", len(out.Votes), r.Decision(next))
	}
}

func TestBadCertificatesAreRefused(t *testing.T) { forBoth(t, badCertificatesAreRefused) }

func badCertificatesAreRefused(t *testing.T, start func(*testing.T, int) *group) {
	g, good, other := start(t, 7), about(proof.Commit, 0, digestA), about(proof.Prepare, 0, digestA)
	if !g.config.seals() {
		good, other = other, good
	}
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
		"liars' complaints": func(c *proof.Certificate) { *c = *g.sign(complaint(g.viewOf(1)), 0, 1) },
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
	leader.Accept(next, digestA, 0)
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
