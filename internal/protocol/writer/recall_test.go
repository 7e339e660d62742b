package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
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
