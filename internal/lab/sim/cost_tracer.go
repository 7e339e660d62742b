package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// tracer notes how far each view of each height got, and when. It sees only messages, records, events and status.
type tracer struct {
	silent []time.Duration   // by validator: since when, or zero
	mute   []bool            // by validator: its votes never leave
	busy   [][]time.Duration // by second, each machine's CPU time, in rising order

	mu       sync.Mutex
	attempts map[uint64][]*attempt          // by height, in the order of their views
	arrivals map[canon.Hash][]time.Duration // of each batch, by validator
}

// attempt is one view of one height. Each time is the first at which any validator got so far, or zero.
type attempt struct {
	view                       uint32
	entered, drafted, prepared time.Duration
	draft                      *wire.Draft
	had, voted                 []time.Duration // by validator
}

func newTracer(validators int) *tracer {
	return &tracer{
		silent: make([]time.Duration, validators), mute: make([]bool, validators),
		attempts: map[uint64][]*attempt{}, arrivals: map[canon.Hash][]time.Duration{},
	}
}

func (t *tracer) byValidator() []time.Duration { return make([]time.Duration, len(t.silent)) }

func (t *tracer) attempt(height uint64, view uint32) *attempt {
	i, found := slices.BinarySearchFunc(t.attempts[height], view, func(a *attempt, view uint32) int { return cmp.Compare(a.view, view) })
	if !found {
		t.attempts[height] = slices.Insert(t.attempts[height], i, &attempt{view: view, had: t.byValidator(), voted: t.byValidator()})
	}
	return t.attempts[height][i]
}

func earliest(at *time.Duration, now time.Duration) {
	if *at == 0 || now < *at {
		*at = now
	}
}

func (v *costedValidator) traceMessage(m wire.Message) {
	d, ok := unwrapped(m).(*wire.Draft)
	if !ok {
		return
	}
	t := v.fleet.tracer
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.attempt(d.Header.Height, d.View)
	if earliest(&a.drafted, v.now); a.drafted == v.now {
		a.draft = d
	}
	earliest(&a.had[v.id], v.now)
}

func (v *costedValidator) traceEffects(effects *catchup.Effects) {
	if len(effects.Save)+len(effects.Events) == 0 {
		return
	}
	t := v.fleet.tracer
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, record := range effects.Save {
		switch r := record.(type) {
		case *wal.Batch:
			if t.arrivals[r.Digest] == nil {
				t.arrivals[r.Digest] = t.byValidator()
			}
			earliest(&t.arrivals[r.Digest][v.id], v.now)
		case *wal.Accepted:
			if r.Committee == proof.Fleet && !t.mute[v.id] {
				earliest(&t.attempt(r.Term, r.View).voted[v.id], v.now)
			}
		case *wal.Prepared:
			if r.Committee == proof.Fleet {
				earliest(&t.attempt(r.Term, r.View).prepared, v.now)
			}
		}
	}
	for _, e := range effects.Events {
		if e.Kind == "seal_view" {
			status := v.core.Status()
			earliest(&t.attempt(status.Height+1, status.SealView).entered, v.now)
		}
	}
}

// watchMachines notes in each second from now how busy the validators' machines were.
func (f *Fleet) watchMachines(before usage) {
	f.after(time.Second, func() {
		now, busy := f.usage(), make([]time.Duration, len(before.machines))
		for i := range busy {
			busy[i] = now.machines[i] - before.machines[i]
		}
		slices.Sort(busy)
		f.tracer.busy = append(f.tracer.busy, busy)
		f.watchMachines(now)
	})
}

// nth returns when so many had got somewhere.
func nth(times []time.Duration, n int) time.Duration {
	times = slices.DeleteFunc(slices.Clone(times), func(t time.Duration) bool { return t == 0 })
	if slices.Sort(times); len(times) < n {
		return never
	}
	return times[n-1]
}

// milestones returns when a drafted attempt was over each cause from causeDown to causeUp.
func (t *tracer) milestones(a *attempt, plan *proof.Plan) []time.Duration {
	quorum, had := ledger.Quorum(len(a.had)), slices.Clone(a.had)
	for id := range had {
		if t.mute[id] && a.voted[id] == 0 {
			had[id] = 0
		}
	}
	ready := slices.Clone(had)
	for _, c := range a.draft.Closings {
		for id, arrived := range t.arrivals[c.Digest] {
			if ready[id] != 0 {
				ready[id] = max(ready[id], cmp.Or(arrived, never))
			}
		}
	}
	var endorsed time.Duration
	for c := range a.draft.Header.Endorsers.All() {
		var votes []time.Duration
		for _, id := range plan.Committees[c].Members {
			votes = append(votes, a.voted[id])
		}
		endorsed = max(endorsed, nth(votes, ledger.Quorum(len(votes))))
	}
	// The leader is one of the quorum, and gets no draft.
	return []time.Duration{nth(had, quorum-1), nth(ready, quorum-1), nth(a.voted, quorum), endorsed, cmp.Or(a.prepared, never)}
}
