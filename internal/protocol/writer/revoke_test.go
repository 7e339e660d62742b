package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/pending"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var thief = ledger.User{1, 2, 3, 4, 5, 6}

// firstStolen is the amount of each payment of the thief's, and the first one's key.
const firstStolen = 1000

func revocation() ledger.Entry {
	return ledger.Revocation(pay(1, 1).From.Processor, ledger.Key{0xff}, thief)
}

// serveThief returns a way to submit for the thief, whose entries are withdrawn as a client does it.
func (u *user) serveThief() (submit func(...ledger.Entry)) {
	requests := map[uint64]bool{}
	u.beforeStep = func() {
		if slices.Contains(u.revoked, thief) && len(requests) > 0 {
			u.Withdraw(requests)
			clear(requests)
		}
	}
	return func(entries ...ledger.Entry) {
		u.submit(entries...)
		requests[u.requests] = true
	}
}

// revoke does what a client does, with a step of the world's for each call of meanwhile.
func (u *user) revoke(meanwhile func()) (position uint64) {
	w := u.world
	result := u.submit(revocation())
	w.until("the revocation is logged", func() bool { meanwhile(); return result[0].Status == Committed })
	ended := u.Progress().Generation
	u.EndGeneration()
	w.until("its generation ends", func() bool { meanwhile(); return u.Progress().Generation > ended })
	return u.Progress().Position
}

func (w *world) checkStolenBy(position uint64) (stolen int) {
	w.Helper()
	for _, l := range w.logged() {
		if l.Kind == ledger.Transfer && l.Amount == firstStolen {
			if stolen++; l.Position > position {
				w.Fatalf("the thief has position %d, after the revocation's %d", l.Position, position)
			}
		}
	}
	return stolen
}

func TestNothingOfARevokedUserIsLoggedAfterItsPosition(t *testing.T) {
	for _, forward := range []bool{false, true} {
		for trial := range 12 {
			w := newWorld(t, testnet.Shape{})
			var users [3]*user
			var submits [3]func(...ledger.Entry)
			for i := range users {
				users[i] = w.start(func(c *Config) { c.Forward = forward })
				submits[i] = users[i].serveThief()
			}
			users[0].reach(Writing)
			next := uint64(firstStolen)
			steal := func() {
				for _, submit := range submits {
					next++
					submit(pay(next, firstStolen))
				}
			}
			for end := w.now.Add(4*round + time.Duration(trial)*round/4); w.now.Before(end); w.run(tick) {
				steal()
			}
			honest := users[1].submit(pay(1, 1))
			position := users[trial%3].revoke(steal)
			for end := w.now.Add(10 * round); w.now.Before(end); w.run(tick) {
				steal()
			}
			w.await(honest, users[2].submit(pay(2, 1)))
			if w.run(time.Second); w.checkStolenBy(position) == 0 {
				t.Error("the thief never paid")
			}
		}
	}
}

// The log stalls, and nothing can call that entry back. So the revocation's position must come after it.
func TestAnEntryThatValidatorsHoldPrecedesItsRevocation(t *testing.T) {
	w, u, other := startPair(t, ledger.LatestProtocol)
	w.stalled = true
	u.serveThief()(pay(firstStolen, firstStolen))
	w.until("a validator has the bundle", func() bool { return len(w.booked)+len(w.pool) > 0 })
	healed := w.now.Add(time.Second)
	position := other.revoke(func() { w.stalled = w.now.Before(healed) })
	if w.run(5 * time.Second); w.stalled || w.checkStolenBy(position) != 1 {
		t.Error("the revocation did not wait for the log, or the entry was not logged")
	}
}

// It becomes current in the step in which it learns the revocation.
func TestAWriterThatWasAwaySendsNothingOfARevokedUser(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start(forwarding)
	u.reach(Writing)
	position := u.revoke(func() {})
	late := w.start(forwarding)
	late.serveThief()(pay(firstStolen, firstStolen))
	w.await(late.submit(pay(1, 1)))
	w.run(time.Second)
	w.checkStolenBy(position)
}

func TestAWriterThatLearnsARevocationWithItsOwnSwapSendsNothingOfThatUser(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u, other := w.start(), w.start()
	u.reach(Writing)
	other.reach(Standby)
	w.run(time.Second)               // so that the first has had its tenure
	arrival := w.now.Add(10 * round) // of all its news at once
	delay := func() {
		for i := range w.mail {
			if _, isNews := w.mail[i].message.(*wire.Update); isNews && w.mail[i].to == other {
				w.mail[i].at = arrival
			}
		}
	}
	revoked := u.submit(revocation())
	w.until("the revocation is logged", func() bool { delay(); return revoked[0].Status == Committed })
	stolen := payments(firstStolen, 10_000) // a full bundle is cut at once
	for i := range stolen {
		stolen[i].Amount = firstStolen
	}
	other.serveThief()(stolen...)
	w.until("the swap is logged", func() bool { delay(); return w.generation() > 1 })
	if !w.now.Before(arrival) || len(other.revoked) > 0 {
		t.Fatal("it has heard of the revocation too soon")
	}
	w.run(2 * time.Second)
	if w.checkStolenBy(revoked[0].Position); other.events["writing"] == 0 {
		t.Error("it never took the generation")
	}
}

func TestOnlyAnAttestRevokes(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	transfer, freeze, bare := pay(1, 1), revocation(), revocation()
	transfer.Reference, freeze.Kind = revocation().Reference, ledger.Freeze
	bare.Key, bare.Reference = ledger.Key{0xfe}, thief.String()
	if u.commit(transfer, freeze, bare, ledger.Entry{Kind: ledger.Claim, Key: ledger.Key{0xfd}}); len(u.revoked) > 0 {
		t.Errorf("%v is revoked", u.revoked)
	}
}

// The list rests on no validator's word, and until it comes the writer sends nothing and feeds nothing.
func TestAWriterThatSkipsARevocationsBlockSendsNothingOfThatUser(t *testing.T) {
	const horizon = 2 * time.Second
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	position := u.revoke(func() {})
	w.run(2 * pending.Retention(horizon))
	lies, until := [][]ledger.User{nil, {{9}}, {thief, thief}}, w.now.Add(3*time.Second)
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.Revoked); ok && len(lies) > 0 {
			answer.Users, lies = lies[0], lies[1:]
		} else if ok && w.now.Before(until) {
			return &wire.Refusal{Request: answer.Request, Reason: wire.Busy}
		}
		return m
	}
	late := w.start(withHorizon(horizon), func(c *Config) { c.Feed, c.FeedMaySkip = new(Cursor), true })
	steal, serial := late.serveThief(), uint64(0)
	w.until("it has the list", func() bool {
		if len(late.revoked) == 0 && (late.Progress().State != Learning || len(late.news) > 0) {
			t.Fatal("it has begun without the list")
		}
		serial++
		stolen := payDated(w.now, serial)
		stolen.Amount = firstStolen
		steal(stolen)
		return len(late.revoked) > 0
	})
	late.commit(payDated(w.now, 0))
	w.run(time.Second)
	if w.checkStolenBy(position); len(lies) > 0 || !slices.Equal(late.revoked, []ledger.User{thief}) {
		t.Errorf("it has revoked %v, with %d lies untold", late.revoked, len(lies))
	}
	if first := late.news[0]; first.Start == nil || first.Start.Position < position {
		t.Error("it has not skipped the revocation")
	}
}

// The block that fills the list has more revocations than it lists, so the writer must ask which those are.
func TestAWriterSendsNothingUntilItKnowsWhomAFullListHas(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	entries := make([]ledger.Entry, ledger.FirstRevocations+1)
	for i := range entries {
		entries[i] = ledger.Revocation(0, ledger.KeyOf(uint64(1<<20+i)), ledger.User{9, byte(i >> 8), byte(i)})
	}
	u.commit(entries[2:]...)
	withheld := true
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.Revoked); ok && withheld {
			return &wire.Refusal{Request: answer.Request, Reason: wire.Busy}
		}
		return m
	}
	position := u.commit(revocation(), entries[0], entries[1])[2].Position
	u.serveThief()(pay(firstStolen, firstStolen))
	w.run(2 * time.Second)
	withheld = false
	u.commit(pay(1, 1))
	if w.checkStolenBy(position); !slices.Contains(u.revoked, thief) || slices.Contains(u.revoked, ledger.User{9}) {
		t.Error("it has not reported just those whom the log lists")
	}
}
