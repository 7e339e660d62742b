package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAMemberSaysHowMuchRoomOthersHaveLeft(t *testing.T) {
	s, w := watcher(t)
	spare := func(processor uint16) (room int) {
		s.sent = nil
		s.Receive(s.now, wire.Peer{Role: wire.Processor, ID: processor}, &wire.Submit{})
		s.run(0)
		for _, answer := range sentOf[*wire.Booking](s) {
			room += int(answer.Share)
		}
		return room
	}
	all, b := spare(1), bulky(s.fleet, w, 0)
	s.sealed(testnet.Content{Bundles: []*ledger.Bundle{b}})
	if own, left := spare(0), spare(1); all < 128<<10 || own < all || left != own-b.Size() {
		t.Errorf("of %d bytes, a bundle of %d leaves %d to its processor and %d to another", all, b.Size(), own, left)
	}
	if s.sealed(testnet.Content{Fenced: []int{0}}); spare(1) != 0 {
		t.Error("it vouches for a slot that was lost")
	}
	for range s.state.Params().Window {
		s.sealed(testnet.Content{Bundles: []*ledger.Bundle{b}})
	}
	if left := spare(1); left < all {
		t.Errorf("after a window of repeats, %d of %d bytes are left", left, all)
	}
}
