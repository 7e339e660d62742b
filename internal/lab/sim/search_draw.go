package sim

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file draws plots and varies them. It knows verbs, kinds and fields, and no attack.

var placings = []Placing{SealLeaders, SealSuccessors, CommitteeLeaders, Bystanders, EveryColumn, Sources, Anywhere}

// weighted picks from a list, each in proportion to its weight.
func weighted[T any](random *rand.Rand, list []T, weight func(T) int) T {
	total := 0
	for _, item := range list {
		total += weight(item)
	}
	draw := random.IntN(total)
	for _, item := range list {
		if draw -= weight(item); draw < 0 {
			return item
		}
	}
	panic("unreachable")
}

// sometimes returns one of the choices with a chance of one in n, and otherwise zero.
func sometimes[T any](random *rand.Rand, n int, choices ...T) (choice T) {
	if random.IntN(n) == 0 {
		return pick(random, choices...)
	}
	return choice
}

func drawPlot(seed uint64, random *rand.Rand, large bool) *Plot {
	p := &Plot{Seed: seed, Shape: drawShape(random, large), Load: pick(random, Idle, Idle, Busy, Busy, Watched), Length: 2 * time.Second}
	if p.Load == Idle { // which is cheap
		p.Length = pick[time.Duration](random, 4, 4, 12) * time.Second
	}
	p.Placing = pick(random, append(placings, SealLeaders, SealLeaders, SealLeaders, CommitteeLeaders, CommitteeLeaders)...)
	if most := p.Shape.Committees * faults(p.Shape.Size); random.IntN(12) > 0 {
		p.Liars = pick(random, 1, faults(p.Shape.Size), most, most, most)
	}
	for range pick(random, 2, 3, 4, 6, 8) {
		p.Moves = append(p.Moves, drawMove(random, p))
	}
	return p
}

// drawShape keeps networks small, and their rules as in production but for the length of an epoch.
func drawShape(random *rand.Rand, large bool) Shape {
	grid := pick(random, [][2]int{{1, 4}, {1, 7}, {1, 10}, {2, 4}, {2, 4}, {2, 4}, {2, 7}, {2, 7}, {3, 4}, {4, 4}, {4, 4}, {6, 4}}...)
	if random.IntN(40) == 0 {
		grid = pick(random, [][2]int{{1, 16}, {2, 10}, {4, 7}, {8, 4}, {16, 4}}...)
	}
	if large {
		grid = pick(random, [][2]int{{2, 30}, {4, 10}, {8, 7}, {8, 7}, {16, 4}, {16, 7}, {32, 4}}...)
	}
	params := ledger.DefaultParams(grid[0], grid[1], ledger.DefaultRound, time.Minute)
	params.EpochRounds = pick[uint64](random, 1, 16, 40, 80, 160, 1200, 1200, 1200, 1<<16)
	for params.Check() != nil { // up to the shortest that is allowed
		params.EpochRounds++
	}
	return Shape{
		Committees: grid[0], Size: grid[1], Operators: pick(random, 1, 2) * grid[1], Window: params.Window,
		EpochRounds: params.EpochRounds,
		BatchBytes:  pick(random, 256<<10, params.BatchBytes), BatchWork: 3 * ledger.MaxPayload,
	}
}

var (
	delays  = []time.Duration{20 * ms, 50 * ms, 90 * ms, 150 * ms, 220 * ms, 300 * ms, 600 * ms, 1200 * ms, 2200 * ms}
	periods = []time.Duration{2 * ms, 10 * ms, 50 * ms, 50 * ms, 50 * ms, 100 * ms, 200 * ms, 200 * ms, time.Second}
)

func drawMove(random *rand.Rand, p *Plot) Move {
	m := Move{Verb: pick(random, Ignore, Ignore, Withhold, Withhold, Delay, Delay, Trickle, Alter, Alter, Alter, Alter, Add, Invent, Invent, Invent, Invent, Invent)}
	if p.Liars == 0 || random.IntN(25) == 0 {
		m.Verb, m.Processor = Invent, true
	}
	k := weighted(random, kinds(), func(k *kind) int {
		if i := slices.IndexFunc(k.fields, func(f field) bool { return f.hops == 0 && ofType[[]*ledger.Bundle](&f) }); i >= 0 {
			return k.weight * map[bool]int{false: 4, true: 100}[m.Processor] // bundles are what everything is for
		}
		return k.weight
	})
	m.Kind = k.name
	if k.has("Term") {
		m.About = pick(random, "", TheSeal, TheSeal, ACommittee, ACommittee, sometimes(random, 2, NextEpoch))
	}
	if k.has("Phase") && k.has("Signers") {
		m.Phase = uint8(pick(random, 0, 0, proof.Prepare, proof.Commit, proof.Complaint, proof.Complaint, proof.Report))
	}
	m.Peers = sometimes(random, 3, audiences...).name
	m.Times, m.Spell = sometimes(random, 8, 1, 1, 3), sometimes(random, 8, beat, 4*beat)
	switch m.Verb {
	case Delay, Trickle:
		m.Time, m.Doubling = pick(random, delays...), sometimes(random, 4, true)
	case Invent:
		m.Time, m.Overheard, m.Relayed = pick(random, periods...), sometimes(random, 4, true), sometimes(random, 6, true)
		m.Reuse = sometimes(random, 2, 1, 1, 3)
		fallthrough
	case Add:
		m.Variants, m.Copies = sometimes(random, 3, 1, 3, 7, 15), sometimes(random, 3, 3, 15, 63, 127, 255)
		fallthrough
	case Alter:
		m.Brazen = sometimes(random, 10, true)
		for range pick(random, 1, 1, 2, 3) - sometimes(random, 4, 1) {
			m.Edits = withEdit(random, k, m.Edits)
		}
		for _, f := range k.fields { // which would otherwise be empty
			if m.Verb == Invent && ofType[[]*ledger.Bundle](&f) && random.IntN(4) > 0 {
				m.Edits = withEditOf(random, f, m.Edits)
			}
		}
	}
	if m.Edits == nil && m.Verb != Invent && m.Verb != Alter && m.Verb != Add && random.IntN(10) == 0 {
		m.Kind = ""
	}
	return m
}

// withEdit adds an edit, in place of any other of the same field.
func withEdit(random *rand.Rand, k *kind, edits []Edit) []Edit {
	if len(k.fields) == 0 {
		return edits
	}
	return withEditOf(random, weighted(random, k.fields, interest), edits)
}

func withEditOf(random *rand.Rand, f field, edits []Edit) []Edit {
	suitable := slices.DeleteFunc(slices.Clone(values), func(v value) bool { return !v.suits(&f) })
	if len(suitable) == 0 {
		return edits
	}
	edits = slices.DeleteFunc(slices.Clone(edits), func(e Edit) bool { return e.Field == f.path })
	return append(edits, Edit{f.path, weighted(random, suitable, func(v value) int { return v.weight }).name})
}

// interest favours the fields that a sender chooses over the hashes and signatures that follow from them, and the
// fields near the top over those of the proofs within. Each has some chance, but for those that came with
// protocol 4, so that every listed seed still draws the plot for which it was listed.
func interest(f field) int {
	if f.typ == protocolType || strings.Contains(f.path, "NewOperators") {
		return 0
	}
	weight := 1
	for i := range values {
		if values[i].suits(&f) {
			weight += values[i].weight
		}
	}
	switch {
	case f.typ.Kind() == reflect.Array && !ofType[ledger.Nonce](&f):
		weight = 2
	case f.typ.Kind() == reflect.Bool:
		weight = 12
	case f.typ == reflect.SliceOf(bundleType) || mayBeSeats(&f):
		return weight
	}
	return max(weight>>(2*f.hops), 1)
}

func (p *Plot) clone() *Plot {
	c := *p
	c.Moves = slices.Clone(p.Moves)
	return &c
}

// varied returns a plot near to another: with more moves, with one changed, or in other circumstances.
func (p *Plot) varied(random *rand.Rand, large bool) *Plot {
	v, other := p.clone(), drawPlot(p.Seed, random, large)
	switch m := &v.Moves[random.IntN(len(v.Moves))]; random.IntN(8) {
	case 0:
		v.Shape.EpochRounds, v.Load = other.Shape.EpochRounds, other.Load
	case 1:
		v.Shape, v.Liars = other.Shape, other.Shape.Committees*faults(other.Shape.Size)*min(p.Liars, 1)
	case 2:
		v.Liars, v.Placing = p.Shape.Committees*faults(p.Shape.Size)*min(p.Liars, 1), pick(random, p.Placing, other.Placing)
	case 3:
		if m.Times, m.Spell, m.Peers = 0, 0, ""; m.Time > 0 {
			m.Time = max(m.Time*pick[time.Duration](random, 4, 6, 11, 16)/8, 5*ms)
		}
		if m.Verb == Invent || m.Verb == Alter || m.Verb == Add {
			m.Edits = withEdit(random, kindNamed(m.Kind), m.Edits)
		}
	default:
		for range 3 {
			v.Moves = append(v.Moves, drawMove(random, v))
		}
	}
	return v
}

// bred returns a drawn plot's network under this plot's attack, with half of the moves of the drawn plot and of another.
func (p *Plot) bred(drawn, other *Plot, random *rand.Rand) *Plot {
	child := drawn.clone()
	child.Placing, child.Liars = pick(random, p.Placing, p.Placing, other.Placing), drawn.Shape.Committees*faults(drawn.Shape.Size)*min(p.Liars, 1)
	unfit := func(m Move) bool { return random.IntN(2) == 0 || child.Liars == 0 && !m.Processor }
	child.Moves = slices.Concat(p.Moves, slices.DeleteFunc(slices.Concat(other.Moves, drawn.Moves[:2]), unfit))
	return child
}
