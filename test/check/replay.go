package main

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// A name is what may be logged only once.
type name struct {
	processor int
	key       string
}

// A replay is the check's own execution of the history. It takes only the order from the audit, and works out
// outcomes and balances again.
type replay struct {
	openings   []opening
	byName     map[name]entry
	byPosition map[uint64]entry
	statements map[string][]entry // each account's posted entries, with Change and Balance
	events     map[int][]entry    // each processor's posted entries
	balances   map[string]int64   // of accounts that have changed
	openedAt   map[string]uint64  // where each new account was opened
	position   uint64             // how far it has come
}

func (j *judge) replayHistory() {
	r := &replay{j.openings, map[name]entry{}, map[uint64]entry{}, map[string][]entry{}, map[int][]entry{}, map[string]int64{}, j.openedAt, 0}
	j.log = r
	var last uint64
	for _, e := range j.history {
		j.check(ruleOneLog, nil, e.Position > last, "the history has position %d after %d", e.Position, last)
		last, r.position = e.Position, e.Position
		payer, payee := processorOf(e.From), processorOf(e.To)
		first, repeated := r.byName[name{payer, e.Key}]
		j.check(ruleOnce, nil, !repeated, "the log has both %v and %v", first, e)
		if r.byPosition[e.Position] = e; !repeated {
			r.byName[name{payer, e.Key}] = e
		}
		amount, err := strconv.ParseInt(e.Amount, 10, 64)
		outcomes := r.outcomes(e.transfer, amount)
		j.check(ruleReplay, nil, err == nil && slices.Contains(outcomes, e.Outcome), "the log has %v, but the replay gives %v", e, outcomes)
		if outcomes[0] != "posted" {
			continue
		}
		r.post(e, e.From, -amount)
		r.post(e, e.To, amount)
		if r.events[payer] = append(r.events[payer], e); payee != payer {
			r.events[payee] = append(r.events[payee], e)
		}
	}
	for account := range r.balances {
		_, exported := j.balances[account]
		j.check(ruleReplay, nil, exported, "the audit exports no balance of %s", account)
	}
	for account, exported := range j.balances {
		want, _ := r.balance(account)
		j.check(ruleReplay, nil, exported == fmt.Sprint(want), "the audit leaves %s with %s, and the replay with %d", account, exported, want)
	}
}

// outcomes lists every reason to reject the transfer, since the documents do not rank them, or else "posted".
func (r *replay) outcomes(t transfer, amount int64) (outcomes []string) {
	from, payerExists := r.balance(t.From)
	to, payeeExists := r.balance(t.To)
	for _, reason := range []struct {
		outcome string
		applies bool
	}{
		{"invalid", amount <= 0},
		{"same_account", t.From == t.To},
		{"unknown_account", !payerExists || !payeeExists},
		{"insufficient_funds", payerExists && from < amount},
		{"overflow", from >= amount && amount > 0 && to > math.MaxInt64-amount},
	} {
		if reason.applies {
			outcomes = append(outcomes, reason.outcome)
		}
	}
	if outcomes == nil {
		return []string{"posted"}
	}
	return outcomes
}

func (r *replay) post(e entry, account string, change int64) {
	before, _ := r.balance(account)
	r.balances[account] = before + change
	e.Change, e.Balance = strconv.FormatInt(change, 10), strconv.FormatInt(before+change, 10)
	r.statements[account] = append(r.statements[account], e)
}

func (r *replay) balance(account string) (balance int64, exists bool) {
	if balance, changed := r.balances[account]; changed {
		return balance, true
	}
	return r.opening(account)
}

func (r *replay) opening(account string) (balance int64, exists bool) {
	_, text, _ := strings.Cut(account, ":")
	index, err := strconv.Atoi(text)
	p := processorOf(account)
	if err != nil || p < 0 || p >= len(r.openings) || index >= r.openings[p].Accounts {
		position, opened := r.openedAt[account]
		return 0, opened && position < r.position
	}
	return r.openings[p].Balance, true
}

func (r *replay) balanceAt(account string, position uint64) string {
	lines := r.statements[account]
	if n := len(lines) - len(beyond(lines, position)); n > 0 {
		return lines[n-1].Balance
	}
	balance, _ := r.opening(account)
	return strconv.FormatInt(balance, 10)
}

// beyond gives the entries after a position.
func beyond(entries []entry, position uint64) []entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].Position > position }):]
}

func processorOf(account string) int {
	text, _, _ := strings.Cut(account, ":")
	if p, err := strconv.Atoi(text); err == nil {
		return p
	}
	return -1
}

// canonical writes the key as the ledger prints it: decimal below 2^64, and a UUID otherwise.
func (t transfer) canonical() transfer {
	if len(t.Key) < 20 || strings.Contains(t.Key, "-") {
		return t
	}
	if n, ok := new(big.Int).SetString(t.Key, 10); ok && !n.IsUint64() {
		t.Key = uuid(n)
	}
	return t
}

func uuid(n *big.Int) string {
	h := fmt.Sprintf("%032x", n)
	return h[:8] + "-" + h[8:12] + "-" + h[12:16] + "-" + h[16:20] + "-" + h[20:]
}
