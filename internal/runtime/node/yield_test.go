package node

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestAYieldLetsWaitingMessagesIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	y, err := newYielder()
	must(t, err)
	defer y.close()
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer socket.Close()
	var received atomic.Int64
	go func() {
		for {
			if _, err := socket.Read(make([]byte, 1)); err != nil {
				return
			}
			received.Add(1)
		}
	}()
	// A preemption can reorder any one turn. With runtime.Gosched, nearly all of them are late.
	const messages = 200
	late := 0
	for sent := int64(1); sent <= messages; sent++ {
		_, err := socket.WriteTo([]byte{1}, socket.LocalAddr())
		must(t, err)
		y.yield()
		if received.Load() < sent {
			late++
		}
		// All the turns fit into one slice of the system's time. A reader that has lost its core must spoil only one.
		eventually(t, "the message is read", func() bool { return received.Load() == sent })
	}
	if late > messages/2 {
		t.Errorf("%d of %d messages were still unread after a yield", late, messages)
	}
}
