package mesh

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAValidatorThatReturnsIsSentNoOldBatches(t *testing.T) {
	f := newFixture(t)
	address := f.listeners[1].Addr().String()
	must(t, f.listeners[1].Close())
	a, heard := f.start(0)
	a.SetNeighbours([]ledger.ValidatorID{1})
	heard.awaitLink(wire.ToValidator(1), false)
	a.linkTo(wire.ToValidator(1)).post(newQueued(&wire.Found{Batch: new(ledger.Batch)}, time.Now().Add(-2*fresh)))

	f.listeners[1] = listen(t, address)
	_, returned := f.start(1)
	heard.awaitLink(wire.ToValidator(1), true)
	a.Send(to(1, note(1)))
	if returned.expect(1); a.Stats().Dropped != 1 {
		t.Errorf("%d messages were dropped, not the one batch", a.Stats().Dropped)
	}
}

func TestAThawedValidatorSkipsOnlyTheAgreementsThatItMissed(t *testing.T) {
	f := newFixture(t)
	a, _ := f.start(0)
	b, heard := f.start(1)
	wakes := func(at time.Time) {
		b.pulse.mu.Lock()
		defer b.pulse.mu.Unlock()
		b.pulse.woke = at
	}
	wakes(time.Now().Add(time.Hour)) // so it is just awake, however slow this test is
	a.Send(to(1, new(wire.Want)), to(1, note(1)))
	heard.expect(1)

	wakes(time.Now().Add(-thawTime))
	a.Send(to(1, new(wire.Want)))
	if m := heard.next().message; wire.Name(m) != "Want" {
		t.Errorf("it got a %s", wire.Name(m))
	}
}

func TestWordOfPresenceWaitsForAConnection(t *testing.T) {
	f := newFixture(t)
	a, _ := f.start(0)
	_, heard := f.start(1)
	a.Send(to(1, &wire.Presence{Height: 1}))
	a.Send(to(1, &wire.Presence{Height: 2, Current: true}))
	a.Send(to(1, note(1)))
	if m, ok := heard.next().message.(*wire.Presence); !ok || m.Height != 2 {
		t.Fatalf("it first heard %+v", m)
	}
	heard.expect(1)
}

func TestOnlyALongGapIsAFreeze(t *testing.T) {
	frozen, fresh := pulse{felt: time.Now().Add(-2 * frozenAfter)}, pulse{}
	if frozen.awake() != 0 || fresh.awake() < thawTime {
		t.Errorf("the frozen one has been awake for %v, and a new one for %v", frozen.awake(), fresh.awake())
	}
}

// leaver ends its writing after the first write.
type leaver struct {
	*net.TCPConn
}

func (l leaver) Write(p []byte) (int, error) {
	_, _ = l.TCPConn.Write(p)
	_ = l.CloseWrite()
	return 0, io.ErrClosedPipe
}

func TestAnAbandonedHelloGetsNoHandshake(t *testing.T) {
	f := newFixture(t)
	c, err := net.DialTCP("tcp", nil, f.listeners[0].Addr().(*net.TCPAddr))
	must(t, err)
	defer c.Close()
	_ = tls.Client(leaver{c}, newTLS(f.Roster.Network, f.Identities[1], wire.Spoken())).Handshake()
	f.start(0)
	must(t, c.SetDeadline(time.Now().Add(patience)))
	const alertBytes = 7
	if answer, err := io.ReadAll(c); err != nil || len(answer) > alertBytes {
		t.Errorf("it got %d bytes, and then %v", len(answer), err)
	}
}

func TestConnectionsThatWereMadeTogetherCloseApart(t *testing.T) {
	f := newFixture(t)
	f.idle = time.Hour
	a, _ := f.start(0)
	for id := ledger.ValidatorID(1); id < 8; id++ {
		_, heard := f.start(id)
		a.Send(to(id, note(1)))
		heard.expect(1)
	}
	now, counts := time.Now(), map[int]bool{}
	eventually(t, "all are closed", func() bool {
		now = now.Add(time.Minute)
		open := 0
		for _, l := range a.allLinks() {
			l.sweep(now, f.idle)
			l.mu.Lock()
			if l.conn != nil {
				open++
			}
			l.mu.Unlock()
		}
		counts[open] = true
		return open == 0
	})
	if len(counts) < 3 {
		t.Error("all closed at once")
	}
}

// BenchmarkHandshake measures both sides of a new connection.
func BenchmarkHandshake(b *testing.B) {
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519} {
		b.Run(curve.String(), func(b *testing.B) {
			f := newFixture(b)
			f.start(0)
			p, _ := f.pool(f.Roster, f.Processors[0], nil)
			p.tls.CurvePreferences = []tls.CurveID{curve}
			for b.Loop() {
				c, err := p.dial(wire.ToValidator(0))
				must(b, err)
				c.close()
			}
		})
	}
}
