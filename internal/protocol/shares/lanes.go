package shares

import (
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// A shard can take seconds on a narrow link, which the validator's votes need too. So only maxAsked bytes are awaited at a time, or
	// one larger shard, and a source that keeps up minPace gets no rival.
	maxAsked, minPace = 2 << 20, 256 << 10
	// mendPatience is for how many seal timeouts a mender is awaited, at least. On a crowded machine it needs many seconds for a volume. If
	// askers then went on to the next, every mender would decode every volume, and all would be slower still.
	// One that must confirm the request has an eighth of that to do so, and is then awaited for confirmedPatience.
	mendPatience, confirmedPatience = 64, 192
)

// lanes are a keeper's fetchers. Each kind of answer has its own, since sources are ranked and awaited by the answers before.
type lanes struct{ descriptors, shards, mended *fetch.Fetcher }

func newLanes(e *env) lanes {
	config := fetch.Config{
		Host: host{e}, Link: host{e}, Random: e.random, Roster: e.view.Books.Roster, Self: e.Self,
		Timeout: e.Timing.Seal, Pause: e.Timing.Seal / 50, Window: window, Steady: minPace, Bytes: maxAsked,
	}
	menders := config
	menders.Timeout, menders.Slack, menders.Window, menders.Bytes = mendPatience*e.Timing.Seal, 2, maxRepairs, maxRepairBytes
	return lanes{fetch.New(config), fetch.New(config), fetch.New(menders)}
}

func (l lanes) all() [3]*fetch.Fetcher { return [...]*fetch.Fetcher{l.descriptors, l.shards, l.mended} }

// step sets no pace. Readers have quotas, and the scrub and the menders begin gatherings at paces of their own.
func (l lanes) step(now time.Time) {
	for _, f := range l.all() {
		f.Step(now, math.MaxInt)
	}
}

func (l lanes) receiveShard(now time.Time, from ledger.ValidatorID, m *wire.Shard) {
	for _, f := range l.all() {
		f.Receive(now, from, m.Request, m)
	}
}

// Unreachable gives up at once on what a validator has been asked.
func (l lanes) Unreachable(now time.Time, id ledger.ValidatorID) {
	for _, f := range l.all() {
		f.Unreachable(now, id)
	}
}

// host implements fetch.Host and inflow.Link.
type host struct{ e *env }

func (h host) Ask(peer ledger.ValidatorID, build func(uint64) wire.Message) uint64 {
	request := h.e.random.Uint64()
	h.e.send(peer, build(request))
	return request
}

func (h host) Wake(at time.Time) { h.e.wake(at) }

func (h host) Lied(peer ledger.ValidatorID, why error) {
	h.e.note("false_source", "validator %d: %v", peer, why)
}

func (h host) Arrived(id ledger.ValidatorID) uint64 { return h.e.Arrived(id) }

// Forgo breaks no connection for the sake of one shard.
func (host) Forgo(ledger.ValidatorID, uint64) {}
