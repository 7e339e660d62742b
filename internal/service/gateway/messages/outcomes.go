package messages

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file gives a transaction that has a key its status. Whatever is logged under that key comes before any fault.

// lookUpUnsubmitted asks the log for each transaction that was not submitted. An earlier release may have taken it, or a gateway that
// knew more, or a copy under another header, and it then gets the result of that. Only if there is none does its fault reject it.
func (x *exchange) lookUpUnsubmitted(ctx context.Context) {
	overtime, _, cancel := x.Overtime(ctx)
	defer cancel()
	var unknown []int
	for i := range x.open {
		if x.placed[i] && x.outcomes[i] == (outcome{}) {
			unknown = append(unknown, i)
		}
	}
	unknown, _ = x.recall(overtime, unknown) // after any error they stay pending
	unknown = slices.DeleteFunc(unknown, func(i int) bool {
		t := &x.transactions[i]
		if t.Fault == nil && t.Imminent {
			x.statuses[i] = iso20022.NotYet()
		}
		return t.Fault == nil || x.isDisputed(i)
	})
	if len(unknown) == 0 || x.CatchUp(overtime) != nil {
		return
	}
	unknown, _ = x.recall(overtime, unknown)
	// A refused message of which the log has nothing gets no statuses at all.
	told := !x.refused || slices.ContainsFunc(x.outcomes, func(o outcome) bool { return o != outcome{} })
	var fenced []int
	for _, i := range unknown {
		if told && (x.disputable[i] || needsFence(&x.transactions[i])) {
			fenced = append(fenced, i)
		} else {
			x.statuses[i] = iso20022.Rejection(x.transactions[i].Fault)
		}
	}
	_ = x.log(overtime, fenced, func(entries []ledger.Entry) ([]client.Result, error) { // or they stay pending
		return x.payments.CommitBy(overtime, time.Time{}, entries)
	})
}

// barTrimmedCopies takes the Unpadded key of what e0575b3 has logged with space around an account. The rest of such a file is now
// rejected, so its sender will trim all of it. A transaction stays pending until that is done.
func (x *exchange) barTrimmedCopies(ctx context.Context) {
	var indexes []int
	for i, t := range x.open {
		if t.PaddedAccount && t.CommonKey() != t.Entry.Key && x.outcomes[i].isCopy() {
			indexes = append(indexes, i)
		}
	}
	if len(indexes) == 0 {
		return
	}
	overtime, _, cancel := x.Overtime(ctx)
	defer cancel()
	var results []client.Result
	if n, err := x.naming(overtime); err == nil {
		claims := make([]ledger.Entry, len(indexes))
		for k, i := range indexes {
			keys := n.spellings(x.transactions[i].Unpadded)
			claims[k] = ledger.Entry{Kind: ledger.Claim, Key: keys[0], Condition: &ledger.Condition{Free: keys[1:], Era: n.era}}
		}
		results, _ = x.payments.CommitBy(overtime, time.Time{}, claims)
	}
	for k, i := range indexes {
		if k >= len(results) || results[k].Position == 0 {
			x.outcomes[i] = outcome{}
		}
	}
}

// hasUndecidedCopy reports whether a transaction is pending, and one of its keys is logged or on its way.
func (x *exchange) hasUndecidedCopy() bool {
	for i := range x.open {
		if x.outcomes[i] != (outcome{}) {
			return true
		}
	}
	return false
}

// noteAll gives each transaction the status of its outcome. It goes through them in turn, so a message
// has one question of its own at the validators, however large it is. More would be refused once the client had too many.
func (x *exchange) noteAll(ctx context.Context) {
	x.lookUpUnsubmitted(ctx)
	x.barTrimmedCopies(ctx)
	var distant []uint64 // where copies are logged that only validators can show, in the order in which they are needed
	floor := x.History.Floor()
	for i := range x.open {
		if o := x.outcomes[i]; o.isCopy() && (!o.Outcome.Succeeded() || o.Position <= floor) {
			distant = append(distant, o.Position)
		}
	}
	for i := range x.open {
		if len(distant) > 0 && distant[0] == x.outcomes[i].Position {
			distant = distant[1:]
		}
		switch o := x.outcomes[i]; {
		case o.rejection != "":
			x.reject(i, o.rejection, "this very transaction has been rejected before, and that is final; correct it, or give it a new identifier")
		case o.fenced && x.transactions[i].Fault != nil:
			x.statuses[i] = iso20022.Rejection(x.transactions[i].Fault)
		case o.fenced:
			x.statuses[i] = heldByFence()
		case o.lookAlike:
			x.statuses[i] = iso20022.Undecided(fmt.Sprintf("a transaction with these accounts, this amount and this reference is logged just after "+
				"position %d, under a memo key that this gateway lacks, so it cannot tell whether this one is logged too. ", o.Position), giveFormerKey)
		default:
			x.note(ctx, i, o.Result, distant...)
		}
	}
}

// loggedAs returns the entry that a result belongs to. A rejected or forgotten one is not in the history, and costs a question to a validator. One
// after another, those of a large message would outlast any wait, so the next positions are read meanwhile, and all are kept for a retry.
func (x *exchange) loggedAs(ctx context.Context, result client.Result, next []uint64) (entry ledger.Entry, known bool) {
	if result.Outcome.Succeeded() && x.History.Await(ctx, result.Position) == nil { // a result comes before its event
		if event, found, _ := x.History.Event(result.Position); found {
			return event.Entry, true
		}
	}
	logged, err := x.Client.EntryAt(ctx, result.Position, next...)
	return logged.Entry, err == nil
}

// note gives a payment or a return the status of its result.
//
// One that is sent again often meets a conflict, since its memo has parts of its header, and its hold may be counted from another
// moment. The digest in the logged memo then tells whether it is the same transaction.
func (x *exchange) note(ctx context.Context, i int, result client.Result, next ...uint64) {
	t := &x.transactions[i]
	logged := t.Entry
	if result.Status == client.Conflict && result.Position != 0 {
		result.Status = client.Committed
		var known bool
		if logged, known = x.loggedAs(ctx, result, next); !known {
			return
		}
		byClaim := t.Derived && logged.Kind == ledger.Claim
		for byClaim && logged.Kind == ledger.Claim && logged.Linked { // a copy with space around its identifiers ends that chain
			next, err := x.Client.EntryAt(ctx, result.Position+1)
			if err != nil {
				return
			}
			logged, result.Position, result.Outcome = next.Entry, next.Position, next.Outcome
		}
		if !isAlike(t, &logged) {
			x.reject(i, iso20022.Duplicate, anotherTransaction)
			return
		}
		if x.Client.AwaitMemoKeys(ctx, result.Position) != nil {
			return
		}
		details, read := x.decrypt(&logged, result.Position, x.Processor, logged.To.Processor)
		if read && !t.Repeats(&details, result.Time) || !read && !x.mayHoldDetails(ledger.Logged{Entry: logged, Processor: x.Processor}) {
			result.Status = client.Conflict
		} else if !read && !x.memos.Recognises(&logged, t.Identity()) {
			if result.Status = client.Conflict; !byClaim { // a copy's memo would have had a tag
				x.noteUnread(ctx, i, result)
				return
			}
		}
	}
	switch {
	case result.Status == client.Conflict:
		x.reject(i, iso20022.Duplicate, anotherTransaction)
	case result.Status != client.Committed:
	case logged.Deadline == iso20022.Void:
		x.statuses[i] = iso20022.TooEarly()
	default:
		x.statuses[i] = iso20022.StatusOf(result.Position, result.Outcome, result.Time, iso20022.Details{})
	}
}

// isAlike reports whether a logged entry can be a copy of a transaction, as far as that shows without reading its memo.
func isAlike(t *iso20022.Transaction, logged *ledger.Entry) bool {
	sent := t.Entry
	sent.Key, sent.Memo, sent.HoldUntil, sent.Deadline = logged.Key, logged.Memo, logged.HoldUntil, logged.Deadline
	if iso20022.Bare(sent.Reference) == iso20022.Bare(logged.Reference) {
		sent.Reference = logged.Reference
	}
	if t.FromRouted {
		sent.From = logged.From
	}
	if t.ToRouted {
		sent.To = logged.To
	}
	if sent.Returns == unknownEnd && logged.Returns != 0 {
		sent.Returns = logged.Returns
	}
	return sent.Equal(logged) && (t.PaddedAccount || (t.Entry.HoldUntil == 0) == (logged.HoldUntil == 0))
}

const anotherTransaction = "this identifier names another transaction"

const giveFormerKey = "Sending the same again will not help, unless the gateway gets that memo's key with --former-key-file."

// noteUnread is for a transaction that may or may not be the one that is logged under its key. If that was not paid, this
// one is rejected either way, since the key is spent, and only the reason is in doubt. Otherwise no final status is sure.
func (x *exchange) noteUnread(ctx context.Context, i int, logged client.Result) {
	end, err := x.paidAt(ctx, &iso20022.Payment{Logged: ledger.Logged{Position: logged.Position, Outcome: logged.Outcome}})
	reason := fmt.Sprintf("this identifier is logged at position %d, with a memo that this gateway's keys cannot read, "+
		"so it cannot tell whether that is the same transaction; ", logged.Position)
	if err != nil || end.Position == 0 || end.Outcome == ledger.Posted {
		x.statuses[i] = iso20022.Undecided(reason+"look that position up. ", giveFormerKey)
	} else {
		x.statuses[i] = iso20022.Unpaid(logged.Position, fmt.Sprintf("%sneither is paid, since that one is %s", reason, end.Outcome))
	}
}
