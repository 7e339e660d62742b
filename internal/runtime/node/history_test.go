package node

import (
	"sync/atomic"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/spare"
)

func TestNoVoterAndNoClientWaitsForTheBudget(t *testing.T) {
	var s historyServer
	s.start(&node{budget: spare.Unmeasured(), feed: &feed{head: &head{height: 1000}}})
	peer := wire.ToValidator(1)
	for name, c := range map[string]struct{ got, want *spare.Job }{
		"a client":            {s.jobOf(wire.Peer{Role: wire.Processor}, &wire.GetChunk{}), nil},
		"a voter's lost seal": {s.jobOf(peer, &wire.GetBlocks{From: 999}), nil},
		"a replay":            {s.jobOf(peer, &wire.GetBlocks{From: 900}), s.replaying},
		"a restoration":       {s.jobOf(peer, &wire.GetPackedChunk{}), s.replaying},
		"a repair":            {s.jobOf(peer, &wire.GetShard{}), s.repairing},
	} {
		if c.got != c.want {
			t.Errorf("%s is served by the wrong job", name)
		}
	}
}

// Validators want every place for work of the budget. Their answers are held up in those places, as by a budget that is spent.
func TestWorkOfTheBudgetKeepsNothingMoreUrgentWaiting(t *testing.T) {
	const held, backfill = 7, 1<<63 | 7 // requests
	replay := &wire.GetBlocks{Request: held, From: 1, Count: 1}
	for name, request := range map[string]wire.Message{
		"profiles": &wire.GetPage{Request: held, Count: 1}, "old blocks": &wire.GetBlocks{Request: backfill, From: 1, Count: 1}, "replays": replay,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stuck atomic.Int32
			holdUp := func(_ wire.Peer, m wire.Message) wire.Message {
				if blocks, ok := m.(*wire.Blocks); !ok || blocks.Request != 0 {
					stuck.Add(1)
					<-t.Context().Done()
				}
				return m
			}
			f := startEdited(t, Options{Answer: holdUp}, 0, nil, testnet.Shape{Committees: 5})
			f.current.Store(true)
			f.pay(2*recentBlocks, 1)
			var voter *peer
			for _, key := range f.Identities[2 : 2+maxAnswers] {
				voter = f.connect(key)
				voter.Send(request, 0)
			}
			eventually(t, "they hold their places", func() bool { return stuck.Load() == maxAnswers })
			ask[*wire.Blocks](f.connect(f.Auditor), &wire.GetBlocks{From: 1, Count: 1})
			ask[*wire.Blocks](voter, &wire.GetBlocks{From: f.sealer.State.Height(), Count: 1})
			if request != replay {
				ask[*wire.Blocks](f.connect(f.Identities[1]), &wire.GetBlocks{From: 1, Count: 1})
			}
		})
	}
}

// A request for an old block may wait for other validators' shards, and so for this asker's own answers.
func TestAShardDoesNotWaitBehindItsAskersRequestForABlock(t *testing.T) {
	const backfill = 1<<63 | 7
	var stuck atomic.Bool
	f := startEdited(t, Options{Answer: func(_ wire.Peer, m wire.Message) wire.Message {
		if blocks, ok := m.(*wire.Blocks); ok && blocks.Request == backfill {
			stuck.Store(true)
			<-t.Context().Done()
		}
		return m
	}}, 0, nil, testnet.Shape{})
	f.current.Store(true)
	f.pay(2*recentBlocks, 1)
	asker := f.connect(f.Identities[1])
	asker.Send(&wire.GetBlocks{Request: backfill, From: 1, Count: 1}, 0)
	eventually(t, "the block is held up", stuck.Load)
	ask[*wire.Shard](asker, &wire.GetShard{Index: wire.Descriptor})
}
