package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// timed is a quiet network with one writer, which holds its generation.
type timed struct {
	*world
	payer *payer
}

// payer is a client that only counts its answers, and so can have many transfers waiting.
type payer struct {
	*client
	waiting, sent int // transfers, and bytes of bundles
}

func (p *payer) step() time.Time {
	effects, deadline := p.writer.Step(p.clock.read(p.w.now))
	for _, e := range effects.Send {
		for _, b := range wire.Bundles(e.Message) {
			p.sent += b.Size()
		}
		p.w.send(p.host, e)
	}
	p.waiting -= len(effects.Answers)
	p.process.connect(effects.Neighbours)
	return deadline
}

func playTimed(t *testing.T, seed uint64, shape Shape, test func(*timed)) {
	t.Helper()
	shape.Window, shape.EpochRounds = 48, 1200
	shape.BatchBytes = ledger.DefaultParams(shape.Committees, shape.Size, ledger.DefaultRound, time.Minute).BatchBytes
	h := &timed{world: quietWorld(seed, shape)}
	h.payer = &payer{client: h.addClient(2)}
	h.guard(func() {
		h.begin()
		h.runFor(6 * beat)
		h.payer.process.program = h.payer
		h.await("starting", func() string { return h.laggard(1) })
		h.pay(1)
		h.requireAnswers(time.Minute, time.Minute)
		test(h)
	})
	if h.result.Failure != "" {
		t.Errorf("seed %d: %s", seed, h.result.Failure)
	}
}

// pay submits transfers, and returns their size.
func (h *timed) pay(count int) (bytes int) {
	entries := make([]ledger.Entry, count)
	for i := range entries {
		entries[i] = h.transfer(h.payer.processor)
	}
	return h.submit(entries)
}

func (h *timed) submit(entries []ledger.Entry) (bytes int) {
	for i := range entries {
		bytes += len(entries[i].Append(nil))
	}
	h.numbers++
	if err := h.payer.writer.Submit(uint64(h.numbers), entries); err != nil {
		h.fail("%v", err)
	}
	h.payer.waiting += len(entries)
	h.payer.process.stir()
	return bytes
}

// bound is the documents' bound, with so many faulty validators in the seal's order and one change of epoch.
func (h *timed) bound(faulty int) time.Duration {
	return time.Duration(faults(h.shape.Size)+faulty+1)*2400*ms + 800*ms + 200*ms
}

// requireAnswers fails unless all that waits now is answered in time. It watches for longer, to say how bad it is.
func (h *timed) requireAnswers(allowed, watch time.Duration) {
	began, height, waiting, sent := h.now, h.referee.height(), h.payer.waiting, h.payer.sent
	for h.payer.waiting > 0 && h.now < began+watch {
		h.runFor(beat / 2)
	}
	if took := h.now - began; took > allowed || h.payer.waiting > 0 {
		h.fail("%v after the healing, %d of %d transfers are unanswered; %v is allowed. Meanwhile %d blocks were sealed, and the writer sent %d KB",
			took.Round(100*ms), h.payer.waiting, waiting, allowed.Round(100*ms), h.referee.height()-height, (h.payer.sent-sent)/1000)
	}
}
