package writer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func (u *user) recall(entries ...ledger.Entry) (request uint64) {
	var keys []ledger.Key
	for _, e := range entries {
		keys = append(keys, e.Key)
	}
	u.Recall(u.request(), keys)
	return u.requests
}

// Another writer logs keys of one date: long before it, after it, and after the search for them has ended.
func TestRecalledKeysAreAnsweredForAndNeverLoggedTwice(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	other, date := w.start(), w.now.Add(30*time.Second)
	entries := []ledger.Entry{payDated(date, 0), payDated(date, 1), payDated(date, 2), payDated(date, 3)}
	first := other.commit(entries[0])
	w.run(time.Minute)
	first = append(first, other.commit(entries[1])...)
	w.run(time.Minute)
	u := w.start(withHorizon(time.Second))
	require := func(i int, status Status) {
		t.Helper()
		if r := u.settle(entries[i])[0]; r.Status != status || status == Committed && i < len(first) && r != first[i] {
			t.Fatalf("key %d got %+v, and not %v", i, r, status)
		}
	}
	require(0, Forgotten)
	if err := u.reply(u.recall(entries...)).Err; err != nil {
		t.Fatal(err)
	}
	require(0, Committed)
	require(1, Committed)

	first = append(first, other.commit(entries[2])...)
	searched := w.State.Height()
	w.run(time.Minute)
	require(2, Forgotten) // the search did not see it, and the index has lost it
	u.asked = nil
	u.reply(u.recall(entries...))
	for _, question := range u.asked {
		if question.From < searched/2 {
			t.Errorf("the first search ended near height %d, and the second asked for %d", searched, question.From)
		}
	}
	require(2, Committed)
	require(3, Committed)
	if logged := w.logged(); len(logged) != len(entries) {
		t.Errorf("%d keys are logged", len(logged))
	}
}

func TestSearchesAreSharedAndBoundedAndOutlastTheirCallers(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.run(time.Minute)
	date, height := w.now, w.State.Height()
	w.run(time.Minute)
	u := w.start(withHorizon(time.Second))
	u.reach(Standby)
	u.asked = nil
	const most = 512
	for serial := range uint64(most) {
		u.Cancel(u.recall(payDated(date, serial)))
	}
	if err := u.reply(u.recall(payDated(date, most))).Err; !errors.Is(err, ErrOverloaded) {
		t.Errorf("one search too many got %v", err)
	}
	w.run(10 * time.Second)
	if r := u.settle(payDated(date, 7))[0]; r.Status != Committed {
		t.Errorf("a key whose search was cancelled got %+v", r)
	}
	blocks := uint64(0)
	for _, question := range u.asked {
		blocks += uint64(question.Count)
	}
	if blocks > 2*height {
		t.Errorf("%d blocks were asked for, and the log has about %d", blocks, 2*height)
	}
	if err := u.reply(u.recall(payDated(date, most))).Err; err != nil {
		t.Errorf("once the others had ended, a search got %v", err)
	}
}

// A search that missed a logged key would let it be logged again, and so let a payment be returned twice.
func TestALiarCannotHideAKeyFromASearch(t *testing.T) {
	for name, lie := range map[string]func(*wire.Updates){
		"no bundles": func(m *wire.Updates) {
			for _, u := range m.Updates {
				u.Slots = nil
			}
		},
		"no such block": func(m *wire.Updates) {
			m.Updates = slices.DeleteFunc(m.Updates, func(u *proof.Update) bool { return len(u.Slots) > 0 })
		},
		"an early time": func(m *wire.Updates) { m.Updates[len(m.Updates)/2].Header.Time = 1 },
		"nothing":       func(m *wire.Updates) { m.Updates = nil },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testnet.Shape{})
			w.run(20 * time.Second)
			entry := payDated(w.now, 0)
			first := w.start().commit(entry)[0]
			w.run(30 * time.Second)
			u := w.start(withHorizon(time.Second))
			u.reach(Standby)

			lies := 0
			w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
				if updates, ok := m.(*wire.Updates); ok {
					before := canon.Encode(updates)
					if lie(updates); !bytes.Equal(before, canon.Encode(updates)) {
						lies++
					}
				}
				return m
			}
			if err := u.reply(u.recall(entry)).Err; !errors.Is(err, ErrUnavailable) || lies == 0 {
				t.Errorf("after %d lies the search got %v", lies, err)
			}
			if r := u.settle(entry)[0]; r.Status != Forgotten {
				t.Errorf("after a search that failed, the key got %+v", r)
			}
			w.tamper = nil
			if err := u.reply(u.recall(entry)).Err; err != nil {
				t.Fatal(err)
			}
			if r := u.settle(entry)[0]; r != first {
				t.Errorf("the key got %+v, and at first %+v", r, first)
			}
		})
	}
}
