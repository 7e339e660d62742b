package catchup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// All but two of 960 validators prune, and one of the two loses its disk. The other is honest and prompt. Nine liars
// also keep the old blocks, and send true ones, one at a time.
func TestAWipedArchiveGetsItsHistoryBackDespiteCrawlers(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Committees: 32, Size: 30, Operators: 60, Regions: 4, EpochRounds: 200, Edit: everyEpoch}).Sealer()
	for sealer.Begin(); sealer.State.Head().Header.Checkpoint.Height < 400; {
		sealer.Seal()
	}
	p := pastOf(t, sealer)
	const archive = 501
	for name, next := range map[string]func(time.Duration) time.Duration{
		"ever more slowly": func(last time.Duration) time.Duration { return min(last*5/4, time.Hour) },
		"just in time":     func(last time.Duration) time.Duration { return min(last*5/4, 9*time.Second) },
		"steadily":         func(time.Duration) time.Duration { return 2 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := p.world(t, 0, catchup.Config{})
			w.restore(w.top(), time.Minute)
			delay := 100 * time.Millisecond
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				blocks, old := answer.(*wire.Blocks)
				switch {
				case !old || peer == archive:
					return answer, prompt
				case peer%100 == 0:
					blocks.Blocks, delay = blocks.Blocks[:1], next(delay)
					return blocks, delay
				}
				return refuse(peer, request, answer)
			}
			// It asks one more peer in each seal timeout, and so has asked all within four minutes.
			t.Log(w.until("completion", 5*time.Minute, func() bool { return w.replica.Status().Complete }))
		})
	}
}

// The guide to a lost disk gives 16 MiB a second on a machine that has nothing to spare.
func TestOldBlocksComeAtTheGuidesRate(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Processors: 4, EpochRounds: 40, Edit: everyEpoch}).Sealer()
	traffic := sealer.Traffic(1)
	for sealer.State.Height() < 78 {
		sealer.Seal(traffic.Transfers(8, 1500)...)
	}
	for sealer.State.Head().Header.Checkpoint.Height < 80 {
		sealer.Seal()
	}
	w := pastOf(t, sealer).world(t, 0, catchup.Config{Spare: crowded})
	w.restore(w.top(), time.Minute)
	w.core().status.KnownHeight = 1000 // so that it waits
	w.pass(5 * time.Second)
	w.core().status.KnownHeight = 0

	var began time.Time
	var bytes int
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if began.IsZero() {
			began = w.now
		}
		return honest(peer, request, answer)
	}
	for _, hole := range w.disk.Holes() {
		for _, c := range w.committed[hole.First : hole.Last+1] {
			bytes += catchup.BlockSize(c.Block)
		}
	}
	w.until("the whole log", time.Minute, func() bool { return len(w.disk.Holes()) == 0 })
	rate := float64(bytes) / w.now.Sub(began).Seconds() / (1 << 20)
	if summary := fmt.Sprintf("%d MiB came at %.1f MiB a second", bytes>>20, rate); rate < 15 || rate > 21 {
		t.Error(summary)
	} else {
		t.Log(summary)
	}
}

// The check of the promises gives an archive a minute for as many as 9,000 small blocks. This is a tenth of that.
func TestSmallOldBlocksComeInTime(t *testing.T) {
	sealer := testnet.New(testnet.Shape{EpochRounds: 100, Edit: everyEpoch}).Sealer()
	for sealer.State.Head() == nil || sealer.State.Head().Header.Checkpoint.Height < 900 {
		sealer.Seal()
	}
	w := pastOf(t, sealer).world(t, 0, catchup.Config{})
	w.restore(w.top(), time.Minute)
	took := w.until("the whole log", time.Minute, func() bool { return len(w.disk.Holes()) == 0 })
	if t.Logf("900 blocks took %v", took); took > 6*time.Second {
		t.Error("that is over six seconds")
	}
}

// The machine is so slow that the validator needs four fifths of it for new blocks, and could check 25 old ones in a second if it did
// nothing else. It hears of no block before it gets to that one, since the proof waits among its unread messages.
func TestOldBlocksYieldToNewOnesOnAStarvedMachine(t *testing.T) {
	const old, oldCost, interval, newCost = 300, 40 * time.Millisecond, 400 * time.Millisecond, 320 * time.Millisecond
	sealer := testnet.New(testnet.Shape{Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch}).Sealer()
	for sealer.Begin(); sealer.State.Height() < old+800; {
		sealer.Seal()
	}
	p := pastOf(t, sealer)
	for name, clockError := range map[string]time.Duration{"with a true clock": 0, "with a clock that is a minute fast": time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			before := *p
			before.committed = p.committed[:old+1]
			w := before.world(t, 0, catchup.Config{})
			w.restore(old, time.Minute)
			w.checking = oldCost
			core, sealedAt, worst := w.core(), w.now, time.Duration(0)
			took := w.until("completion", 5*time.Minute, func() bool {
				// As in a node, a step commits one block at most, and the answers that have come are read between steps.
				if !w.now.Before(sealedAt) {
					c := p.committed[core.state.Height()+1]
					_, err := core.state.Replay(c.Block)
					must(t, err)
					w.now = w.now.Add(newCost)
					worst = max(worst, w.now.Sub(sealedAt))
					dated := *c.Block
					dated.Header.Time = sealedAt.Add(-clockError).UnixNano()
					core.out.Save = []wal.Record{&wal.Sealed{Block: c.Block}}
					c.Block, sealedAt = &dated, sealedAt.Add(interval)
					core.out.Committed = []chain.Committed{c}
					w.deadline = w.now
				} else if sealedAt.Before(w.deadline) {
					w.deadline = sealedAt
				}
				return w.replica.Status().Complete
			})
			if t.Logf("the old blocks took %v, and a new one waited %v at most", took, worst); worst > core.config.Timing.Skew {
				t.Error("that is too long to vote on the next")
			}
		})
	}
}

// lacking is the conduct of peers that have all lost the same blocks.
func lacking(lost ...catchup.Span) conduct {
	return func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		m, ok := answer.(*wire.Blocks)
		if !ok {
			return answer, prompt
		}
		i := slices.IndexFunc(m.Blocks, func(b *proof.Block) bool {
			return slices.ContainsFunc(lost, func(s catchup.Span) bool { return s.First <= b.Header.Height && b.Header.Height <= s.Last })
		})
		if i == 0 {
			return refuse(peer, request, answer)
		} else if i > 0 {
			m.Blocks = m.Blocks[:i]
		}
		return m, prompt
	}
}

// settlesOn waits until the disk has these holes, and checks that it keeps them, and that all else is the true log.
func (w *world) settlesOn(holes ...catchup.Span) {
	w.t.Helper()
	for end := w.now.Add(20 * time.Minute); !slices.Equal(w.disk.Holes(), holes) && w.now.Before(end); {
		w.step()
	}
	if w.pass(2 * time.Minute); !slices.Equal(w.disk.Holes(), holes) || w.replica.Status().Complete {
		w.t.Fatalf("it has the holes %v, not %v: %+v", w.disk.Holes(), holes, w.replica.Status())
	}
	for height := range w.disk.Height() {
		if b, err := w.disk.Block(height + 1); err == nil && b.Header != w.head(height+1).Header {
			w.t.Fatalf("its block %d is false", height+1)
		}
	}
}

// Under protocol 5 nobody is asked for hashes. At first, peers give a log of retired keys below them.
func TestAncestryLeadsPastALostBlock(t *testing.T) {
	n := testnet.New(testnet.Shape{Protocol: ledger.Protocol5, Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch})
	sealer, thieves := n.Sealer(), n.Sealer()
	thieves.Seal(thieves.Traffic(1).Transfers(1, 1)...)
	for sealer.Begin(); sealer.State.Height() < 80; thieves.Seal() {
		sealer.Seal()
	}
	truth := pastOf(t, sealer)
	for _, lost := range []catchup.Span{{First: 3, Last: 3}, {First: 20, Last: 20}, {First: 21, Last: 21}, {First: 32, Last: 32}, {First: 16, Last: 23}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			w := truth.world(t, 0, catchup.Config{})
			w.restore(w.top(), time.Minute)
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				if m, ok := answer.(*wire.Blocks); ok {
					for i, b := range m.Blocks {
						if b.Header.Height < lost.First {
							m.Blocks[i] = thieves.Blocks[b.Header.Height-1]
						}
					}
				}
				return lacking(lost)(peer, request, answer)
			}
			w.until("a forgery", 20*time.Minute, func() bool { return w.events["false_source"] > 0 })
			w.settlesOn(catchup.Span{First: 1, Last: lost.Last})
			w.conduct = lacking(lost)
			w.settlesOn(lost)
			w.conduct = honest
			w.complete(5 * time.Minute)
		})
	}
}

// The hole outlasts an amendment, and then only the validator that has joined has its blocks.
func TestANewValidatorIsAskedForABlockThatNobodyHad(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 6, EpochRounds: 12, Edit: everyEpoch})
	sealer := n.Sealer()
	for range 8 {
		sealer.EndEpoch()
	}
	before, amendment := *pastOf(t, sealer), joining(n)
	for sealer.Seal(sealer.Writer(0).Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &amendment))); len(sealer.State.Roster().Amendments) == 0; {
		sealer.Seal()
	}
	lost := catchup.Span{First: 1, Last: 1}
	w := before.world(t, 0, catchup.Config{})
	w.restore(w.top(), time.Minute)
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if peer == 6 {
			return answer, prompt
		}
		return lacking(lost)(peer, request, answer)
	}
	w.settlesOn(lost)
	core := w.core()
	for _, b := range sealer.Blocks[core.state.Height():] {
		c, err := core.state.Replay(b)
		must(t, err)
		core.out.Save, core.out.Committed = append(core.out.Save, &wal.Sealed{Block: b}), append(core.out.Committed, c)
	}
	w.until("completion", 5*time.Minute, func() bool { return w.replica.Status().Complete })
}

// The validator is cut off while it fetches old blocks, and three of the four then get new keys. A liar has the old ones.
// It withholds the next block, and forges those below.
func TestAValidatorThatIsCutOffTakesNoForgeryBelowAGap(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch})
	sealer, thieves := n.Sealer(), n.Sealer()
	thieves.Start = thieves.Start.Add(time.Millisecond) // so that not even their first block is true
	thieves.Seal(thieves.Traffic(1).Transfers(1, 1)...)
	for sealer.Begin(); sealer.State.Height() < 80; thieves.Seal() {
		sealer.Seal()
	}
	w := pastOf(t, sealer).world(t, 0, catchup.Config{})
	w.restore(w.top(), time.Minute)
	hole, retired := w.disk.Holes()[0], w.now.Add(time.Minute)
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		m, ok := answer.(*wire.Blocks)
		if !ok {
			return answer, prompt
		} else if peer != liar || w.now.Before(retired) {
			return nil, 0
		}
		for i, b := range m.Blocks {
			if b.Header.Height < hole.Last {
				m.Blocks[i] = thieves.Blocks[b.Header.Height-1]
			}
		}
		return lacking(catchup.Span{First: hole.Last, Last: hole.Last})(peer, request, m)
	}
	w.pass(30 * time.Minute)
	w.settlesOn(hole)
	w.conduct = honest
	w.complete(5 * time.Minute)
}

// The tolls of old blocks are in proportion to these.
func BenchmarkEightOldSeals(b *testing.B) {
	sealer := testnet.New(testnet.Shape{BLS: true}).Sealer()
	traffic := sealer.Traffic(1)
	var claims []keys.Claim
	for range 512 { // more than the scheme remembers the hashes of
		some, err := sealer.Seal(traffic.Mixed(1, 1)...).Claims(sealer.Network.Roster)
		must(b, err)
		claims = append(claims, some...)
	}
	for _, blocks := range []int{1, 8} {
		b.Run(fmt.Sprint(blocks, " at a time"), func(b *testing.B) {
			for i := 0; b.Loop(); i += 16 {
				for batch := range slices.Chunk(claims[i%(len(claims)-16):][:16], 2*blocks) {
					keys.BLS.Verify(batch...)
				}
			}
		})
	}
}

func TestBlocksBelowAndAboveTheSafelyCodedOnesAreFetched(t *testing.T) {
	sealer := testnet.New(testnet.Shape{EpochRounds: 20, Edit: everyEpoch}).Sealer()
	for sealer.State.Head() == nil || sealer.State.Head().Header.Checkpoint.Height < 50 {
		sealer.Seal()
	}
	coded := catchup.Coded{Origin: 10, Prior: sealer.Blocks[9].Header.Previous, Safe: 20, Next: 31}
	w := pastOf(t, sealer).world(t, 0, catchup.Config{Coded: func() catchup.Coded { return coded }})
	w.restore(w.top(), time.Minute)
	w.until("all other blocks", time.Minute, func() bool { return slices.Equal(w.disk.Holes(), []catchup.Span{{First: 10, Last: 20}}) })
}
