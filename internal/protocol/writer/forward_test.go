package writer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func forwarding(c *Config) { c.Forward = true }

// startPair returns a Writer that holds the generation, and one that forwards to it.
func startPair(t *testing.T, protocol ledger.Protocol) (w *world, holder, other *user) {
	w = newWorld(t, testnet.Shape{Protocol: protocol})
	holder, other = w.start(forwarding), w.start(forwarding)
	holder.reach(Writing)
	other.reach(Standby)
	w.run(2 * round)
	return w, holder, other
}

func (w *world) generation() uint64 { return w.State.Books().Of(0).Generation }

func TestWritersThatForwardDoNotDuel(t *testing.T) {
	w, holder, other := startPair(t, ledger.LatestProtocol)
	for n := uint64(0); n < 20_000; n += 2000 {
		both := payments(n+100, 1500)
		own := append(chainOf(n+1, n+2, n+3), other.payUnless(n+4, n+5))
		if took := w.await(holder.submit(both[:700]...), other.submit(both...), other.submit(own...)); took > 2*round {
			t.Fatalf("that took %v", took)
		}
	}
	if w.checkChainsAreWhole(); w.generation() != 1 || holder.Progress().Pending != 0 {
		t.Errorf("the generation is %d, and the holder has %d pending", w.generation(), holder.Progress().Pending)
	}
	free := ledger.KeyOf(5)
	for _, e := range other.sent {
		if bytes.Contains(wire.Append(nil, e.Message), free[:]) {
			t.Fatalf("a %s shows validators the key of a condition", wire.Name(e.Message))
		}
	}
}

func TestAWriterTakesOverIfForwardingFails(t *testing.T) {
	onForward := func(w *world, change func(*wire.Forward)) {
		w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
			if forward, ok := m.(*wire.Forward); ok {
				change(forward)
			}
			return m
		}
	}
	for name, harm := range map[string]func(*world, *user){
		"the holder is dead":    func(w *world, holder *user) { w.stop(holder) },
		"the text is changed":   func(w *world, _ *user) { onForward(w, func(m *wire.Forward) { m.Text[24] ^= 2 }) },
		"the number is changed": func(w *world, _ *user) { onForward(w, func(m *wire.Forward) { m.Number++ }) },
		"the sender is changed": func(w *world, _ *user) { onForward(w, func(m *wire.Forward) { m.Sender[0]++ }) },
	} {
		w, holder, other := startPair(t, ledger.LatestProtocol)
		harm(w, holder)
		results := other.submit(pay(1, 1))
		if took := w.await(results); took > time.Second+4*round || w.generation() != 2 || results[0].Status != Committed {
			t.Errorf("if %s, it is %v after %v, in generation %d", name, results[0].Status, took, w.generation())
		}
	}
}

// Each seed draws the committees, the moment in an epoch, and the leaders to which a link breaks, with or without a word.
func TestAForwarderPaysWhicheverLeadersItCannotReach(t *testing.T) {
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 2))
		w := newWorld(t, testnet.Shape{Seed: seed, Committees: 1 + random.IntN(2), Size: 7, EpochRounds: 32})
		holder, other := w.start(forwarding), w.start(forwarding)
		holder.reach(Writing)
		other.reach(Standby)
		w.run(2*round + time.Duration(random.Int64N(int64(32*round))))
		for _, id := range other.routes.Leaders() {
			if random.IntN(2) == 0 && !other.follows(id) {
				if other.unreached = append(other.unreached, id); random.IntN(3) > 0 {
					other.Link(w.now, id, false)
				}
			}
		}
		dead, within, generation := random.IntN(2) == 0, time.Second+2*round, uint64(1)
		if dead {
			w.stop(holder)
			if within, generation = time.Second+4*round, 2; len(other.unreached) > 0 {
				within = 10 * time.Second // its swap and its bundle must each go round the leader
			}
		}
		if took := w.await(other.submit(pay(1, 1))); took > within || w.generation() != generation {
			t.Errorf("seed %d: without %v it took %v, and the generation is %d; the holder is dead: %v", seed, other.unreached, took, w.generation(), dead)
		}
	}
}

func TestAHolderIsKeptWhileOnlyTheFleetIsSlow(t *testing.T) {
	for slow, generation := range map[time.Duration]uint64{8 * time.Second: 1, 15 * time.Second: 2} {
		w, _, other := startPair(t, ledger.LatestProtocol)
		results := other.submit(pay(1, 1))
		for end := w.now.Add(slow); w.now.Before(end); w.run(tick) {
			w.booked, w.pool = nil, nil // seals go on, and have no bundles
		}
		w.await(results)
		if w.run(5 * time.Second); w.generation() != generation || results[0].Status != Committed {
			t.Errorf("after %v it is %v, in generation %d", slow, results[0].Status, w.generation())
		}
	}
}

func TestAForwarderOnALongLinkComesToSendABurstOnceAndInOneTrip(t *testing.T) {
	for _, delay := range []time.Duration{0, 150 * time.Millisecond, 300 * time.Millisecond} { // a trip has it twice
		w, _, other := startPair(t, ledger.LatestProtocol)
		for id := range ledger.ValidatorID(len(w.State.Roster().Validators)) {
			w.delay[id] = delay
		}
		var took time.Duration
		for burst := range uint64(5) {
			other.sent = nil
			took = w.await(other.submit(payments(1+burst*4000, 4000)...))
		}
		bytes := 0
		for _, e := range other.sent {
			if m, ok := e.Message.(*wire.Forward); ok {
				bytes += len(m.Text)
			}
		}
		if once := 4000 * len(new(pay(1, 1)).Append(nil)); took > 2*delay+2*round || bytes > once*3/2 || w.generation() != 1 {
			t.Errorf("with a delay of %v, a burst of %d bytes took %v and %d bytes, in generation %d", delay, once, took, bytes, w.generation())
		}
	}
}

func TestOneLostForwardDeposesNobody(t *testing.T) {
	w, _, other := startPair(t, ledger.LatestProtocol)
	lost := false
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if forward, ok := m.(*wire.Forward); ok && !lost {
			forward.Number, lost = 0, true
		}
		return m
	}
	if took := w.await(other.submit(pay(1, 1))); !lost || took > time.Second || w.generation() != 1 {
		t.Errorf("it took %v, and the generation is %d", took, w.generation())
	}
}

// The other Writer stands for one of an earlier release, or one that has seen a switch first.
func TestTheHolderBundlesNoGuestOfALaterProtocol(t *testing.T) {
	w, holder, other := startPair(t, ledger.Protocol5)
	other.submit(ledger.Entry{Kind: ledger.Close, Key: ledger.KeyOf(1), From: testnet.Account("0:1")}, pay(2, 1))
	w.stalled = true
	w.until("a bundle is booked", func() bool { return len(w.booked) > 0 })
	for _, b := range holder.submitted() {
		if b.ID.Number > 0 && b.Count != 1 {
			t.Errorf("a bundle has %d entries", b.Count)
		}
	}
}

func TestTheHolderChecksAForwardedCondition(t *testing.T) {
	w, holder, other := startPair(t, ledger.LatestProtocol)
	first, second := holder.submit(pay(1, 1)), other.submit(other.payUnless(2, 1))
	if w.settle(first, second); second[0].Status != Conflict || len(w.logged()) != 1 {
		t.Errorf("got %+v, with %d keys logged", second[0], len(w.logged()))
	}
}

// The other Writer plays a thief of the old key. One of its entries is in the holder's bundle when the rotation is logged,
// and a validator delivers that again afterwards.
func TestARotationVoidsWhatWasForwarded(t *testing.T) {
	w, holder, thief := startPair(t, ledger.LatestProtocol)
	next := keys.FromSeed([32]byte{7})
	holder.AddKey(next)
	w.stalled = true
	rotated := holder.submit(testnet.Rotation(w.Network.Roster.Network, 0, ledger.KeyOf(1), w.Network.Processors[0], next))
	w.until("the rotation is booked", func() bool { return len(w.booked) == 1 })
	thief.submit(pay(2, 7), pay(3, 7))
	w.until("the theft is booked", func() bool { return len(w.booked) == 2 })
	own := holder.submit(pay(2, 1))
	w.stop(thief)
	w.booked, w.stalled = w.booked[:1], false
	w.await(rotated, own)
	replays := 0
	for _, e := range thief.sent {
		if m, ok := e.Message.(*wire.Forward); ok {
			w.post(0, holder, m)
			m.Generation, replays = w.generation(), replays+1
			w.post(0, holder, m)
		}
	}
	if w.run(10 * round); replays == 0 || own[0].Status != Committed || len(w.logged()) != 2 || holder.fatal != nil {
		t.Errorf("after %d replays, its own entry is %v, %d keys are logged, and the holder says %v", replays, own[0].Status, len(w.logged()), holder.fatal)
	}
}

func TestForwardingWritersAnswerTrulyWhateverBefallsTheirMessages(t *testing.T) {
	type submission struct {
		entries []ledger.Entry
		results []Result
	}
	for seed := range uint64(24) {
		w, _, _ := startPair(t, ledger.LatestProtocol)
		w.start(forwarding)
		random := rand.New(rand.NewPCG(seed, 1))
		var seen []wire.Message
		w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
			if _, forward := m.(*wire.Forward); forward {
				if seen = append(seen, m); random.IntN(30) == 0 {
					return seen[random.IntN(len(seen))]
				}
			}
			return m
		}
		var all []submission
		for step := range uint64(200) {
			u, key := w.users[random.IntN(3)], 1+3*step+random.Uint64N(12)
			entries := [][]ledger.Entry{{pay(key, 1)}, {pay(key, 2), pay(key+1, 1)}, chainOf(key, key+2), {u.payUnless(key, key-1)}}[random.IntN(4)]
			if entries[0].Condition != nil {
				entries[0].Amount = 3 // so that the log tells it from a payment without one
			}
			all = append(all, submission{entries, u.submit(entries...)})
			if w.stalled = random.IntN(10) == 0; random.IntN(50) == 0 {
				u.Acquire()
			}
			w.run(time.Duration(random.IntN(30)) * tick)
		}
		w.stalled = false
		for _, s := range all {
			w.settle(s.results)
		}
		w.run(10 * round)
		w.checkChainsAreWhole()
		logged := w.logged()
		for _, s := range all {
			for i, r := range s.results {
				l := logged[s.entries[i].Key]
				if same := l.Equal(&s.entries[i]); same != (r.Status == Committed) || same && l.Position != r.Position {
					t.Fatalf("seed %d: %+v got %+v, and the log has %+v", seed, s.entries[i], r, l)
				}
			}
		}
		for _, u := range w.users {
			if u.fatal != nil || u.pending.HasWork() || len(seen) < 50 {
				t.Fatalf("seed %d: after %d messages, a Writer has work, or says %v", seed, len(seen), u.fatal)
			}
		}
	}
}

func TestForwardingBeginsWhileTheLongTermKeyIsDown(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	key := &distantKey{Signer: w.Network.Processors[0]}
	configure := func(c *Config) { c.Forward, c.Key = true, key }
	holder, other := w.start(configure), w.start(configure)
	holder.reach(Writing)
	other.reach(Standby)
	w.run(2 * round)
	key.down = true
	results := other.submit(pay(1, 1))
	if w.run(time.Second); results[0].Status != Committed {
		t.Errorf("it is %v", results[0].Status)
	}
}
