package console

import (
	"context"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

// scrapeTimeout leaves time for two meters in each second.
const scrapeTimeout = 400 * time.Millisecond

// histogram gives, for each bound in seconds, how many waits were at most that long.
type histogram map[float64]float64

// meter turns a Prometheus histogram's totals into the waits since its last reading.
type meter struct {
	metric   string
	last     map[string]histogram // by URL
	answered int                  // at the last reading
}

// read adds up the new waits of some processes. One that is new or restarted has none to tell, and one that is silent tells them later.
func (m *meter) read(ctx context.Context, client *http.Client, urls ...string) histogram {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	totals := make([]histogram, len(urls))
	var group sync.WaitGroup
	for i, url := range urls {
		group.Go(func() {
			_ = node.Read(ctx, client, url, "/metrics", func(body io.Reader) (err error) {
				totals[i], err = parseHistogram(body, m.metric)
				return err
			})
		})
	}
	group.Wait()
	waits, last := histogram{}, m.last
	m.last, m.answered = map[string]histogram{}, 0
	for i, url := range urls {
		before, after, all := last[url], totals[i], math.Inf(1)
		if after == nil {
			m.last[url] = before
			continue
		}
		m.answered++
		if m.last[url] = after; before == nil || after[all] < before[all] {
			continue
		}
		for bound, count := range after {
			waits[bound] += count - before[bound]
		}
	}
	return waits
}

func parseHistogram(body io.Reader, name string) (histogram, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(body)
	if err != nil {
		return nil, err
	}
	totals := histogram{}
	for _, metric := range families[name].GetMetric() {
		for _, bucket := range metric.GetHistogram().GetBucket() {
			totals[bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount())
		}
	}
	return totals, nil
}

// quantile interpolates within a bucket, as Prometheus does. It is zero if there were no waits.
func (h histogram) quantile(q float64) float64 {
	rank, low, below := q*h[math.Inf(1)], 0.0, 0.0
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		if rank == 0 || math.IsInf(bound, 1) {
			break
		} else if h[bound] >= rank {
			return low + (bound-low)*(rank-below)/(h[bound]-below)
		}
		low, below = bound, h[bound]
	}
	return low
}
