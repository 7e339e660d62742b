package pbft

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

var dawn = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func nobody(ledger.ValidatorID) bool { return false }

func TestTenComplaintsChangeTheViewAndNineDoNot(t *testing.T) {
	g := newGroup(t, 30)
	for seat := range 10 {
		if view, _ := g.replicas[29].View(); view != 0 {
			t.Fatalf("%d complaints opened view %d", seat, view)
		}
		g.replicas[seat].Tick(dawn, true, time.Second, nobody)
		g.settle(seats(0, 30))
	}
	if view, active := g.replicas[29].View(); view != 1 || !active {
		t.Fatalf("ten complaints led to view %d (active: %t)", view, active)
	}
	g.decide(digestA, seats(0, 30))
}

// Nine liars and eleven others may have decided. The next quorum of reports has just one of the eleven.
func TestOneReporterKeepsWhatMayBeDecided(t *testing.T) {
	for _, restart := range []bool{false, true} {
		g := newGroup(t, 30)
		g.replicas[19].Accept(next, digestA)
		g.must(g.replicas[19].Certified(g.certify(about(proof.Prepare, 0, digestA))))
		g.commit(19)
		if g.drain(19); restart {
			g.restart(19)
		}
		g.summon(20, seats(19, 30))
		g.must(g.replicas[20].Collect(0, g.report(20, base, nil, seats(0, 9)...)))
		g.settle(seats(19, 30))
		for _, r := range g.replicas[19:] {
			if r.Permits(next, digestB) || !r.Permits(next, digestA) || !r.Permits(next+1, digestB) {
				t.Fatalf("member %d is not locked to what was prepared, and to that alone (restart: %t)", r.Self, restart)
			}
		}
	}
}

func TestAReportEndsAllLowerViews(t *testing.T) {
	for _, restart := range []bool{false, true} {
		g := newGroup(t, 4)
		r := g.replicas[3]
		r.Accept(next, digestA)
		g.summon(1, []int{3})
		if g.settle([]int{3}); restart {
			r = g.restart(3)
		}
		g.must(r.Certified(g.certify(about(proof.Prepare, 0, digestA))))
		if r.Accept(next, digestA) || r.Accept(next+1, digestA) || g.commit(3) || len(g.drain(3).Votes) > 0 {
			t.Errorf("it voted after reporting (restart: %t)", restart)
		}
	}
}

func TestTheHighestCertificateAboveTheFloorLocks(t *testing.T) {
	g := newGroup(t, 4)
	prepared := func(view uint32, digest [32]byte) []*proof.Certificate {
		return []*proof.Certificate{g.certify(about(proof.Prepare, view, digest))}
	}
	n := &NewView{View: 2, Reports: []Vote{
		*g.report(2, base, prepared(0, digestA), 0), *g.report(2, base, prepared(1, digestB), 1), *g.report(2, base-1, prepared(0, digestA), 2),
	}}
	if g.must(g.replicas[3].NewView(g.signed(n))); !g.replicas[3].Permits(next, digestB) || g.replicas[3].Permits(next, digestA) {
		t.Error("the certificate of the higher view does not lock")
	}
	n.Reports[1] = *g.report(2, next, nil, 1) // it has forgotten the round, since that is sealed
	if g.must(g.replicas[0].NewView(g.signed(n))); g.replicas[0].Permits(next, digestA) || !g.replicas[0].Permits(next+1, digestA) {
		t.Error("a round that a reporter has forgotten is open, or the next is not")
	}
}

// signed has a NewView signed by the leader of its view, whatever is in it.
func (g *group) signed(n *NewView) *NewView {
	n.Signature = g.secrets.Identities[g.config.Leader(n.View)].Sign(n.Message(g.config.Group.Roster.Network))
	return n
}

func TestOnlyItsLeaderChoosesTheReportsOfANewView(t *testing.T) {
	g := newGroup(t, 4)
	n := g.signed(&NewView{View: 2, Reports: []Vote{*g.report(2, base, nil, 1, 2, 3)}})
	added := *n
	added.Reports = []Vote{*g.report(2, base, []*proof.Certificate{g.certify(about(proof.Prepare, 0, digestA))}, 0), n.Reports[0]}
	if g.replicas[3].NewView(&added) == nil {
		t.Error("a report was added to the leader's")
	}
	added.Signature = g.secrets.Identities[0].Sign(added.Message(g.config.Group.Roster.Network))
	if g.replicas[3].NewView(&added) == nil {
		t.Error("another member signed in the leader's place")
	}
	g.must(g.replicas[3].NewView(n))
}

func TestDoctoredNewViewsAreRefused(t *testing.T) {
	g := newGroup(t, 4)
	prepare := about(proof.Prepare, 0, digestA)
	with := func(c *proof.Certificate) Vote { return *g.report(2, base, []*proof.Certificate{c}, 0) }
	for name, doctor := range map[string]func(reports []Vote){
		"":                          func([]Vote) {},
		"a reporter counted twice":  func(reports []Vote) { reports[0] = reports[1] },
		"a certificate taken out":   func(reports []Vote) { reports[0].Prepared = nil },
		"a base changed":            func(reports []Vote) { reports[0].Base = next },
		"a report for a lower view": func(reports []Vote) { reports[0] = *g.report(1, base, nil, 0) },
		"a report forged":           func(reports []Vote) { reports[0] = *g.report(2, base, nil, 0); reports[0].Signature[0]++ },
		"a lock a vote short":       func(reports []Vote) { reports[0] = with(g.sign(prepare, 0, 1)) },
		"a lock of its own view":    func(reports []Vote) { reports[0] = with(g.certify(about(proof.Prepare, 2, digestB))) },
		"signers of another size":   func(reports []Vote) { reports[0].Signers = nil },
	} {
		n := &NewView{View: 2, Reports: []Vote{with(g.certify(prepare)), *g.report(2, base, nil, 1, 2)}}
		doctor(n.Reports)
		r := g.restart(3)
		err := r.NewView(g.signed(n))
		if view, _ := r.View(); (err == nil) != (name == "") || (view == 2) != (name == "") {
			t.Errorf("%q: view %d, %v", name, view, err)
		}
	}
}

// One liar signs many different reports. If the leader put them all in its NewView, that would be over
// the limit, and every member would shun it.
func TestALiarCannotSpoilAnHonestNewView(t *testing.T) {
	g, honest := newGroup(t, 30), seats(1, 30)
	g.summon(1, honest)
	for claimed := range uint64(base) {
		g.must(g.replicas[1].Collect(0, g.report(1, claimed, nil, 0)))
	}
	g.settle(honest)
	g.decide(digestA, honest)
}

func TestALiarCannotRaiseTheFloor(t *testing.T) {
	g, honest := newGroup(t, 4), seats(1, 4)
	g.summon(1, honest)
	g.must(g.replicas[1].Collect(0, g.report(1, 1<<40, nil, 0)))
	g.settle(honest)
	g.decide(digestA, honest)
}

// Word of who is gone may be false, so it must delay a successor's turn and never cancel it.
func TestComplaintsSkipTheGoneAtFirstAndReachEveryMember(t *testing.T) {
	const gone = 15
	g := newGroup(t, 30)
	r, asked := g.replicas[0], map[ledger.ValidatorID]bool{}
	for now, tries := dawn, 0; tries < 100; tries++ {
		now = r.Tick(now, true, time.Second, func(id ledger.ValidatorID) bool { return id >= 1 && id <= gone })
		view := g.drain(0).Votes[0].View
		asked[r.Leader(view)] = true
		if tries == 0 && view != gone+1 || tries < pass && view <= gone {
			t.Fatalf("try %d asks for view %d", tries, view)
		}
	}
	if len(asked) != 30 {
		t.Errorf("it asked only %v", asked)
	}
}

type countingScheme struct {
	keys.Scheme
	claims int
}

func (s *countingScheme) Verify(claims ...keys.Claim) bool {
	s.claims += len(claims)
	return s.Scheme.Verify(claims...)
}

// Anyone may pass on a NewView, and each report in it costs a pairing. In the fleet a liar could thus
// take seconds of anyone's time with one message.
func TestAPaddedNewViewCostsAFewChecks(t *testing.T) {
	g := newGroup(t, 64)
	for name, report := range map[string]func(seat int) *Vote{
		"the same report":   func(int) *Vote { return g.report(99, base, nil, 0) },
		"liars, one by one": func(seat int) *Vote { return g.report(99, base, nil, seat) },
		"false certificates": func(seat int) *Vote {
			return g.report(99, base, []*proof.Certificate{g.sign(about(proof.Prepare, uint32(seat), digestA), seats(0, 21)...)}, seat)
		},
	} {
		n, scheme := &NewView{View: 99}, &countingScheme{Scheme: g.secrets.Scheme}
		for seat := range 21 {
			n.Reports = append(n.Reports, *report(seat))
		}
		rest := g.report(99, base, []*proof.Certificate{g.certify(about(proof.Prepare, 98, digestA))}, seats(21, 64)...)
		rest.Signature[0]++
		n.Reports = append(n.Reports, *rest)
		r := g.restart(63)
		r.Window, r.Scheme = 1, scheme
		if err := r.NewView(g.signed(n)); err == nil || scheme.claims > 4 {
			t.Errorf("%s: %d checks, %v", name, scheme.claims, err)
		}
	}
}

// stuffed returns a report that lists a whole window of true certificates. Any member of a committee has
// hundreds of those, from the rounds that are sealed.
func (g *group) stuffed(view uint32, nth, signer int) *Vote {
	var prepared []*proof.Certificate
	from := uint64(nth) * g.replicas[0].Window
	for sequence := range g.replicas[0].Window {
		prepared = append(prepared, g.certify(proof.Statement{Phase: proof.Prepare, Sequence: from + sequence + 1}))
	}
	return g.report(view, from, prepared, signer)
}

func TestOldCertificatesCannotPadANewView(t *testing.T) {
	g := newGroup(t, 30)
	n, scheme := &NewView{View: 1}, &countingScheme{Scheme: g.secrets.Scheme}
	for nth := range 59 {
		n.Reports = append(n.Reports, *g.stuffed(1, nth, nth%9))
	}
	rest := g.report(1, base, nil, seats(9, 30)...)
	rest.Signature[0]++
	n.Reports = append(n.Reports, *rest)
	g.replicas[29].Scheme = scheme
	if err := g.replicas[29].NewView(g.signed(n)); err == nil || scheme.claims > 10 {
		t.Errorf("nine liars cost %d checks, %v", scheme.claims, err)
	}
}

func TestOldCertificatesCannotKeepANewLeaderBusy(t *testing.T) {
	g := newGroup(t, 30)
	leader, scheme := g.replicas[1], &countingScheme{Scheme: g.secrets.Scheme}
	g.summon(1, []int{1})
	leader.Scheme = scheme
	for nth := range base / int(leader.Window) {
		g.must(leader.Collect(0, g.stuffed(1, nth, 0)))
	}
	if scheme.claims > int(leader.Window) {
		t.Errorf("one liar cost %d checks", scheme.claims)
	}
}

// A reporter that lost its disk has forgotten its report, and may since have committed beyond that report's window.
func TestAReportVouchesOnlyForItsOwnWindow(t *testing.T) {
	for reported, keeps := range map[uint64]bool{next - 4: false, next - 5: true} {
		g := newGroup(t, 4)
		r := g.replicas[3]
		g.must(r.Certified(g.certify(about(proof.Prepare, 0, digestA))))
		g.commit(3)
		g.must(r.NewView(g.signed(&NewView{View: 1, Reports: []Vote{*g.report(1, base, nil, 0, 1), *g.report(1, reported, nil, 2)}})))
		if r.Permits(next, digestB) == keeps || !r.Permits(next, digestA) {
			t.Errorf("with a report from round %d, it may prepare another digest: %t", reported, r.Permits(next, digestB))
		}
	}
}
