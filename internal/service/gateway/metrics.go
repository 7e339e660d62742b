package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/tidewater-ledger/tidewater/internal/runtime/release"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/reads"
)

// metrics adds the gateway's gauges to a registry, and returns the handler that serves it.
func (g *gateway) metrics(registry *prometheus.Registry, read *reads.Service) http.Handler {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(release.Metric())
	with := promauto.With(registry)
	gauge := func(name, help string, value func() uint64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("tidewater_gateway_ready", "1 if /readyz succeeds, and otherwise 0.", func() uint64 {
		if _, err := read.Ready(context.Background(), nil); err != nil {
			return 0
		}
		return 1
	})
	flag := func(name, help string, is func() bool) {
		gauge(name, help, func() uint64 { return map[bool]uint64{true: 1}[is()] })
	}
	flag("tidewater_gateway_suspended", "1 if the operators have suspended the processor.", g.view.Suspended)
	flag("tidewater_gateway_directory_unusable", "1 while the file of --directory cannot be read or is faulty.", g.directory.unusable.Load)
	gauge("tidewater_gateway_state", "0 learning, 1 standby, 2 writing.", func() uint64 { return uint64(g.client.Progress().State) })
	gauge("tidewater_gateway_position", "The highest verified position.", func() uint64 { return g.client.Progress().Position })
	gauge("tidewater_gateway_event_position", "How far events and statements reach.", g.view.History.Position)
	gauge("tidewater_gateway_event_time_seconds", "The log's time that they reach, in Unix seconds.", func() uint64 {
		return uint64(g.view.History.Cursor().Time / int64(time.Second))
	})
	gauge("tidewater_gateway_pending", "Entries accepted and not yet committed.", func() uint64 { return uint64(g.client.Progress().Pending) })
	if g.AccessLog != nil {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name: "tidewater_gateway_access_log_lost_total", Help: "Lines that were left out of the access log, or could not be written.",
		}, func() float64 { return float64(g.AccessLog.Lost()) })
	}
	valid := g.Certificate
	if valid == nil {
		valid = func() (from, until time.Time) { return from, until }
	}
	gauge("tidewater_gateway_certificate_start_seconds", "When the TLS certificate becomes valid, in Unix seconds; 0 without one.", func() uint64 {
		from, _ := valid()
		return uint64(max(from.Unix(), 0))
	})
	gauge("tidewater_gateway_certificate_expiry_seconds", "When the TLS certificate expires, in Unix seconds; 0 without one.", func() uint64 {
		_, until := valid()
		return uint64(max(until.Unix(), 0))
	})

	// Strangers may ask, so they take turns on one core, and none holds a compressor's megabyte.
	var turn sync.Mutex
	inTurn := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		turn.Lock()
		defer turn.Unlock()
		return registry.Gather()
	})
	return promhttp.HandlerFor(inTurn, promhttp.HandlerOpts{DisableCompression: true})
}
