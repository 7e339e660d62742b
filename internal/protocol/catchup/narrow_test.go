package catchup_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testlink"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestARestorationKeepsUpWithANarrowLink(t *testing.T) {
	const tick, chunkBytes = 10 * time.Millisecond, 8 * chain.ChunkAccounts
	link, chunks := testlink.New(2), map[uint32]bool{}
	w := newWorld(t, 0, catchup.Config{Config: validator.Config{Link: link}})
	link.Deliver = func(from ledger.ValidatorID, m wire.Message) { w.replica.Receive(w.now, wire.ToValidator(from), m) }
	link.Break = func(from ledger.ValidatorID) { w.replica.Link(w.now, from, false) }
	w.conduct = func(from ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		padding := 0
		if m, ok := request.(*wire.GetPackedChunk); ok {
			padding, chunks[m.Index] = chunkBytes, true
		}
		link.Post(from, answer, padding)
		return nil, 0
	}
	old, began := w.core(), w.now
	for old.out.Ahead = w.verified(w.top()); w.core() == old && w.now.Sub(began) < 10*time.Minute; w.step() {
		link.Carry(tick)
		w.deadline = w.now.Add(tick)
	}
	bytes := len(chunks) * chunkBytes
	if took := w.now.Sub(began); took > 2*link.Needs(bytes) {
		t.Errorf("it took %v, where the link needs %v", took, link.Needs(bytes))
	}
}
