package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/release"
)

type metrics struct {
	handler http.Handler
	wait    prometheus.Histogram
	results [len(statuses)]prometheus.Counter
	refused prometheus.Counter
}

func newMetrics(g *gateway) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(release.Metric())
	with := promauto.With(registry)
	gauge := func(name, help string, value func() uint64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("tidewater_gateway_state", "0 learning, 1 standby, 2 writing.", func() uint64 { return uint64(g.client.Progress().State) })
	gauge("tidewater_gateway_position", "The highest verified position.", func() uint64 { return g.client.Progress().Position })
	gauge("tidewater_gateway_event_position", "How far events and statements reach.", g.history.Position)
	gauge("tidewater_gateway_event_time_seconds", "The log's time that they reach, in Unix seconds.", func() uint64 {
		return uint64(g.history.Cursor().Time / int64(time.Second))
	})
	gauge("tidewater_gateway_pending", "Entries accepted and not yet committed.", func() uint64 { return uint64(g.client.Progress().Pending) })

	entries := with.NewCounterVec(prometheus.CounterOpts{
		Name: "tidewater_gateway_entries_total", Help: "Well-formed entries, by the answer that they got.",
	}, []string{"status"})
	// Strangers may ask, so they take turns on one core, and none holds a compressor's megabyte.
	var turn sync.Mutex
	inTurn := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		turn.Lock()
		defer turn.Unlock()
		return registry.Gather()
	})
	m := &metrics{
		handler: promhttp.HandlerFor(inTurn, promhttp.HandlerOpts{DisableCompression: true}),
		refused: entries.WithLabelValues("refused"),
		wait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidewater_gateway_wait_seconds", Help: "From submitting a request to its last verified receipt, or to its deadline.",
			Buckets: prometheus.ExponentialBuckets(0.025, 1.25, 36),
		}),
	}
	for status, name := range statuses {
		m.results[status] = entries.WithLabelValues(string(name))
	}
	return m
}

func (m *metrics) answered(results []client.Result, wait time.Duration) {
	m.wait.Observe(wait.Seconds())
	var counts [len(statuses)]float64
	for i := range results {
		counts[results[i].Status]++
	}
	for status, count := range counts {
		m.results[status].Add(count)
	}
}
