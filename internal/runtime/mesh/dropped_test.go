package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAClientHearsOfEachRequestThatIsDropped(t *testing.T) {
	for name, c := range map[string]struct {
		id   ledger.ValidatorID
		lose func(*Pool)
	}{
		"it grows stale":           {0, func(p *Pool) { p.linkTo(wire.ToValidator(0)).sweep(time.Now().Add(2*stale), time.Hour) }},
		"the queue overflows":      {0, func(p *Pool) { p.Send(large(2), 0) }},
		"it is for no known party": {99, func(*Pool) {}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t) // no validator runs, so nothing leaves the queue
			dropped := make(chan wire.Envelope, 8)
			p := NewPool(PoolOptions{
				Roster: f.Roster, Key: f.Processors[0],
				Dropped: func(id ledger.ValidatorID, m wire.Message) { dropped <- to(id, m) },
			})
			defer p.Close()
			p.queueBytes = 64 << 10
			request := &wire.GetReceipt{Request: 7, Position: 1}
			p.Send(note(1), c.id) // which asks for nothing
			p.Send(request, c.id)
			c.lose(p)
			select {
			case e := <-dropped:
				if e.To != wire.ToValidator(c.id) || e.Message != request {
					t.Fatalf("heard of a %s for %v", wire.Name(e.Message), e.To)
				}
			case <-time.After(patience):
				t.Fatal("nothing was heard")
			}
		})
	}
}

// A validator forgets a client's requests with the connection, however politely that ends.
func TestAClientHearsOfAValidatorsGoodbye(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	p, e := f.pool(f.Roster, f.Processors[0], nil)
	p.Send(note(1), 0)
	l := m.linkTo(heard.expect(1))
	l.mu.Lock()
	l.detach()
	l.mu.Unlock()
	e.awaitLink(wire.ToValidator(0), false)
}
