package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

const (
	eventsAtOnce = 1024
	keepAlive    = 15 * time.Second // the longest silence on a stream, so that proxies leave it open
	recheckEvery = time.Second      // a silent stream asks so often whether the gateway is still current
)

type eventsInput struct {
	After       int64  `query:"after" minimum:"0" doc:"Start after this position. The default is the start of the log."`
	LastEventID string `header:"Last-Event-ID" doc:"Overrides after, because a reconnecting EventSource sends both."`
}

func (g *gateway) events(_ context.Context, in *eventsInput) (*huma.StreamResponse, error) {
	after, err := strconv.ParseUint(cmp.Or(in.LastEventID, strconv.FormatInt(in.After, 10)), 10, 63)
	if err != nil {
		return nil, api.Problemf(api.InvalidParameter, "give the id of the last event that you handled, which is its position").At("Last-Event-ID")
	}
	if floor := g.history.Floor(); after < floor && !g.history.Rebuilding() {
		return nil, &history.BeyondHorizon{Floor: floor}
	}
	if p := g.checkCurrent(); p != nil {
		if events, _, _ := g.history.Events(after, 1); len(events) == 0 { // what it does have is true, and is sent first
			return nil, p
		}
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		g.callers.using(streams, w, r, func() {
			w.Header().Set("Content-Type", "text/event-stream")
			w.Header().Set("Cache-Control", "no-store")
			g.stream(r, w, after)
		})
	}}, nil
}

// stream sends events until the consumer leaves or its token is revoked. Each stream reads the history at its
// own pace, and there is no queue to overflow: a slow consumer loses nothing, and nobody waits for it.
//
// Silence says that there are no more events. So a gateway that is not current ends the stream once it has sent all
// that it has, and the consumer turns to another.
func (g *gateway) stream(r *http.Request, w http.ResponseWriter, after uint64) {
	ctx := r.Context()
	control, sent := http.NewResponseController(w), time.Time{}
	var text bytes.Buffer
	for ctx.Err() == nil && g.authorize(r, tokens.Read) == nil {
		events, through, err := g.history.Events(after, eventsAtOnce)
		text.Reset()
		for i := 0; i < len(events) && err == nil; i++ {
			if err = g.writeEvent(ctx, &text, &events[i]); err != nil {
				events, through = events[:i], events[i].Position-1 // the rest have not been sent
			}
		}
		if err != nil && !errors.Is(err, history.ErrRebuilding) {
			g.Logger.Error("ending a stream of events", "after", after, "error", err)
			return
		}
		behind := g.checkCurrent()
		last := behind != nil && len(events) < eventsAtOnce
		if last {
			text.WriteString(": " + behind.Detail + "\n\n")
		} else if text.Len() == 0 && time.Since(sent) >= keepAlive {
			text.WriteString(": waiting\n\n")
		}
		if text.Len() > 0 {
			sent = time.Now()
			_ = control.SetWriteDeadline(sent.Add(writeTimeout)) // a failure shows in the write
			if _, err := w.Write(text.Bytes()); err != nil || control.Flush() != nil || last {
				return
			}
		}
		after = through
		wait, cancel := context.WithTimeout(ctx, recheckEvery)
		_ = g.history.Await(wait, after+1) // either way, look again
		cancel()
	}
}

func (g *gateway) writeEvent(ctx context.Context, text *bytes.Buffer, e *history.Event) error {
	event, err := g.eventOf(ctx, e)
	if err != nil {
		return err
	}
	text.Write(strconv.AppendUint(append(text.AvailableBuffer(), "id: "...), e.Position, 10))
	text.WriteString("\ndata: ")
	err = json.MarshalWrite(text, &event)
	text.WriteString("\n\n")
	return err
}

func (g *gateway) eventOf(ctx context.Context, e *history.Event) (api.Event, error) {
	event := api.Event{
		Position: e.Position, Time: timeOf(e.Time), Kind: e.Kind, Key: e.Key, From: e.From, To: e.To, Amount: e.Amount,
		Outcome: e.Outcome, Reference: e.Reference, HoldUntil: timeOf(e.HoldUntil), Returns: e.Returns,
	}
	if e.EndsHold() {
		event.From, event.To, event.Amount, event.Hold = e.Hold.From, e.Hold.To, e.Hold.Amount, e.Hold.Position
	}
	if e.EndsHold() && e.Reference == "" {
		hold, err := g.transferOf(ctx, e)
		if err != nil {
			return event, err
		}
		event.Reference = hold.Reference
	}
	return event, nil
}
