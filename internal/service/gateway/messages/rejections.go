package messages

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Some faults come of a gateway's directory, or of the moment: a hold can be recalled only until it is refused. A copy that was found
// sound may then be waiting at another gateway, so the log must decide between the two. The rejection is logged as a claim, whose key is
// made of the whole transaction. It needs the transaction's keys to be free, and the transaction needs its key to be free. So at most one
// of them is logged, and the identifiers stay free for a corrected transaction.

// rejection is the key that rejects a transaction with a code.
type rejection struct {
	code string
	key  ledger.Key
}

// rejections returns all that any gateway may have logged for a transaction.
func (n *naming) rejections(t *iso20022.Transaction) (all []rejection) {
	var codes []string
	if isRouted(t) {
		codes = []string{iso20022.WrongAccount, iso20022.Forbidden}
	} else if t.Entry.Amount == 0 && t.Answer == "" { // a recall
		codes = []string{iso20022.NotReturnable}
	}
	debtor := t.Debtor
	if !t.FromRouted { // a pain.001 gives that account outside the transaction
		debtor += t.Entry.From.String()
	}
	common := t.CommonKey()
	add := func(code, outside string) {
		sum := canon.Sum("message-rejection", common[:], t.Details.Trimmed[:], []byte(code), []byte(outside))
		for _, key := range n.spellings(iso20022.KeyLike(t.Entry.Key, sum)) {
			all = append(all, rejection{code, key})
		}
	}
	for _, code := range codes {
		if add(code, debtor); code == iso20022.NotReturnable {
			add(iso20022.NoOriginal, "") // a recall has no accounts without its payment
		}
	}
	if t.SettledOn != "" {
		add(iso20022.BadFormat, debtor+t.SettledOn)
	}
	return all
}

// rejectsForGood reports whether a transaction has a fault that is logged as its rejection.
func (x *exchange) rejectsForGood(i int) bool {
	t := &x.transactions[i]
	return t.Fault != nil && (x.disputable[i] || t.Misrouted) && slices.ContainsFunc(new(naming).rejections(t), isFor(t))
}

func isFor(t *iso20022.Transaction) func(rejection) bool {
	return func(r rejection) bool { return r.code == t.Fault.Code }
}

// claimInstead claims a transaction's rejection if that is for good, and otherwise its fence.
func (x *exchange) claimInstead(i int, m *names, era ledger.Era) ledger.Entry {
	var key ledger.Key
	if x.rejectsForGood(i) {
		key = m.rejections[slices.IndexFunc(m.rejections, isFor(&x.transactions[i]))].key
	} else {
		key = m.fence.keys[0]
	}
	free := slices.DeleteFunc(m.all(), func(other ledger.Key) bool { return other == key })
	return ledger.Entry{Kind: ledger.Claim, Key: key, Condition: &ledger.Condition{Free: free, Era: era}}
}

// disputed returns the transactions whose rejections are logged without a look at the log first.
func (x *exchange) disputed() (indexes []int) {
	for i := range x.open {
		if x.isDisputed(i) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (x *exchange) isDisputed(i int) bool { return x.disputable[i] && x.rejectsForGood(i) }
