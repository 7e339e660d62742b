//go:build long

package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A transfer can come again in two ways: an application repeats its key, which the writer must notice,
// or its signed bundle reaches validators again, which they must notice. A third of the transfers come
// again in each way, half of them at once and half two epochs later, when another committee owns them.
func TestResubmittedTransfersAreLoggedOnce(t *testing.T) {
	t.Parallel()
	n := Start(t, "--committees", "4", "--committee-size", "7", "--epoch", "3s", "--gateways", "0")
	echoes := new(echoes)
	var held []delayed[[]ledger.Entry]
	tr := startTraffic(n, echoes.connect, func(tr *traffic, batch []ledger.Entry) {
		const sixth = trafficBatch / 6
		tr.send(batch[:sixth])
		epoch := echoes.epoch.Load()
		held = append(held, delayed[[]ledger.Entry]{batch[sixth : 2*sixth], epoch + 2})
		for ; held[0].epoch <= epoch; held = held[1:] {
			tr.send(held[0].value)
		}
	})
	tr.awaitAny()
	first := echoes.epoch.Load()
	Eventually(t, "five more epochs", func() bool { return echoes.epoch.Load() >= first+5 })
	tr.stop()
	for _, h := range held {
		tr.send(h.value)
	}
	answers := tr.finish()
	Eventually(t, "the last bundles to be sent again", func() bool { return echoes.held.Load() == 0 })
	resent := echoes.epoch.Load()
	Eventually(t, "time for them to be logged, if they can be", func() bool { return echoes.epoch.Load() >= resent+2 })

	checkAgainstAudit(n, answers)
	checkSameBytes(n, lastPosition(answers))
	if transfers := int64(len(answers)) * 3 / 4; echoes.atOnce.Load() < transfers/8 || echoes.later.Load() < transfers/8 {
		t.Errorf("of %d transfers, only %d reached all committees at once, and %d epochs later", transfers, echoes.atOnce.Load(), echoes.later.Load())
	}
}

// checkSameBytes exports the log from a member of each committee.
func checkSameBytes(n *Network, until uint64) {
	t := n.t
	var first []byte
	for c, committee := range currentPlan(n).Committees {
		raw := filepath.Join(t.TempDir(), "log")
		n.Run("audit", "--validator", fmt.Sprint(committee.Members[c]), "--until", fmt.Sprint(until), "--raw", raw).Must(t)
		log, err := os.ReadFile(raw)
		if c == 0 {
			first = log
		}
		if err != nil || uint64(len(log)) < until || !bytes.Equal(log, first) {
			t.Fatalf("the log of committee %d (%d bytes) is not that of committee 0 (%d bytes): %v", c, len(log), len(first), err)
		}
	}
}

type delayed[T any] struct {
	value T
	epoch uint64
}

// echoes counts the transfers whose bundles were sent again.
type echoes struct {
	epoch               atomic.Uint64
	atOnce, later, held atomic.Int64
}

// echoer drives the client library's writer, and sends at least every third bundle again, to every validator.
type echoer struct {
	*echoes
	fleet  []ledger.ValidatorID
	pool   *mesh.Pool
	writer *writer.Writer
	inputs chan func()

	calls   []chan writer.Answer // by request
	seen    map[ledger.BundleID]bool
	waiting []delayed[*ledger.Bundle]

	cut, forNow, forLater int // transfers: in all bundles, and in those that were chosen to come again
}

func (e *echoes) connect(n *Network, p ledger.ProcessorID) committer {
	ctx, roster := n.t.Context(), ledger.NewRoster(n.Genesis)
	config := writer.Config{Founding: roster, Processor: p, Key: processorKey(n, p), Scheme: keys.BLS, Index: writer.NewMemoryIndex(1)}
	rand.Read(config.Seed[:])
	w := &echoer{echoes: e, fleet: roster.Fleet, writer: writer.New(time.Now(), config), inputs: make(chan func()), seen: map[ledger.BundleID]bool{}}
	w.pool = mesh.NewPool(mesh.PoolOptions{
		Roster: roster, Key: config.Key,
		Receive: func(from ledger.ValidatorID, m wire.Message) {
			w.do(ctx, func() { w.writer.Receive(time.Now(), from, m) })
		},
		Link: func(id ledger.ValidatorID, up bool) { w.do(ctx, func() { w.writer.Link(time.Now(), id, up) }) },
	})
	go w.run(ctx)
	return w.commit
}

func (w *echoer) do(ctx context.Context, input func()) {
	select {
	case w.inputs <- input:
	case <-ctx.Done():
	}
}

func (w *echoer) commit(ctx context.Context, entries ...ledger.Entry) ([]client.Result, error) {
	answers := make(chan writer.Answer, len(entries))
	w.do(ctx, func() {
		w.calls = append(w.calls, answers)
		_ = w.writer.Submit(uint64(len(w.calls)), entries) // if refused, they stay unanswered and the test fails
	})
	results := make([]client.Result, len(entries))
	for range entries {
		select {
		case a := <-answers:
			results[a.Index] = client.Result(a.Result)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return results, nil
}

func (w *echoer) run(ctx context.Context) {
	defer w.pool.Close()
	for {
		effects, deadline := w.writer.Step(time.Now())
		if effects.Neighbours != nil {
			w.pool.Keep(effects.Neighbours)
		}
		for _, envelope := range effects.Send {
			w.pool.Send(envelope.Message, ledger.ValidatorID(envelope.To.ID))
			if submit, ok := envelope.Message.(*wire.Submit); ok {
				w.echo(submit.Bundles)
			}
		}
		for _, a := range effects.Answers {
			w.calls[a.Request-1] <- a
		}
		w.echoOld()
		select {
		case input := <-w.inputs:
			input()
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
			return
		}
	}
}

func (w *echoer) echo(bundles []*ledger.Bundle) {
	for _, b := range bundles {
		if w.seen[b.ID] {
			continue
		}
		w.seen[b.ID] = true
		w.cut += int(b.Count)
		// One bundle may hold all that waited for a slow start. If it misses its turn, a share is short for good.
		chosen := func(turn int, share *int) bool {
			if len(w.seen)%6 != turn && *share >= w.cut/7 {
				return false
			}
			*share += int(b.Count)
			return true
		}
		if chosen(0, &w.forNow) {
			w.pool.Send(&wire.Submit{Bundles: []*ledger.Bundle{b}}, w.fleet...)
			w.atOnce.Add(int64(b.Count))
		}
		if chosen(3, &w.forLater) {
			w.waiting = append(w.waiting, delayed[*ledger.Bundle]{b, w.writer.Progress().Epoch + 2})
			w.held.Add(1)
		}
	}
}

func (w *echoer) echoOld() {
	epoch := w.writer.Progress().Epoch
	if known := w.epoch.Load(); epoch > known {
		w.epoch.CompareAndSwap(known, epoch)
	}
	for ; len(w.waiting) > 0 && w.waiting[0].epoch <= epoch; w.waiting = w.waiting[1:] {
		w.pool.Send(&wire.Submit{Bundles: []*ledger.Bundle{w.waiting[0].value}}, w.fleet...)
		w.later.Add(int64(w.waiting[0].value.Count))
		w.held.Add(-1)
	}
}
