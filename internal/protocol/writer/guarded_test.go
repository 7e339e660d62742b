package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAKeyThatAPendingAnswerNeedsToBeFreeIsNotSentBeforeThatIsLogged(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	answer := ledger.Entry{Kind: ledger.Accept, Key: ledger.KeyOf(1), Resolves: 1, Condition: u.payUnless(1, 2).Condition}
	w.stalled = true
	first, second := u.submit(answer), u.submit(u.payUnless(2, 3))
	w.run(time.Second)
	for _, b := range u.submitted() {
		if b.ID.Number > 1 || b.Count > 1 {
			t.Fatalf("bundle %d has %d entries", b.ID.Number, b.Count)
		}
	}
	w.stalled = false
	if w.await(first, second); first[0].Position > second[0].Position {
		t.Errorf("they got %+v and %+v", first, second)
	}
}
