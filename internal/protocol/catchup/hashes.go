package catchup

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// One request brings hashLevels levels of a subtree, and hashBatch are planned at a time.
	hashLevels, hashBatch, hashWindow = 8, 64, 4
	// hashToll is what an answer counts for, since each of its nodes is written by itself.
	hashToll = 64 << 10
	// hashSweeps is how many heartbeats pass before a subtree is asked for again. Those of blocks that all had dropped before they kept
	// hashes never come.
	hashSweeps = 30
)

// hashFill fetches the parts of the tree of header hashes that the disk lacks, from the top down.
type hashFill struct {
	fetcher *fetcher // nil until needed
	asked   map[hashtree.Node]bool
	forget  time.Time // when all may be asked for again
	look    time.Time // when the disk is next asked what it lacks
}

func (h *hashFill) plan(r *Replica, now time.Time) {
	if r.books.Roster.Protocol < ledger.Protocol6 || !idle(h.fetcher) {
		return
	} else if now.Before(h.look) {
		if h.fetcher != nil { // otherwise the next sweep is soon enough
			r.wake(h.look)
		}
		return
	}
	lacked, asked := r.disk.LackedHashes(), map[hashtree.Node]bool{}
	fresh := slices.DeleteFunc(slices.Clone(lacked), func(s hashtree.Subtree) bool {
		asked[s.Node] = h.asked[s.Node]
		return asked[s.Node]
	})
	if h.asked = asked; len(fresh) == 0 {
		if h.look = now.Add(r.config.Timing.Heartbeat); now.After(h.forget) {
			h.fetcher, h.asked = nil, nil
		}
		return
	}
	if h.fetcher == nil {
		h.fetcher = newFetcher(r, hashWindow, backfillTries)
	}
	h.forget = now.Add(hashSweeps * r.config.Timing.Heartbeat)
	for _, s := range fresh[:min(len(fresh), hashBatch)] {
		h.asked[s.Node] = true
		h.fetcher.add(h.task(r, s))
	}
}

func (h *hashFill) task(r *Replica, s hashtree.Subtree) *task {
	// The top takes the odd levels, so that the many requests at the bottom are full.
	below := s.Below((s.Level()-1)%hashLevels + 1)
	return &task{
		request: func(number uint64) wire.Message { return &wire.GetHashes{Request: number, Nodes: below} },
		accept: func(m wire.Message) (bool, error) {
			answer, ok := m.(*wire.Hashes)
			if !ok {
				return false, errWrongKind
			}
			nodes := answer.Of(below)
			if _, _, ok := s.Split(nodes.Children); !ok {
				return false, errUseless // an honest peer's copy may be damaged
			}
			r.effects.Keep.Hashes = append(r.effects.Keep.Hashes, nodes)
			h.fetcher.cost, h.look = h.fetcher.cost+hashToll, h.fetcher.lastSent.Add(r.config.Timing.Fetch)
			return true, nil
		},
	}
}
