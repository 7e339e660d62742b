package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// All but two of 960 validators prune, and one of the two loses its disk. The other is honest and prompt. Nine liars
// also keep the old blocks, and send true ones, one at a time.
func TestAWipedArchiveGetsItsHistoryBackDespiteCrawlers(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Committees: 32, Size: 30, Operators: 60, Regions: 4, EpochRounds: 200, Edit: everyEpoch}).Sealer()
	for sealer.Begin(); sealer.State.Head().Header.Checkpoint.Height < 400; {
		sealer.Seal()
	}
	p := pastOf(t, sealer)
	const archive = 501
	for name, next := range map[string]func(time.Duration) time.Duration{
		"ever more slowly": func(last time.Duration) time.Duration { return min(last*5/4, time.Hour) },
		"just in time":     func(last time.Duration) time.Duration { return min(last*5/4, 9*time.Second) },
		"steadily":         func(time.Duration) time.Duration { return 2 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := p.world(t, 0, catchup.Config{})
			w.restore(w.top(), time.Minute)
			delay := 100 * time.Millisecond
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				blocks, old := answer.(*wire.Blocks)
				switch {
				case !old || peer == archive:
					return answer, prompt
				case peer%100 == 0:
					blocks.Blocks, delay = blocks.Blocks[:1], next(delay)
					return blocks, delay
				}
				return refuse(peer, request, answer)
			}
			// It asks one more peer in each seal timeout, and so has asked all within four minutes.
			t.Log(w.until("completion", 5*time.Minute, func() bool { return w.replica.Status().Complete }))
		})
	}
}

// The guide to a lost disk gives 18 MiB a second beside a log of 200,000 transfers a second.
func TestOldBlocksComeAtTheGuidesRate(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Processors: 4, EpochRounds: 40, Edit: everyEpoch}).Sealer()
	traffic := sealer.Traffic(1)
	for sealer.State.Height() < 78 {
		sealer.Seal(traffic.Transfers(8, 1500)...)
	}
	for sealer.State.Head().Header.Checkpoint.Height < 80 {
		sealer.Seal()
	}
	w := pastOf(t, sealer).world(t, 0, catchup.Config{})
	w.restore(w.top(), time.Minute)

	const logRate = 5_500_000
	batch := &wire.Proposal{Batch: &ledger.Batch{Bundles: traffic.Transfers(1, 100)}}
	heard := w.now
	listen := func() {
		for gap := time.Duration(batch.Size()) * time.Second / logRate; heard.Add(gap).Before(w.now); {
			heard = heard.Add(gap)
			w.replica.Receive(heard, wire.ToValidator(1), batch)
		}
	}
	w.core().status.KnownHeight = 1000 // so that it waits while it learns the log's rate
	for end := w.now.Add(5 * time.Second); w.now.Before(end); listen() {
		w.step()
	}
	w.core().status.KnownHeight = 0

	var began time.Time
	var bytes int
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if began.IsZero() {
			began = w.now
		}
		return honest(peer, request, answer)
	}
	for _, hole := range w.disk.Holes() {
		for _, c := range w.committed[hole.First : hole.Last+1] {
			bytes += catchup.BlockSize(c.Block)
		}
	}
	w.until("the whole log", time.Minute, func() bool { listen(); return len(w.disk.Holes()) == 0 })
	rate := float64(bytes) / w.now.Sub(began).Seconds() / (1 << 20)
	if summary := fmt.Sprintf("%d MiB came at %.1f MiB a second", bytes>>20, rate); rate < 15 || rate > 21 {
		t.Error(summary)
	} else {
		t.Log(summary)
	}
}
