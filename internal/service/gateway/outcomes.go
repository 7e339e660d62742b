package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// flow is a kind of payment, as the processor sees it.
type flow int

const (
	sentTransfer flow = iota
	sentHold
	receivedHold
)

var flowNames = [...]string{"sent_transfer", "sent_hold", "received_hold"}

// rejected stands in for the outcome of a faulty transaction of ISO 20022, which the log has as expired.
const rejected = 255

// outcomes counts what the log makes of the processor's payments. So a retry counts once, and a lapse counts though nobody waits
// for it. No label names a counterparty, since metrics need no token.
type outcomes struct {
	processor ledger.ProcessorID
	counters  [len(flowNames)][256]prometheus.Counter // nil for a number that is no outcome
}

func newOutcomes(p ledger.ProcessorID, registry prometheus.Registerer) *outcomes {
	all := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "tidewater_gateway_outcomes_total", Help: "The processor's payments, by their final outcome in the log, whichever gateway has sent them.",
	}, []string{"flow", "outcome"})
	o := &outcomes{processor: p}
	for f, name := range flowNames { // a series that began with its first failure would hide that from rate()
		for n := range rejected {
			if outcome := ledger.Outcome(n); outcome != ledger.Held && new(ledger.Outcome).UnmarshalText([]byte(outcome.String())) == nil {
				o.counters[f][n] = all.WithLabelValues(name, outcome.String())
			}
		}
	}
	o.counters[sentHold][rejected] = all.WithLabelValues(flowNames[sentHold], "rejected")
	return o
}

func (o *outcomes) count(news *client.News) {
	var counts [len(flowNames)][256]uint32
	news.Update.EachWithCredits(func(l *ledger.Logged) {
		switch {
		case l.EndsHold():
			if l.Hold.From.Processor == o.processor {
				counts[sentHold][l.Outcome]++
			}
			if l.Hold.To.Processor == o.processor {
				counts[receivedHold][l.Outcome]++
			}
		case l.Kind != ledger.Transfer || l.Processor != o.processor:
		case l.Deadline == iso20022.Void:
			counts[sentHold][rejected]++
		case l.HoldUntil != 0:
			counts[sentHold][l.Outcome]++
		case l.Amount != 0:
			counts[sentTransfer][l.Outcome]++
		}
	})
	for f := range counts {
		for outcome, n := range counts[f] {
			if counter := o.counters[f][outcome]; n > 0 && counter != nil {
				counter.Add(float64(n))
			}
		}
	}
}

// feed gives a block to the history. It counts only those that are later than the gateway's start, by this machine's clock.
func (g *gateway) feed(keep func(*client.News) error) func(*client.News) error {
	counted := time.Now().UnixNano() // the feed goes back after damage
	return func(news *client.News) error {
		if news.Cursor.Time > counted {
			counted = news.Cursor.Time
			g.outcomes.count(news)
		}
		return keep(news)
	}
}
