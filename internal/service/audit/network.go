package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ErrUnavailable marks a block that no validator would serve in time.
var ErrUnavailable = errors.New("the log is unavailable")

var (
	errNoLink   = errors.New("it cannot be reached, or does not accept this key")
	errNoAnswer = errors.New("it does not answer")
)

// Network is an auditor's connections to validators.
type Network struct {
	// Patience is how long a source waits for a block that a validator is restoring, or cannot be asked
	// for. It waits a quarter as long for a validator that is merely behind.
	Patience time.Duration
	Scheme   keys.Scheme // of seals and amendments

	pool *mesh.Pool

	mu       sync.Mutex
	roster   *ledger.Roster
	requests uint64
	calls    map[uint64]*call
	down     map[ledger.ValidatorID]bool // the pool tells of an outage once, not at each dial that fails
}

// call is a GetBlocks on its way.
type call struct {
	wire.GetBlocks
	to     ledger.ValidatorID
	answer chan wire.Message // gets one message, or nil if the connection breaks
}

// Dial prepares connections under an auditor's key. Addresses, if any, are used in
// place of those in the roster.
func Dial(genesis *ledger.Genesis, key *keys.Private, addresses map[ledger.ValidatorID]string) *Network {
	n := &Network{
		Patience: DefaultPatience, Scheme: keys.BLS,
		roster: ledger.NewRoster(genesis), calls: map[uint64]*call{}, down: map[ledger.ValidatorID]bool{},
	}
	n.pool = mesh.NewPool(mesh.PoolOptions{Roster: n.roster, Key: key, Addresses: addresses, Receive: n.receive, Link: n.link})
	return n
}

// Close breaks every connection.
func (n *Network) Close() { n.pool.Close() }

// Sources returns the log of each validator named. If none is, it returns one source that reads from
// whoever has the blocks, and leaves a validator that is down, behind, has pruned or serves bad ones.
func (n *Network) Sources(validators ...ledger.ValidatorID) (sources []Source) {
	if len(validators) == 0 {
		return []Source{&remote{network: n}}
	}
	for _, id := range validators {
		sources = append(sources, &remote{network: n, pinned: true, current: id})
	}
	return sources
}

// learn takes a later roster, so that validators can be found after they join or move.
func (n *Network) learn(roster *ledger.Roster) {
	n.mu.Lock()
	later := len(roster.Amendments) > len(n.roster.Amendments)
	if later {
		n.roster = roster
	}
	n.mu.Unlock()
	if later {
		n.pool.SetRoster(roster)
	}
}

func (n *Network) current() *ledger.Roster {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.roster
}

// askRoster asks validators for the amendments so far. Following from the far future gets nothing else.
func (n *Network) askRoster(ids []ledger.ValidatorID) {
	n.pool.Send(&wire.Follow{From: Unknown}, ids...)
}

// ask sends a request, which the caller must forget in the end.
func (n *Network) ask(to ledger.ValidatorID, from uint64, count uint32) *call {
	n.mu.Lock()
	n.requests++
	c := &call{wire.GetBlocks{Request: n.requests, From: from, Count: count}, to, make(chan wire.Message, 1)}
	n.calls[c.Request] = c
	n.mu.Unlock()
	n.pool.Send(&c.GetBlocks, to)
	return c
}

func (n *Network) forget(calls ...*call) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range calls {
		delete(n.calls, c.Request)
	}
}

// wait returns the answer to a call, and forgets it. A refusal is returned as the error.
func (n *Network) wait(ctx context.Context, c *call, timeout time.Duration) (*wire.Blocks, error) {
	defer n.forget(c)
	failed := func(err error) (*wire.Blocks, error) { return nil, fmt.Errorf("validator %d: %w", c.to, err) }
	expired, redialled := time.After(timeout), time.After(redialWait)
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-expired:
			return failed(errNoAnswer)
		case <-redialled:
			if n.isDown(c.to) {
				return failed(errNoLink)
			}
		case m := <-c.answer:
			switch m := m.(type) {
			case *wire.Blocks:
				return m, nil
			case *wire.Refusal:
				return failed(m)
			default:
				return failed(errNoLink)
			}
		}
	}
}

// redialWait is how long a call waits for a validator that was down to connect after all.
const redialWait = 300 * time.Millisecond

func (n *Network) isDown(id ledger.ValidatorID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.down[id]
}

func (n *Network) receive(from ledger.ValidatorID, m wire.Message) {
	var request uint64
	switch m := m.(type) {
	case *wire.Blocks:
		request = m.Request
	case *wire.Refusal:
		request = m.Request
	case *wire.Routes: // amendments prove themselves
		if roster, err := n.current().Follow(n.Scheme, m.Amendments); err == nil {
			n.learn(roster)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if c := n.calls[request]; c != nil && c.to == from {
		delete(n.calls, request)
		c.answer <- m
	}
}

func (n *Network) link(id ledger.ValidatorID, up bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.down[id] = !up
	for request, c := range n.calls {
		if !up && c.to == id {
			delete(n.calls, request)
			c.answer <- nil
		}
	}
}
