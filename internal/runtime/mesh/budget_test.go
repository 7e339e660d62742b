package mesh

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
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

func TestFullQueuesFitInAValidatorsMargin(t *testing.T) {
	most := arrivingBytes + arrivingAnswers*bulkLimit(ledger.DefaultParams(32, 30, 50*time.Millisecond, time.Minute)) + crowded
	expected.Require(t, most <= 560<<20, "those of the mesh alone may take %d MiB", most>>20)
}
