package payments

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

type metrics struct {
	wait    prometheus.Histogram
	results [len(view.Statuses)]prometheus.Counter
	refused prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	entries := with.NewCounterVec(prometheus.CounterOpts{
		Name: "tidewater_gateway_entries_total", Help: "Well-formed entries, by the answer that they got.",
	}, []string{"status"})
	m := &metrics{
		refused: entries.WithLabelValues("refused"),
		wait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidewater_gateway_wait_seconds", Help: "From submitting a request to its last verified receipt, or to its deadline.",
			Buckets: prometheus.ExponentialBuckets(0.025, 1.25, 36),
		}),
	}
	for status, name := range view.Statuses {
		m.results[status] = entries.WithLabelValues(string(name))
	}
	return m
}

func (m *metrics) answered(results []client.Result, wait time.Duration) {
	m.wait.Observe(wait.Seconds())
	var counts [len(view.Statuses)]float64
	for i := range results {
		counts[results[i].Status]++
	}
	for status, count := range counts {
		m.results[status].Add(count)
	}
}
