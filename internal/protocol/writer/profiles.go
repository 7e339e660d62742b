package writer

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// profileRead asks a committee for a profile, until more of its members agree than can be liars. A
// profile never changes, so it needs no position.
type profileRead struct {
	*Writer
	account ledger.Account

	began   time.Time
	needed  int
	unasked []ledger.ValidatorID
	answers map[string]int // nil between attempts
	agreed  int
}

// Profile asks for the profile of an account. It waits for as long as the account has not been opened.
func (w *Writer) Profile(request uint64, account ledger.Account) {
	w.begin(request, (&profileRead{Writer: w, account: account}).step)
}

func (q *profileRead) step(r *read) (Reply, bool) {
	for _, h := range r.heard {
		if m, ok := h.message.(*wire.Profile); ok {
			q.answers[string(m.Data)]++
			if q.agreed = max(q.agreed, q.answers[string(m.Data)]); q.agreed >= q.needed {
				return Reply{Profile: m.Data}, true
			}
		}
	}
	if q.answers != nil && q.due(q.began.Add(5*q.unit)) {
		q.answers, q.unasked, q.reads.panel = nil, nil, nil // try another committee
	}
	if q.answers == nil {
		if q.renew(r); q.routes.plan != nil {
			q.attempt()
		}
	}
	for len(q.unasked) > 0 && (q.agreed+len(r.awaited) < q.needed || q.due(q.began.Add(q.unit/2))) {
		q.ask(r, q.unasked[0], &wire.GetProfile{Request: r.serial, Account: q.account})
		q.unasked = q.unasked[1:]
	}
	return Reply{}, false
}

func (q *profileRead) attempt() {
	q.began, q.answers, q.agreed = q.now, map[string]int{}, 0
	if trusted := q.config.Trusted; trusted != nil {
		q.needed, q.unasked = 1, []ledger.ValidatorID{*trusted}
	} else {
		q.unasked = slices.Clone(q.panel())
		q.needed = ledger.Faults(len(q.unasked)) + 1
	}
	q.after(5 * q.unit)
}
