// Package payments checks and submits the entries of a request, returns among them.
package payments

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

// Service is safe for concurrent use.
type Service struct {
	*view.View
	maxPending int
	metrics    *metrics
	// Deposit, if it is set before the first call, is escrow.Service.Deposit. Once a key is lost, only its tagger can recognise the retry of an entry with a memo.
	Deposit func(context.Context) (allLogged bool, _ error)
}

// New returns a service that refuses a request of more than maxPending entries.
func New(v *view.View, maxPending int, registry prometheus.Registerer) *Service {
	return &Service{View: v, maxPending: maxPending, metrics: newMetrics(registry)}
}
