package node

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/internal/runtime/spare"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const connectionsOfKey = 16

// flood has all of a key's connections send a message again and again, and read whatever comes, until the test ends.
func (f *fixture) flood(key *keys.Private, m wire.Message, receive func(wire.Message)) {
	var senders sync.WaitGroup
	f.t.Cleanup(senders.Wait)
	for range connectionsOfKey {
		pool := mesh.NewPool(mesh.PoolOptions{
			Roster: f.Roster, Key: key, Receive: func(_ ledger.ValidatorID, m wire.Message) { receive(m) },
		})
		senders.Go(func() {
			defer pool.Close()
			for f.t.Context().Err() == nil {
				pool.Send(m, 0)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
}

// checkRationed waits until a flood has got more than a quota's burst, and fails if it then has more than its rate
// allows. A slow machine only gives the flood more time, so it cannot fail this.
func checkRationed(t *testing.T, began time.Time, got *atomic.Int64, rate, overdraft int64) {
	t.Helper()
	eventually(t, "the flood uses up its burst", func() bool { return got.Load() > quotaBurst/2 })
	time.Sleep(time.Second)
	total := got.Load()
	if allowed := quotaBurst + overdraft + int64(float64(rate)*time.Since(began).Seconds()); total > allowed {
		t.Errorf("one key got %d MiB, and its quota allows %d", total>>20, allowed>>20)
	}
}

func TestOneKeyCannotReadThePastFasterThanItsQuota(t *testing.T) {
	const rate, blocks = 4 << 20, 48
	for name, request := range map[string]wire.Message{
		"blocks":   &wire.GetBlocks{From: 3, Count: 16},
		"updates":  &wire.GetUpdates{From: 3, Count: 16},
		"receipts": &wire.GetReceipt{Position: 2},
		"stream":   &wire.Follow{From: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWith(t, Options{}, rate>>20)
			f.current.Store(true)
			f.pay(blocks, ledger.MaxEntries)
			size, key := int64(catchup.BlockSize(f.sealer.Blocks[2])), f.Processors[0]
			if name == "blocks" {
				key = f.Auditor
			}
			var read atomic.Int64
			began := time.Now()
			f.flood(key, request, func(m wire.Message) {
				switch m := m.(type) {
				case *wire.Blocks:
					read.Add(size * int64(len(m.Blocks)))
				case *wire.Updates:
					read.Add(size * int64(len(m.Updates)))
				case *wire.Receipt:
					read.Add(size + requestWork)
				case *wire.Update:
					if m.Header.Height <= 1+blocks-recentBlocks {
						read.Add(size)
					}
				}
			})
			logRate := blocks * size / int64(logMemory.Seconds())
			checkRationed(t, began, &read, rate+historyCredit*logRate, connectionsOfKey*stintBytes)
			ask[*wire.Receipt](f.connect(f.Processors[1]), &wire.GetReceipt{Position: 2})
		})
	}
}

func TestFollowingRecentBlocksOverAndOverIsRationed(t *testing.T) {
	t.Parallel()
	f := start(t, Options{})
	f.current.Store(true)
	f.pay(recentBlocks, ledger.MaxEntries)
	var sent atomic.Int64
	began := time.Now()
	f.flood(f.Processors[0], &wire.Follow{From: 3}, func(m wire.Message) {
		if update, ok := m.(*wire.Update); ok {
			sent.Add(int64(update.Size()))
		}
	})
	checkRationed(t, began, &sent, followRate, (freeUpdates*recentBlocks+1)*ledger.MaxPayload)
}

func TestBundlesThatAreNeverLoggedAreRationed(t *testing.T) {
	t.Parallel()
	f := start(t, Options{})
	bundle := f.Writer(0, 1).Bundle(testnet.Transfer(1, "0:1", "1:1", 1))
	var work atomic.Int64
	go func() {
		for {
			select {
			case <-f.received:
				work.Add(int64(wire.MaxSubmitted * bundle.Work()))
			case <-f.stopped:
				return
			}
		}
	}()
	began := time.Now()
	f.flood(f.Processors[0], &wire.Submit{Bundles: slices.Repeat([]*ledger.Bundle{bundle}, wire.MaxSubmitted)}, nil)
	checkRationed(t, began, &work, sendRate, int64(connectionsOfKey*wire.MaxSubmitted*bundle.Work()))
}

// A million transfers a second, each sent twice, for longer than any burst lasts.
func TestABusyProcessorNeverMeetsItsQuota(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Processors: 1}).Sealer()
	bundles := sealer.Traffic(1).Transfers(4, ledger.MaxEntries)
	block, submit := sealer.Seal(bundles...), &wire.Submit{Bundles: bundles}
	size, from, now := len(wire.Append(nil, submit)), wire.Peer{Role: wire.Processor}, time.Now()
	var qs quotas
	const inFlight = 25 // blocks: a fifth of a second
	for i := range 2000 {
		now = now.Add(4 * ledger.MaxEntries * time.Microsecond)
		for range 2 {
			if wait := qs.of(from).sent.take(now, sendRate, size); wait > 0 {
				t.Fatalf("after %d blocks it must wait for %v", i, wait)
			}
			qs.received(from, submit)
		}
		if i >= inFlight {
			qs.sealed(now, block)
		}
		for _, follower := range []string{"a gateway", "its standby"} {
			if !qs.of(from).updateIsFree(uint64(i) + 1) {
				t.Fatalf("update %d was not free for %s", i+1, follower)
			}
		}
	}
	logRate := float64(size) / (4 * ledger.MaxEntries * time.Microsecond).Seconds()
	if rate := qs.historyRate(now); rate < 1.5*logRate || rate > 3*logRate {
		t.Errorf("beside a log of %.0f bytes a second, the past is read at %.0f", logRate, rate)
	}
}

func TestOneKeyCannotTakeEveryPlaceForAnswers(t *testing.T) {
	t.Parallel()
	f := start(t, Options{})
	f.current.Store(true)
	f.pay(64, ledger.MaxEntries)
	for range connectionsOfKey {
		hog := f.connect(f.Auditor)
		for range 8 {
			hog.Send(&wire.GetBlocks{From: 1, Count: wire.MaxBlocks}, 0)
		}
	}
	eventually(t, "all hogs have asked", func() bool { return f.shows(`{direction="in",kind="GetBlocks"} 128`) })
	eventually(t, "the key has its share", func() bool { return f.shows("tidewater_answers_in_memory 2\n") })
	ask[*wire.Receipt](f.connect(f.Processors[0]), &wire.GetReceipt{Position: 1})
	ask[*wire.Updates](f.connect(f.Processors[0]), &wire.GetUpdates{From: 1, Count: 1})
}

func TestAKeyThatReconnectsLeavesBoundedRequestsBehind(t *testing.T) {
	var s historyServer
	s.start(&node{budget: spare.Unmeasured()})
	accepted := 0
	for connection := range uint32(4 * maxRequestsOfKey) {
		peer := wire.Peer{Role: wire.Processor, Connection: connection}
		s.queues[queueID{peer: peer}] = nil // as if a goroutine were serving it, and waiting for the quota
		if s.add(peer, request{}) {
			accepted++
		}
	}
	if accepted != maxRequestsOfKey {
		t.Errorf("%d requests of one key are waiting", accepted)
	}
}

// amend brings so many amendments of about 50 KB into force, and returns them.
func (f *fixture) amend(count int) []*ledger.Amendment {
	auditors := make([]ledger.Party, 180) // they come and go
	for i := range auditors {
		auditors[i] = ledger.Party{Name: strings.Repeat("a", 255), Key: keys.Generate().Public()}
	}
	writer, state := f.Writer(0, 1), f.sealer.State
	f.commit(testnet.Content{Bundles: []*ledger.Bundle{writer.Swap}})
	for i := range uint64(count) {
		entry := f.Approve(state.Books().Pending, ledger.KeyOf(1+i), &ledger.Amendment{Auditors: auditors})
		f.commit(testnet.Content{Bundles: []*ledger.Bundle{writer.Bundle(entry)}})
	}
	if len(state.Books().Pending.Amendments) != count {
		f.t.Fatal("the amendments were not logged")
	}
	for len(state.Roster().Amendments) < count {
		f.commit(testnet.Content{})
	}
	return state.Roster().Amendments
}

// The core answers every question, and a question is a few bytes. Whoever has asked less than a burst is answered in full.
func TestAnswersThatListTheAmendmentsAreRationed(t *testing.T) {
	t.Parallel()
	f := start(t, Options{})
	for i, answer := range []wire.Message{&wire.Holdings{}, &wire.Status{}} {
		greedy, honest := ledger.ValidatorID(1+2*i), ledger.ValidatorID(2+2*i)
		// Each answer is read before the next is made, so that no queue drops any.
		answered := func(id ledger.ValidatorID, questions int) (answers int) {
			p := f.connect(f.Identities[id])
			p.Send(&wire.Hello{}, 0)
			await(t, f.received) // so the node knows of the connection
			for range questions {
				to := wire.ToValidator(id)
				f.do(validator.Effects{Send: []wire.Envelope{{To: to, Message: answer}, {To: to, Message: &wire.Presence{}}}})
				for m := ""; m != "Presence"; {
					if m = wire.Name(await(t, p.inbox)); m == wire.Name(answer) {
						answers++
					}
				}
			}
			return answers
		}
		const burst = quotaBurst / listingWork
		began := time.Now()
		got := answered(greedy, 2*burst)
		if allowed := burst + 1 + int(listingRate/listingWork*time.Since(began).Seconds()); got > allowed {
			t.Errorf("%s: one validator got %d answers, and its quota allows %d", wire.Name(answer), got, allowed)
		}
		if got := answered(honest, 100); got != 100 {
			t.Errorf("%s: another validator got %d answers of 100", wire.Name(answer), got)
		}
	}
}

// Each new connection begins with a client that knows only genesis.
func TestALongHistoryOfAmendmentsIsPaidForEachTime(t *testing.T) {
	t.Parallel()
	const rate = 1 << 20
	f := startWith(t, Options{}, rate>>20)
	f.current.Store(true)
	size := int64(len(wire.Append(nil, &wire.Holdings{Amendments: f.amend(14)})))
	var got atomic.Int64
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	began := time.Now()
	asking.Go(func() {
		for t.Context().Err() == nil {
			ctx, done := context.WithTimeout(t.Context(), patience)
			pool := mesh.NewPool(mesh.PoolOptions{
				Roster: f.Roster, Key: f.Auditor, Link: func(_ ledger.ValidatorID, up bool) {
					if !up {
						done()
					}
				},
				Receive: func(_ ledger.ValidatorID, m wire.Message) {
					if _, ok := m.(*wire.Routes); ok {
						got.Add(size)
					}
					done()
				},
			})
			pool.Send(&wire.Follow{From: 1}, 0)
			<-ctx.Done()
			pool.Close()
		}
	})
	checkRationed(t, began, &got, rate+historyCredit*size, size)
	ask[*wire.Routes](f.connect(f.Processors[0]), &wire.Follow{From: 1 << 40})
}

// A gateway that fetches receipts all day holds each place for an instant. One that has been heavy is forgiven in time.
func TestOnlyAKeyThatHoldsPlacesForLongIsHeavy(t *testing.T) {
	var q quota
	now := time.Now()
	for range 100_000 {
		now = now.Add(20 * time.Millisecond)
		if q.held(now, 100*time.Microsecond); q.heavy(now) {
			t.Fatal("a key that reads at once is heavy")
		}
	}
	for range 1000 {
		q.held(now, answerPatience)
	}
	if !q.heavy(now.Add(time.Minute)) || q.heavy(now.Add(maxOwed)) {
		t.Errorf("a key that does not read is heavy until %v later", q.clearAt.Sub(now))
	}
}

func TestOnlyEarnedCreditIsSavedBeyondTheBurst(t *testing.T) {
	for _, c := range []struct{ earned, most, want int }{{0, 8, 0}, {5, 8, 5}, {50, 8, 8}, {50, 0, 0}} {
		var b bucket
		now, sent := time.Unix(1e9, 0), 0
		b.addSaving(-c.earned<<20, c.most<<20)
		for ; b.take(now, sendRate, 1<<19) == 0; sent++ {
			b.add(1 << 19)
		}
		if beyond := sent - 1 - quotaBurst>>20; beyond != c.want {
			t.Errorf("%+v: %d MiB were sent beyond the burst", c, beyond)
		}
	}
}
