package client

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// An update is kept for so long by the log's clock, and all but the last that was added fit in so much memory.
const blockAge, blockBytes = time.Minute, 128 << 20

// Many clients never ask for a receipt. So unless a block has been looked for within blockAge, those that are older than unaskedAge
// are kept only in unaskedBytes.
const unaskedAge, unaskedBytes = time.Second, 16 << 20

// pendingBytes is the memory for each entry that may be pending, where that comes to more. After a stall all of those are answered
// at once, and their receipts must still be at hand when the caller comes for them. A plain transfer takes about half of it.
const pendingBytes = 256

// collectingTime is how long callers are given to come for their receipts, before a block may give way to what is pending.
const collectingTime = time.Second

// blocks is the processor's updates that the client has lately verified, each with its own votes. Their receipts need no validator.
type blocks struct {
	mu         sync.RWMutex
	byPosition []*block
	byAge      []*block
	bytes      int
	maxPending int
	now        int64        // the latest header's time
	asked      atomic.Int64 // what that was when a block was last looked for
	roster     *ledger.Roster
	moments    moments
}

type block struct {
	*proof.Cutter
	last  uint64 // position
	added int64
	came  time.Time    // by the machine's clock
	rests proof.Sealed // on which its receipts rest
}

// stale reports whether a validator would now give the block's receipts under a later seal. Callers get a moment to collect theirs.
func (b *block) stale(now int64, roster *ledger.Roster) bool {
	h := &b.rests.Header
	return h.Roster != roster.Hash && h.Version >= ledger.Protocol4 && now-b.added > int64(2*time.Second) && !b.rests.StandsUnder(roster)
}

func (bs *blocks) search(position uint64) (index int, isLast bool) {
	return slices.BinarySearchFunc(bs.byPosition, position, func(b *block, position uint64) int { return cmp.Compare(b.last, position) })
}

// add returns the update's cutter, or nil if it has no entries. Later may be nil.
func (bs *blocks) add(u *proof.Update, later *proof.Later, roster *ledger.Roster) (cutter *proof.Cutter) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.moments.note(&u.Header)
	bs.now, bs.roster = max(bs.now, u.Header.Time), roster
	if len(u.Slots)+len(u.Salts) > 0 {
		i, kept := bs.search(u.Header.Position)
		if kept && bs.byPosition[i].stale(bs.now, roster) {
			bs.drop(bs.byPosition[i])
			kept = false
		}
		if !kept {
			b := &block{proof.NewCutterUnder(later, u, roster.Amendments), u.Header.Position, bs.now, time.Now(), u.Sealed}
			if later != nil {
				b.rests = later.Sealed
			}
			bs.byPosition, bs.byAge, bs.bytes = slices.Insert(bs.byPosition, i, b), append(bs.byAge, b), bs.bytes+b.Size()
		}
		cutter = bs.byPosition[i].Cutter
	}
	for len(bs.byAge) > 0 && !bs.keepsOldest() {
		bs.drop(bs.byAge[0])
	}
	return cutter
}

func (bs *blocks) room() int {
	return max(blockBytes, min(bs.maxPending, math.MaxInt/pendingBytes)*pendingBytes)
}

// giveWay shares the room with pending entries, which take some memory, and of which the oldest has waited for some time. None of them is
// in a block that came before that.
func (bs *blocks) giveWay(memory int64, waited time.Duration) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for int64(bs.bytes) > max(int64(bs.room())-memory, unaskedBytes) && time.Since(bs.byAge[0].came) > waited+collectingTime {
		bs.drop(bs.byAge[0])
	}
}

func (bs *blocks) keepsOldest() bool {
	age, room := time.Duration(bs.now-bs.byAge[0].added), bs.room()
	if age > unaskedAge && time.Duration(bs.now-bs.asked.Load()) > blockAge {
		room = unaskedBytes
	}
	return age <= blockAge && (bs.bytes <= room || len(bs.byAge) == 1)
}

func (bs *blocks) drop(b *block) {
	i, _ := bs.search(b.last)
	j := slices.Index(bs.byAge, b)
	bs.byPosition, bs.byAge, bs.bytes = slices.Delete(bs.byPosition, i, i+1), slices.Delete(bs.byAge, j, j+1), bs.bytes-b.Size()
}

// find returns the only block that may have a position, or nil.
func (bs *blocks) find(position uint64) *proof.Cutter {
	bs.mu.RLock()
	defer bs.mu.RUnlock()
	bs.asked.Store(bs.now)
	if i, _ := bs.search(position); i < len(bs.byPosition) && !bs.byPosition[i].stale(bs.now, bs.roster) {
		return bs.byPosition[i].Cutter
	}
	return nil
}
