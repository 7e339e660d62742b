package writer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/send"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// promptly is the longest wait of an entry that misses no slot: it may come just too late for one, and the news of
// the next takes a tick.
const promptly = round + send.Margin + send.UnknownHop + 2*tick

// writing returns a writer that holds the generation in a long epoch, and has nothing in flight.
func writing(t *testing.T, committees int) (*world, *user) {
	w := newWorld(t, testnet.Shape{Committees: committees, Size: 7, EpochRounds: 1000})
	u := w.start()
	u.reach(Writing)
	u.submitted()
	return w, u
}

func (w *world) leader(committee int) ledger.ValidatorID {
	return w.State.Epoch().Plan.Committees[committee].Leader(0)
}

// trickle submits one entry after another for some time, and returns the longest that any waited.
func (u *user) trickle(length time.Duration) (longest time.Duration) {
	w := u.world
	type waiting struct {
		results []Result
		since   time.Time
	}
	var open []waiting
	var all [][]Result
	end := w.now.Add(length)
	w.until("the trickle is answered", func() bool {
		if w.now.Before(end) && end.Sub(w.now)%(3*tick) == 0 {
			all = append(all, u.submit(pay(1<<32+u.requests, 1)))
			open = append(open, waiting{all[len(all)-1], w.now})
		}
		open = slices.DeleteFunc(open, func(e waiting) bool {
			longest = max(longest, w.now.Sub(e.since))
			return e.results[0].Status != Pending
		})
		return len(open) == 0 && !w.now.Before(end)
	})
	w.await(all...)
	return longest
}

// bookings returns the submissions to one validator since the last call of submitted.
func (u *user) bookings(leader ledger.ValidatorID) (count int) {
	for _, e := range u.sent {
		if _, isSubmit := e.Message.(*wire.Submit); isSubmit && e.To == wire.ToValidator(leader) {
			count++
		}
	}
	return count
}

func TestEntriesLeaveTogetherJustInTimeForEachRound(t *testing.T) {
	const rounds = 10
	_, u := writing(t, 2)
	if longest := u.trickle(rounds * round); longest > promptly {
		t.Errorf("an entry waited %v", longest)
	}
	if sent := len(u.submitted()); sent < rounds || sent > rounds+1 {
		t.Errorf("%d rounds of entries made %d bundles", rounds, sent)
	}
}

func TestTheFirstEntryLeavesAtOnce(t *testing.T) {
	w, u := writing(t, 2)
	u.submit(pay(1, 1))
	began := w.now
	w.until("it is sent", func() bool { return len(w.booked) > 0 })
	expected.Require(t, w.now.Sub(began) <= tick, "it left after %v", w.now.Sub(began))
}

func TestFullBundlesLeaveAtOnce(t *testing.T) {
	w, u := writing(t, 2)
	results := u.submit(payments(0, 2*ledger.MaxEntries+1)...)
	w.tick()
	left := len(results)
	for _, b := range u.submitted() {
		left -= int(b.Count)
	}
	if size := len(results[:left]) * len(payments(0, 1)[0].Append(nil)); left == 0 || size >= send.UsualPayload {
		t.Errorf("%d entries wait for the slot", left)
	}
	if took := w.await(results); took > round {
		t.Errorf("it took %v", took)
	}
}

// A leader may be far away, or have a clock that is fast.
func TestEachLeadersLastMomentIsLearnt(t *testing.T) {
	const sooner = 70 * time.Millisecond
	w, u := writing(t, 2)
	w.closes[w.leader(1)] = sooner
	u.trickle(6 * round)
	refused := u.events["bundle_refused"]
	if longest := u.trickle(20 * round); refused == 0 || u.events["bundle_refused"] != refused || longest > promptly+sooner {
		t.Errorf("%d bundles were late at first, and %d in all; an entry waited %v", refused, u.events["bundle_refused"], longest)
	}
}

// The lie is believed within bounds, and says nothing about other leaders.
func TestALeadersFalseSlackDelaysLittle(t *testing.T) {
	for _, slack := range []time.Duration{-1 << 63, -time.Hour, time.Hour, 1<<63 - 1} {
		w, u := writing(t, 3)
		u.trickle(6 * round)
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			if booking, ok := m.(*wire.Booking); ok && from == w.leader(0) {
				booking.Slack = slack
			}
			return m
		}
		if longest := u.trickle(30 * round); longest > promptly+round {
			t.Errorf("after a slack of %v, an entry waited %v", slack, longest)
		}
	}
}

func TestOnlyTheSlotsLeaderCanRefuseABundle(t *testing.T) {
	w, u := writing(t, 2)
	results := u.submit(pay(1, 1))
	w.until("it is booked", func() bool { return len(w.booked) > 0 })
	b := w.booked[0]
	leader := w.leader(w.State.Params().CommitteeAt(b.round, 0))
	for id := range ledger.ValidatorID(len(w.Network.Voters)) {
		refusal := &wire.Booking{Number: b.bundle.ID.Number, Round: b.round}
		if id == leader {
			refusal.Round++
		}
		u.Receive(w.now, id, refusal)
	}
	u.request()
	if w.await(results); len(u.submitted()) != 1 {
		t.Error("it was sent again")
	}
}

func TestALeaderThatLosesBundlesIsGoneRound(t *testing.T) {
	w, u := writing(t, 2)
	w.refuses = append(w.refuses, w.leader(1))
	if longest := u.trickle(4 * round); longest > promptly+round {
		t.Errorf("a refused bundle waited for its slot to be sealed: %v", longest)
	}
	u.submitted()
	if u.trickle(4 * round); u.bookings(w.leader(1)) > 0 {
		t.Error("the leader was tried again at once")
	}
	w.refuses = nil
	w.until("the leader is forgiven", func() bool { u.trickle(round); return u.bookings(w.leader(1)) > 0 })
}

func TestBundleFollowsItsBucketIntoTheNextEpoch(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4})
	u := w.start()
	u.reach(Writing)
	w.until("the last round", func() bool { return w.State.Epoch().Round+1 == w.State.Epoch().Plan.LastRound })
	results := u.submit(pay(1, 1))
	w.until("it is booked", func() bool { return len(w.booked) > 0 })
	w.booked = nil
	if took := w.await(results); took > 2*round || u.events["overdue"] > 0 {
		t.Errorf("it took %v", took)
	}
}

func TestAChangeOfEpochCostsNoRound(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4})
	u := w.start()
	u.reach(Writing)
	if longest := u.trickle(40 * round); longest > promptly || w.State.Epoch().Plan.Epoch < 4 {
		t.Errorf("an entry waited %v, in %d epochs", longest, w.State.Epoch().Plan.Epoch)
	}
}

func TestCensoredBundleGoesToEveryMember(t *testing.T) {
	w, u := writing(t, 2)
	w.censors = true
	if took := w.await(u.submit(pay(1, 1))); took < 4*round-2*tick || took > 6*round {
		t.Errorf("it took %v", took)
	}
	told := map[wire.Peer]bool{}
	for _, e := range u.sent {
		if m, isSubmit := e.Message.(*wire.Submit); isSubmit && m.Round == 0 {
			told[e.To] = true
		}
	}
	sent := u.submitted()
	if len(told) != 7 || len(sent) != send.AlarmAfter+1+7 || len(slices.Compact(sent)) != 1 {
		t.Errorf("it was sent %d times, to %d members, or not as the same bytes", len(sent), len(told))
	}
}

func TestDeadLeaderIsGoneRoundAtOnce(t *testing.T) {
	for _, booked := range []bool{false, true} {
		w, u := writing(t, 2)
		leader := w.leader(w.State.Params().CommitteeAt(w.State.Epoch().Round+1, 0))
		w.dead = append(w.dead, leader)
		results := u.submit(pay(1, 1))
		if booked {
			w.until("it is sent", func() bool { return u.bookings(leader) > 0 })
			u.submitted()
		}
		u.Link(w.now, leader, false)
		u.request()
		took := w.await(results)
		if took > 2*round+2*tick || u.bookings(leader) > 0 { // the known miss explains one round more, and no more
			t.Errorf("it took %v, or went to the dead leader (booked: %t)", took, booked)
		}
		t.Run(fmt.Sprint("booked ", booked), func(t *testing.T) { expected.Require(t, took <= round+2*tick, "it took %v", took) })
	}
}

func TestStalledSealBoundsWhatIsSent(t *testing.T) {
	w, u := writing(t, 2)
	w.stalled = true
	results := u.submit(payments(0, 200_000)...)
	w.run(20 * time.Second)
	work, size := map[uint64]int{}, 0 // by round, each of which has one slot
	for _, b := range w.booked {
		work[b.round] += b.bundle.Work()
		size += b.bundle.Size()
	}
	limit := 3 * int(w.State.Params().BatchBytes)
	expected.Require(t, size <= limit, "%d bytes were sent, of %d", size, limit)
	for round, booked := range work {
		if booked > int(w.State.Books().Quota(0).BatchWork) || round > w.State.Epoch().Horizon(w.State.Params()) {
			t.Errorf("round %d has %d of work", round, booked)
		}
	}
	if sent := len(u.submitted()); sent == 0 || sent != len(w.booked) {
		t.Errorf("%d bundles were sent, and %d booked", sent, len(w.booked))
	}
	w.stalled = false
	w.await(results)
}

func TestNumbersStayWithinTheWindow(t *testing.T) {
	w := newWorld(t, testnet.Shape{EpochRounds: 1000, Edit: func(g *ledger.Genesis) { g.Quota.BatchWork = 1 << 30 }})
	u := w.start(func(c *Config) { c.MaxPending = 1 << 20 })
	u.reach(Writing)
	u.submitted()
	w.stalled = true
	var entries []ledger.Entry
	for key := range uint64(ledger.BundleWindow * 2 * send.UsualPayload / ledger.MaxProfile * 5 / 4) {
		entries = append(entries, ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(key), Body: make([]byte, ledger.MaxProfile)})
	}
	results := u.submit(entries...)
	w.run(round)
	if sent := len(u.submitted()); sent != ledger.BundleWindow {
		t.Errorf("%d bundles were sent", sent)
	}
	w.stalled = false
	w.await(results)
}

func TestWorkIsSteeredAwayFromALateCommittee(t *testing.T) {
	w, u := writing(t, 2)
	w.fenced = []int{1}
	u.trickle(3 * round)
	u.submitted()
	longest := u.trickle(10 * round)
	if longest > promptly+round || u.bookings(w.leader(1)) > 0 { // the known miss explains one round more, and no more
		t.Errorf("later entries took %v, or went to the late committee", longest)
	}
	expected.Require(t, longest <= round+2*tick, "later entries took %v", longest)
	w.fenced = nil
	w.run(2 * round)
	if longest := u.trickle(ledger.BundleWindow * round / 2); longest > promptly {
		t.Errorf("with the committee back, an entry waited %v", longest)
	}
}

func TestAStalledCommitteeIsUsedIfThereIsNoOther(t *testing.T) {
	w, u := writing(t, 1)
	w.fenced = []int{0}
	w.run(2 * round)
	results := u.submit(pay(1, 1))
	w.run(round / 2)
	w.fenced = nil
	if took := w.await(results); took > round {
		t.Errorf("it took %v", took)
	}
}

func TestASwapThatARotationVoidsIsSignedAgain(t *testing.T) {
	w := newWorld(t, testnet.Shape{EpochRounds: 1000})
	rival, next := w.Writer(0), keys.FromSeed([32]byte{7})
	u := w.start()
	u.AddKey(next)
	u.reach(Standby)
	w.run(2 * send.Tenure * round) // the rival has its turn
	w.stalled = true
	results := u.submit(pay(1, 1))
	w.until("the swap is sent", func() bool { return len(w.booked) > 0 })
	w.booked = nil
	w.Seal(rival.Bundle(testnet.Rotation(w.Network.Roster.Network, 0, ledger.KeyOf(2), w.Network.Processors[0], next)))
	w.stalled = false
	w.await(results)
}

func TestLeadersThatStateATinyShareDoNotThrottleAWriter(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1})
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if booking, ok := m.(*wire.Booking); ok {
			booking.Share = 1
		}
		return m
	}
	u := w.start()
	u.commit(pay(1, 1))
	if took := w.await(u.submit(payments(2, 5000)...)); took > 10*round {
		t.Errorf("they took %v", took)
	}
}

func TestATinyShareIsNotBelievedWhileOthersLogLittle(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Processors: 200})
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if booking, ok := m.(*wire.Booking); ok {
			booking.Share = 1
		}
		return m
	}
	u := w.start()
	u.commit(pay(1, 1))
	if took := w.await(u.submit(payments(2, 5000)...)); took > 10*round {
		t.Errorf("they took %v", took)
	}
}

// Headers show that others log many entries, but not that those are small. One member of four may lie about that too.
func TestATinyShareIsNotBelievedAgainstItsCommitteesWord(t *testing.T) {
	for members, believed := range map[ledger.ValidatorID]bool{1: true, 2: false} {
		w := newWorld(t, testnet.Shape{Committees: 1, Size: 4, Processors: 200})
		w.spare = map[ledger.ValidatorID]uint32{}
		for id := range members {
			w.spare[id] = 128 << 10
		}
		w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
			if booking, ok := m.(*wire.Booking); ok && booking.Round != 0 {
				booking.Share = 1
			}
			return m
		}
		u, other := w.start(), w.Network.Writer(1, 1)
		w.pool = append(w.pool, other.Swap)
		u.commit(pay(1, 1))
		var results []Result
		for i := range w.State.Params().Window/2 + 20 {
			w.pool = append(w.pool, other.Bundle(slices.Repeat([]ledger.Entry{{From: ledger.Account{Processor: 1}, Amount: 1}}, 200)...))
			if w.run(round); i == 1 {
				u.submit(pay(2, 1)) // its booking tells the share
			} else if i == 3 {
				results = u.submit(payments(3, 20_000)...)
			}
		}
		if throttled := results[len(results)-1].Status == Pending; throttled != believed {
			t.Errorf("when %d members have seen room, it is throttled: %t", members, throttled)
		}
	}
}

func TestAHurriedSubmissionGoesAheadOfTheQueue(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Edit: func(g *ledger.Genesis) { g.Quota.BatchWork = 192 << 10 }})
	u := w.start()
	u.commit(pay(1, 1))
	u.submit(payments(3, 200_000)...)
	w.run(round)
	results := u.submit(pay(2, 1))
	u.Hurry(u.requests)
	if took := w.await(results); took > time.Duration(w.State.Params().Window+4)*round { // a window is booked already
		t.Errorf("it took %v", took)
	}
}
