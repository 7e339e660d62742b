package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file draws what an operator or an application may set, and has what the referee allows for each setting.

// configurable has epochs so short that blocks are pruned, and often a storm so long that keys are forgotten.
func configurable(random *rand.Rand) Shape {
	shape := small(random)
	shape.Committees = min(shape.Committees, 2)
	shape.EpochRounds, shape.Storm = pick[uint64](random, 16, 24, 60), pick(random, 8*time.Second, 25*time.Second)
	return shape
}

// anyOptions gives each validator and client settings of its own, under one of the usual plots.
func anyOptions(w *world) {
	w.datesKeys = true
	if w.chance(0.3) {
		w.duel()
	}
	pick(w.random, unlucky, unlucky, everything, everything, catchUp, waivedBlackout)(w)
	w.storm([]fault{{"client crash", clientCrash}, {"client wipe", clientWipe}})
	for _, m := range w.machines {
		m.drawOptions()
	}
	if w.chance(0.7) {
		w.drawRetention()
	}
	for _, c := range w.clients {
		c.drawOptions()
	}
}

// clientWipe restarts a client with nothing, so that its feed begins at genesis too.
func clientWipe(w *world) func() {
	c := pick(w.random, w.clients...)
	w.end(c.host)
	c.indexes, c.fed, c.options.anchor = []*folder{newFolder()}, writer.Cursor{}, proof.Trust{}
	return c.start
}

// waivedBlackout leaves a gap after which no client runs, so that only the waiver can resume the log.
func waivedBlackout(w *world) {
	w.watching = nil
	for _, m := range w.machines {
		m.config.WaiveSilent = true
	}
	w.after(w.shape.Storm-beat, func() {
		for _, c := range w.clients {
			c.absent = true
			w.end(c.host)
		}
		w.restartAll(30*time.Second, func(*machine) {})
		w.onResume = func(m *machine) {
			w.note(m.host, "resumed without the clients", "")
			for _, c := range w.clients {
				c.absent = false
				w.after(w.between(0, 10*beat), c.start)
			}
		}
	})
}

// drawOptions keeps the timers within a quarter of their defaults, since the bounds on waits are stated for those.
func (m *machine) drawOptions() {
	w, t := m.w, &m.config.Timing
	for _, timer := range []*time.Duration{&t.Heartbeat, &t.Grace, &t.Seal, &t.Skip, &t.Aggregator, &t.Fetch, &t.Resume} {
		*timer = *timer * pick[time.Duration](w.random, 3, 4, 4, 5) / 4
	}
	m.moreSkew = pick(w.random, 0, 500*ms) // never less, since healed clocks may be nearly the default apart
	t.Skew += m.moreSkew
	m.config.WaiveSilent = m.config.WaiveSilent || w.chance(0.3)
	m.keepsAnchor = w.chance(0.5)
	m.options.MaxPace = pick(w.random, 0, 128<<20, 1<<30)
	if threads := pick(w.random, 0, 0.1, 4); threads > 0 {
		m.options.Spare = func(time.Time) float64 { return threads }
	}
}

// drawRetention has all but a few archives prune. One of those is honest, stays in the fleet and keeps its disk, as the guide requires.
func (w *world) drawRetention() {
	all := shuffled(w.random, w.byID)
	honest := slices.IndexFunc(all, func(m *machine) bool { return !m.faulty })
	all[0], all[honest] = all[honest], all[0]
	w.soundArchive = all[0]
	risky := w.chance(0.3)
	count := min(len(all)-1, faults(len(all))+1+w.random.IntN(2))
	if risky {
		count = 2
	}
	var archives []ledger.ValidatorID
	for _, m := range all[:count] {
		archives, m.options.Retention.Whole = append(archives, m.id), w.chance(0.5)
	}
	for _, m := range all[count:] {
		m.options.Retention = catchup.Retention{
			Archives: archives, Copies: pick(w.random, 0, count), Keep: pick(w.random, 0, 0, time.Second), AcceptRiskOfLoss: risky,
		}
	}
}

func (m *machine) prunes() bool { return len(m.options.Retention.Archives) > 0 }

// checkPruning requires that enough archives have had the blocks. They may have lost them since they showed them.
func (m *machine) checkPruning(below uint64) {
	retention, holders := m.options.Retention, 0
	for _, id := range retention.Archives {
		if archive := m.w.byID[id]; archive.faulty || archive.archived+1 >= below {
			holders++
		}
	}
	needed := cmp.Or(retention.Copies, 2)
	if !retention.AcceptRiskOfLoss {
		needed = max(needed, faults(m.w.smallest)+1)
	}
	if holders < needed {
		m.w.fail("%s prunes below block %d, which only %d archives have ever held", m.name, below, holders)
	}
}

// noteKept follows what a step has written, for the anchor and for pruning.
func (m *machine) noteKept(effects *catchup.Effects) {
	if n := len(effects.Committed); n > 0 && m.keepsAnchor {
		if last := &effects.Committed[n-1]; last.Block.Header.Height > m.config.NotedSince.Height {
			trust := proof.TrustHeader(&last.Block.Header, last.Books.Roster, m.now())
			m.config.Noted, m.config.NotedSince = trust.Roster, trust.Since
		}
	}
	if m.w.soundArchive == nil || effects.Keep.Empty() {
		return
	}
	whole := m.disk.height
	if holes := m.disk.Holes(); len(holes) > 0 {
		whole = holes[0].First - 1
	}
	if m.archived = max(m.archived, whole); effects.Keep.PruneBelow > 0 {
		m.checkPruning(effects.Keep.PruneBelow)
	}
}

// prune spares the blocks that a checkpoint needs, as the store does.
func (d *disk) prune(below, fleet uint64) {
	held := d.Checkpoints()
	if below == 0 || len(held) == 0 {
		return
	}
	if below = min(below, held[0].First); fleet != d.prunedFleet {
		d.prunedBelow = 0
	}
	d.prunedBelow, d.prunedFleet = max(d.prunedBelow, below), fleet
	maps.DeleteFunc(d.blocks, func(height uint64, _ *proof.Block) bool { return height < below })
}

// clientOptions are those that a client keeps over its restarts.
type clientOptions struct {
	horizon               time.Duration
	maxPending            int
	feedMaySkip, canvases bool
	// It starts with the roster that it last saw, or is given the present one to dial by.
	keepsAnchor, isGivenRoster bool
	anchor                     proof.Trust
}

func (c *client) drawOptions() {
	w := c.w
	c.options = clientOptions{
		horizon: pick(w.random, 0, time.Second, 4*time.Second), maxPending: pick(w.random, 0, 0, 3, 12),
		canvases: w.chance(0.5), keepsAnchor: w.chance(0.5), isGivenRoster: w.chance(0.3),
	}
	c.options.feedMaySkip = c.options.horizon > 0 && w.chance(0.7)
}

func (o *clientOptions) apply(w *world, config *writer.Config) {
	config.Horizon, config.FeedMaySkip, config.MaxPending = o.horizon, o.feedMaySkip, o.maxPending
	config.SourcesOnly = config.SourcesOnly && !o.canvases
	if o.keepsAnchor {
		config.Known, config.KnownSince = o.anchor.Roster, o.anchor.Since
	}
	if o.isGivenRoster {
		config.Reach = w.referee.head().Books.Roster
	}
}

func (w *world) transferKey() ledger.Key {
	number := w.random.Uint64()
	if !w.datesKeys {
		return ledger.KeyOf(number)
	}
	var random [16]byte
	binary.BigEndian.PutUint64(random[8:], number)
	return ledger.DatedKey(clock{}.read(w.now), random)
}

// isBeyondHorizon goes by the log's own time, as a writer must.
func (c *client) isBeyondHorizon(date int64) bool {
	return c.options.horizon > 0 && date < c.w.referee.model.now-int64(c.options.horizon)
}

func (c *client) checkForgotten(key ledger.Key) {
	if date, dated := key.Date(); !dated || !c.isBeyondHorizon(date) {
		c.w.fail("wrong answer: %s has forgotten the key %s, with a horizon of %v", c.name, key, c.options.horizon)
	}
	c.w.note(c.host, "key forgotten", key.String())
}

func (c *client) checkSkip(to writer.Cursor) {
	if !c.options.feedMaySkip || !c.isBeyondHorizon(c.w.referee.log[to.Height].Block.Header.Time) {
		c.w.fail("wrong answer: the feed of %s skips from block %d to %d, with a horizon of %v", c.name, c.fed.Height, to.Height, c.options.horizon)
	}
	c.w.note(c.host, "feed skipped", "")
	c.fed = to
}

// takeRefusal gives up the last request, if as many others are unanswered as may be. A rival's work may take that room too.
func (c *client) takeRefusal(err error) {
	c.requests = c.requests[:len(c.requests)-1]
	waiting := len(slices.DeleteFunc(slices.Clone(c.requests), func(r *request) bool { return r.kind != submission }))
	if most := c.options.maxPending; !errors.Is(err, writer.ErrOverloaded) || most == 0 || waiting < most && c.rival == nil {
		c.w.fail("%s refused a transfer, with %d unanswered: %v", c.name, waiting, err)
	}
	c.w.note(c.host, "refused as too many", "")
}
