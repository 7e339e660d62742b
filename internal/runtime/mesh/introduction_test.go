package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Validator 0 is restored from before the amendment, and no client runs.
func TestASurvivorWhoseKeyIsRefusedIsFoundByItsSeal(t *testing.T) {
	for name, id := range map[string]ledger.ValidatorID{"moved and re-keyed": 1, "joined": 8} {
		t.Run(name, func(t *testing.T) {
			f, listener := newFixture(t), listen(t, "127.0.0.1:0")
			must(t, f.listeners[1].Close())
			v, key, _ := f.Validator(100)
			v.Address, v.Operator = listener.Addr().String(), f.Roster.Validators[1].Operator
			sealer := f.Sealer()
			sealer.Seal(sealer.Writer(0).Bundle(f.Approve(f.Roster, ledger.KeyOf(1), &ledger.Amendment{Validators: []ledger.Change{{ID: id, Validator: v}}})))
			for sealer.State.Head().Header.Roster == f.Roster.Hash {
				sealer.Seal()
			}
			start := func(o Options) (*Mesh, *ears) {
				e := newEars(t)
				o.Receive, o.Link = e.receive, e.link
				m := New(o)
				go m.Serve()
				t.Cleanup(m.Close)
				return m, e
			}
			introductions := make(chan *wire.Status, 1024)
			restored, heard := start(Options{
				Key: f.Identities[0], Books: ledger.NewBooks(f.Roster), Listener: f.listeners[0],
				Introduced: func(m *wire.Status, _ Holder) *proof.Sealed { introductions <- m; return nil },
			})
			survivor, asked := start(Options{Self: id, Key: key, Books: sealer.State.Books(), Listener: listener, Head: func() *wire.Status {
				return &wire.Status{Head: sealer.State.Head(), Amendments: sealer.State.Roster().Amendments}
			}})
			survivor.SetNeighbours([]ledger.ValidatorID{0})
			select {
			case m := <-introductions:
				restored.Show(chain.SealerFrom(f.Scheme, f.Roster, m.Head, m.Amendments))
			case <-time.After(patience):
				t.Fatal("the survivor has not introduced itself")
			}
			if _, err := survivor.dial(wire.ToValidator(0)); err == nil {
				t.Error("its key could dial in")
			}

			eventually(t, "a request for blocks", func() bool {
				restored.Send(to(id, &wire.GetBlocks{Request: 7, From: 1, Count: 1}))
				return len(asked.inbox) > 0
			})
			survivor.Send(to(0, note(1)))
			must(t, survivor.Stream(t.Context(), wire.ToValidator(0), &wire.Blocks{Request: 7}))
			if got := heard.next(); wire.Name(got.message) != "Blocks" {
				t.Errorf("before its key was in force, it was heard to say %+v", got)
			}
		})
	}
}

func TestAClientThatWouldNotDisownItsKeyIsListed(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	for id, key := range f.Processors[:2] {
		p, _ := f.pool(f.Roster, key, nil)
		if id == 1 {
			p.identities[0].Certificates = envelop(tlsSigner{key}) // as earlier programs make it
		}
		p.Send(note(1), 0)
		heard.expect(1)
	}
	if got := m.Untelling(); len(got) != 1 || got[0] != 1 {
		t.Errorf("it lists %v", got)
	}
}
