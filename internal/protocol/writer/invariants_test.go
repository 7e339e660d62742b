package writer

import (
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

// No input can break an invariant, so each case spoils the Writer's own state.
func TestAWriterThatIsBrokenStopsAndAnswersNothing(t *testing.T) {
	for name, spoil := range map[string]func(*user){
		"the head has moved":      func(u *user) { u.head.Advance(u.news[0]) },
		"a generation is gone":    func(u *user) { u.head.Cursor().Tip.Generation++ },
		"a bundle is forgotten":   func(u *user) { u.outbox.Confirm(u.submitted()[0]) },
		"the feed has lost track": func(u *user) { u.feed.cursor = u.news[0].Cursor },
		"the index skips a block": func(u *user) { u.keys.Discard(errors.New("for no reason")) },
	} {
		w := newWorld(t, testnet.Shape{})
		u := w.start(feedFrom(Cursor{}))
		u.commit(pay(1, 1))
		u.sent = nil
		results := u.submit(pay(2, 1))
		w.until("it is booked", func() bool { return len(w.booked) > 0 })
		spoil(u)
		if w.run(5 * round); !errors.Is(u.fatal, ErrBroken) || results[0].Status != Pending {
			t.Errorf("%s: it ended with %v, and answered %+v", name, u.fatal, results[0])
		}
	}
}
