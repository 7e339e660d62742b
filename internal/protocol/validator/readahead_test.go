package validator

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// heavyLog has a block of half a megabyte for each second.
var heavyLog = sync.OnceValue(func() *testnet.Sealer { return newHeavyLog(func(*ledger.Genesis) {}) })

func newHeavyLog(edit func(*ledger.Genesis)) *testnet.Sealer {
	fleet := newFleet(2, 7, edit, func(g *ledger.Genesis) { g.Params.BatchBytes = 1 << 20 })
	for traffic := fleet.Traffic(1); len(fleet.Blocks) < 81; {
		content := testnet.Content{Rounds: 5}
		content.Bundles = traffic.Transfers(25, 1000)
		fleet.Commit(content)
	}
	return fleet
}

// replayer is a validator that has only the first block of heavyLog, and sources that answer after a round trip.
type replayer struct {
	*trial
	// serve may change an answer, or withhold it.
	serve   func(source ledger.ValidatorID, answer *wire.Blocks) wire.Message
	trips   map[ledger.ValidatorID]time.Duration // where that is not roundTrip
	pending []delayed
	given   int // blocks
	shown   int // unless it is zero, the height of the heads that come before the replay has begun
}

type delayed struct {
	at   time.Time
	from ledger.ValidatorID
	wire.Message
}

const roundTrip = 200 * time.Millisecond

// newReplayer starts when the fleet has sealed some height. The log goes on from there by the clock.
func newReplayer(t *testing.T, height int) *replayer { return newReplayerOf(t, heavyLog(), height) }

func newReplayerOf(t *testing.T, fleet *testnet.Sealer, height int) *replayer {
	r := &replayer{trial: restarted(t, fleet, follower(fleet, 0))}
	r.now, r.disk = time.Unix(0, fleet.Blocks[height-1].Header.Time), wal.Live{Floor: &wal.Floor{}, Height: 1}
	r.start()
	return r
}

func (r *replayer) tripTo(id ledger.ValidatorID) time.Duration { return cmp.Or(r.trips[id], roundTrip) }

func (r *replayer) sealedSoFar() []*proof.Block {
	blocks := r.fleet.Blocks
	if later := slices.IndexFunc(blocks, func(b *proof.Block) bool { return b.Header.Time > r.now.UnixNano() }); later >= 0 {
		return blocks[:later]
	}
	return blocks
}

func (r *replayer) answer(to ledger.ValidatorID, m wire.Message) wire.Message {
	blocks := r.sealedSoFar()
	switch m := m.(type) {
	case *wire.Hello:
		if r.shown > 0 && r.state.Height() == 1 {
			blocks = blocks[:r.shown]
		} else if r.shown > 0 && m.Nonce != (ledger.Nonce{}) { // a validator that has only been cut off makes no such request
			return nil
		}
		return &wire.Status{Head: &blocks[len(blocks)-1].Sealed}
	case *wire.GetBlocks:
		first := min(int(m.From)-1, len(blocks))
		count := min(int(m.Count), len(blocks)-first, 8) // which is about what an answer holds
		r.given += count
		answer := &wire.Blocks{Request: m.Request, Height: uint64(len(blocks)), Blocks: slices.Clone(blocks[first : first+count])}
		if r.serve != nil {
			return r.serve(to, answer)
		}
		return answer
	}
	return nil
}

// catchUp returns how long it takes to come within some blocks of the head. It calls look after each millisecond.
func (r *replayer) catchUp(within int, look func()) time.Duration {
	r.t.Helper()
	return r.until("it has caught up", func() bool {
		for _, e := range r.sent {
			if m := r.answer(ledger.ValidatorID(e.To.ID), e.Message); m != nil {
				r.pending = append(r.pending, delayed{r.now.Add(r.tripTo(ledger.ValidatorID(e.To.ID))), ledger.ValidatorID(e.To.ID), m})
			}
		}
		slices.SortStableFunc(r.pending, func(a, b delayed) int { return a.at.Compare(b.at) })
		for r.sent = nil; len(r.pending) > 0 && !r.pending[0].at.After(r.now); r.pending = r.pending[1:] {
			r.hear(r.pending[0].from, r.pending[0].Message)
		}
		if look != nil {
			look()
		}
		return int(r.state.Height())+within >= len(r.sealedSoFar())
	})
}

func TestHeavyBlocksAreFetchedOnceAndFromSeveralSourcesAtATime(t *testing.T) {
	r, most := newReplayer(t, 81), 0
	r.catchUp(0, func() {
		sources := map[ledger.ValidatorID]bool{}
		for _, p := range r.pending {
			if _, ok := p.Message.(*wire.Blocks); ok {
				sources[p.from] = true
			}
		}
		most = max(most, len(sources))
	})
	if most < 3 || r.given > 80 {
		t.Errorf("at most %d sources were sending at a time, and they gave %d blocks for 80", most, r.given)
	}
}

func TestNoSourceThatIsAskedAheadSpoilsOrStopsAReplay(t *testing.T) {
	each := func(spoil func(*proof.Block)) func(*wire.Blocks) wire.Message {
		return func(m *wire.Blocks) wire.Message {
			for i := range m.Blocks {
				m.Blocks[i] = new(*m.Blocks[i])
				spoil(m.Blocks[i])
			}
			return m
		}
	}
	honest := newReplayer(t, 81).catchUp(0, nil)
	for name, lie := range map[string]func(*wire.Blocks) wire.Message{
		"silence":       func(*wire.Blocks) wire.Message { return nil },
		"a refusal":     func(m *wire.Blocks) wire.Message { return &wire.Refusal{Request: m.Request, Reason: wire.Busy} },
		"nothing":       func(m *wire.Blocks) wire.Message { return &wire.Blocks{Request: m.Request} },
		"one block":     func(m *wire.Blocks) wire.Message { m.Blocks = m.Blocks[:min(1, len(m.Blocks))]; return m },
		"another order": func(m *wire.Blocks) wire.Message { slices.Reverse(m.Blocks); return m },
		"forged seals":  each(func(b *proof.Block) { forged(&b.Seal) }),
		"other batches": each(func(b *proof.Block) { b.Slots = slices.Clone(b.Slots); b.Slots[0].Batch = &ledger.Batch{} }),
	} {
		r := newReplayer(t, 81)
		lies := func(id ledger.ValidatorID) bool { return id%3 == 0 }
		r.serve = func(id ledger.ValidatorID, m *wire.Blocks) wire.Message {
			if lies(id) {
				return lie(m)
			}
			return m
		}
		took := r.catchUp(0, nil)
		if took > 2*honest || r.state.HeadHash() != r.fleet.State.HeadHash() {
			t.Errorf("where a third give %s, it takes %v and not %v", name, took, honest)
		}
		if slices.ContainsFunc(r.state.Roster().Fleet, func(id ledger.ValidatorID) bool { return r.peers.Shunned(id) && !lies(id) }) {
			t.Errorf("where a third give %s, it shuns %v", name, r.shunned())
		}
	}
}

// The validators of a region that was cut off are one another's nearest sources.
func TestSourcesThatAreBehindTooDoNotEndAReplay(t *testing.T) {
	for _, allLag := range []bool{false, true} {
		r, beyond := newReplayer(t, 36), 0
		r.shown = 10
		r.serve = func(_ ledger.ValidatorID, m *wire.Blocks) wire.Message {
			if len(m.Blocks) == 0 {
				return m
			}
			// The first two that are asked for what is not proved have only one more block. All before them may lag too.
			if first := m.Blocks[0].Header.Height; first > uint64(r.shown) && beyond < 2 {
				m.Blocks, m.Height, beyond = m.Blocks[:1], first, beyond+1
			} else if allLag && beyond < 2 {
				m.Height = uint64(r.shown)
			}
			return m
		}
		far := false
		r.catchUp(2, func() {
			const queued = 9 // the most such blocks that can wait for the replay
			now, behind := r.Status().FarBehind, len(r.sealedSoFar())-int(r.state.Height())
			if far && !now && behind > queued {
				t.Fatalf("it asks for batches again, %d blocks behind (all lag: %t)", behind, allLag)
			}
			far = now
		})
	}
}

func TestAValidatorThatLagsLeavesTheSourcesThatSendItCopies(t *testing.T) {
	s := bystander(t)
	s.lacking()
	s.until("it asks", func() bool { return len(s.subscribedAt(1)) > 1 })
	extras, batch := s.subscribedAt(1), s.batch(1)
	batch.Round = s.env.Horizon() + 1
	_, proposal := s.proposal(batch, 0)
	for _, id := range extras {
		s.hear(id, proposal)
	}
	if s.run(0); !slices.Equal(s.subscribedAt(1), extras[:1]) {
		t.Errorf("of %v, it stays subscribed at %v", extras, s.subscribedAt(1))
	}
}
