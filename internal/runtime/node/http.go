package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/runtime/connlimit"
)

const (
	maxHTTPConnections = 128
	maxBlocksShown     = 128
	// The port asks for no credential, and its work is taken from the loop. So open connections together get
	// one answer in each answerGap, and pages that take a millisecond or so to make are rationed besides.
	answerGap           = time.Millisecond
	pageRate, pageBurst = 100, 200
	// stuckAfter is how long one turn of the loop may last before the node calls itself unhealthy.
	stuckAfter = 30 * time.Second
)

// serveHTTP opens the port for operators, if one is configured, until the node stops. The function that it returns stops
// the node, and waits until the port is free.
func (n *node) serveHTTP() (stop func(), err error) {
	if n.setup.HTTP == "" {
		return func() {}, nil
	}
	listener, err := n.options.Listen(n.ctx, n.setup.HTTP)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: n.routes(), ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ConnState: pacedVisitors(),
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		if err := server.Serve(listener); n.ctx.Err() == nil {
			n.log.Error("the status port has closed", "error", err)
		}
	}()
	context.AfterFunc(n.ctx, func() { _ = server.Close() })
	return func() {
		n.stop(nil)
		<-closed
	}, nil
}

// pacedVisitors returns the server's ConnState. That runs on a connection's own goroutine once it has been
// answered, so a pause there holds up only its next request.
func pacedVisitors() func(net.Conn, http.ConnState) {
	open := connlimit.New(maxHTTPConnections)
	return func(c net.Conn, state http.ConnState) {
		if open.Note(c, state); state == http.StateIdle {
			time.Sleep(time.Duration(open.Len()) * answerGap)
		}
	}
}

// rationed refuses a page when too many have been asked for. The probes and /status are never refused.
func rationed(pages *rate.Limiter, page http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !pages.Allow() {
			http.Error(w, "too many requests; ask again shortly", http.StatusTooManyRequests)
			return
		}
		page.ServeHTTP(w, r)
	}
}

// local serves only this machine. Profiling slows the node at will, and stacks show its memory, while
// the rest of the port is for other operators' consoles too.
func local(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() && !isOwn(r, from.Addr()) {
			http.Error(w, "profiles are served only to the validator's own machine", http.StatusForbidden)
			return
		}
		serve(w, r)
	}
}

// isOwn reports whether an address is the one that the request came to.
func isOwn(r *http.Request, address netip.Addr) bool {
	own, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return ok && own.AddrPort().Addr().Unmap() == address
}

func (n *node) routes() http.Handler {
	mux, pages := http.NewServeMux(), rate.NewLimiter(pageRate, pageBurst)
	mux.Handle("GET /healthz", probe(n.healthy))
	mux.Handle("GET /readyz", probe(n.ready))
	mux.Handle("GET /status", n.show(func() (any, error) {
		status := *n.status.Load()
		status.Time = time.Now() // and not that of the loop's last step, which may hang
		return status, nil
	}))
	mux.Handle("GET /metrics", rationed(pages, promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{DisableCompression: true})))
	mux.Handle("GET /plan", rationed(pages, n.show(func() (any, error) { return n.plan(), nil })))
	mux.Handle("GET /evidence", rationed(pages, n.show(func() (any, error) { return n.evidence.all(n.feed.latest().books.Roster) })))
	mux.Handle("GET /blocks", rationed(pages, http.HandlerFunc(n.showBlocks)))
	mux.Handle("GET /headers", n.showHeaders())
	mux.HandleFunc("GET /debug/pprof/", local(pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", local(pprof.Profile))
	mux.HandleFunc("GET /debug/pprof/trace", local(pprof.Trace))
	return mux
}

func (n *node) showBlocks(w http.ResponseWriter, r *http.Request) {
	after, err := strconv.ParseUint(cmp.Or(r.FormValue("after"), "0"), 10, 64)
	if err != nil {
		http.Error(w, "after must be a height", http.StatusBadRequest)
		return
	}
	n.show(func() (any, error) { return n.feed.after(after, maxBlocksShown), nil })(w, r)
}

var errLoading = errors.New("loading the state from disk")

// show answers with JSON, once the node has started.
func (n *node) show(get func() (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if n.status.Load() == nil {
			http.Error(w, errLoading.Error(), http.StatusServiceUnavailable)
			return
		}
		value, err := get()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(value) // an error means that the reader has gone
	}
}

func probe(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// healthy fails only if a restart might help. Lagging and loading are no reason for one.
func (n *node) healthy() error {
	for _, since := range []int64{n.busySince.Load(), n.writingSince.Load()} {
		if since != 0 && time.Since(time.Unix(0, since)) > stuckAfter {
			return fmt.Errorf("it has been held up for over %v, most likely by the disk", stuckAfter)
		}
	}
	return nil
}

// ready says whether the validator votes, and keeps up with a log that is moving.
func (n *node) ready() error {
	status := n.status.Load()
	if status == nil {
		return errLoading
	}
	silence := time.Since(n.feed.latest().at)
	switch {
	case !status.Current:
		return errNotCurrent
	case status.KnownHeight > status.Height+n.setup.Founding.Genesis.Params.Window, status.Replaying():
		return fmt.Errorf("%d blocks behind", status.KnownHeight-status.Height)
	case status.Mute:
		return errMute
	case !status.Voting:
		return errNotVoting
	case silence > n.longestSilence():
		return fmt.Errorf("no block for %v", silence.Round(time.Second))
	}
	return n.healthy()
}

// longestSilence is how long a healthy network may go without a block, though it is idle and changes its leader.
func (n *node) longestSilence() time.Duration {
	return 3 * (n.setup.Timing.Heartbeat + n.setup.Timing.Seal)
}
