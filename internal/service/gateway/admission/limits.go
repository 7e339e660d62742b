package admission

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// Resource is something of which a token may hold only so much.
type Resource int

// The resources.
const (
	Connections  Resource = iota
	Reads                 // of the client
	Streams               // of events
	Uploads               // bodies that are being read
	Decoders              // of those
	BodyBytes             // of large bodies, until they are answered
	MessageBytes          // of ISO 20022, until they are answered
	Payments              // messages of those that pay
	PaymentBytes          // of those
	QueuedBytes           // of messages that were answered in a stall, until they are submitted
	DrainedBytes          // of those, while they are being submitted
	Parsers               // of those messages
	SmallParsers          // of those of them that are small
	Lines                 // of large pages that are being made or sent
	FewLines              // of small ones
	Receipts              // that validators are being asked for
	resources
)

var resourceNames = [resources]string{
	"connections", "reads", "streams", "bodies that are still arriving", "bodies that are being parsed",
	"bytes of large requests", "bytes of messages that await answers", "messages of payments that await answers", "bytes of payments that await answers",
	"bytes of queued messages", "bytes of queued messages that are being submitted", "messages that are being read",
	"small messages that are being read", "lines of pages that are being made or sent", "lines of small pages that are being made or sent",
	"receipts",
}

// Limit bounds one resource. A field that is zero sets no bound.
type Limit struct {
	Each int64 // for one token
	// All is for the tokens together. One may hold only as much as remains free, so no one token keeps the others out.
	All int64
}

// Limits bounds every resource.
type Limits [resources]Limit

func defaultLimits(connections int) Limits {
	return Limits{
		Connections:  {All: int64(connections)},
		Reads:        {All: 4096}, // as many as the client takes
		Streams:      {All: 512},
		Uploads:      {Each: 128},
		Decoders:     {Each: int64(max(1, runtime.GOMAXPROCS(0)/2))},
		BodyBytes:    {Each: 3 * api.MaxBody, All: 6 * api.MaxBody},
		MessageBytes: {Each: 80 << 20},
		Payments:     {All: int64(connections / 2)},
		PaymentBytes: {Each: 64 << 20},
		QueuedBytes:  {Each: 64 << 20},
		DrainedBytes: {Each: 2 << 20},
		Parsers:      {Each: int64(max(1, runtime.GOMAXPROCS(0)/2))},
		SmallParsers: {Each: int64(max(1, runtime.GOMAXPROCS(0)/2))},
		Lines:        {Each: 2 * LargestPage},
		FewLines:     {Each: 2 * LargestPage},
		Receipts:     {Each: 64},
	}
}

// Pool is what the tokens share. It is safe for concurrent use, and so are its shares.
type Pool struct {
	limits   Limits
	carrying func() int64 // see Gate.Follow
	memory   memory

	mu   sync.Mutex
	free [resources]int64
}

// NewPool returns a pool of which nothing is taken.
func NewPool(limits Limits) *Pool {
	p := &Pool{limits: limits, carrying: func() int64 { return 0 }}
	p.memory.room, p.memory.pending = leastMemory, func() int64 { return 0 }
	for what, limit := range limits {
		p.free[what] = cmp.Or(limit.All, math.MaxInt64)
	}
	return p
}

// Share is what one token holds of a pool.
type Share struct {
	pool     *Pool
	name     string
	room     [resources]*semaphore.Weighted // under Limit.Each
	held     [resources]int64               // guarded by pool.mu
	reserved int64                          // guarded by pool.memory.mu

	brake   brake
	waiting [resources]atomic.Int32 // requests in Await
	refused atomic.Uint32           // a bit for each Resource, since the last call of lacked

	// The client counts these two, since only it knows when a receipt is asked for or an entry is answered.
	receipts client.ReceiptLine
	backlog  client.Backlog
}

// NewShare returns an empty share for the token with a name.
func (p *Pool) NewShare(name string) *Share {
	s := &Share{pool: p, name: name, receipts: make(client.ReceiptLine, p.limits[Receipts].Each)}
	for what, limit := range p.limits {
		s.room[what] = semaphore.NewWeighted(cmp.Or(limit.Each, math.MaxInt64))
	}
	return s
}

// The bounds on bytes that await answers suit a log that carries up to usualCarried at a time. If it carries more, since it is slow or
// the quota is large, bytes count for less, down to one part in mostStretch. Otherwise those bounds would cap the rate.
const usualCarried, mostStretch = 16 << 20, 2

// Weigh returns for how much some bytes count at present, if they are held until they are answered.
func (s *Share) Weigh(bytes int64) int64 {
	return bytes * usualCarried / min(max(s.pool.carrying(), usualCarried), mostStretch*usualCarried)
}

// Take takes n of a resource, or refuses at once.
func (s *Share) Take(what Resource, n int64) *api.Problem {
	if !s.room[what].TryAcquire(n) {
		return s.refusal(what)
	}
	return s.draw(what, n)
}

// Await is Take, but waits until ctx ends for the token's other requests to make room. Free room is taken even after that.
func (s *Share) Await(ctx context.Context, what Resource, n int64) *api.Problem {
	if !s.room[what].TryAcquire(n) {
		s.waiting[what].Add(1)
		defer s.waiting[what].Add(-1)
		if s.room[what].Acquire(ctx, n) != nil {
			return s.refusal(what)
		}
	}
	return s.draw(what, n)
}

// awaitUntil is Await with a deadline, which needs no timer if there is room.
func (s *Share) awaitUntil(ctx context.Context, deadline time.Time, what Resource, n int64) *api.Problem {
	if s.room[what].TryAcquire(n) {
		return s.draw(what, n)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return s.Await(ctx, what, n)
}

// draw takes from the pool what the token has room for.
func (s *Share) draw(what Resource, n int64) *api.Problem {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if s.held[what]+n > s.pool.free[what] {
		s.room[what].Release(n)
		return s.refusal(what)
	}
	s.held[what] += n
	s.pool.free[what] -= n
	return nil
}

// GiveBack undoes a Take or an Await that has succeeded.
func (s *Share) GiveBack(what Resource, n int64) {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.held[what] -= n
	s.pool.free[what] += n
	s.room[what].Release(n)
}

// lacked returns a bit for each resource that a request waits for, or has been refused since the last call.
func (s *Share) lacked() uint32 {
	bits := s.refused.Swap(0)
	for what := range s.waiting {
		if s.waiting[what].Load() > 0 {
			bits |= 1 << what
		}
	}
	return bits
}

func (s *Share) refusal(what Resource) *api.Problem {
	s.refused.Or(1 << what)
	return api.Problemf(api.Overloaded, "the token %s has its share of %s; send this again shortly, or have fewer requests open at once",
		s.name, resourceNames[what])
}

// charge returns a context under which the client charges its work to the share. A submission is charged for each read while
// that lasts, since it may make none or hundreds. Any other request makes one at a time, and the gate charges it for one throughout.
func (s *Share) charge(ctx context.Context, submission bool) context.Context {
	if submission {
		ctx = client.WithReadShare(ctx, readShare{s})
	}
	return client.WithBacklog(client.WithReceiptLine(ctx, s.receipts), &s.backlog)
}

type readShare struct{ of *Share }

func (r readShare) Take() bool { return r.of.Take(Reads, 1) == nil }
func (r readShare) GiveBack()  { r.of.GiveBack(Reads, 1) }
