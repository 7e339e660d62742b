package validator

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// syncer fetches sealed blocks that this validator has missed. It believes no claim of a height: a claim
// only decides whom to ask, and a block counts when its seal verifies.
type syncer struct {
	known uint64 // the highest height proved to be sealed

	hint   ledger.ValidatorID // who seemed to be ahead
	hintAt time.Time          // since when, or zero
	eager  bool               // the last answer said that there is more

	request  uint64
	asked    []ledger.ValidatorID // the last few; only their answers are read
	next     time.Time            // before which no further request is sent
	failures int
	refused  int // answers in a row that the blocks are gone

	rested time.Time // before which no further block is replayed
	queue  []fetched // consecutive, not yet verified
}

type fetched struct {
	*proof.Block
	from ledger.ValidatorID
}

func (v *Validator) suspectLag(ahead ledger.ValidatorID) {
	if s := &v.sync; s.hintAt.IsZero() {
		s.hint, s.hintAt = ahead, v.now
	}
}

// stepSync replays one fetched block, and asks for more when there is reason to think that there are any.
func (v *Validator) stepSync() {
	s := &v.sync
	s.queue = slices.DeleteFunc(s.queue, func(f fetched) bool { return f.Header.Height <= v.state.Height() })
	if len(s.queue) > 0 && len(v.out.Committed) == 0 && v.reached(s.rested) {
		v.replay(s.queue[0])
		v.wake(v.now)
	}
	if v.out.Fatal != nil || len(s.queue) > 2 || !v.lagging() || !v.reached(s.next) {
		return
	}
	peer := s.hint
	if s.hintAt.IsZero() || s.failures > 0 || s.eager {
		// A different peer each time, so that one that crawls slows only its own share.
		if peer = v.choose(v.grid.near, s.asked...); s.failures%4 == 3 {
			peer = v.anyPeer()
		}
	}
	from := v.state.Height() + 1
	if len(s.queue) > 0 {
		from = s.queue[len(s.queue)-1].Header.Height + 1
	}
	s.request++
	s.asked = append(s.asked[max(0, len(s.asked)-3):], peer)
	s.next, s.hintAt = v.after(v.Timing.retry()<<min(1+s.failures, 3)), time.Time{}
	s.failures++ // until it answers
	v.send(peer, &wire.GetBlocks{Request: s.request, From: from, Count: wire.MaxBlocks})
}

func (v *Validator) lagging() bool {
	s := &v.sync
	if s.eager {
		return true
	}
	// Messages of the next height often overtake a seal by a moment.
	if !s.hintAt.IsZero() && v.reached(latest(s.hintAt, v.seal.since).Add(v.Timing.retry())) {
		return true
	}
	since, due := v.sealDue()
	return (due || s.known > v.state.Height()) && v.reached(since.Add(v.Timing.Committee))
}

func (v *Validator) anyPeer() ledger.ValidatorID {
	fleet := v.state.Roster().Fleet
	return fleet[v.random.IntN(len(fleet))]
}

func (v *Validator) replay(f fetched) {
	err := f.Verify(v.Scheme, v.state.Roster())
	if err == nil {
		err = f.Check()
	}
	if err != nil {
		v.sync.queue = nil
		v.shun(f.from, err)
		return
	}
	done, err := v.state.Replay(f.Block)
	if err != nil {
		v.out.Fatal = fmt.Errorf("sealed block %d contradicts this validator's state: %w", f.Header.Height, err)
		return
	}
	v.event("block_fetched", "height %d from validator %d", f.Header.Height, f.from)
	v.sync.queue = v.sync.queue[1:]
	if v.sync.eager {
		v.sync.rested = v.now.Add(v.replayPause(f.Block))
	}
	v.commit(done)
}

// replayPause keeps a long replay from taking a whole core away from whoever shares the machine, and from
// draining its sources. It still allows three times the pace at which the blocks were made.
func (v *Validator) replayPause(block *proof.Block) time.Duration {
	const bytesPerSecond = 16 << 20
	size := 0
	for i := range block.Slots {
		if batch := block.Slots[i].Batch; batch != nil {
			size += batch.Size()
		}
	}
	rounds := time.Duration(len(block.Slots) / len(v.grid.rows))
	return min(rounds*v.params.Round/3, time.Duration(size)*time.Second/bytesPerSecond)
}

func (v *Validator) answers(from ledger.ValidatorID, request uint64) bool {
	return request <= v.sync.request && slices.Contains(v.sync.asked, from)
}

func (v *Validator) onBlocks(from ledger.ValidatorID, m *wire.Blocks) {
	s := &v.sync
	if !v.answers(from, m.Request) || len(s.queue) > 2 {
		return
	}
	next, useful := v.state.Height()+1, false
	if len(s.queue) > 0 {
		next = max(next, s.queue[len(s.queue)-1].Header.Height+1)
	}
	for _, block := range m.Blocks {
		if block.Header.Height == next {
			s.queue, next, useful = append(s.queue, fetched{block, from}), next+1, true
		}
	}
	if m.Request != s.request {
		return
	}
	s.eager = useful && m.Height >= next || s.known >= next
	if useful {
		s.next, s.failures, s.refused = v.now, 0, 0
	} else if s.eager {
		s.next = v.now.Add(v.Timing.Fetch)
	}
	if m.Height > max(s.known, v.state.Height())+v.farBehind() {
		v.send(from, &wire.Hello{}) // its Status will have the proof
	}
}

func (v *Validator) onRefusal(from ledger.ValidatorID, m *wire.Refusal) {
	s := &v.sync
	if !v.answers(from, m.Request) || m.Request != s.request {
		return
	}
	s.next = v.now.Add(v.Timing.Fetch << min(s.failures, 4))
	if m.Reason == wire.Gone {
		s.refused++
		v.send(from, &wire.Hello{})
	}
}

// farBehind is the number of blocks beyond which restoring a checkpoint is cheaper than replaying them,
// taking a block to be a megabyte that costs four times as much to execute as to copy.
func (v *Validator) farBehind() uint64 {
	var accounts uint64
	for _, book := range v.state.Books().Books {
		accounts += uint64(book.Accounts)
	}
	return 8*accounts>>22 + 2*v.params.EpochRounds
}

func (v *Validator) status(nonce ledger.Nonce) *wire.Status {
	return &wire.Status{
		Nonce: nonce, Head: v.state.Head(), Amendments: v.state.Roster().Amendments,
		Prepared: v.seal.replica.Highest(v.seal.height),
	}
}

func (v *Validator) onStatus(from ledger.ValidatorID, m *wire.Status) error {
	height := uint64(0)
	if m.Head != nil {
		height = m.Head.Header.Height
	}
	if height == v.state.Height() {
		return v.onLevelStatus(from, m)
	}
	s := &v.sync
	if height < v.state.Height() || height <= s.known && s.refused == 0 {
		return nil
	}
	roster, err := v.state.Roster().Follow(v.Scheme, m.Amendments)
	if err == nil {
		err = chain.VerifySeal(v.Scheme, roster, m.Head)
	}
	if err != nil {
		return err
	}
	s.known = max(s.known, height)
	if height == v.seal.height {
		v.suspectLag(from)
		return v.seal.replica.Certified(&m.Head.Seal)
	}
	s.eager = true
	checkpoint := m.Head.Header.Checkpoint.Height
	if checkpoint > v.state.Height()+v.farBehind() || checkpoint > v.state.Height() && s.refused >= 3 {
		v.out.Ahead = m.Head
	}
	return nil
}
