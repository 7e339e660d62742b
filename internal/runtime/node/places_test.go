package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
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
	f = startEdited(t, Options{Answer: holdUp}, 0, nil, testnet.Shape{Edit: func(g *ledger.Genesis) {
		for i := range auditors {
			auditors[i] = keys.Generate()
			g.Auditors = append(g.Auditors, ledger.Party{Name: fmt.Sprint("deaf", i), Key: auditors[i].Public()})
		}
	}})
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

// One answer has a place, and another waits for it. Only the mesh's reports of the first differ.
func TestWhenAnAnswerGivesWay(t *testing.T) {
	const encoding, reading = 3 * answerPatience, 5 * answerPatience
	newPlacesOfKey := func() *places { return newPlaces(maxAnswersOfKey) }
	for name, c := range map[string]struct {
		line  func() *places
		reads bool
		after time.Duration // it was encoded
	}{
		"a slow reader keeps its own key's place until it stops": {newPlacesOfKey, true, reading + answerPatience},
		"a deaf one does not":                        {newPlacesOfKey, false, answerPatience},
		"a slow reader does not keep a shared place": {func() *places { return newPlaces(1) }, true, answerPatience},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				line := c.line()
				for range cap(line.taken) {
					must(t, line.take(t.Context()))
				}
				began, lasted := time.Now(), make(chan time.Duration, 1)
				d := &departure{abandon: func() { lasted <- time.Since(began) - encoding }}
				line.depart(d)
				go func() { _ = line.take(t.Context()) }()
				time.Sleep(encoding)
				for d.move(); c.reads && time.Since(began) < encoding+reading; d.move() {
					time.Sleep(answerPatience / 2)
				}
				if got := await(t, lasted); got < c.after || got > c.after+answerPatience/2 {
					t.Errorf("it gave way %v after it was encoded, and should after %v", got, c.after)
				}
			})
		})
	}
}

// A key has more connections than places, and the node takes longer than its patience to get each answer ready.
func TestANodeThatIsSlowCutsNoReaderOff(t *testing.T) {
	t.Parallel()
	f := start(t, Options{Answer: func(_ wire.Peer, m wire.Message) wire.Message {
		time.Sleep(answerPatience * 3 / 2)
		return m
	}})
	f.current.Store(true)
	f.pay(2, 1)
	var readers []*peer
	for range maxAnswersOfKey + 1 {
		readers = append(readers, f.connect(f.Auditor))
	}
	for _, p := range readers {
		p.Send(&wire.GetBlocks{From: 1, Count: 1}, 0)
	}
	for _, p := range readers {
		next[*wire.Blocks](p)
	}
	if !f.shows(fmt.Sprint(`tidewater_connections{role="auditor"} `, len(readers))) {
		t.Error("a reader has lost its connection")
	}
}

// Twice as many keys as there are places read steadily, but each needs longer than the patience. One that is cut off asks again.
func TestSlowReadersOfManyKeysAllGetTheirAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := newPlaces(maxHeavyAnswers)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		read := func() (whole bool) {
			leaving, abandon := context.WithCancel(ctx)
			defer abandon()
			d := &departure{abandon: abandon}
			defer line.release(d)
			line.depart(d)
			for end := time.Now().Add(2 * answerPatience); leaving.Err() == nil && time.Now().Before(end); time.Sleep(answerPatience / 20) {
				d.move()
			}
			return leaving.Err() == nil
		}
		var readers sync.WaitGroup
		var served atomic.Int32
		for range 2 * maxHeavyAnswers {
			readers.Go(func() {
				for ctx.Err() == nil && line.take(ctx) == nil {
					if read() {
						served.Add(1)
						return
					}
				}
			})
		}
		if readers.Wait(); served.Load() != 2*maxHeavyAnswers {
			t.Errorf("%d of %d got an answer in five minutes", served.Load(), 2*maxHeavyAnswers)
		}
	})
}

func TestSlowConnectionsOfAKeyKeepAQuickOneWaitingOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := new(quotas).of(wire.Peer{}).answers
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		const slow = 8
		for range slow {
			readers.Go(func() {
				if line.take(ctx) != nil {
					return
				}
				leaving, abandon := context.WithTimeout(ctx, answerTimeout)
				defer abandon()
				d := &departure{abandon: abandon}
				defer line.release(d)
				for line.depart(d); leaving.Err() == nil; time.Sleep(answerPatience / 20) {
					d.move()
				}
			})
		}
		synctest.Wait()
		began := time.Now()
		must(t, line.take(ctx))
		if waited := time.Since(began); waited > slow*answerPatience*3/2 {
			t.Errorf("it waited for %v", waited)
		}
	})
}

func TestAReplayWaitsForNoClient(t *testing.T) {
	t.Parallel()
	f, stuck := deafAuditors(t, false)
	eventually(t, "they hold every place", func() bool { return stuck.Load() == maxAnswers })
	ask[*wire.Blocks](f.connect(f.Identities[1]), &wire.GetBlocks{From: 1, Count: 1})
}
