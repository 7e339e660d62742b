package catchup

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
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
	fetcher *fetch.Fetcher // nil until needed
	asked   map[hashtree.Node]bool
	forget  time.Time // when all may be asked for again
	look    time.Time // when the disk is next asked what it lacks
}

func (h *hashFill) plan(r *Replica, now time.Time) {
	if r.books.Roster.Protocol < ledger.Protocol6 || !h.fetcher.Idle() {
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
		h.fetcher = r.newFetcher(fetch.Config{Window: hashWindow, Tries: backfillTries})
	}
	h.forget = now.Add(hashSweeps * r.config.Timing.Heartbeat)
	for _, s := range fresh[:min(len(fresh), hashBatch)] {
		h.asked[s.Node] = true
		h.fetcher.Add(h.task(r, s))
	}
}

func (h *hashFill) task(r *Replica, s hashtree.Subtree) *fetch.Task {
	// The top takes the odd levels, so that the many requests at the bottom are full.
	below := s.Below((s.Level()-1)%hashLevels + 1)
	return &fetch.Task{
		Request: func(number uint64) wire.Message { return &wire.GetHashes{Request: number, Nodes: below} },
		Accept: func(_ ledger.ValidatorID, m wire.Message) (v fetch.Verdict, err error) {
			answer, ok := m.(*wire.Hashes)
			if !ok {
				return v, errWrongKind
			}
			nodes := answer.Of(below)
			if _, _, ok := s.Split(nodes.Children); !ok {
				return v, fetch.ErrUseless // an honest peer's copy may be damaged
			}
			r.effects.Keep.Hashes = append(r.effects.Keep.Hashes, nodes)
			h.fetcher.Charge(hashToll)
			h.look = h.fetcher.LastSent().Add(r.config.Timing.Fetch)
			return fetch.Verdict{Done: true}, nil
		},
	}
}
