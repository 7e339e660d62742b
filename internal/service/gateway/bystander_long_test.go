//go:build long

package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// floodKinds each turn a transfer from processor 2 to processor 1 into another entry. Each is given an earlier position, and one of a payment back.
var floodKinds = []struct {
	name string
	edit func(e *ledger.Entry, random *rand.Rand, earlier, paid uint64)
}{
	{"transfers", func(*ledger.Entry, *rand.Rand, uint64, uint64) {}},
	{"references", func(e *ledger.Entry, r *rand.Rand, _, _ uint64) { e.Reference = strconv.Itoa(r.Int()) }},
	{"memos", func(e *ledger.Entry, r *rand.Rand, _, _ uint64) {
		e.Memo = ledger.Memo(strings.Repeat("x", 1+r.IntN(200)))
	}},
	{"false returns", func(e *ledger.Entry, _ *rand.Rand, earlier, _ uint64) { e.Returns = earlier }},
	{"true returns", func(e *ledger.Entry, _ *rand.Rand, _, paid uint64) { e.Returns = paid }},
	{"holds that lapse", func(e *ledger.Entry, r *rand.Rand, _, _ uint64) {
		e.HoldUntil = time.Now().Add(time.Second).UnixNano() + r.Int64N(int64(3*time.Second))
	}},
	{"recalls", func(e *ledger.Entry, _ *rand.Rand, earlier, _ uint64) {
		e.Amount, e.Reference, e.Memo = 0, fmt.Sprint("recall of ", earlier), "x"
	}},
	{"chains", func(e *ledger.Entry, r *rand.Rand, _, _ uint64) { e.Linked = r.IntN(4) > 0 }},
	{"attestations", func(e *ledger.Entry, _ *rand.Rand, _, _ uint64) {
		*e = ledger.Entry{Kind: ledger.Attest, Key: e.Key, From: e.From}
	}},
	{"freezes", func(e *ledger.Entry, r *rand.Rand, _, _ uint64) {
		*e = ledger.Entry{Kind: ledger.Freeze + ledger.Kind(r.IntN(2)), Key: e.Key, From: ledger.Account{Processor: 2, Index: 2 + r.Uint32N(900)}}
	}},
}

// sightings has when each position was first seen.
type sightings struct{ sync.Map }

func (s *sightings) note(position uint64) { s.LoadOrStore(position, time.Now()) }

func (s *sightings) since(position uint64, began time.Time) time.Duration {
	for ; time.Since(began) < time.Minute; time.Sleep(7 * time.Millisecond) {
		if at, seen := s.Load(position); seen {
			return at.(time.Time).Sub(began)
		}
	}
	return time.Minute
}

var forgetful = gateway.Config{Horizon: 5 * time.Second, KeepUndated: true, Pace: diskindex.Pace{Records: 1000, Interval: 5 * time.Second}}

// age has processor 1 pay itself in some blocks, for longer than a horizon takes to forget a position. It returns the last position.
func age(t *testing.T, c *api.Caller, config gateway.Config, position uint64, blocks int) (last uint64) {
	for range blocks {
		batch := make([]api.Transfer, 3600/blocks)
		for i := range batch {
			batch[i] = transfer(0, fmt.Sprint("1:", 100+i), "1:99", 1)
			batch[i].Key = keyDated(time.Now())
		}
		last = pay(t, c, batch...)[len(batch)-1].Position
		time.Sleep(48 * time.Second / time.Duration(blocks))
	}
	if floor := read[api.Health](t, c, "/v1/status").HorizonPosition; (floor > position) != (config.Horizon > 0) {
		t.Fatalf("its events begin after %d", floor)
	}
	return last
}

// The payment's receipt takes one round trip, and reading the log since would take more.
func TestAnOldReturnIsJudgedWithoutReadingTheLog(t *testing.T) {
	simulate(t, "--epoch=1m", func(t *testing.T, n simulated) {
		const roundTrip = 400 * time.Millisecond
		payee, sender := n.ready(t, 1, forgetful), n.Client(0, client.Options{})
		payment := pay(t, payee.Caller, transfer(1, "1:1", "0:1", 100))[0].Position
		last := age(t, payee.Caller, forgetful, lie(t, sender, "0:1", "1:1", 60, payment, 0).Position, 12)
		payee.Stop()
		payee.Start()
		awaitPath(t, payee.Caller, "/readyz")
		lie(t, sender, "0:1", "1:1", 41, payment, 0)
		lie(t, sender, "0:1", "1:1", 40, payment, 0)
		time.Sleep(time.Second)
		payee.Delay(roundTrip)
		began, events := time.Now(), eventsOf(t, payee.Caller, "1:1", last, 2)
		if took := time.Since(began); took > roundTrip*3/2 || events[0].Returns+events[0].UncheckedReturns != 0 || events[1].Returns != payment {
			t.Errorf("after %v, they are shown as %+v", took, events)
		}
	})
}

func TestAPayersQueueBeyondTheHorizonStopsNoOtherPayer(t *testing.T) {
	simulate(t, "--processors=3 --epoch=1m --currency=TND:3", func(t *testing.T, n simulated) {
		payee, sender := n.ready(t, 1, forgetful), n.Client(2, client.Options{})
		unfetched := lie(t, sender, "2:1", "1:1", 1, 0, 0).Position
		cursor := fmt.Sprint(age(t, payee.Caller, forgetful, unfetched, 12), "-2.", unfetched-1)
		lie(t, n.Client(0, client.Options{}), "0:1", "1:1", 1, 0, 0)
		answer, text := send(t, payee.Caller, "GET", messages+"?wait=1s&cursor="+cursor, nil)
		if answer.StatusCode != http.StatusOK && answer.StatusCode != http.StatusGone {
			t.Errorf("it gets %s", text)
		}
		expected.Require(t, answer.StatusCode == http.StatusOK, "it gets %s", text)
	})
}

// Work takes no time here, so this finds what costs a bystander round trips, turns or pauses. The ledger's own tests count the work.
// The payee has a horizon under odd seeds. It has followed the log throughout, and what a flood names is mostly older than that horizon.
func TestAFloodOfAnyKindLengthensABystandersWaitsByAtMostHalf(t *testing.T) {
	for seed := range uint64(2 * len(floodKinds)) {
		kind := floodKinds[seed/2]
		t.Run(fmt.Sprint(kind.name, " ", seed), func(t *testing.T) {
			limits := func(*testing.T) {}
			defer func() { limits(t) }()
			simulate(t, "--processors=3 --epoch=1m --currency=TND:3", func(t *testing.T, n simulated) {
				random, config := rand.New(rand.NewPCG(seed, 76)), forgetful
				if seed%2 == 0 {
					config.Horizon, config.KeepUndated = 0, false
				}
				payer, payee, sender := n.plain(t, 0), n.ready(t, 1, config), n.Client(2, client.Options{})
				var paid []uint64
				for range 4 {
					paid = append(paid, pay(t, payee.Caller, transfer(uint64(len(paid)+1), "1:1", "2:1", 20_000))[0].Position)
				}
				blocks := 12
				if config.Horizon > 0 && (kind.name == "false returns" || kind.name == "recalls") { // each old block that they name costs a round trip
					blocks = 300
				}
				start := age(t, payee.Caller, config, paid[3], blocks)
				payee.Delay(time.Duration(20+random.IntN(40)) * time.Millisecond)

				ctx, stop := context.WithCancel(t.Context())
				var jobs sync.WaitGroup
				defer jobs.Wait()
				defer stop()
				var events, fetched sightings
				jobs.Go(func() {
					for after := start; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
						_ = payee.Caller.Events(ctx, after, func(e api.Event) bool { events.note(e.Position); after = e.Position; return true })
					}
				})
				jobs.Go(func() { fetchPages(ctx, t, payee.Caller, start, &fetched) })
				longest := func() (waits [3]time.Duration) {
					for range 8 {
						payment := transfer(0, "0:1", "1:2", 1)
						payment.Key = keyDated(time.Now())
						began, position := time.Now(), pay(t, payer, payment)[0].Position
						for i, wait := range [...]time.Duration{time.Since(began), events.since(position, began), fetched.since(position, began)} {
							waits[i] = max(waits[i], wait)
						}
						time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
					}
					return waits
				}
				pay(t, payer, transfer(1, "0:1", "0:2", 1))
				time.Sleep(time.Second)
				quiet, draws, begun := longest(), rand.New(rand.NewPCG(seed, 77)), make(chan struct{})
				begin := sync.OnceFunc(func() { close(begun) })
				jobs.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(101 * time.Millisecond) {
						entries := make([]ledger.Entry, 150)
						for i := range entries {
							e := &entries[i]
							*e = ledger.Entry{Key: client.NewKey(), From: ledger.Account{Processor: 2, Index: 1}, To: ledger.Account{Processor: 1, Index: 1}, Amount: 1}
							kind.edit(e, draws, 1+draws.Uint64N(start), paid[draws.IntN(len(paid))])
						}
						entries[len(entries)-1].Linked = false
						if err := sender.Submit(entries, func(int, client.Result) { begin() }); err != nil && !errors.Is(err, client.ErrOverloaded) {
							t.Error(err)
							begin()
							return
						}
					}
				})
				<-begun // so the first payment meets whatever a flood costs only once
				flooded := longest()
				limits = func(t *testing.T) {
					for i, who := range []string{"the payer", "the stream", "the cursor"} {
						t.Run(who, func(t *testing.T) {
							if flooded[i] > quiet[i]+time.Second { // the allowance of false returns explains no more
								t.Errorf("it waits for %v", flooded[i])
							}
							expected.Require(t, flooded[i] <= quiet[i]*3/2, "it waits for %v, and without the flood for %v", flooded[i], quiet[i])
						})
					}
				}
				if sent := sender.Progress().Position - start; sent < 1000 {
					t.Errorf("the flood had only %d entries", sent)
				}
			})
		})
	}
}

func fetchPages(ctx context.Context, t *testing.T, c *api.Caller, after uint64, fetched *sightings) {
	for cursor := fmt.Sprint(after); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		answer, page := send(t, c, "GET", messages+"?wait=2s&limit=100&cursor="+cursor, nil)
		if answer.StatusCode != http.StatusOK && answer.StatusCode != http.StatusNoContent {
			t.Errorf("the cursor %s gets %s", cursor, page)
			return
		}
		cursor = answer.Header.Get("Tidewater-Cursor")
		for position := range strings.FieldsSeq(document(page).all("ClrSysRef")) {
			fetched.note(document(tag("ClrSysRef", position)).position())
		}
	}
}
