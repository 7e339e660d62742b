package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAWriterThatReadsOldBlocksGetsRecentHeaders(t *testing.T) {
	for _, forged := range []bool{false, true} {
		w := newWorld(t, testnet.Shape{})
		w.Network.Genesis.TrustPeriod = 30 * time.Second
		w.run(time.Minute)
		w.interval = map[ledger.ValidatorID]time.Duration{}
		for _, id := range w.State.Roster().Fleet {
			w.interval[id] = round
		}
		w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
			if a, ok := m.(*wire.Updates); ok && forged {
				a.Updates[0].Header.Time++
			}
			return m
		}
		u := w.start()
		for range 3 {
			w.run(15 * time.Second)
			h := u.Recent()
			if recent := h != nil && w.now.Sub(time.Unix(0, h.Time)) < 10*time.Second; recent == forged || u.head.Current() {
				t.Fatalf("forged: %t; it has a recent header: %t, and is current: %t", forged, recent, u.head.Current())
			}
		}
	}
}
