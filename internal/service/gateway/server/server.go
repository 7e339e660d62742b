// Package server speaks HTTP for a gateway: connections, routes, scopes, waits and the OpenAPI document.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/accesslog"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/events"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/messages"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/payments"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/reads"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/revocation"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/rotation"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

const (
	stopTimeout = 2 * time.Second
	maxHead     = 64 << 10
)

// Server passes each call to the service that answers it.
type Server struct {
	View *view.View
	Gate *admission.Gate

	Payments   *payments.Service
	Reads      *reads.Service
	Events     *events.Service
	Messages   *messages.Service
	Rotation   *rotation.Service
	Revocation *revocation.Service
	Metrics    http.Handler

	AccessLog *accesslog.File // or nil

	running sync.RWMutex // each handler holds it for reading
}

// Serve returns only once no handler runs, since they use the stores.
func (s *Server) Serve(ctx context.Context, listener net.Listener) (err error) {
	serving, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	server := &http.Server{
		Handler: s.handler(), BaseContext: func(net.Listener) context.Context { return serving },
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: call.ReadTimeout, WriteTimeout: call.WriteTimeout,
		IdleTimeout: 2 * time.Minute, MaxHeaderBytes: maxHead,
		ErrorLog: slog.NewLogLogger(s.View.Logger.Handler(), slog.LevelWarn),
		ConnState: func(c net.Conn, state http.ConnState) {
			c.(*headConn).note(state)
			s.Gate.Note(c, state)
		},
		ConnContext: admission.ConnContext,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(headListener{listener}) }()
	select {
	case err = <-failed:
	case <-s.View.Client.Done():
	case <-s.View.Writers.Failed():
	case <-ctx.Done():
	}
	stopping := call.Stopping()
	stopping.Behind = true
	cancel(stopping) // whoever waits is told "pending" and to ask its standby, and streams end
	grace, stop := context.WithTimeout(context.Background(), stopTimeout)
	defer stop()
	if server.Shutdown(grace) != nil {
		err = errors.Join(err, server.Close())
	}
	s.running.Lock() // for good
	return err
}
