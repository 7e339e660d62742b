// Package events streams a processor's history as server-sent events.
package events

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

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

// Service is safe for concurrent use.
type Service struct {
	*view.View
	Gate *admission.Gate
}

const keepAlive = 15 * time.Second // the longest silence on a stream, so that proxies leave it open

const slowHolds = "this stream is behind the log: it needs holds from before this gateway's horizon, and validators are slow to " +
	"give them. Resume it, best at a gateway that has no horizon"

type eventsInput struct {
	After       int64  `query:"after" minimum:"0" doc:"Start after this position. The default is the start of the log."`
	LastEventID string `header:"Last-Event-ID" doc:"Overrides after, because a reconnecting EventSource sends both."`
}

// Events answers with a stream, unless the gateway has nothing to send and is not current.
func (s *Service) Events(_ context.Context, in *eventsInput) (*huma.StreamResponse, error) {
	after, err := strconv.ParseUint(cmp.Or(in.LastEventID, strconv.FormatInt(in.After, 10)), 10, 63)
	if err != nil {
		return nil, api.Problemf(api.InvalidParameter, "give the id of the last event that you handled, which is its position").At("Last-Event-ID")
	}
	first, _, err := s.History.Events(after, 1)
	if errors.As(err, new(*history.BeyondHorizon)) {
		return nil, err
	}
	if p := s.CheckCurrent(); p != nil && len(first) == 0 { // what it does have is true, and is sent first
		return nil, p
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		s.Gate.Using(admission.Streams, w, r, func() {
			setHeaders(w.Header())
			if r.Method != http.MethodHead {
				s.stream(r, w, after)
			}
		})
	}}, nil
}

// stream sends events until the consumer leaves or its token is revoked. Each stream reads the history at its
// own pace, and there is no queue to overflow: a slow consumer loses nothing, and nobody waits for it.
//
// Silence says that there are no more events. So a gateway that is not current ends the stream once it has sent all
// that it has, and the consumer turns to another. So does one whose stream falls behind by waiting for old holds.
func (s *Service) stream(r *http.Request, w http.ResponseWriter, after uint64) {
	ctx := r.Context()
	control, sent := http.NewResponseController(w), time.Time{}
	var text bytes.Buffer
	send := func(comment string) bool {
		if comment != "" {
			text.WriteString(": " + comment + "\n\n")
		}
		sent = time.Now()
		_ = control.SetWriteDeadline(sent.Add(call.WriteTimeout)) // a failure shows in the write
		_, err := text.WriteTo(w)
		return err == nil && control.Flush() == nil
	}
	var delay time.Duration // how long it has waited for holds since it last had no more to send
	for ctx.Err() == nil && s.Gate.Authorize(r, tokens.Read) == nil {
		events, through, err := s.History.Events(after, view.EventsAtOnce)
		var unsent []history.Event
		if err == nil {
			unsent, err = s.writeEvents(ctx, &text, events)
		}
		if err != nil && !errors.Is(err, history.ErrRebuilding) {
			s.Logger.Error("ending a stream of events", "after", after, "error", err)
			return
		}
		if after = through; len(unsent) > 0 {
			after = unsent[0].Position - 1
		}
		if len(unsent) > 0 && err == nil {
			if delay > s.MaxLag() {
				send(slowHolds)
				return
			}
			if !send("reading old holds") {
				return
			}
			if err := s.awaitHold(ctx, unsent); err != nil {
				if ctx.Err() == nil {
					s.Logger.Error("ending a stream of events", "after", after, "error", err)
					send(slowHolds)
				}
				return
			}
			delay += time.Since(sent)
			continue
		}
		if len(events)-len(unsent) < view.EventsAtOnce {
			if behind := s.CheckCurrent(); behind != nil {
				send(behind.Detail)
				return
			}
			delay = 0
		}
		if text.Len() > 0 && !send("") || time.Since(sent) >= keepAlive && !send("waiting") {
			return
		}
		wait, cancel := context.WithTimeout(ctx, view.RecheckEvery)
		_ = s.History.Await(wait, after+1) // either way, look again
		cancel()
	}
}

func lendingHolds(events []history.Event) []uint64 {
	positions := make([]uint64, len(events))
	for i := range events {
		positions[i] = view.LendingHold(&events[i])
	}
	return positions
}

// awaitHold returns once the hold that the first event needs is at hand, or its return is checked. It waits no longer than a stream may be silent.
func (s *Service) awaitHold(ctx context.Context, events []history.Event) error {
	positions := lendingHolds(events)
	ctx, cancel := context.WithTimeout(ctx, keepAlive)
	defer cancel()
	if positions[0] == 0 {
		_, err := s.CheckReturn(ctx, &events[0], nil)
		return err
	}
	_, err := s.FetchHold(ctx, positions)
	return err
}

// writeEvents is show, into the text of a stream.
func (s *Service) writeEvents(ctx context.Context, text *bytes.Buffer, events []history.Event) (unsent []history.Event, err error) {
	return s.show(ctx, events, func(event *api.Event) error {
		head := append(strconv.AppendUint(append(text.AvailableBuffer(), "id: "...), event.Position, 10), "\ndata: "...)
		whole, err := call.AppendEvent(head, event)
		if err == nil {
			text.Write(append(whole, "\n\n"...))
		}
		return err
	})
}

// show stops at an error, or at the first event whose hold is not at hand or whose return is slow to check.
// It returns the events from there on. The value that visit gets is reused.
func (s *Service) show(ctx context.Context, events []history.Event, visit func(*api.Event) error) (unsent []history.Event, err error) {
	brief, cancel := context.WithTimeout(ctx, view.RecheckEvery)
	defer cancel()
	later := events
	next := view.EventsIn(&later, func(e *history.Event) *history.Event { return e })
	s.ClearFalseReturns(next)
	var event api.Event
	atHand := s.HoldsAtHand(lendingHolds(events))
	for i := range events {
		hold, found, err := atHand(i)
		if !found {
			return events[i:], err
		}
		later = events[i+1:]
		unchecked, err := s.CheckReturn(brief, &events[i], next)
		if err != nil && brief.Err() != nil {
			return events[i:], nil
		} else if err != nil {
			return events[i:], err
		}
		event = s.EventOf(&events[i], &view.Earlier{Hold: hold, Unchecked: unchecked})
		if err := visit(&event); err != nil {
			return events[i:], err
		}
	}
	return nil, nil
}
