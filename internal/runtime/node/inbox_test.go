package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestFloodDelaysOnlyItsSender(t *testing.T) {
	b, honest := newInbox(), wire.ToValidator(1)
	for n := range uint32(senderMessages) {
		// Many connections with one key are still one sender.
		b.put(input{from: wire.Peer{Role: wire.Processor, Connection: n}})
	}
	for turn := range uint32(10) {
		if in, _ := b.take(); in.from.Connection != turn {
			t.Fatalf("the flooder's message %d came in turn %d", in.from.Connection, turn)
		}
		b.charge(time.Millisecond)
		for range 5 {
			b.put(input{from: honest})
		}
		for range 5 {
			if in, _ := b.take(); in.from != honest {
				t.Fatal("a cheap message waited for the flood")
			}
			b.charge(time.Microsecond)
		}
	}
}

func TestSenderOverItsShareWaits(t *testing.T) {
	b, returned := newInbox(), make(chan struct{})
	go func() {
		b.put(input{from: wire.ToValidator(1), size: senderBytes + 1})
		close(returned)
	}()
	await(t, b.ready)
	b.put(input{from: wire.ToValidator(2)})
	select {
	case <-returned:
		t.Fatal("the sender was not held back")
	case <-time.After(20 * time.Millisecond):
	}
	for _, ok := b.take(); ok; _, ok = b.take() {
		b.charge(0)
	}
	await(t, returned)
}

func TestAWholeFleetThatFloodsTakesLittleMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 16 << 10
		b := newInbox()
		defer b.close()
		for id := range ledger.ValidatorID(960) {
			go func() {
				for range 2 * senderBytes / size {
					b.put(input{from: wire.ToValidator(id), size: size})
				}
			}()
		}
		if synctest.Wait(); b.size()*size > margin/10 {
			t.Errorf("%d MiB are waiting", b.size()*size>>20)
		}
	})
}
