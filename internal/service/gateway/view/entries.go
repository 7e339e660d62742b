package view

import (
	"cmp"
	"context"
	"encoding/hex"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// EventsAtOnce is how many events are read from the history at a time.
const EventsAtOnce = 1024

// ContentsWait bounds how long a lookup waits for validators to say what a key names. Its result does not need them.
const ContentsWait = time.Second

// Contents returns the entry that a result belongs to.
func (v *View) Contents(ctx context.Context, result client.Result) (entry ledger.Entry, known bool) {
	if result.Status != client.Committed {
		return entry, false
	}
	event, found, _ := v.History.Event(result.Position)
	if found && (event.Memo == "" || v.Client.AwaitMemoKeys(ctx, event.Position) == nil) {
		v.Client.OpenMemo(&event)
		return event.Entry, true
	}
	ctx, cancel := context.WithTimeout(ctx, ContentsWait)
	defer cancel()
	entry, err := v.Client.Entry(ctx, result.Key)
	return entry, err == nil
}

// Earlier is what is known of the entries to which an event refers.
type Earlier struct {
	Hold      history.Event // that it ends; zero if that is lost, or not needed
	Unchecked uint64        // from CheckReturn
}

// EventOf decrypts the memo of an event that has passed CheckReturn, and shows it. It needs the hold that LendingHold names.
func (v *View) EventOf(e *history.Event, earlier *Earlier) api.Event {
	hold := &earlier.Hold
	v.Client.OpenMemo(e)
	event := api.Event{
		Position: e.Position, Time: call.TimeOf(e.Time), Kind: e.Kind, Key: e.Key, From: e.From, To: e.To, Amount: e.Amount,
		Outcome: e.Outcome, Reference: cmp.Or(e.Reference, hold.Reference), HoldUntil: call.TimeOf(e.HoldUntil), Returns: e.Returns,
		Memo: e.Memo, RawMemo: e.RawMemo, UncheckedReturns: earlier.Unchecked, ReferenceUnknown: LendingHold(e) != 0 && hold.Position == 0,
	}
	if e.EndsHold() {
		event.From, event.To, event.Amount, event.Hold = e.Hold.From, e.Hold.To, e.Hold.Settled(&e.Entry), e.Hold.Position
		event.Released, event.ByAuthority = e.Hold.Amount-event.Amount, e.Overrules()
	}
	v.showControl(e, &event)
	if shown := client.StorableReference(event.Reference); shown != event.Reference {
		event.Reference, event.ReferenceHex = shown, hex.EncodeToString([]byte(event.Reference))
	}
	return event
}

// Statuses names each client.Status.
var Statuses = [...]api.Status{
	client.Pending: api.Pending, client.Committed: api.Committed, client.Conflict: api.Conflict, client.Forgotten: api.Forgotten,
}

// ResultOf gives a conflict no position or outcome: those are the other entry's, and a careless reader
// would take them for this one's.
func (v *View) ResultOf(kind ledger.Kind, r client.Result) api.Result {
	result := api.Result{Key: r.Key, Status: Statuses[r.Status]}
	if r.Status == client.Committed {
		result.Position, result.Outcome, result.Time = r.Position, r.Outcome.String(), call.TimeOf(r.Time)
		if kind == ledger.Open && r.Outcome == ledger.Posted {
			result.Account = &ledger.Account{Processor: v.Processor, Index: r.Opened}
		}
	}
	return result
}

// IsPending reports whether a result is still to come.
func IsPending(r client.Result) bool { return r.Status == client.Pending }
