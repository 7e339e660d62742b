package call

import (
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// AppendEvent appends an event's JSON. It writes the usual one by hand, since reflection would take half of a webhook's time.
func AppendEvent(b []byte, e *api.Event) (_ []byte, err error) {
	usual := api.Event{
		Position: e.Position, Time: e.Time, Kind: e.Kind, Key: e.Key, From: e.From, To: e.To, Amount: e.Amount, Outcome: e.Outcome, Reference: e.Reference,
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
	return append(b, '}'), err
}
