package messages

import (
	"context"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file finds the facts on which verdict.go decides.

// records are what a client says of some keys. One that is free has none.
type records = map[ledger.Key]client.Result

// note adds what some records say of a transaction's names.
func (f *facts) note(m *names, known records) {
	first := func(keys []ledger.Key) client.Result {
		for _, key := range keys {
			if known[key].Position != 0 {
				return known[key]
			}
		}
		return client.Result{}
	}
	if taken := first(m.own()); taken.Position != 0 && taken.Position != f.taken.Position {
		f.taken, f.holder = taken, nil
	}
	for _, key := range m.own() {
		record, found := known[key]
		f.tookEffect = f.tookEffect || record.Position != 0 && record.Outcome.Succeeded()
		if m.derived && record.Position != 0 && !slices.ContainsFunc(f.allTaken, func(r client.Result) bool { return r.Key == key }) {
			f.allTaken = append(f.allTaken, record)
		}
		f.underWay = f.underWay || found && record.Position == 0
	}
	for _, r := range m.rejections {
		if known[r.key].Position != 0 {
			f.rejectedBefore = r.code
		}
	}
	f.used |= m.used(func(key ledger.Key) bool { return known[key].Position != 0 })
	f.lookedUp = true
	f.trimmedIsFree = len(m.trimmed) > 0 && first(m.trimmed).Position == 0
	f.lookAlike = max(f.lookAlike, first(m.lostMarks).Position)
	f.fenced = f.fenced || first(m.fence).Position != 0
}

// lookUp notes what the client knows of some transactions' names, and what it has been told besides. It asks no validator.
func (x *exchange) lookUp(ctx context.Context, indexes []int, told records) error {
	if len(indexes) == 0 {
		return nil
	}
	overtime, _ := x.overtime(ctx)
	n, err := x.naming(overtime)
	if err != nil {
		return err
	}
	named, err := x.namesOf(overtime, n, indexes)
	if err != nil {
		return err
	}
	var wanted []ledger.Key
	for k := range named {
		wanted = append(wanted, named[k].all()...)
	}
	known, err := x.Client.Known(overtime, wanted...)
	if err != nil {
		return err
	}
	maps.Copy(known, told)
	for k, i := range indexes {
		x.facts[i].note(&named[k], known)
	}
	return nil
}

// readHolders reads the entries that have taken transactions' keys. It goes through them in turn, so a message
// has one question of its own at the validators, however large it is. More would be refused once the client had too many.
func (x *exchange) readHolders(ctx context.Context) {
	var unread []int
	var distant []uint64 // what only validators can show, in the order in which it is needed
	floor := x.History.Floor()
	for i := range x.open {
		if f := &x.facts[i]; f.taken.Position != 0 && f.holder == nil {
			if unread = append(unread, i); !f.taken.Outcome.Succeeded() || f.taken.Position <= floor {
				distant = append(distant, f.taken.Position)
			}
		}
	}
	for _, i := range unread {
		f := &x.facts[i]
		if len(distant) > 0 && distant[0] == f.taken.Position {
			distant = distant[1:]
		}
		f.holder, _ = x.findHolder(ctx, &x.transactions[i], f, distant) // or it stays pending
	}
}

// findHolder prefers a copy. That may have only a former key, or the one without space, while another transaction has the first.
func (x *exchange) findHolder(ctx context.Context, t *iso20022.Transaction, f *facts, next []uint64) (*holder, error) {
	first, err := x.readHolder(ctx, t, f.taken, f.returned, next)
	if err != nil || first.likeness != another {
		return first, err
	}
	for _, record := range f.allTaken {
		if record.Key == f.taken.Key {
			continue
		}
		if h, err := x.readHolder(ctx, t, record, f.returned, nil); err != nil || h.likeness == same {
			return h, err
		}
	}
	return first, nil
}

func (x *exchange) readHolder(ctx context.Context, t *iso20022.Transaction, taken client.Result, returned uint64, next []uint64) (*holder, error) {
	h := &holder{byClaim: !t.Derived && taken.Key != t.Entry.Key}
	if h.byClaim && taken.Outcome.Succeeded() { // its TxId is taken, and its UETR is not
		return h, nil
	}
	var err error
	h.Logged, err = x.loggedAs(ctx, taken, next)
	for err == nil && h.Kind == ledger.Claim && h.Linked && (t.Derived || h.byClaim) {
		h.byClaim = true
		h.Logged, err = x.Client.EntryAt(ctx, h.Position+1)
	}
	if err == nil && t.Entry.Returns == unknownEnd {
		err = x.learnEnd(ctx, t, returned, h)
	}
	if err == nil && (t.Derived || !h.byClaim) && isAlike(t, &h.Entry) {
		err = x.compare(ctx, t, h)
	}
	if err != nil {
		return nil, err
	}
	return h, nil
}

// loggedAs returns the entry that a record belongs to. A rejected or forgotten one is not in the history, and costs a question to a validator. One
// after another, those of a large message would outlast any wait, so the next positions are read meanwhile, and all are kept for a retry.
func (x *exchange) loggedAs(ctx context.Context, record client.Result, next []uint64) (ledger.Logged, error) {
	if record.Outcome.Succeeded() && x.History.Await(ctx, record.Position) == nil { // a result comes before its event
		if event, found, _ := x.History.Event(record.Position); found {
			return event, nil
		}
	}
	return x.Client.EntryAt(ctx, record.Position, next...)
}

// compare finds a holder's likeness. A copy's entry often differs, since its memo has parts of its header, and its hold may be
// counted from another moment. The tag of the logged memo tells whether it is the same transaction, or the digest in one that has no tag.
func (x *exchange) compare(ctx context.Context, t *iso20022.Transaction, h *holder) error {
	if err := x.Client.AwaitMemoKeys(ctx, h.Position); err != nil {
		return err
	}
	switch details, read := x.decrypt(&h.Entry, h.Position, x.Processor, h.To.Processor); {
	case read && (x.memos.Recognises(&h.Entry, t.Identity()) || t.Repeats(&details, h.Time)):
		h.likeness = same
	case read || !x.mayHoldDetails(ledger.Logged{Entry: h.Entry, Processor: x.Processor}):
	case x.recognises(ctx, &h.Entry, t):
		h.likeness = same
	default:
		h.likeness = unreadable
		h.end, _ = x.paidAt(ctx, &iso20022.Payment{Logged: h.Logged}) // or it counts as open
	}
	return nil
}

// recognises reports whether a memo that cannot be read was made for a transaction. A message with only UETRs has not waited for lost taggers.
func (x *exchange) recognises(ctx context.Context, logged *ledger.Entry, t *iso20022.Transaction) bool {
	x.recovering.Do(func() { _ = x.escrow.Recover(ctx) }) // or it stays in doubt
	return x.memos.Recognises(logged, t.Identity())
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
	return sent.Equal(logged) && (t.PaddedAccount || (t.Entry.HoldUntil == 0) == (logged.HoldUntil == 0))
}
