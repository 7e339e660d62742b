package bench

import (
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// testimony is what the banks have been told as payees, and what they have seen amiss in either part. No message proves anything,
// so an audit holds this against the log, as it does the payers' answers.
type testimony struct {
	mu       sync.Mutex
	findings result.Result
	closed   bool // so nothing below changes

	deliveries          result.Digest // as by asDelivered
	delivered, standIns Positions     // the latter came without their own UETR
	paid, lapsed        Positions     // by the statuses of their acceptances
}

func newTestimony() *testimony {
	return &testimony{delivered: newPositions(), standIns: newPositions(), paid: newPositions(), lapsed: newPositions()}
}

func (t *testimony) note(wrong bool, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.findings.Complain(format, args...); wrong {
		t.findings.Wrong++
	}
}

// noteDelivery reports whether it is the first at its position.
func (t *testimony) noteDelivery(d *delivery) (first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if first = !t.delivered.Has(d.position); first && !t.closed {
		t.delivered.add(d.position)
		if d.standIn {
			t.standIns.add(d.position)
		}
		t.deliveries.Add(&d.hold, d.position, ledger.Held)
	}
	return first
}

func (t *testimony) noteEnd(position uint64, paid bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return
	} else if paid {
		t.paid.add(position)
	} else {
		t.lapsed.add(position)
	}
}

// close adds the findings to a result.
func (t *testimony) close(r *result.Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed, r.Wrong, r.Problems = true, r.Wrong+t.findings.Wrong, slices.Concat(t.findings.Problems, r.Problems)
}

// asDelivered returns what a pacs.008 shows of a logged hold. With a stand-in, only its TxId shows a part of the key.
func asDelivered(l *ledger.Logged, standIn bool) *ledger.Entry {
	e := &ledger.Entry{Key: l.Key, From: l.From, To: l.To, Amount: l.Amount, Reference: l.Reference, HoldUntil: l.HoldUntil}
	if standIn {
		clear(e.Key[:txIDStart])
	}
	return e
}
