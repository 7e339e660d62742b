package mesh

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// askedPeer returns the connection of a validator that owes m an answer.
func (f *fixture) askedPeer(m *Mesh, heard *ears, id ledger.ValidatorID) *conn {
	c := f.raw(f.Identities[id])
	heard.awaitLink(wire.ToValidator(id), true)
	m.Send(to(id, &wire.GetPage{}))
	_, err := io.ReadFull(c.tls, make([]byte, len(encode(&wire.GetPage{}))))
	must(f.t, err)
	return c
}

func TestAnHonestFrameOutlastsLiarsThatOverflowItsBudget(t *testing.T) {
	frame := encode(large(1))
	for name, c := range map[string]struct {
		answers    bool
		truth, lie []byte
		claimed    int // by each lie
	}{
		"huge answers":    {true, slices.Concat(lengths(bulkBit|uint32(len(frame))), frame), slices.Concat(lengths(bulkBit|32<<20, 32<<20), make([]byte, 3<<20)), 8 << 20},
		"unasked lengths": {false, frame, lengths(4 << 20), firstAllocation},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			m, heard := f.start(0)
			b := map[bool]*budget{false: &m.budget, true: &m.asked}[c.answers]
			b.limit = len(frame) + c.claimed
			write := func(to *conn, data []byte, arrived func() bool) {
				_, err := to.tls.Write(data)
				must(t, err)
				eventually(t, "the bytes arrive", func() bool {
					b.mu.Lock()
					defer b.mu.Unlock()
					return arrived()
				})
			}
			honest, first, second := f.askedPeer(m, heard, 1), f.askedPeer(m, heard, 2), f.askedPeer(m, heard, 3)
			began, last := time.Now(), len(c.truth)-1
			write(honest, c.truth[:last], func() bool { return len(b.claims) == 1 && int(b.claims[0].arrived.Load()) == len(frame)-lengthBytes-1 })
			write(first, c.lie, func() bool { return len(b.claims) == 2 && b.claims[1].size == c.claimed })
			time.Sleep(time.Since(began)) // so the lie is at least half as old as the truth, however slow the machine
			write(second, c.lie, func() bool { return len(b.claims) < 2 || b.claims[1].conn.key == f.Identities[3].Public() })
			write(honest, c.truth[last:], func() bool { return true })
			if from := heard.next().from; from != wire.ToValidator(1) || m.Stats().Shunned > 0 {
				t.Errorf("a message came from %v, and %d are shunned", from, m.Stats().Shunned)
			}
		})
	}
}

func TestAnswersAndOtherFramesShareOneBound(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	m.asked.limit = 4 * firstAllocation
	used := func() int {
		m.budget.mu.Lock()
		defer m.budget.mu.Unlock()
		m.asked.mu.Lock()
		defer m.asked.mu.Unlock()
		return m.budget.used + m.asked.used
	}
	for id := ledger.ValidatorID(1); id <= 6; id++ {
		begun := [][]byte{lengths(4<<20, 0), lengths(bulkBit|1<<20, 32<<20, 0)}[id%2]
		_, err := f.askedPeer(m, heard, id).tls.Write(begun)
		must(t, err)
	}
	eventually(t, "two of six are dropped", func() bool { return m.Stats().Connections[wire.Validator] == 4 && used() == m.asked.limit })
}

// Validators 2 to 7 are sent frames of their own, and read none.
func TestPeersThatStopReadingShareOneBound(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	_, honest := f.start(1)
	m.backlog.limit = 5 << 20
	for id := ledger.ValidatorID(2); id <= 7; id++ {
		f.raw(f.Identities[id])
		heard.awaitLink(wire.ToValidator(id), true)
	}
	for n := range uint64(200) {
		m.Send(to(ledger.ValidatorID(2+rand.IntN(6)), large(n)))
		held := 0
		for _, l := range m.allLinks() {
			l.mu.Lock()
			if held += l.queue.bytes; l.conn != nil {
				for _, item := range l.conn.sending {
					held += len(item.frame)
				}
			}
			l.mu.Unlock()
		}
		if held > int(m.backlog.limit) {
			t.Fatalf("%d bytes wait", held)
		}
		if n%10 == 0 {
			m.Send(to(1, large(n)))
			honest.next()
			eventually(t, "it has been written", func() bool { return m.linkTo(wire.ToValidator(1)).waitingSince().IsZero() })
		}
	}
}

func TestAFrameThatManyQueuesShareCountsOnce(t *testing.T) {
	f := newFixture(t)
	m, _ := f.start(0)
	m.backlog.limit = 2 << 20
	var envelopes []wire.Envelope
	for id, frame := ledger.ValidatorID(1), large(1); id <= 7; id++ {
		envelopes = append(envelopes, to(id, frame))
	}
	m.Send(envelopes...)
	for id := ledger.ValidatorID(1); id <= 7; id++ {
		_, heard := f.start(id)
		heard.next()
	}
	eventually(t, "nothing waits", func() bool { return m.backlog.bytes.Load() == 0 })
}
