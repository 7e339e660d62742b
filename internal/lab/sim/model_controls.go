package sim

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// The model's limits, permits and closures follow docs/reference/formats.md. Only runs under protocol 6 or later have any.

// treasury is the authority's only account.
var treasury = ledger.Account{Processor: ledger.Authority}

// allowance is what a daily limit bounds: one processor's entries of one kind on one date.
type allowance struct {
	processor ledger.ProcessorID
	kind      ledger.Kind
	date      string
}

// grantor is an account, with one of the two who can freeze it.
type grantor struct {
	account ledger.Account
	by      ledger.ProcessorID
}

type permitted struct {
	to     ledger.Account
	amount int64
}

func exceeds(amount, limit int64) bool { return limit != 0 && amount > limit }

// allowanceOf returns what an entry counts against, and its limit, which is zero if the entry does not count.
func (m *model) allowanceOf(l *ledger.Logged) (a allowance, limit int64) {
	if l.Kind == ledger.Issue {
		limit = m.limits[l.Processor].DailyIssue
	} else if l.To.Processor != l.Processor {
		limit = m.limits[l.Processor].DailyOutflow
	}
	if limit != 0 {
		a = allowance{l.Processor, l.Kind, time.Unix(0, m.now).UTC().Format(time.DateOnly)}
	}
	return a, limit
}

func (m *model) overDaily(l *ledger.Logged) bool {
	a, limit := m.allowanceOf(l)
	return exceeds(m.used[a]+l.Amount, limit)
}

func (m *model) count(l *ledger.Logged, sign int64) {
	a, limit := m.allowanceOf(l)
	if limit == 0 {
		return
	}
	m.used[a] += sign * l.Amount
	if eve := (allowance{a.processor, a.kind, dawn.Add(-1).Format(time.DateOnly)}); a != eve && m.used[eve]+m.used[a] > limit {
		m.w.result.Events["paid from a new day's limit"]++
	}
}

func (m *model) issue(l *ledger.Logged, height uint64) ledger.Outcome {
	switch {
	case m.balanceAt(l.To, height) < 0:
		return ledger.UnknownAccount
	case m.suspended[l.To.Processor]:
		return ledger.Suspended
	case m.standingAt(l.To, height).closed:
		return ledger.AccountClosed
	case m.overDaily(l):
		return ledger.OverDailyLimit
	}
	m.count(l, 1)
	m.add(l.To, height, l.Amount, 0)
	return ledger.Posted
}

// letsOut reports whether each who has frozen a transfer's payer has permitted it.
func (m *model) letsOut(l *ledger.Logged, height uint64) bool {
	now, asked := m.standingAt(l.From, height), permitted{l.To, l.Amount}
	return (!now.frozen || m.permits[grantor{l.From, l.Processor}] == asked) && (!now.embargoed || m.permits[grantor{l.From, ledger.Authority}] == asked)
}

func (m *model) usePermits(account ledger.Account) {
	for _, by := range []ledger.ProcessorID{account.Processor, ledger.Authority} {
		if _, given := m.permits[grantor{account, by}]; given {
			delete(m.permits, grantor{account, by})
			m.w.result.Events["permit used"]++
		}
	}
}

// permit knows no quota, since no run freezes so many accounts.
func (m *model) permit(l *ledger.Logged, height uint64) ledger.Outcome {
	own, authority := l.Processor == l.From.Processor, l.Processor == ledger.Authority
	switch now := m.standingAt(l.From, height); {
	case !own && !authority:
		return ledger.Unauthorized
	case m.balanceAt(l.From, height) < 0 || m.balanceAt(l.To, height) < 0:
		return ledger.UnknownAccount
	case l.From == l.To:
		return ledger.SameAccount
	case own && !now.frozen || authority && !now.embargoed:
		return ledger.Unauthorized
	}
	m.permits[grantor{l.From, l.Processor}] = permitted{l.To, l.Amount}
	return ledger.Posted
}

func (m *model) close(account ledger.Account, height uint64) ledger.Outcome {
	available, now := m.balanceAt(account, height), m.standingAt(account, height)
	awaits := false
	for _, h := range m.holds {
		awaits = awaits || h.To == account
	}
	switch {
	case available < 0:
		return ledger.UnknownAccount
	case now.closed:
		return ledger.AccountClosed
	case m.suspended[account.Processor]:
		return ledger.Suspended
	case now.embargoed:
		return ledger.AccountFrozen
	case available != 0 || now.held != 0 || awaits:
		return ledger.NotEmpty
	}
	*m.restand(account, height) = standing{height: height, closed: true}
	delete(m.permits, grantor{account, account.Processor})
	m.set(account, height, 0) // so that the validators' disks are asked for it
	return ledger.Closed
}

func (m *model) reopen(account ledger.Account, height uint64) ledger.Outcome {
	switch {
	case m.balanceAt(account, height) < 0:
		return ledger.UnknownAccount
	case !m.standingAt(account, height).closed:
		return ledger.Invalid
	}
	m.restand(account, height).closed = false
	return ledger.Posted
}
