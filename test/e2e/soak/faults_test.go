package soak

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// subject is a process that is measured, and that faults may hit.
type subject struct {
	name      string
	process   *devnet.Process
	pid       atomic.Int64      // the monitor's copy
	url       string            // of /metrics and /readyz, if it has them
	validator *devnet.Validator // if it is one
	steady    bool              // it may be paused, and is never restarted
	keepsDisk bool              // it is never wiped
	keepsAll  bool              // its disk is meant to grow with the log
}

func (s *subject) restart(n *e2e.Network) {
	n.Restart(s.process)
	s.pid.Store(int64(s.process.PID))
}

func (s *subject) status(ctx context.Context) (status catchup.Status) {
	_ = node.Get(ctx, s.validator.StatusURL, "/status", &status) // one that does not answer is neither voting nor leading
	return status
}

var probe = &http.Client{Timeout: time.Second}

func (s *subject) awaitReady(t *testing.T) {
	e2e.Eventually(t, s.name+" to be ready", func() bool {
		if s.validator != nil {
			status := s.status(t.Context())
			return status.Voting && (status.Complete || s.keepsAll) // an archive takes longer as the log grows
		} else if s.url == "" {
			return true
		}
		response, err := probe.Get(s.url + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

type fault struct {
	at, lasted time.Duration
	what       string
}

// injectFaults begins a fault 5 to 35 s after all have recovered from the last. A fault hits any process, or the seal's
// leader, or two validators, which is as many as the fleet can spare.
func injectFaults(ctx context.Context, t *testing.T, n *e2e.Network, m *monitor) {
	random := rand.New(rand.NewPCG(*seed, 0))
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(random.Int64N(int64(most-least)))
	}
	for sleep(ctx, between(5*time.Second, 35*time.Second)) {
		requireRunning(t, m.subjects)
		victims := slices.Clone(m.subjects)
		random.Shuffle(len(victims), func(a, b int) { victims[a], victims[b] = victims[b], victims[a] })
		validators := slices.DeleteFunc(slices.Clone(victims), func(s *subject) bool { return s.validator == nil })
		switch random.IntN(6) {
		case 0:
			victims = validators[:2]
		case 1:
			leader := max(0, slices.IndexFunc(validators, func(s *subject) bool { return s.status(ctx).LeadsSeal }))
			victims = validators[leader : leader+1]
		default:
			victims = victims[:1]
		}
		f, kind, down := fault{at: time.Since(m.began)}, random.IntN(4), between(time.Second, 8*time.Second)
		var heal []func()
		for _, s := range victims {
			verb, undo := strike(n, s, kind)
			f.what, heal = f.what+fmt.Sprintf("%s %s, ", verb, s.name), append(heal, undo)
		}
		f.what += fmt.Sprintf("for %.1f s", down.Seconds())
		t.Logf("%.0f s: %s", f.at.Seconds(), f.what)
		time.Sleep(down)
		for _, undo := range heal {
			undo()
		}
		for _, s := range victims {
			s.awaitReady(t)
		}
		f.lasted = time.Since(m.began) - f.at
		m.faults = append(m.faults, f)
	}
}

func strike(n *e2e.Network, s *subject, kind int) (verb string, undo func()) {
	restart := func() { s.restart(n) }
	switch {
	case s.steady || kind == 0:
		n.Pause(s.process)
		return "paused", func() { n.Continue(s.process) }
	case kind == 1:
		n.End(syscall.SIGTERM, s.process)
		return "stopped", restart
	case kind == 2 || s.keepsDisk:
		n.Kill(s.process)
		return "killed", restart
	}
	n.Wipe(s.process)
	return "wiped", restart
}

// sleep reports whether the context is still alive afterwards.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
