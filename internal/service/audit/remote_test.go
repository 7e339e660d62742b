package audit

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// server is a validator that does nothing but serve blocks, over a real connection.
type server struct {
	blocks       []*proof.Block
	oldest, held atomic.Uint64 // the heights that it has
	boast        uint64        // a height that it claims instead, if not zero
}

func (s *server) answer(m *wire.GetBlocks) wire.Message {
	if m.From < s.oldest.Load() {
		return &wire.Refusal{Request: m.Request, Reason: wire.Gone}
	}
	answer := &wire.Blocks{Request: m.Request, Height: s.held.Load()}
	if m.From <= answer.Height {
		answer.Blocks = s.blocks[m.From-1 : min(answer.Height, m.From-1+min(uint64(m.Count), 1+m.From%11))]
	}
	answer.Height = max(answer.Height, s.boast)
	return answer
}

// serve starts the validators that are not nil, and dials them with a key.
func serve(t *testing.T, s *testnet.Sealer, key *keys.Private, servers ...*server) *Network {
	addresses := map[ledger.ValidatorID]string{}
	for id := range s.Network.Identities {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		if addresses[ledger.ValidatorID(id)] = listener.Addr().String(); id >= len(servers) || servers[id] == nil {
			defer listener.Close()
			continue
		}
		var m *mesh.Mesh
		m = mesh.New(mesh.Options{
			Self: ledger.ValidatorID(id), Key: s.Network.Identities[id], Books: s.State.Books(), Listener: listener,
			Link: func(wire.Peer, bool) {},
			Receive: func(from wire.Peer, request wire.Message, _ int) {
				switch request := request.(type) {
				case *wire.GetBlocks:
					m.Send(wire.Envelope{To: from, Message: servers[id].answer(request)})
				case *wire.Follow:
					height := max(servers[id].held.Load(), servers[id].boast)
					m.Send(wire.Envelope{To: from, Message: &wire.Routes{Height: height, Schedule: s.State.Epoch().Schedule}})
				}
			},
		})
		go m.Serve()
		t.Cleanup(m.Close)
	}
	network := Dial(s.Network.Genesis, key, addresses)
	network.Scheme = s.Network.Scheme
	t.Cleanup(network.Close)
	return network
}

func holding(blocks []*proof.Block, oldest, held int) *server {
	s := &server{blocks: blocks}
	s.oldest.Store(uint64(oldest))
	s.held.Store(uint64(held))
	return s
}

// withLaggards adds validators that hold one block, so that a quorum of the eight can say where the log ends.
func withLaggards(s *testnet.Sealer, count int, servers ...*server) []*server {
	for range count {
		servers = append(servers, holding(s.Blocks, 1, 1))
	}
	return servers
}

func TestAnyValidatorWillDo(t *testing.T) {
	t.Parallel()
	s := history(testnet.Shape{}, 100)
	all, lies := len(s.Blocks), resealed(s)
	lies[30].Seal.Signature[0]++
	// Only the liar claims the full height at first, and nobody else has the whole log.
	pruned := holding(s.Blocks, 50, all-1)
	network := serve(t, s, s.Network.Auditor, withLaggards(s, 3, nil, holding(lies, 1, all), pruned, nil, holding(s.Blocks, 1, 60))...)
	o := options(s)
	o.Sources = network.Sources()
	o.Progress = func(p Progress) {
		if p.Height == 70 {
			pruned.held.Store(uint64(all))
		}
	}
	r := run(t, o)
	if r.Position != s.State.Books().Position || len(r.Warnings) != 1 || !strings.Contains(r.Warnings[0], "block 31, from validator 1") {
		t.Errorf("got %+v", r)
	}
	o.Sources = network.Sources(1)
	if f := fault(t, o); f.Height != 31 || f.Origin != "validator 1" {
		t.Error(f)
	}
}

func TestAPinnedValidatorIsWaitedFor(t *testing.T) {
	t.Parallel()
	s := history(testnet.Shape{}, 30)
	restoring := holding(s.Blocks, 10, 20)
	network := serve(t, s, s.Network.Auditor, withLaggards(s, 4, holding(s.Blocks, 1, len(s.Blocks)), restoring)...)
	o := options(s)
	o.Sources, network.Patience = network.Sources(1), time.Second
	if _, err := Run(t.Context(), o); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("from a validator without the first blocks: %v", err)
	}
	network.Patience = DefaultPatience
	time.AfterFunc(200*time.Millisecond, func() { restoring.oldest.Store(1) })
	time.AfterFunc(600*time.Millisecond, func() { restoring.held.Store(uint64(len(s.Blocks))) })
	if r := run(t, o); r.Height != s.State.Height() {
		t.Errorf("got %+v", r)
	}
}

func TestAStrangerCannotRead(t *testing.T) {
	t.Parallel()
	s := history(testnet.Shape{}, 1)
	network := serve(t, s, keys.Generate(), holding(s.Blocks, 1, 2))
	o := options(s)
	o.Sources, network.Patience = network.Sources(), time.Second
	if _, err := Run(t.Context(), o); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestFollowing(t *testing.T) {
	s := history(testnet.Shape{}, 12)
	live := holding(s.Blocks, 1, 3)
	ctx, cancel := context.WithCancel(t.Context())
	o := options(s)
	o.Sources, o.Follow, o.Files = serve(t, s, s.Network.Processors[0], live).Sources(0), true, filesIn(t.TempDir())
	o.Progress = func(p Progress) {
		if p.Height == s.State.Height() {
			cancel()
		} else if p.Height == live.held.Load() {
			live.held.Add(1)
		}
	}
	report, err := Run(ctx, o)
	if err != nil || report.Height != s.State.Height() {
		t.Fatalf("got %+v and %v", report, err)
	}
	checkExports(t, s, o.Files, report)
}

func TestAFalseHeightDoesNotKeepAnAuditGoing(t *testing.T) {
	s := history(testnet.Shape{}, 30)
	liar := holding(s.Blocks, 1, len(s.Blocks))
	liar.boast = 1 << 60
	o := options(s)
	o.Sources = serve(t, s, s.Network.Auditor, withLaggards(s, 5, holding(s.Blocks, 1, len(s.Blocks)), liar)...).Sources()
	o.Progress = func(p Progress) {
		if p.Goal != s.State.Height() { // a live network seals for ever, so no other end would come
			t.Fatalf("the goal is height %d", p.Goal)
		}
	}
	run(t, o)
}

// Were validators asked in order of ID, a silent machine or operator would cost a timeout for each of its own.
func TestEachValidatorHasATurnInNoFixedOrder(t *testing.T) {
	s := history(testnet.Shape{Committees: 4, Size: 8}, 1)
	r := newRemote(serve(t, s, s.Network.Auditor))
	var asked []ledger.ValidatorID
	for len(asked) < len(s.Network.Roster.Fleet) && r.moveOn() {
		asked = append(asked, r.current.id)
	}
	if slices.IsSorted(asked) || !slices.Equal(slices.Sorted(slices.Values(asked)), s.Network.Roster.Fleet) {
		t.Errorf("asked %v", asked)
	}
}
