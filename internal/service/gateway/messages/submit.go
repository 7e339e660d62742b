package messages

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file does what verdict.go decides.

// settle gives each placed transaction its status. The sound ones go first, by a function that logs them. So a message that is
// turned away has spent no identifier, and a faulty transaction takes none from a sound one beside it.
func (x *exchange) settle(ctx context.Context, logSound func(context.Context, []int) error) error {
	sound := x.needing(submitItself)
	if err := x.withinLimits(ctx, slices.Concat(sound, x.needing(submitRejection))); err != nil {
		return err
	}
	submittable := x.submittable(ctx, sound)
	if len(x.postponed) == 0 {
		x.text = nil
	}
	if err := logSound(ctx, submittable); err != nil {
		return err
	}
	overtime, _ := x.overtime(ctx)
	rest := slices.DeleteFunc(slices.Clone(x.placed), func(i int) bool { return x.facts[i].taken.Position != 0 })
	_ = x.lookUp(ctx, rest, nil) // or the log itself tells
	x.tell(overtime)
	if x.refused = x.refused && !x.isInLog(); x.refused {
		return nil
	}
	unlogged := slices.Concat(x.needing(submitRejection), x.needing(barTrimmedCopy), x.needing(spendSpare))
	commit := func(entries []ledger.Entry) ([]client.Result, error) {
		return x.payments.CommitBy(overtime, time.Time{}, entries)
	}
	err := x.log(ctx, unlogged, commit)
	if err != nil && len(sound) == 0 && len(unlogged) == len(x.transactions) {
		return err
	}
	x.tell(overtime)
	if spare := x.needing(spendSpare); err == nil && len(spare) > 0 { // a rival has taken the other identifier meanwhile
		_ = x.log(ctx, spare, commit) // or they stay pending
		x.tell(overtime)
	}
	return nil
}

// needing returns the transactions for which an action is due.
func (x *exchange) needing(a action) (indexes []int) {
	for _, i := range x.placed {
		if !x.statuses[i].Final() && decide(&x.transactions[i], &x.facts[i]).action == a {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// tell gives transactions the statuses that follow from the facts so far.
func (x *exchange) tell(ctx context.Context) {
	x.readHolders(ctx)
	for _, i := range x.placed {
		x.statuses[i] = decide(&x.transactions[i], &x.facts[i]).status
	}
}

// isInLog reports whether the log has any of the transactions, or may.
func (x *exchange) isInLog() bool {
	for i, s := range x.statuses {
		isAnothers := decide(&x.transactions[i], &x.facts[i]).action == spendSpare
		if s.Position != 0 || !s.Final() && x.facts[i].isInLog() && !isAnothers {
			return true
		}
	}
	return false
}

// logAll logs some sound transactions at once.
func (x *exchange) logAll(ctx context.Context, sound []int) error {
	overtime, deadline := x.overtime(ctx)
	return x.log(ctx, sound, func(entries []ledger.Entry) ([]client.Result, error) {
		return x.payments.CommitBy(overtime, deadline, entries)
	})
}

// appendChain appends the entries that carry out a verdict. They take all of a transaction's keys or none. A payment's still lacks its memo.
func (m *names) appendChain(entries []ledger.Entry, p ledger.ProcessorID, t *iso20022.Transaction, v verdict, era ledger.Era) []ledger.Entry {
	if v.action == barTrimmedCopy {
		return append(entries, ledger.Entry{Kind: ledger.Claim, Key: m.trimmed[0], Condition: &ledger.Condition{Free: m.trimmed[1:], Era: era}})
	}
	if v.action == spendSpare {
		return m.only(v.spare).appendChain(entries, p, t, verdict{action: submitRejection, code: v.code}, era)
	}
	for _, key := range append([]ledger.Key{m.mark}, m.claims...) {
		if key != (ledger.Key{}) {
			entries = append(entries, ledger.Entry{Kind: ledger.Claim, Key: key, Linked: true})
		}
	}
	last, free := t.Entry, m.others()
	if v.action == submitRejection {
		last = rejectionOf(p, v.code)
	} else {
		free = append(free, m.fence...)
	}
	last.Key, last.Condition = m.key, &ledger.Condition{Free: free, Shared: m.mark, Era: era}
	return append(entries, last)
}

// isWhole reports whether the chain that ends with an entry is logged as it was submitted. All rejections with one key and one code
// are the same entry, so the last alone may be that of a rival with other claims.
func isWhole(entries []ledger.Entry, results []client.Result, last int) bool {
	for i := last - 1; i >= 0 && entries[i].Linked && entries[i].Key != entries[last].Condition.Shared; i-- {
		if results[i].Status != client.Committed || results[i].Position+1 != results[i+1].Position {
			return false
		}
	}
	return results[last].Status == client.Committed
}

// renameAfter lets the client tell of an era that has just begun.
const renameAfter = 20 * time.Millisecond

// log commits what is due for some transactions, and notes what the log says. One is named again if its era ends first. There is an
// error only if nothing has been submitted.
func (x *exchange) log(ctx context.Context, indexes []int, commit func([]ledger.Entry) ([]client.Result, error)) error {
	overtime, _ := x.overtime(ctx)
	protocol := x.Client.Progress().Protocol
	indexes, err := x.withoutOldCopies(overtime, protocol, indexes)
	if len(indexes) == 0 {
		return err
	}
	n, err := x.naming(overtime)
	if err != nil {
		return err
	}
	if n.era.Protocol != protocol { // before a switch, old copies may not have been looked for
		return x.log(overtime, indexes, commit)
	}
	if err := x.escrow.AwaitDeposit(overtime); errors.Is(err, context.DeadlineExceeded) {
		return nil // they stay pending
	} else if err != nil {
		return err
	}
	named, err := x.namesOf(overtime, n, indexes)
	if err != nil {
		return err
	}
	const usualChain = 3 // a mark, a TxId and the payment
	entries := make([]ledger.Entry, 0, usualChain*len(indexes))
	ends, verdicts := make([]int, len(indexes)), make([]verdict, len(indexes))
	for k, i := range indexes {
		t := &x.transactions[i]
		verdicts[k] = decide(t, &x.facts[i])
		entries = named[k].appendChain(entries, x.Processor, t, verdicts[k], n.era)
		if ends[k] = len(entries) - 1; verdicts[k].action == submitItself {
			x.memos.Encrypt(&entries[ends[k]], t.Entry.To.Processor, t.Details.Encode(), t.Identity())
		}
	}
	results, err := commit(entries)
	if len(results) == 0 {
		return err
	}
	var barred []int
	stopped := map[int]action{} // those that no logged key may explain
	for k, i := range indexes {
		switch r, f := results[ends[k]], &x.facts[i]; {
		case isWhole(entries, results, ends[k]) && (verdicts[k].action == submitItself || verdicts[k].action == submitRejection):
			f.taken, f.holder = r, &holder{likeness: same, Logged: ledger.Logged{Entry: entries[ends[k]], Position: r.Position, Outcome: r.Outcome, Time: r.Time}}
			f.holder.Memo, f.holder.Condition = "", nil // they would only take memory while the payee answers
		case r.Status == client.Conflict && r.Position == 0:
			barred, stopped[i] = append(barred, i), verdicts[k].action
		case r.Position != 0:
			barred = append(barred, i)
		}
	}
	if len(barred) == 0 {
		return nil
	}
	told := records{}
	for _, r := range results {
		if r.Position != 0 {
			told[r.Key] = r
		}
	}
	if x.lookUp(ctx, barred, told) != nil {
		return nil // they stay pending
	}
	again := slices.DeleteFunc(barred, func(i int) bool {
		return stopped[i] == nothing || stopped[i] != decide(&x.transactions[i], &x.facts[i]).action
	})
	if len(again) > 0 && overtime.Err() == nil {
		time.Sleep(renameAfter)
		_ = x.log(overtime, again, commit) // or they stay pending
	}
	return nil
}
