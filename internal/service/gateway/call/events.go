package call

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// AppendEvent appends an event's JSON. It writes by hand those that a sender can have logged in a flood, since reflection would take most of a stream's time.
func AppendEvent(b []byte, e *api.Event) (_ []byte, err error) {
	usual := api.Event{
		Position: e.Position, Time: e.Time, Kind: e.Kind, Key: e.Key, From: e.From, To: e.To, Amount: e.Amount, Outcome: e.Outcome, Reference: e.Reference,
		HoldUntil: e.HoldUntil, Hold: e.Hold, Released: e.Released, Returns: e.Returns, Memo: e.Memo, RawMemo: e.RawMemo,
	}
	if *e != usual {
		text, err := json.Marshal(e)
		return append(b, text...), err
	}
	b = strconv.AppendUint(append(b, `{"position":`...), e.Position, 10)
	b = e.Time.AppendFormat(append(b, `,"time":"`...), time.RFC3339Nano)
	b = append(append(b, `","kind":"`...), e.Kind.String()...)
	b = e.Key.Append(append(b, `","key":"`...))
	b = e.From.Append(append(b, `","from":"`...))
	b = e.To.Append(append(b, `","to":"`...))
	b = strconv.AppendInt(append(b, `","amount":"`...), e.Amount, 10)
	b = append(append(append(b, `","outcome":"`...), e.Outcome.String()...), '"')
	if e.Reference != "" {
		b, err = jsontext.AppendQuote(append(b, `,"reference":`...), e.Reference)
	}
	if !e.HoldUntil.IsZero() {
		b = append(e.HoldUntil.AppendFormat(append(b, `,"hold_until":"`...), time.RFC3339Nano), '"')
	}
	if e.Hold != 0 {
		b = strconv.AppendUint(append(b, `,"hold":`...), e.Hold, 10)
	}
	if e.Released != 0 {
		b = append(strconv.AppendInt(append(b, `,"released":"`...), e.Released, 10), '"')
	}
	if e.Returns != 0 {
		b = strconv.AppendUint(append(b, `,"returns":`...), e.Returns, 10)
	}
	if e.Memo != "" {
		b = append(hex.AppendEncode(append(b, `,"memo":"`...), []byte(e.Memo)), '"')
	}
	if e.RawMemo {
		b = append(b, `,"raw_memo":true`...)
	}
	return append(b, '}'), err
}
