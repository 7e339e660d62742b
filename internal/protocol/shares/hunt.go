package shares

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// shardName is all that it takes to know a true shard, or descriptor.
type shardName struct {
	volume uint64
	index  int
	size   int // zero for a descriptor
	hash   canon.Hash
}

// fits hashes nothing that is too long to be true.
func (n shardName) fits(data []byte) bool {
	if isDescriptor(n.index) {
		return len(decodeStretch(n.index, data, n.hash)) > 0
	}
	return len(data) == n.size && HashShard(data) == n.hash
}

// hunt is the search for one shard. It goes through its stages in order, and takes a late answer to any of them.
type hunt struct {
	shardName
	stages []stage
	begun  int  // stages
	own    bool // it waits for this validator's disk
	mends  bool // the volume's menders are still to be added
}

// stage is sources that are each asked once, the best first.
type stage struct {
	lane    *fetch.Fetcher // nil for this validator's own disk
	sources []ledger.ValidatorID
	joins   bool // it begins together with the stage before, once some source has been silent
	task    *fetch.Task
	asked   int
}

// newHunt asks a shard's twins, those who had it before they were moved or have it as an extra, and then those who may cut it from whole blocks.
func (k *gatherer) newHunt(g *Gathering, index int) *hunt {
	h := &hunt{shardName: g.name(index), mends: g.volume != nil && g.purpose == forRepair && !g.widened()}
	if g.volume == nil {
		h.stages = []stage{{}, {lane: k.descriptors, sources: k.others(slices.Clone(k.places))}}
		return h
	}
	var holders, further []ledger.ValidatorID
	for place, id := range k.places {
		if g.deal[place] == index {
			holders = append(holders, id)
		}
	}
	for _, s := range k.former {
		if g.deal[s.place] == index && !slices.Contains(holders, s.id) && !slices.Contains(further, s.id) {
			further = append(further, s.id)
		}
	}
	if g.purpose == forHandover {
		h.stages = []stage{{lane: k.shards, sources: k.others(holders)}, {lane: k.shards, sources: k.elders(further)}}
		return h
	}
	for place, extras := range g.extras {
		if id := k.places[place]; slices.Contains(extras, index) && !slices.Contains(further, id) {
			further = append(further, id)
		}
	}
	if slices.Contains(holders, k.Self) || slices.Contains(further, k.Self) {
		h.stages = []stage{{}}
	}
	if h.stages = append(h.stages, stage{lane: k.shards, sources: k.worthAsking(g, holders)}); len(further) > 0 {
		h.stages = append(h.stages, stage{lane: k.shards, sources: k.worthAsking(g, further)})
	}
	if index < k.code.Needed {
		h.stages = append(h.stages, stage{}, stage{lane: k.shards, sources: k.worthAsking(g, k.someWhole())})
	}
	return h
}

func (k *gatherer) others(ids []ledger.ValidatorID) []ledger.ValidatorID {
	return slices.DeleteFunc(ids, func(id ledger.ValidatorID) bool { return id == k.Self || !k.view.Books.Roster.Has(id) })
}

// worthAsking leaves out those whose last shard was false, until a gathering has failed without them. Such a shard is as large as a
// true one, and such a mender may fetch a whole volume first.
func (k *gatherer) worthAsking(g *Gathering, ids []ledger.ValidatorID) []ledger.ValidatorID {
	return slices.DeleteFunc(k.others(ids), func(id ledger.ValidatorID) bool {
		spared := k.misled[id] && !g.asksAll
		g.spared = g.spared || spared
		return spared
	})
}

// press begins the next stage if need be. It reports whether a timely answer may still come.
func (k *gatherer) press(now time.Time, g *Gathering, h *hunt) bool {
	for h.ready() {
		if h.begun == len(h.stages) && h.mends {
			for i, id := range k.worthAsking(g, k.mendersOf(h.volume)) { // one, one, two, four and the rest, since each that is silent costs seconds
				h.stages = append(h.stages, stage{lane: k.mended, sources: []ledger.ValidatorID{id}, joins: i&(i-1) != 0})
			}
			h.mends = false
		}
		if h.begun == len(h.stages) {
			return false
		}
		if h.begun++; h.stages[h.begun-1].lane == nil {
			h.own, k.own = true, append(k.own, h)
			k.workAt(now)
		} else {
			k.ask(h, h.begun-1)
		}
	}
	return true
}

// ready reports whether the next stage is due.
func (h *hunt) ready() bool {
	if h.begun < len(h.stages) && h.stages[h.begun].joins && h.awaitsLate() {
		return true
	}
	return !h.own && !slices.ContainsFunc(h.stages[:h.begun], stage.hopeful)
}

func (s stage) hopeful() bool {
	if s.task == nil {
		return false
	}
	timely, _ := s.lane.Awaits(s.task)
	return timely || s.asked < len(s.sources)
}

func (k *gatherer) ask(h *hunt, stage int) {
	s := &h.stages[stage]
	if len(s.sources) == 0 {
		return
	}
	mended := s.lane == k.mended
	s.task = &fetch.Task{
		Polls: true, Lingers: true, Hurries: mended && k.shards.Silent(s.sources[0]), Confirmed: mended && k.mendersConfirm(),
		Size: func() int { return h.size },
		Request: func(number uint64) wire.Message {
			m := &wire.GetShard{Request: number, Volume: k.series | h.volume, Index: uint16(h.index)}
			if h.stages[stage].asked++; mended {
				k.mendCounts.Asked++
				return &wire.GetMended{GetShard: *m}
			}
			return m
		},
		Accept: func(from ledger.ValidatorID, m wire.Message) (fetch.Verdict, error) {
			data := m.(*wire.Shard).Data
			if len(data) == 0 {
				return fetch.Verdict{}, fetch.ErrUseless
			}
			fits := k.take(h, data, true)
			if !isDescriptor(h.index) {
				k.misled[from] = !fits
			}
			if !fits {
				return fetch.Verdict{}, fmt.Errorf("not shard %d of volume %d", h.index, h.volume)
			}
			return fetch.Verdict{Bytes: len(data), Done: true}, nil
		},
	}
	if sources := s.sources; !isDescriptor(h.index) {
		s.task.Among = func(id ledger.ValidatorID) bool { return slices.Contains(sources, id) }
	}
	s.lane.Add(s.task)
}

func (h *hunt) awaitsLate() bool {
	return slices.ContainsFunc(h.stages, func(s stage) bool {
		if s.task == nil {
			return false
		}
		_, late := s.lane.Awaits(s.task)
		return late
	})
}

func (h *hunt) end() {
	for _, s := range h.stages[:h.begun] {
		if s.task != nil {
			s.lane.Close(s.task)
		}
	}
}

// take gives a true shard to every gathering of its volume. But a handover counts only those whom it has asked.
func (k *gatherer) take(h *hunt, data []byte, fetched bool) (fits bool) {
	name := h.shardName
	if !name.fits(data) {
		return false
	}
	for _, g := range k.gatherings {
		if g.number != name.volume || (g.volume == nil) != isDescriptor(name.index) || g.name(name.index) != name ||
			g.purpose == forHandover && !slices.Contains(g.hunts, h) {
			continue
		}
		if g.shards[name.index], g.Fetched = data, g.Fetched+len(data); fetched && (g.purpose == forRepair || g.purpose == forExtras) {
			k.repairBytes += uint64(len(data))
		}
	}
	return true
}

// answerOwn takes one shard from this validator's own disk.
func (k *gatherer) answerOwn(time.Time) bool {
	if len(k.own) == 0 {
		return false
	}
	h := k.own[0]
	h.own, k.own = false, k.own[1:]
	k.take(h, k.code.Serve(k.disk, &wire.GetShard{Volume: h.volume, Index: uint16(h.index)}).Data, false)
	return true
}
