package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// drip returns a way for liars to send a user true updates, but each only one in 0.9 s.
func (w *world) drip(u *user) func(ledger.ValidatorID, wire.Message) {
	next := map[ledger.ValidatorID]time.Time{}
	return func(from ledger.ValidatorID, update wire.Message) {
		if next[from].Before(w.now) {
			next[from] = w.now
		}
		w.mail = append(w.mail, letter{next[from], from, u, update})
		next[from] = next[from].Add(900 * time.Millisecond)
	}
}

// A Writer that has been away for a minute starts again, and its first two sources happen to lie. Six validators of
// eight are honest, and the network is timely, so the payment must soon be logged.
func TestTwoSlowLiarsCannotKeepAWriterLearning(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	before := w.start()
	before.commit(pay(1, 1))
	w.stop(before)
	w.run(time.Minute)

	u := w.start(withIndex(before.env.Config.Index))
	drip, liars := w.drip(u), map[ledger.ValidatorID]bool{}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if len(liars) < 2 {
			liars[from] = true
		}
		if _, isUpdate := m.(*wire.Update); isUpdate && liars[from] {
			drip(from, m)
			return nil
		}
		return m
	}
	results := u.submit(pay(2, 1))
	w.run(20 * time.Second)
	if results[0].Status != Committed {
		t.Errorf("after 20 s the payment is %v. The Writer is %v, at height %d of %d, and has dropped %d sources",
			results[0].Status, u.Progress().State, u.Progress().Height, w.State.Height(), u.events["source_dropped"])
	}
}

// The same, where validators prune. Honest ones then turn the Writer away, so it finds two liars by itself, unless
// it meets an archive first. Of 28 validators, two are archives and nine lie.
func TestTwoSlowLiarsCannotHideTheArchives(t *testing.T) {
	const runs = 8
	caught := 0
	for seed := range runs {
		w := newWorld(t, testnet.Shape{Committees: 4, Size: 7})
		w.run(time.Minute)
		u := w.start(func(c *Config) { c.Seed = [32]byte{byte(seed)} })
		drip, oldest := w.drip(u), w.State.Height()-20
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			update, isUpdate := m.(*wire.Update)
			switch {
			case !isUpdate || from < 2:
				return m
			case from >= 19:
				drip(from, m)
				return nil
			case update.Header.Height < oldest:
				return &wire.Refusal{Reason: wire.Gone}
			}
			return m
		}
		results := u.submit(pay(1, 1))
		for end := w.now.Add(3 * time.Minute); results[0].Status != Committed && w.now.Before(end); {
			w.tick()
		}
		if results[0].Status != Committed {
			caught++
		}
	}
	if caught > 0 {
		t.Errorf("%d of %d Writers had logged nothing after three minutes", caught, runs)
	}
}

// The same liars, while a Writer reads the log backwards since keys have been retired. They give a block at a time.
func TestSlowLiarsCannotHideTheArchivesFromATrace(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 7})
	before := w.start()
	w.run(time.Minute)
	w.replaceFleet(28)
	w.run(round)
	w.stop(before)
	for id := ledger.ValidatorID(19); id < 28; id++ {
		w.delay[id] = 500 * time.Millisecond
	}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		switch answer, ok := m.(*wire.Updates); {
		case !ok || from < 2:
		case from >= 19:
			answer.Updates = answer.Updates[:min(2, len(answer.Updates))]
		default:
			return &wire.Refusal{Request: answer.Request, Reason: wire.Gone}
		}
		return m
	}
	var users []*user
	for range 8 {
		users = append(users, w.start(knowing(before)))
	}
	w.stalled = true // which saves the test's time
	took := w.until("all have traced", func() bool { return !slices.ContainsFunc(users, func(u *user) bool { return u.trace != nil }) })
	if took > time.Minute {
		t.Errorf("the last of %d Writers took %v to trace %d blocks", len(users), took, before.knownSince.Height)
	}
}
