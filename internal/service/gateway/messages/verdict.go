package messages

import (
	"cmp"
	"fmt"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// An identifier gets one verdict. Nothing in a request shows how long it has been on its way, so a delayed copy of a transaction
// cannot be told from a corrected one. A rejection therefore takes the transaction's own keys, and is told only once it is logged.
// The log takes a key once, so it has either the rejection or a sound copy, whatever any gateway knew, and whenever.
//
// This file is that decision, for payments, returns, recalls and their answers. It does no I/O: facts.go finds the facts, and submit.go acts.

// facts are what a gateway knows of a transaction, besides what that says itself. Every final status rests on a logged entry,
// so facts that are stale or missing can only leave it pending, or submit an entry that the log will not take.
type facts struct {
	// taken is the record of the first of the transaction's own keys that is logged, and holder is the entry that has taken it.
	// The latter is nil until that has been read.
	taken  client.Result
	holder *holder
	// tookEffect says that one of its own keys belongs to an entry that has succeeded.
	tookEffect bool
	// allTaken has the record of each of those keys that is logged, if they are derived.
	allTaken []client.Result
	// used has the halves of its names that are taken.
	used halves
	// lookedUp says that its keys have been looked up.
	lookedUp bool
	// trimmedIsFree says that nothing has taken the key of a copy without space around its identifiers.
	trimmedIsFree bool
	// lookAlike is the position of its mark under a lost memo key, which stands before an entry that may be a copy.
	lookAlike uint64
	// oldCopy, if not nil, says that an earlier release may have logged it under other keys: see padding.go.
	oldCopy *iso20022.Status
	// rejectedBefore and fenced say that an earlier release has rejected it under other keys: see rejections.go. The first is the code.
	rejectedBefore string
	fenced         bool
	// underWay says that one of its keys is on its way to the log, or is forgotten.
	underWay bool

	// waits, if not nil, is why a transaction without a fault cannot be submitted yet.
	waits *iso20022.Status
	// returned is the position of a return's payment.
	returned uint64
	// onlyAsked says that nothing is to be submitted for it.
	onlyAsked bool
}

// isInLog reports whether the log has any of the transaction's keys, or may soon.
func (f *facts) isInLog() bool { return f.taken.Position != 0 || f.lookAlike != 0 || f.underWay }

// mayBeReused reports whether the transaction may be logged under a lost tagger, and another has been given its identifier since.
func (f *facts) mayBeReused(t *iso20022.Transaction) bool {
	return t.Derived && f.lookAlike != 0 && f.lookAlike < f.taken.Position && f.holder != nil && f.holder.likeness == another
}

// holder is a logged entry that has taken a transaction's key, by itself or by a claim in its chain.
type holder struct {
	ledger.Logged
	byClaim  bool
	likeness likeness
	end      ledger.Logged // of its payment, if that has been found; only for one that is unreadable
}

// likeness is what a holder's memo says of a transaction.
type likeness int

const (
	another likeness = iota
	same
	unreadable
)

// action is what a gateway must get logged before it can say more.
type action int

const (
	nothing action = iota
	submitItself
	submitRejection
	barTrimmedCopy
	spendSpare
)

// verdict has a final status only if there is nothing to do.
type verdict struct {
	action action
	code   string // of the rejection to submit
	spare  halves // the one to submit it under, for spendSpare
	status iso20022.Status
}

// decide is for a transaction that has keys. Whatever is logged under them comes before any fault.
func decide(t *iso20022.Transaction, f *facts) verdict {
	switch {
	case f.taken.Position != 0 && !f.mayBeReused(t):
		return decideTaken(t, f)
	case f.rejectedBefore != "":
		return verdict{status: rejectedBefore(t, f.rejectedBefore, "")}
	case f.oldCopy != nil:
		return verdict{status: *f.oldCopy}
	case f.lookAlike != 0:
		return verdict{status: iso20022.Undecided(fmt.Sprintf("a transaction with these accounts, this amount and this reference is logged just after "+
			"position %d, under a memo key that this gateway lacks, so it cannot tell whether this one is logged too. ", f.lookAlike), giveFormerKey)}
	case f.onlyAsked && (!f.lookedUp || f.underWay):
		return verdict{status: mayBeLogged()}
	case t.Unrouted:
		return verdict{status: iso20022.Undecided("The gateway's directory has no row for one of its banks, and may still be being written.", "Send the same again shortly.")}
	case f.onlyAsked && (t.Fault != nil || f.fenced):
		return verdict{}
	case t.Fault != nil:
		return verdict{action: submitRejection, code: t.Fault.Code}
	case f.fenced: // a gateway of that release could still open the fence, and pay
		return verdict{action: submitRejection, code: iso20022.Narrative}
	case f.waits != nil:
		return verdict{status: *f.waits}
	case t.Imminent:
		return verdict{status: iso20022.NotYet()}
	case f.onlyAsked:
		return verdict{}
	}
	return verdict{action: submitItself}
}

// mayBeLogged has a reason, since whoever only asks takes a pending status without one to say that the log lacks the transaction.
func mayBeLogged() iso20022.Status {
	return iso20022.Undecided("It may be logged, and the gateway cannot find that out now.", "Ask again, or ask another gateway.")
}

func decideTaken(t *iso20022.Transaction, f *facts) verdict {
	h := f.holder
	if h == nil && f.onlyAsked {
		return verdict{status: mayBeLogged()}
	} else if h == nil {
		return verdict{}
	}
	rejection := rejectionIn(&h.Entry)
	isAnother := h.likeness == another || h.likeness == unreadable && h.byClaim // a copy's memo would have had a tag
	if rejection == nil && isAnother && h.Position != 0 && !h.Outcome.Succeeded() {
		rejection = rejectionOrFailure(&h.Logged)
	}
	switch {
	case rejection != nil && rejection.Code != iso20022.Duplicate && !f.tookEffect:
		rejection.Code = cmp.Or(f.rejectedBefore, rejection.Code) // which its sender may have been told already
		return rejected(f, spent(t, rejection))
	// e0575b3 paid a transaction with space around an account. That is a fault now, so its sender will trim all of it.
	case rejection == nil && t.PaddedAccount && f.trimmedIsFree:
		return verdict{action: barTrimmedCopy}
	case rejection != nil || isAnother:
		return rejected(f, duplicate(t, f))
	case h.likeness == unreadable:
		return verdict{status: unsure(h)}
	}
	return verdict{status: iso20022.StatusOf(h.Position, h.Outcome, h.Time, iso20022.Details{})}
}

// rejected tells of a rejection only once it holds for both of a transaction's identifiers.
func rejected(f *facts, status iso20022.Status) verdict {
	switch {
	case f.used != itsKey && f.used != itsClaims:
		return verdict{status: status}
	case f.onlyAsked:
		return verdict{}
	}
	return verdict{action: spendSpare, code: status.Reason(), spare: (itsKey | itsClaims) &^ f.used}
}

// spent is the status of every transaction under a rejected identifier. Only here is a new identifier advised, since only here
// is it sure that nothing is paid under the old one.
func spent(t *iso20022.Transaction, logged *iso20022.Fault) iso20022.Status {
	if t.Fault != nil && (t.Fault.Code == logged.Code || logged.Code == iso20022.Narrative) { // the latter stands for a fence
		return iso20022.Spent(t.Fault, t.NamedBy)
	}
	return iso20022.Spent(logged, t.NamedBy)
}

const anotherTransaction = "this identifier names another transaction, which may have been paid"

// duplicate is the status of a transaction whose identifier is another's. An earlier release let a correction take that
// of a rejected one, which keeps its code.
func duplicate(t *iso20022.Transaction, f *facts) iso20022.Status {
	switch {
	case f.rejectedBefore != "":
		return rejectedBefore(t, f.rejectedBefore, ", and "+anotherTransaction)
	case f.fenced && t.Fault != nil:
		return rejectedBefore(t, t.Fault.Code, ", and "+anotherTransaction)
	}
	return iso20022.Rejection(&iso20022.Fault{Code: iso20022.Duplicate, Reason: anotherTransaction})
}

func rejectedBefore(t *iso20022.Transaction, code, more string) iso20022.Status {
	reason := "this very transaction has been rejected before" + more
	if t.Fault != nil && t.Fault.Code == code {
		reason = t.Fault.Error() + "; " + reason
	}
	return iso20022.Rejection(&iso20022.Fault{Code: code, Reason: reason})
}

const giveFormerKey = "Sending the same again will not help, unless the gateway gets its tagger, or --former-key-file."

// unsure is for a transaction that may or may not be the one that is logged under its key. If that was not paid, this
// one is rejected either way, since the key is spent, and only the reason is in doubt. Otherwise no final status is sure.
func unsure(h *holder) iso20022.Status {
	reason := fmt.Sprintf("this identifier is logged at position %d, with a memo that this gateway's keys cannot read, "+
		"so it cannot tell whether that is the same transaction; ", h.Position)
	if h.end.Position == 0 || h.end.Outcome == ledger.Posted {
		return iso20022.Undecided(reason+"look that position up. ", giveFormerKey)
	}
	return iso20022.Unpaid(h.Position, fmt.Sprintf("%sneither is paid, since that one is %s", reason, h.end.Outcome))
}
