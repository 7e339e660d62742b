package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testlink"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// startNarrow returns a Writer that has paid once, behind a link of 2 Mbit/s. Each message takes that link the given time more.
func (w *world) startNarrow(takes func(wire.Message) time.Duration) *user {
	w.link = testlink.New(2)
	u := w.start(func(c *Config) { c.Link = w.link })
	w.link.Deliver = func(from ledger.ValidatorID, m wire.Message) { w.mail = append(w.mail, letter{w.now, from, u, m}) }
	w.link.Break = func(from ledger.ValidatorID) {
		delete(u.streams, from)
		u.Link(w.now, from, false)
		u.Link(w.now, from, true)
		u.wakeAt = w.now
	}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		w.link.Post(from, m, int(takes(m).Seconds()*float64(w.link.Rate)))
		return nil
	}
	u.commit(pay(1, 1))
	return u
}

// largeUpdates makes the updates of two heights large, once the first of them is set.
func largeUpdates(first *uint64, each time.Duration) func(wire.Message) time.Duration {
	return func(m wire.Message) time.Duration {
		if update, is := m.(*wire.Update); is && *first > 0 && update.Header.Height-*first < 2 {
			return each
		}
		return 0
	}
}

// Two sources' copies of two updates take four times as long as one. The longer ones outlast a survey.
func TestLargeUpdatesComeThroughANarrowLink(t *testing.T) {
	for _, each := range []time.Duration{3 * time.Second, 40 * time.Second} {
		w, large := newWorld(t, testnet.Shape{Committees: 1, Size: 4}), uint64(0)
		u := w.startNarrow(largeUpdates(&large, each))
		large = w.State.Height() + 1
		u.submit(pay(2, 1))
		w.run(5 * each)
		results := u.submit(pay(3, 1))
		if w.run(5 * time.Second); results[0].Status != Committed {
			t.Errorf("with updates of %v, the payment is %v", each, results[0].Status)
		}
	}
}

func TestSourcesThatTrickleAnUpdateAreReplaced(t *testing.T) {
	for _, pace := range []int{1 << 10, 10 << 10, 30 << 10} {
		w, large := newWorld(t, testnet.Shape{Committees: 1, Size: 7}), uint64(0)
		u := w.startNarrow(largeUpdates(&large, 3*time.Second))
		large = w.State.Height() + 1
		for _, id := range u.sources.IDs()[:2] {
			w.link.Slow[id] = pace
		}
		if took := w.await(u.submit(pay(2, 1))); took > 16*time.Second {
			t.Errorf("sources that send %d bytes a second cost %v", pace, took)
		}
	}
}

func TestALargeAnswerComesThroughANarrowLink(t *testing.T) {
	const needs = 10 * time.Second
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 4})
	u := w.startNarrow(func(m wire.Message) time.Duration {
		if _, is := m.(*wire.Updates); is {
			return needs
		}
		return 0
	})
	began := w.now
	u.UpdateInLine(u.request(), w.Blocks[u.Progress().Height-1].Header.Mark(), nil)
	if reply := u.reply(u.requests); reply.Update == nil || w.now.Sub(began) > 2*needs {
		t.Errorf("it took %v where the link needs %v: %v", w.now.Sub(began), needs, reply.Err)
	}
}
