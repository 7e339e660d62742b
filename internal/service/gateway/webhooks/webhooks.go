// Package webhooks posts a processor's events to its receivers, in order and at least once, signed by the Standard Webhooks convention.
//
// A webhook is a cursor in the history of events, and has one message under way at a time. There is no queue, so a receiver
// that is dead or slow costs two messages' memory, and nothing else waits for it.
package webhooks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	attemptTimeout        = 30 * time.Second
	firstPause, lastPause = 100 * time.Millisecond, 30 * time.Second
	maxRetryAfter         = 5 * time.Minute
	remindEvery           = 30 * time.Second
	// saveIdleEvery keeps the cursor of a processor that has no events within any horizon.
	saveIdleEvery = time.Second
)

// Source has a processor's events.
type Source interface {
	// Read returns up to limit events after a position, and the position up to which none is left out. It returns none only if it has no more.
	Read(ctx context.Context, after uint64, limit int) (events []api.Event, through uint64, err error)
	// Await returns once Read reaches a position.
	Await(ctx context.Context, position uint64) error
}

// Options are common to a gateway's webhooks.
type Options struct {
	Source    Source
	Network   canon.Hash
	Processor ledger.ProcessorID
	Dir       string // for the cursors
	// OldLedger says that a release which kept no notes may have served the ledger.
	OldLedger bool
	Metrics   prometheus.Registerer
	Logger    *slog.Logger
}

// sender serves one webhook. Only run changes it.
type sender struct {
	Options
	Webhook
	http              *http.Client
	log               *slog.Logger
	position, failing prometheus.Gauge

	notes
	at            cursor
	saved         time.Time
	diskReminders rate.Sometimes
}

// Start delivers until stop is called, which returns once the source is no longer in use.
func Start(hooks []Webhook, o Options) (stop func()) {
	positions := promauto.With(o.Metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "tidewater_gateway_webhook_position", Help: "The position up to which a webhook's receiver has taken every event.",
	}, []string{"webhook"})
	failing := promauto.With(o.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tidewater_gateway_webhooks_failing", Help: "Webhooks whose last attempt failed.",
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, hook := range hooks {
		s := &sender{
			Options: o, Webhook: hook, log: o.Logger.With("webhook", hook.Name), diskReminders: rate.Sometimes{Interval: remindEvery},
			position: positions.WithLabelValues(hook.Name), failing: failing,
			http: &http.Client{
				Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dial.Context, TLSClientConfig: hook.tls},
				Timeout:       attemptTimeout,
				CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
			},
		}
		running.Go(func() { s.run(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

func (s *sender) run(ctx context.Context) {
	defer s.http.CloseIdleConnections()
	if !s.persist(ctx, s.load) {
		return
	}
	defer s.save()
	for next := (message{}); s.Source.Await(ctx, s.at.After+1) == nil; {
		m := next
		if m.body == nil && !s.persist(ctx, func() (err error) { m, err = s.composeNext(ctx); return err }) {
			return
		}
		if m.body != nil {
			var taken bool
			if next, taken = s.deliver(ctx, m); !taken {
				return
			}
		}
		s.at.After = m.through
		s.position.Set(float64(m.through))
		if time.Since(s.saved) >= saveIdleEvery {
			s.save()
		}
	}
}

// deliver sends a message until it is taken, or ctx ends. Behind a full one, it composes the next meanwhile.
func (s *sender) deliver(ctx context.Context, m message) (next message, taken bool) {
	var ahead sync.WaitGroup
	if m.full {
		ahead.Go(func() { next, _ = s.compose(ctx, cursor{After: m.through}, cap(m.body)) }) // after an error, run composes it again
	}
	if s.at.Sending <= s.at.After {
		s.at.Previous = s.at.Sending
	}
	s.at.Sending = m.through
	s.save()
	taken = s.persist(ctx, func() error { return s.post(ctx, m) })
	ahead.Wait()
	return next, taken
}

// persist repeats a step until it succeeds, and returns false if ctx ends first.
func (s *sender) persist(ctx context.Context, step func() error) bool {
	reminders := rate.Sometimes{Interval: remindEvery}
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		err := step()
		if err == nil {
			if pause > firstPause {
				s.log.Info("a webhook works again")
			}
			return true
		}
		if ctx.Err() != nil {
			return false
		}
		wait := pause/2 + rand.N(pause/2)
		if refused, is := errors.AsType[*refusal](err); is {
			wait = max(wait, min(refused.retryAfter, maxRetryAfter))
			s.http.CloseIdleConnections() // the next may reach another server, or show a renewed certificate
		}
		if errors.As(err, new(*history.BeyondHorizon)) {
			err = fmt.Errorf("%w, and skips none by itself; get the older ones from a gateway that has no horizon, "+
				"or from an audit, and then raise this webhook's after", err)
		}
		if pause == firstPause {
			s.failing.Inc()
			defer s.failing.Dec()
		}
		reminders.Do(func() {
			s.log.Error("a webhook's events are not being delivered, and it keeps trying", "after", s.at.After, "error", err)
		})
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return false
		}
	}
}
