package catchup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestChunksTravelPackedOnlyOnceEveryPeerCanGiveThemSo(t *testing.T) {
	for protocol, packed := range map[ledger.Protocol]bool{ledger.Protocol5: false, ledger.Protocol6: true} {
		w, sent, plain := sealedUnder(protocol).world(t, 0, catchup.Config{}), 0, 0
		w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
			if m, ok := request.(*wire.GetPackedChunk); ok {
				data, err := w.peers.Chunk(m.From, int(m.Index))
				must(t, err)
				sent, plain = sent+len(answer.(*wire.Chunk).Data), plain+len(data)
			}
			return honest(peer, request, answer)
		}
		if w.restore(w.top(), time.Second); (sent > 0) != packed || sent > plain/2 {
			t.Errorf("under protocol %d, %d bytes came packed as %d", protocol, plain, sent)
		}
	}
}

// Each source spoils the seal of one block in its answers, which is seldom the last.
func TestARestorationStoresNoFalseVotesThoughItChecksFew(t *testing.T) {
	w := newWorld(t, 0, catchup.Config{})
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if m, ok := answer.(*wire.Blocks); ok && w.events["false_source"] < 6 {
			m.Blocks[w.events["false_source"]%len(m.Blocks)].Seal.Signature[0]++
		}
		return honest(peer, request, answer)
	}
	if w.restore(w.top(), time.Minute); w.events["false_source"] < 6 {
		t.Errorf("%d sources were shunned", w.events["false_source"])
	}
	for span := w.disk.Checkpoints()[0]; span.First <= span.Last; span.First++ {
		b, err := w.disk.Block(span.First)
		must(t, err)
		must(t, b.Verify(w.Scheme, w.Roster))
	}
}

func TestAValidatorThatRestoresTellsThoseWhoCountOnIt(t *testing.T) {
	w := newWorld(t, 0, catchup.Config{})
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if _, chunk := answer.(*wire.Chunk); chunk {
			return nil, 0
		}
		return honest(peer, request, answer)
	}
	w.core().out.Ahead = w.verified(w.top())
	w.until("restoration", time.Second, func() bool { return w.events["restore_begun"] > 0 })
	for range 100 {
		w.replica.Link(w.now, 1, true)
		w.replica.Receive(w.now, wire.ToValidator(2), &wire.Proposal{})
		w.replica.Receive(w.now, wire.ToValidator(3), &wire.Presence{Current: true, Asks: true})
		w.replica.Receive(w.now, wire.ToValidator(4), &wire.Presence{Far: true}) // two that restore must not answer each other
	}
	effects, _ := w.replica.Step(w.now)
	var told []uint16
	for _, e := range effects.Send {
		if m, ok := e.Message.(*wire.Presence); ok && m.Far && !m.Current {
			told = append(told, e.To.ID)
		}
	}
	if !slices.Equal(told, []uint16{1, 2, 3}) {
		t.Errorf("it told %v that it is far behind", told)
	}
}
