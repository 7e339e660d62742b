package writer

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// balanceRead asks the members of one committee for balances at a verified header, until more of them
// agree than can be liars. Balances carry no proof, so that many liars in one committee could forge them.
type balanceRead struct {
	*Writer
	accounts    []ledger.Account
	minPosition uint64

	// The present attempt, if question is not nil.
	question *wire.GetBalances
	position uint64
	began    time.Time
	needed   int
	unasked  []ledger.ValidatorID
	versions []version
}

// version is one answer, with all who gave it.
type version struct {
	amounts []int64
	from    []ledger.ValidatorID
}

// Balances asks for balances at one position. That is no lower than minPosition, nor than any position
// that was reported before this call, nor than any that was committed before the Writer started.
func (w *Writer) Balances(request uint64, accounts []ledger.Account, minPosition uint64) {
	if len(accounts) == 0 || len(accounts) > wire.MaxAccounts {
		err := fmt.Errorf("%w: a read takes 1 to %d accounts, not %d", ErrInvalid, wire.MaxAccounts, len(accounts))
		w.out.Replies = append(w.out.Replies, Reply{Request: request, Err: err})
		return
	}
	w.begin(request, (&balanceRead{Writer: w, accounts: slices.Clone(accounts), minPosition: minPosition}).step)
}

func (q *balanceRead) step(r *read) (Reply, bool) {
	for _, h := range r.heard {
		if v := q.count(h); v != nil && len(v.from) >= q.needed {
			q.prefer(v.from)
			return Reply{Balances: Balances{Position: q.position, Amounts: v.amounts}}, true
		}
	}
	if q.question != nil {
		q.widen(r)
		patience := 5 * q.unit
		if len(r.awaited) == 0 {
			patience = q.unit / 2 // all have answered, to no avail
		}
		if !q.due(q.began.Add(patience)) {
			return Reply{}, false
		}
		q.question, q.reads.panel = nil, nil // try another committee, at a later height
		q.renew(r)
	}
	if q.log.current && q.routes.plan != nil && q.log.cursor.Position >= q.minPosition {
		q.attempt(r)
	}
	return Reply{}, false
}

func (q *balanceRead) attempt(r *read) {
	q.renew(r)
	q.question = &wire.GetBalances{Request: r.serial, Height: q.log.cursor.Height, Accounts: q.accounts}
	q.position, q.began, q.versions = q.log.cursor.Position, q.now, nil
	if trusted := q.config.Trusted; trusted != nil {
		q.needed, q.unasked = 1, []ledger.ValidatorID{*trusted}
	} else {
		q.unasked = slices.Clone(q.panel())
		q.needed = ledger.Faults(len(q.unasked)) + 1
	}
	q.widen(r)
	q.after(5 * q.unit)
}

// widen asks as many more members as could still make an agreement, or all of them after a delay.
func (q *balanceRead) widen(r *read) {
	agreed := 0
	for _, v := range q.versions {
		agreed = max(agreed, len(v.from))
	}
	for len(q.unasked) > 0 && (agreed+len(r.awaited) < q.needed || q.due(q.began.Add(q.unit/2))) {
		q.ask(r, q.unasked[0], q.question)
		q.unasked = q.unasked[1:]
	}
}

// count adds an answer to the version that it agrees with, and returns that; or nil if it is no answer.
func (q *balanceRead) count(h heard) *version {
	m, ok := h.message.(*wire.Balances)
	if !ok || len(m.Amounts) != len(q.accounts) {
		return nil
	}
	i := slices.IndexFunc(q.versions, func(v version) bool { return slices.Equal(v.amounts, m.Amounts) })
	if i < 0 {
		i, q.versions = len(q.versions), append(q.versions, version{amounts: m.Amounts})
	}
	q.versions[i].from = append(q.versions[i].from, h.from)
	return &q.versions[i]
}

// panel returns the members to ask. It keeps to one committee, so that connections are reused.
func (w *Writer) panel() []ledger.ValidatorID {
	r, plan := &w.reads, w.routes.plan
	if r.panel == nil || r.panelEpoch != plan.Epoch {
		r.panel, r.panelEpoch = slices.Clone(plan.Committees[w.random.IntN(len(plan.Committees))].Members), plan.Epoch
		w.random.Shuffle(len(r.panel), func(i, j int) { r.panel[i], r.panel[j] = r.panel[j], r.panel[i] })
	}
	return r.panel
}

// prefer moves members that have given a good answer to the front of the panel.
func (w *Writer) prefer(members []ledger.ValidatorID) {
	panel, front := w.reads.panel, 0
	for i, id := range panel {
		if slices.Contains(members, id) {
			panel[front], panel[i] = panel[i], panel[front]
			front++
		}
	}
}
