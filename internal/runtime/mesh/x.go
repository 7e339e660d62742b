package mesh

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var oneWay = time.Duration(ledger.XInt("TW_DELAY_MS", 0)) * time.Millisecond

// delayed holds back what comes from another region, or to or from a client.
func (h *hub) delayed(peer wire.Peer) (receive func(wire.Peer, wire.Message, int), stop func()) {
	if oneWay == 0 || peer.Role == wire.Validator && h.place == 1+int(peer.ID)%4 {
		return h.receive, func() {}
	}
	type item struct {
		m    wire.Message
		size int
		at   time.Time
	}
	line := make(chan item, 256)
	go func() {
		for it := range line {
			time.Sleep(time.Until(it.at))
			h.receive(peer, it.m, it.size)
		}
	}()
	return func(_ wire.Peer, m wire.Message, size int) { line <- item{m, size, time.Now().Add(oneWay)} }, func() { close(line) }
}
