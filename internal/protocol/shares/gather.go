package shares

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// window is how many of a gathering's requests may be under way and not late.
	window = 16
	// wholeSources is how many of the validators that keep every block are asked for a plain shard that no twin gives.
	wholeSources = 3
	// failed is the cost of a validator whose last answer was false, empty or missing.
	failed = time.Hour
	// giveUp is for how many times its patience a gathering that has nobody left to ask waits for late answers.
	giveUp = 16
)

var errTooFew = errors.New("too few validators gave their shards")

// Gathering gets some shards of a volume. It asks each one's holders in turn, the next as soon as one is late. If none
// gives it, it gets any Needed others, from which Decode makes it.
type Gathering struct {
	// Fetched counts the bytes of true shards.
	Fetched int

	number     uint64
	volume     *Volume    // nil if the descriptor is what is wanted
	descriptor canon.Hash // its hash, in that case
	wanted     []int
	forReading bool

	holders map[int][]ledger.ValidatorID // by shard; a hunt takes them over
	hunts   []*hunt
	others  []int // that may be hunted in place of the wanted, best first
	asked   time.Time
	shards  map[int][]byte
	ended   bool
	err     error

	bench   workbench
	made    map[int][]byte
	decoded int // bytes of each of those
}

// hunt is the search for one shard.
type hunt struct {
	gathering *Gathering
	index     int
	holders   []ledger.ValidatorID // not asked yet
	waiting   *request             // nil once that has failed, or is late
}

type request struct {
	hunt *hunt
	to   ledger.ValidatorID
	sent time.Time
}

func (c Code) gathering(v *Volume, wanted ...int) *Gathering {
	return &Gathering{number: v.Number, volume: v, wanted: wanted, bench: workbench{Code: c}, shards: map[int][]byte{}, made: map[int][]byte{}}
}

func descriptorGathering(number uint64, hash canon.Hash) *Gathering {
	return &Gathering{number: number, descriptor: hash, wanted: []int{wire.Descriptor}, shards: map[int][]byte{}}
}

// described returns what a descriptorGathering has brought.
func (g *Gathering) described() (*Volume, error) {
	v := new(Volume)
	return v, cmp.Or(g.err, canon.Decode(g.shards[wire.Descriptor], v))
}

func (g *Gathering) has(indexes []int) bool {
	return !slices.ContainsFunc(indexes, func(i int) bool { return g.shards[i] == nil })
}

// accepts hashes nothing that is too long to be true.
func (g *Gathering) accepts(index int, data []byte) bool {
	if g.volume == nil {
		return len(data) <= maxDescriptor && canon.Sum(shardTag, data) == g.descriptor
	}
	return len(data) == g.bench.shardSize(g.volume) && HashShard(data) == g.volume.Hashes[index]
}

// gatherer runs a keeper's gatherings, and remembers who serves well.
type gatherer struct {
	gatherings []*Gathering
	requests   map[uint64]*request
	own        []*wire.GetShard // to this validator itself
	costs      map[ledger.ValidatorID]time.Duration
	typical    time.Duration // of a true answer
}

// Gather begins a gathering that a Library has asked for. Effects.Gathered hands it back.
func (k *Keeper) Gather(g *Gathering) {
	g.holders = map[int][]ledger.ValidatorID{}
	if g.volume == nil {
		g.holders[wire.Descriptor] = slices.Clone(k.places)
	} else {
		for place, index := range k.code.Deal(g.number, len(k.places)) {
			g.holders[index] = append(g.holders[index], k.places[place])
		}
	}
	for _, index := range g.wanted {
		k.hunt(g, index)
	}
	k.gatherings = append(k.gatherings, g)
}

// cost is how long a validator should take to answer. A stranger costs a connection, and one in another region its bandwidth too.
func (k *Keeper) cost(id ledger.ValidatorID) time.Duration {
	if cost, known := k.costs[id]; known || id == k.Self {
		return cost
	}
	cost := 4*k.typical + time.Millisecond
	if all := k.view.Books.Roster.Validators; int(k.Self) < len(all) && all[id].Region == all[k.Self].Region {
		cost /= 2
	}
	if slices.Contains(k.view.Neighbours, id) {
		cost /= 2
	}
	return cost
}

func (k *Keeper) hunt(g *Gathering, index int) {
	holders, costs := g.holders[index], map[ledger.ValidatorID]time.Duration{}
	delete(g.holders, index)
	for _, id := range holders {
		costs[id] = k.cost(id)
	}
	k.random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	slices.SortStableFunc(holders, func(a, b ledger.ValidatorID) int { return cmp.Compare(costs[a], costs[b]) })
	if index < k.code.Needed {
		holders = slices.Concat(holders, []ledger.ValidatorID{k.Self}, k.someWhole())
	}
	g.hunts = append(g.hunts, &hunt{gathering: g, index: index, holders: holders})
}

// patience follows the typical answer, since the slow link may be this validator's. Those who crawl can stretch it only so far.
func (k *Keeper) patience() time.Duration {
	return min(max(k.Timing.Seal, 3*k.typical), 4*k.Timing.Seal)
}

func (k *Keeper) stepGatherings(now time.Time) {
	k.gatherings = slices.DeleteFunc(k.gatherings, func(g *Gathering) bool {
		if g.ended = !k.pursue(now, g); !g.ended {
			return false
		}
		maps.DeleteFunc(k.requests, func(_ uint64, r *request) bool { return r.hunt.gathering == g })
		if g.forReading {
			k.effects.Gathered = append(k.effects.Gathered, g)
		} else {
			k.workAt(now)
		}
		return true
	})
}

// pursue sends what is due, and reports whether the gathering goes on.
func (k *Keeper) pursue(now time.Time, g *Gathering) bool {
	if g.has(g.wanted) || len(g.shards) >= k.code.Needed {
		return false
	}
	hopeful, hopeless := 0, false
	for i := 0; i < len(g.hunts) || hopeless && k.widen(g, hopeful); i++ {
		if h := g.hunts[i]; g.shards[h.index] != nil {
			continue
		} else if k.press(now, h) {
			hopeful++
		} else {
			hopeless = true
		}
	}
	if hopeful > 0 {
		return true
	}
	end := g.asked.Add(giveUp * k.patience())
	for _, r := range k.requests {
		if r.hunt.gathering == g && now.Before(end) {
			k.wake(end)
			return true
		}
	}
	g.err = errTooFew
	return false
}

// widen hunts one more shard, if those in hand and in hope are too few to decode.
func (k *Keeper) widen(g *Gathering, hopeful int) bool {
	if hopeful >= window || len(g.shards)+hopeful >= k.code.Needed || len(g.holders) == 0 {
		return false
	}
	if g.others == nil {
		best := map[int]time.Duration{}
		for index, holders := range g.holders {
			best[index] = k.cost(slices.MinFunc(holders, func(a, b ledger.ValidatorID) int { return cmp.Compare(k.cost(a), k.cost(b)) }))
		}
		g.others = slices.SortedFunc(maps.Keys(best), func(a, b int) int { return cmp.Or(cmp.Compare(best[a], best[b]), a-b) })
	}
	k.hunt(g, g.others[0])
	g.others = g.others[1:]
	return true
}

// press asks the next holder if need be, and reports whether a timely answer may still come.
func (k *Keeper) press(now time.Time, h *hunt) bool {
	if r := h.waiting; r != nil && !now.Before(k.lateAt(r)) {
		k.rate(r.to, failed)
		h.waiting = nil
	}
	if h.waiting == nil && len(h.holders) > 0 {
		h.waiting, h.holders, h.gathering.asked = &request{h, h.holders[0], now}, h.holders[1:], now
		m := &wire.GetShard{Request: k.random.Uint64(), Volume: k.series | h.gathering.number, Index: uint16(h.index)}
		if k.requests[m.Request] = h.waiting; h.waiting.to == k.Self {
			k.own = append(k.own, m)
			k.workAt(now)
		} else {
			k.send(h.waiting.to, m)
		}
	}
	if h.waiting != nil {
		k.wake(k.lateAt(h.waiting))
	}
	return h.waiting != nil
}

// lateAt is when a request is late. One who has failed before is hardly waited for.
func (k *Keeper) lateAt(r *request) time.Time {
	if k.costs[r.to] == failed {
		return r.sent.Add(k.patience() / 8)
	}
	return r.sent.Add(k.patience())
}

func (k *Keeper) rate(id ledger.ValidatorID, cost time.Duration) {
	if id != k.Self {
		k.costs[id] = cost
	}
}

func (k *Keeper) receiveShard(now time.Time, from ledger.ValidatorID, m *wire.Shard) {
	r := k.requests[m.Request]
	if r == nil || r.to != from {
		return
	}
	delete(k.requests, m.Request)
	h, g := r.hunt, r.hunt.gathering
	if h.waiting == r {
		h.waiting = nil
	}
	if !g.accepts(h.index, m.Data) {
		if k.rate(from, failed); len(m.Data) > 0 {
			k.note("false_source", "validator %d: not shard %d of volume %d", from, h.index, g.number)
		}
		return
	}
	took := now.Sub(r.sent)
	k.rate(from, took)
	k.typical += (min(took, 2*k.typical+time.Millisecond) - k.typical) / 8
	g.shards[h.index], g.Fetched = m.Data, g.Fetched+len(m.Data)
	if from != k.Self && !g.forReading {
		k.repairBytes += uint64(len(m.Data))
	}
}

// Unreachable gives up at once on what a validator has been asked.
func (k *Keeper) Unreachable(id ledger.ValidatorID) {
	for _, r := range k.requests {
		if r.to == id && r.hunt.waiting == r {
			k.rate(id, failed)
			r.hunt.waiting = nil
		}
	}
}

// answerOwn takes one shard from this validator's own disk.
func (k *Keeper) answerOwn(now time.Time) bool {
	if len(k.own) == 0 {
		return false
	}
	k.receiveShard(now, k.Self, k.code.Serve(k.disk, k.own[0]))
	k.own = k.own[1:]
	return true
}

// Serve answers a validator, and nobody else may ask: a shard has every processor's entries. It may wait for the disk.
func (c Code) Serve(disk Disk, m *wire.GetShard) *wire.Shard {
	answer := &wire.Shard{Request: m.Request}
	v, err := disk.Volume(m.Volume &^ ofProfiles)
	if err != nil {
		return answer
	}
	if m.Index == wire.Descriptor {
		answer.Data = canon.Encode(v)
	} else if share, err := disk.Share(v); err == nil && share.Index == m.Index && len(share.Data) > 0 {
		answer.Data = share.Data
	} else if int(m.Index) < c.Needed && !ForProfiles(m) {
		answer.Data, _ = c.cut(disk, v, int(m.Index)) // none, if it lacks those blocks
	}
	return answer
}
