package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// ChangesValidators reports whether e is an amendment that adds, removes, moves or re-keys a validator, or that
// switches the protocol, and so stops the validators that do not know it.
func ChangesValidators(e *ledger.Entry) bool {
	if e.Kind != ledger.Amend {
		return e.Kind == ledger.Upgrade
	}
	var a ledger.Amendment
	return canon.Decode(e.Body, &a) == nil && len(a.Validators) > 0
}

// Presence is what a validator says of itself. Unlike all other answers, it is only that validator's word.
type Presence struct {
	Validator ledger.ValidatorID `json:"validator"`
	// Checkpoint is the height of the latest one in its log. Nobody has pruned a later block.
	Checkpoint uint64 `json:"checkpoint"`
	// Archived is the height up to which it holds every block, and will go on doing so. It is zero if it prunes.
	// After a start it covers only what the validator has read back from its disk.
	Archived uint64 `json:"archived"`
	// Origin is the first height of coded history. Of each block from there to Shared, it has read back its share or has the whole.
	Origin uint64 `json:"origin,omitzero"`
	Shared uint64 `json:"shared,omitzero"`
	// LatestProtocol is the last that its program knows.
	LatestProtocol ledger.Protocol `json:"latest_protocol"`
	// Committee is where it sits by the sealed schedule, or -1.
	Committee int `json:"committee"`
}

// rollPause follows each call of the roll. Its requests come out of the key's quota at every validator, as do those
// that payments wait for.
const rollPause = 500 * time.Millisecond

// roll is a call of the roll that is under way. Each validator is asked two things, under one number.
type roll struct {
	request uint64
	changed chan struct{}

	mu       sync.Mutex
	holdings map[ledger.ValidatorID]Presence // of those that have reached height
	current  map[ledger.ValidatorID]bool
	height   uint64
}

// CallRoll asks the whole fleet who is taking part: who is casting votes, and has every block
// that the client had. It is for those who are about to amend the fleet. It returns the roster that it went by, and those
// who said so before ctx ended. Calls take turns, two a second at most. One that gets no turn returns ctx's error.
func (c *Fleet) CallRoll(ctx context.Context) (*ledger.Roster, []Presence, error) {
	select {
	case c.rollTurn <- struct{}{}:
		defer time.AfterFunc(rollPause, func() { <-c.rollTurn })
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	sealed := make(chan *proof.Schedule, 1)
	if err := c.post(ctx, func(l *loop) { sealed <- l.writer.Schedule() }); err != nil {
		return nil, nil, err
	}
	schedule, err := await(ctx, c.session, sealed)
	if err != nil {
		return nil, nil, err
	}
	roster, r := c.Roster(), &roll{
		request: rand.Uint64(), changed: make(chan struct{}, 1), height: c.Progress().Height,
		holdings: map[ledger.ValidatorID]Presence{}, current: map[ledger.ValidatorID]bool{},
	}
	c.roll.Store(r)
	defer c.roll.Store(nil)
	c.askAbsent(r, roster)
	again := time.NewTicker(rollPause) // one that was a block behind has most likely caught up by then
	defer again.Stop()
	for {
		present := r.present(roster)
		if len(present) == len(roster.Fleet) || ctx.Err() != nil || c.running.Err() != nil {
			latest := c.pool.LatestProtocols()
			for i, p := range present {
				present[i].LatestProtocol, present[i].Committee = latest[p.Validator], committeeOf(schedule, p.Validator)
			}
			return roster, present, nil
		}
		select {
		case <-r.changed:
		case <-again.C:
			c.askAbsent(r, roster)
		case <-ctx.Done():
		case <-c.running.Done():
		}
	}
}

func (c *Fleet) askAbsent(r *roll, roster *ledger.Roster) {
	present := r.present(roster)
	absent := slices.DeleteFunc(slices.Clone(roster.Fleet), func(id ledger.ValidatorID) bool {
		return slices.ContainsFunc(present, func(p Presence) bool { return p.Validator == id })
	})
	c.pool.Send(&wire.GetHoldings{Request: r.request}, absent...)
	// A validator refuses a client even no updates unless its votes are leaving it.
	c.pool.Send(&wire.GetUpdates{Request: r.request, Processor: c.options.Processor}, absent...)
}

func committeeOf(schedule *proof.Schedule, id ledger.ValidatorID) int {
	if schedule == nil {
		return -1
	}
	return slices.IndexFunc(schedule.Plan.Committees, func(c proof.Committee) bool { return slices.Contains(c.Members, id) })
}

// hear reports whether m answers the roll.
func (r *roll) hear(from ledger.ValidatorID, m wire.Message) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h, ok := m.(*wire.Holdings); ok && h.Request == r.request {
		if h.Head != nil && h.Head.Header.Height >= r.height {
			r.holdings[from] = Presence{Validator: from, Checkpoint: h.Head.Header.Checkpoint.Height, Archived: h.Archived, Origin: h.Origin, Shared: h.Shared}
		}
	} else if u, ok := m.(*wire.Updates); ok && u.Request == r.request {
		r.current[from] = true
	} else {
		return false
	}
	select {
	case r.changed <- struct{}{}:
	default:
	}
	return true
}

func (r *roll) present(roster *ledger.Roster) (present []Presence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range roster.Fleet {
		if p, ok := r.holdings[id]; ok && r.current[id] {
			present = append(present, p)
		}
	}
	return present
}
