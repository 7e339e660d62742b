package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// One key has too many clients. Some say something before each newcomer, one of those submits, and one is as silent as a dead machine.
func TestClientsBeyondAKeysLimitDisplaceNeitherItsWriterNorThoseWithin(t *testing.T) {
	for name, writes := range map[string]bool{"the last within the limit writes": true, "nobody writes": false} {
		t.Run(name, func(t *testing.T) { crowdOneKey(t, writes) })
	}
}

func crowdOneKey(t *testing.T, writes bool) {
	t.Parallel()
	f := newFixture(t)
	m, heard := f.start(0)
	say := func(c *conn, message wire.Message) {
		_, err := c.tls.Write(encode(message))
		must(t, err)
		must(t, c.socket.flush())
		heard.next()
	}
	join := func() *conn {
		c := f.raw(f.Processors[0])
		say(c, &wire.Hello{})
		return c
	}
	silent := join()
	time.Sleep(deadSilence + time.Second/2)
	var within []*conn
	for range maxPerKey - 2 {
		within = append(within, join())
	}
	last := join()
	if writes {
		say(last, &wire.Submit{})
		within = append(within, last)
	}
	for i := range maxPerKey {
		for _, c := range within {
			say(c, &wire.Hello{})
		}
		if join(); i == 0 {
			awaitClosed(t, silent.tls)
		}
		eventually(t, "one is closed", func() bool { return m.Stats().Connections[wire.Processor] == maxPerKey })
	}
}

func TestOneKeyCanHaveTwentyClients(t *testing.T) {
	t.Parallel()
	const clients = 20
	f := newFixture(t)
	m, heard := f.start(0)
	for range clients {
		c := f.raw(f.Processors[0])
		_, err := c.tls.Write(encode(&wire.Hello{}))
		must(t, err)
		must(t, c.socket.flush())
		heard.next()
	}
	open := func() int { return m.Stats().Connections[wire.Processor] }
	eventually(t, "the count settles", func() bool { return open() == clients || open() == maxPerKey })
	expected.Require(t, open() == clients, "%d of %d keep their connections", open(), clients)
}
