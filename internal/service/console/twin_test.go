package console

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// amended is a log with one amendment in force, whose validators listen. The twin is that amendment with its approvals reversed.
type amended struct {
	*testnet.Sealer
	twin      *ledger.Amendment
	shape     testnet.Shape
	listeners []*net.TCPListener
	logs      map[int][]*proof.Block // of the validators that have another than the true one
	rosters   map[int]*ledger.Roster // likewise
}

func newAmended(t *testing.T) *amended {
	a := &amended{}
	for range 4 {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		a.listeners = append(a.listeners, listener)
	}
	a.shape = testnet.Shape{Committees: 1, BLS: true, EpochRounds: 4, Edit: func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = a.listeners[id].Addr().String()
		}
	}}
	a.Sealer = testnet.New(a.shape).Sealer()
	w, logged := amendQuota(a.Sealer)
	a.Seal(w.Bundle(testnet.Transfer(2, "0:1", "1:2", 5)))
	twin := *logged
	twin.Approvals = slices.Clone(twin.Approvals)
	slices.Reverse(twin.Approvals)
	a.twin = &twin
	return a
}

func amendQuota(s *testnet.Sealer) (*testnet.Writer, *ledger.Amendment) {
	w := s.Writer(0)
	logged := &ledger.Amendment{Quotas: []ledger.QuotaChange{{Processor: 1, Quota: s.Network.Genesis.Quota}}}
	s.Seal(w.Bundle(s.Network.Approve(s.Network.Roster, ledger.KeyOf(1), logged)))
	s.EndEpoch()
	s.EndEpoch()
	return w, logged
}

// console serves the log from every validator, and returns a console that has read a status port for each list of amendments.
func (a *amended) console(t *testing.T, shown ...[]*ledger.Amendment) *Console {
	for id, listener := range a.listeners {
		var m *mesh.Mesh
		m = mesh.New(mesh.Options{
			Self: ledger.ValidatorID(id), Key: a.Network.Identities[id], Books: a.State.Books(), Listener: listener, Link: func(wire.Peer, bool) {},
			Receive: func(from wire.Peer, request wire.Message, _ int) {
				var answer wire.Message = &wire.Routes{Amendments: cmp.Or(a.rosters[id], a.State.Roster()).Amendments, Schedule: a.State.Epoch().Schedule}
				blocks, other := a.logs[id]
				if !other {
					blocks = a.Blocks
				}
				switch get := request.(type) {
				case *wire.GetBlocks:
					answer = &wire.Blocks{Request: get.Request, Blocks: blocks[get.From-1:][:1]}
				case *wire.GetReceipt:
					answer = &wire.Refusal{Request: get.Request, Reason: wire.Gone}
					if receipt := a.receiptIn(blocks, get.Position); receipt != nil {
						answer = &wire.Receipt{Request: get.Request, Receipt: receipt}
					}
				}
				m.Send(wire.Envelope{To: from, Message: answer})
			},
		})
		go m.Serve()
		t.Cleanup(m.Close)
	}
	config := Config{Genesis: a.Network.Genesis, Trust: a.Network.Trust(), Auditor: a.Network.Auditor, TokenFile: tokenFile(t)}
	for i, amendments := range shown {
		var status node.Status
		status.Height, status.Epoch = a.State.Height(), uint64(i+1)
		answers := map[string]any{
			"/status": status, "/blocks": []node.Block{{Height: status.Height}},
			"/plan": node.Plan{Epoch: status.Epoch, Committees: make([]node.Committee, 1), Anchor: proof.Anchor{Amendments: amendments}},
		}
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { writeJSON(w, answers[r.URL.Path]) }))
		t.Cleanup(port.Close)
		config.StatusURLs = append(config.StatusURLs, port.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.reader.pool.Close)
	for i := range shown {
		if err := c.read(t.Context(), i); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func (a *amended) receiptIn(blocks []*proof.Block, position uint64) (receipt *proof.Receipt) {
	if i := slices.IndexFunc(blocks, func(b *proof.Block) bool { return b.Header.Position >= position }); i >= 0 {
		receipt, _ = proof.NewProver(blocks[i]).Receipt(position, a.State.Roster().Amendments)
	}
	return receipt
}

func TestATwinAmendmentDoesNotStopLookUps(t *testing.T) {
	a := newAmended(t)
	if w := get(a.console(t, []*ledger.Amendment{a.twin}), "/api/totals", "secret"); w.Code != http.StatusOK {
		t.Errorf("%d: %s", w.Code, w.Body)
	}
}

func TestATwinAmendmentIsNotKept(t *testing.T) {
	a := newAmended(t)
	if roster, _ := a.console(t, []*ledger.Amendment{a.twin}, a.State.Roster().Amendments).present(); roster.Hash != a.State.Roster().Hash {
		t.Error("the console has another roster than the log")
	}
}

func TestAConsoleThatHasSeenTheLogRefusesAReceiptOfRetiredKeys(t *testing.T) {
	a := newAmended(t)
	c := a.console(t, a.State.Roster().Amendments)
	if w := get(c, "/api/totals", "secret"); w.Code != http.StatusOK {
		t.Fatalf("%d: %s", w.Code, w.Body)
	}
	forged := testnet.New(a.shape).Sealer()
	for forged.State.Height() < a.State.Height() {
		forged.Seal()
	}
	late := forged.Seal(forged.Writer(0).Bundle(testnet.Transfer(2, "0:1", "1:2", 500)))
	for block, valid := range map[*proof.Block]bool{late: false, a.Blocks[len(a.Blocks)-1]: true} {
		receipt, _ := proof.NewProver(block).Receipt(block.Header.Position, a.State.Roster().Amendments)
		text, _ := json.Marshal(receipt)
		if _, err := c.checkReceipt(httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(text))); (err == nil) != valid {
			t.Errorf("block %d: %v", block.Header.Height, err)
		}
	}
}
