package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// deafAuditors starts a node with ten auditors that want twenty places, and take no answer at all. Their answers are held up
// just before the socket, where no eviction frees them. If they are known, each has been slow to take an answer before.
func deafAuditors(t *testing.T, known bool) (f *fixture, stuck *atomic.Int32) {
	const slow, prompt, never = 1, 2, 3 // requests
	stuck = new(atomic.Int32)
	holdUp := func(_ wire.Peer, m wire.Message) wire.Message {
		if blocks, ok := m.(*wire.Blocks); ok && blocks.Request == slow {
			time.Sleep(answerPatience * 3 / 4)
		} else if ok && blocks.Request == never {
			stuck.Add(1)
			<-t.Context().Done()
		}
		return m
	}
	auditors := make([]*keys.Private, 10)
	f = startEdited(t, Options{Answer: holdUp}, 0, nil, func(g *ledger.Genesis) {
		for i := range auditors {
			auditors[i] = keys.Generate()
			g.Auditors = append(g.Auditors, ledger.Party{Name: fmt.Sprint("deaf", i), Key: auditors[i].Public()})
		}
	})
	f.current.Store(true)
	f.pay(2, 1)
	var deaf []*peer
	for _, key := range slices.Concat(auditors, auditors) {
		deaf = append(deaf, f.connect(key))
	}
	requests := len(deaf)
	if known {
		for _, p := range deaf[:len(auditors)] {
			p.Send(&wire.GetBlocks{Request: slow, From: 1, Count: 1}, 0)
		}
		for _, p := range deaf[:len(auditors)] {
			next[*wire.Blocks](p)
			ask[*wire.Blocks](p, &wire.GetBlocks{Request: prompt, From: 1, Count: 1}) // a heavy key is still served
			requests += 2
		}
	}
	for _, p := range deaf {
		p.Send(&wire.GetBlocks{Request: never, From: 1, Count: 1}, 0)
	}
	eventually(t, "all have asked", func() bool { return f.shows(fmt.Sprint(`{direction="in",kind="GetBlocks"} `, requests)) })
	return f, stuck
}

func TestKeysThatDoNotReadLeaveOthersAPlace(t *testing.T) {
	t.Parallel()
	f, stuck := deafAuditors(t, true)
	eventually(t, "they hold all that the heavy may", func() bool { return stuck.Load() >= maxHeavyAnswers })
	ask[*wire.Blocks](f.connect(f.Auditor), &wire.GetBlocks{From: 1, Count: 1})
	if held := stuck.Load(); held >= maxAnswers {
		t.Errorf("they hold all %d places", held)
	}
}

func TestAReceiptWaitsForNoOtherKey(t *testing.T) {
	t.Parallel()
	f, stuck := deafAuditors(t, false)
	eventually(t, "they hold every place", func() bool { return stuck.Load() == maxAnswers })
	ask[*wire.Receipt](f.connect(f.Processors[0]), &wire.GetReceipt{Position: 1})
}
