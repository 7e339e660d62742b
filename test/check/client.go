package main

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tick        = 50 * time.Millisecond
	hotAccounts = 16  // accounts 1 to 16 of each processor take most of the traffic; account 0 pays only for probes
	maxCalls    = 200 // of each of writes and reads, for one processor; beyond that a tick is skipped
)

// A client is one processor's application. It has two gateways, and behaves as the processors' guide allows.
type client struct {
	processor    int
	payees       []opening
	gateways     [2]*gateway
	rec          *recorder
	dated        bool              // its gateways have horizons, so its keys are version 7 UUIDs
	tokens       map[string]string // by the one scope that each has
	partner      *client           // whom it pays in ISO 20022, if anyone
	terms        schemeTerms
	routes       []string   // in which its instant payments can name accounts
	keepsUndated bool       // its gateways take other keys too, in spite of their horizons
	incoming     chan entry // events in which it is the payee, for run to answer

	duels    atomic.Bool   // it writes through both gateways at once
	current  atomic.Int32  // the gateway that it writes through otherwise
	counter  atomic.Uint64 // the last small key; all processors use the same ones
	streamed atomic.Uint64 // the highest event
	writes   sync.WaitGroup
	underWay sync.Map // the first key of each unanswered request to open accounts

	rng  *rand.Rand // these three belong to run
	sent []transfer
	paid [][]transfer // requests of payments
}

// run sends rate new transfers a second until sending ends. Those that are under way go on until ctx ends.
func (c *client) run(ctx, sending context.Context, rate int) {
	writes, reads := make(chan struct{}, maxCalls), make(chan struct{}, maxCalls)
	payments, inspections := make(chan struct{}, maxCalls), make(chan struct{}, maxCalls)
	spawn := func(places chan struct{}, do func()) {
		c.writes.Go(func() {
			do()
			<-places
		})
	}
	free := func(places chan struct{}) bool {
		select {
		case places <- struct{}{}:
			return true
		default:
			return false
		}
	}
	for sleep(sending, tick) {
		if free(writes) {
			spawn(writes, c.write(ctx, 1+c.rng.IntN(max(1, 2*rate/int(time.Second/tick)))))
		}
		for range 3 {
			if free(reads) {
				spawn(reads, c.read(ctx))
			}
		}
		if free(payments) {
			spawn(payments, c.pay(ctx))
		}
		if c.partner != nil && c.rng.IntN(4) == 0 && free(payments) {
			spawn(payments, c.payInstantly(ctx))
		}
		for len(c.incoming) > 0 && free(payments) {
			spawn(payments, c.react(ctx, <-c.incoming))
		}
		if free(inspections) {
			spawn(inspections, c.inspect(ctx))
		}
	}
}

// write draws the next write. All drawing is done before the call, so that it stays on run's goroutine.
func (c *client) write(ctx context.Context, size int) func() {
	batch := make([]transfer, size)
	for i := range batch {
		batch[i] = c.fresh()
	}
	c.sent = append(c.sent, batch...)
	switch n := c.rng.IntN(40); n {
	case 0, 1: // sent once and given up, so it may be logged or not
		return func() { c.writer().submit(ctx, opSubmit, batch, time.Millisecond) }
	case 2:
		batch = append(batch, c.malformed())
		c.sent = c.sent[:len(c.sent)-size]
		return func() { c.writer().submit(ctx, opMalformed, batch, gatewayWait) }
	case 3, 4: // the same keys with other contents, at the same moment
		rivals := slices.Clone(batch)
		for i := range rivals {
			rivals[i] = c.altered(rivals[i])
		}
		return func() {
			c.writes.Go(func() { c.settle(ctx, rivals) })
			c.settle(ctx, batch)
		}
	}
	for range 1 + size/3 {
		again := c.earlier()
		if c.rng.IntN(10) == 0 {
			again = c.altered(again)
		}
		batch = append(batch, again)
	}
	return func() { c.settle(ctx, batch) }
}

func (c *client) read(ctx context.Context) func() {
	g, key, seen := c.gateways[c.rng.IntN(2)], c.earlier().Key, c.rec.position()
	switch n := c.rng.IntN(20); {
	case n < 7:
		return func() { g.lookUp(ctx, key) }
	case n < 8:
		return func() { g.receipt(ctx, key, 0) }
	case n < 9 && c.streamed.Load() > 0:
		return func() { g.receipt(ctx, "", c.streamed.Load()) }
	case n < 11:
		account, after, limit := c.account(c.processor), c.rng.Uint64N(seen+1), 1+c.rng.IntN(50)
		return func() { g.statement(ctx, account, after, limit, 0, 0) }
	}
	accounts := make([]string, 1+3*c.rng.IntN(2))
	for i := range accounts {
		accounts[i] = c.account(c.processor)
	}
	minPosition := seen * c.rng.Uint64N(2)
	return func() { g.balances(ctx, accounts, minPosition) }
}

// settle sends the transfers until each is committed or a conflict, and gives the highest position.
func (c *client) settle(ctx context.Context, transfers []transfer) (position uint64) {
	for try := 1; ctx.Err() == nil; try++ {
		g := c.writer()
		o := g.submit(ctx, opSubmit, transfers, gatewayWait)
		position = max(position, o.shown())
		if transfers = o.open(); transfers == nil {
			return position
		}
		c.turnFrom(g, o)
		sleep(ctx, min(time.Duration(try)*100*time.Millisecond, time.Second))
	}
	return position
}

// turnFrom writes through the other gateway from now on, if this one gave no answer.
func (c *client) turnFrom(g *gateway, o *op) {
	if i := int32(slices.Index(c.gateways[:], g)); o.Status == 0 {
		c.current.CompareAndSwap(i, 1-i)
	}
}

func (c *client) writer() *gateway {
	if c.duels.Load() {
		return c.gateways[rand.IntN(2)]
	}
	return c.gateways[c.current.Load()]
}

// follow reads the event stream, changing gateways, stalling and going back at random.
func (c *client) follow(ctx context.Context, rng *rand.Rand, after uint64) {
	for first := after; sleep(ctx, 100*time.Millisecond); {
		if rng.IntN(8) == 0 {
			after -= rng.Uint64N(min(after-first, 20000) + 1)
		}
		turn, cancel := context.WithTimeout(ctx, time.Duration(500+rng.IntN(4000))*time.Millisecond)
		stall := time.Duration(rng.IntN(6)/5) * time.Second
		g := c.gateways[rng.IntN(2)]
		gone := g.events(turn, after, rng.IntN(2) == 0, func(piece []entry) {
			c.notice(beyond(piece, c.streamed.Load()))
			after = piece[len(piece)-1].Position
			c.streamed.Store(max(c.streamed.Load(), after))
			sleep(turn, stall)
		})
		if gone {
			floor, _ := g.horizonPosition(turn) // without an answer, the next turn asks again
			after = max(after, floor)
		}
		cancel()
	}
}

// probe is a transfer that will be posted.
func (c *client) probe() transfer {
	key := strconv.FormatUint(c.counter.Add(1), 10)
	if c.dated {
		key = c.keyOf(time.Now())
	}
	return transfer{Key: key, From: fmt.Sprintf("%d:0", c.processor), To: fmt.Sprintf("%d:1", c.processor), Amount: "1"}
}

// fresh draws a transfer. Amounts are near the balances, so that outcomes depend on the order.
func (c *client) fresh() transfer {
	payee := c.rng.IntN(len(c.payees))
	t := transfer{Key: c.key(), From: c.account(c.processor), To: c.account(payee)}
	for t.To == t.From {
		t.To = c.account(payee)
	}
	amount := 1 + c.rng.Int64N(max(1, c.payees[c.processor].Balance>>c.rng.IntN(6)))
	switch c.rng.IntN(200) {
	case 0:
		amount = math.MaxInt64
	case 1:
		t.To = fmt.Sprintf("%d:%d", payee, c.payees[payee].Accounts)
	case 2:
		t.From = fmt.Sprintf("%d:%d", c.processor, uint32(math.MaxUint32))
	case 3:
		t.To = fmt.Sprintf("%d:1", len(c.payees)+7)
	}
	t.Amount = strconv.FormatInt(amount, 10)
	return t
}

// key draws from each way of writing one.
func (c *client) key() string {
	if c.dated && (!c.keepsUndated || c.rng.IntN(4) > 0) {
		return c.keyOf(time.Now())
	}
	if c.rng.IntN(2) == 0 {
		return strconv.FormatUint(c.counter.Add(1), 10)
	}
	n := new(big.Int).Lsh(new(big.Int).SetUint64(c.rng.Uint64()), 64)
	n.Or(n, new(big.Int).SetUint64(c.counter.Add(1)))
	if c.rng.IntN(4) == 0 {
		return n.String()
	}
	return uuid(n)
}

func (c *client) account(processor int) string {
	among := c.payees[processor].Accounts - 1
	if c.rng.IntN(4) > 0 {
		among = min(among, hotAccounts)
	}
	return fmt.Sprintf("%d:%d", processor, 1+c.rng.IntN(among))
}

// earlier picks a transfer that was sent before, most often a recent one, with its key written the canonical way.
func (c *client) earlier() transfer {
	if len(c.sent) == 0 {
		return c.fresh()
	}
	t := c.sent[len(c.sent)-1-c.rng.IntN(min(len(c.sent), 64<<c.rng.IntN(16)))]
	return t.canonical()
}

func (c *client) altered(t transfer) transfer {
	other := c.fresh()
	switch {
	case c.rng.IntN(3) == 0 && other.To != t.From:
		t.To = other.To
	case c.rng.IntN(2) == 0 && other.From != t.To:
		t.From = other.From
	default:
		t.Amount = other.Amount
	}
	return t
}

func (c *client) malformed() transfer {
	t := c.fresh()
	switch c.rng.IntN(6) {
	case 0:
		t.Amount = "0"
	case 1:
		t.Amount = "-5"
	case 2:
		t.Amount = "9223372036854775808"
	case 3:
		t.To = t.From
	case 4:
		t.To = "1"
	default:
		t.From = c.account((c.processor + 1) % len(c.payees))
	}
	return t
}
