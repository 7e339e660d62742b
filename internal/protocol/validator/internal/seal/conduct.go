package seal

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/pacemaker"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file decides when the seal's leader must go, and finds a successor that is alive. Nobody is penalised, and
// who comes next is fixed by the roster. So a liar that gets an honest leader blamed gains one view change, and no say.

const (
	// maxWrongs is how many wrongs a leader may do within wrongMemory windows.
	maxWrongs   = 4
	wrongMemory = 8
	// pastLeaders is how many of them set the pace that is expected of the present one.
	pastLeaders = 3
	// debtDrain is the share of the time that a leader may add to its seals without ever being replaced: 1 in 32.
	debtDrain = 32
	// usualBacklog is how many bytes of unsealed batches the seal's timeouts allow for as they stand.
	usualBacklog = 3 << 19
)

// conduct is what a voter holds against the present leader, from one height to the next.
type conduct struct {
	wrongs []wrong
	// debt is by how much its seals have lately taken longer than they should.
	debt time.Duration
	// usual is a moving average of how long its seals take, over so many samples, and past has that of the last leaders.
	usual   time.Duration
	samples int
	past    []time.Duration
	// lingers is the height that this leader has only because a successor had to seal its locked header, or because it
	// sealed the last one before the complaints of it were counted.
	lingers uint64
}

// wrong is a batch that was left out, a height that took more than one view, or a header that lags the timetable.
type wrong struct {
	committee int // -1 unless a batch was left out
	round     uint64
}

// deposed reports whether the open height's first leader should have gone already. It gets no votes, or it could
// stall after each prepare phase and so keep the seal for ever.
func (c *conduct) deposed(h *height) bool { return c.lingers == h.number && h.view < pbft.SealViews }

func (c *conduct) out(t env.Timing) bool { return len(c.wrongs) >= maxWrongs || c.debt >= 2*t.Seal }

// judge takes in a block, and the height that it has closed.
func (c *conduct) judge(e *env.Env, pace *pacemaker.Pacemaker, s *env.Summary, h *height) {
	header, view := &s.Block.Header, s.Block.Seal.View
	c.wrongs = slices.DeleteFunc(c.wrongs, func(w wrong) bool { return w.round+wrongMemory*e.Params.Window < header.Round })
	if len(c.wrongs) >= maxWrongs { // complaints die with their height, so a quick leader could outrun them for ever
		c.lingers = header.Height + 1
	}
	switch {
	case e.Log.Epoch().Plan != s.Before.Plan || header.Proposer != s.Before.SealLeader:
		c.nextLeader()
	case view >= pbft.SealViews:
		c.lingers = header.Height + 1
	case view > 0 || h.view > 0: // a leader can keep the seal of its first view to itself until that view is over
		c.wrongs = append(c.wrongs, wrong{-1, header.Round})
	default:
		if lags(e, pace, s.Block) {
			e.Event("header_lags", "height %d ends at round %d", header.Height, header.Round)
			c.wrongs = append(c.wrongs, wrong{-1, header.Round})
		}
		for committee := range s.LeftOut.All() {
			e.Event("batch_left_out", "committee %d, height %d", committee, header.Height)
			c.addWrong(wrong{committee, header.Round}, 1+s.Before.StandIns(e.Params, committee))
		}
		c.time(e, pace, s.Block, h)
	}
}

// lags reports whether a header leaves a round open that, by its own time, could long have been closed. Such headers can
// be punctual and leave out nothing, while no transfer is ordered and their leader's epoch never ends.
func lags(e *env.Env, pace *pacemaker.Pacemaker, block *proof.Block) bool {
	size := 0
	for i := range block.Slots {
		if batch := block.Slots[i].Batch; batch != nil {
			size += batch.Size()
		}
	}
	full := size+int(e.Params.Wave)*int(e.Params.BatchBytes) > proof.MaxBlockBytes
	open := time.Unix(0, block.Header.Time).Sub(e.Log.Epoch().Due(e.Params, block.Header.Round+1))
	return !full && open > pace.LongGrace()+e.Timing.Seal
}

// addWrong counts a batch that was left out. It may be the committee's fault, so one committee counts only as often as
// it takes for a bundle's stand-ins to make up the limit together: to censor a bundle, a leader must wrong them all.
func (c *conduct) addWrong(w wrong, standIns int) {
	first, count := -1, 0
	for i := range c.wrongs {
		if c.wrongs[i].committee == w.committee {
			if count == 0 {
				first = i
			}
			count++
		}
	}
	if count*standIns >= maxWrongs {
		c.wrongs = slices.Delete(c.wrongs, first, first+1)
	}
	c.wrongs = append(c.wrongs, w)
}

// time measures the leader's own part in a height: from its draft to its seal, and any delay of the draft beyond the
// moment at which it could have fenced whatever it was waiting for.
func (c *conduct) time(e *env.Env, pace *pacemaker.Pacemaker, block *proof.Block, h *height) {
	first := slices.IndexFunc(block.Slots, func(slot proof.Filled) bool { return slot.HasBatch() && !slot.Batch.Empty() })
	if first < 0 || h.draft == nil {
		return
	}
	owed := env.Latest(pace.Due(block.Slots[first].Round).Add(pace.Grace()), h.since).Add(pace.Spread() * 2)
	took := e.Now.Sub(h.draftAt) + max(h.draftAt.Sub(owed), 0)

	allowed := e.Timing.Seal
	if len(c.past) > 0 {
		allowed = max(e.Timing.Seal/2, pace.Stretched(2*slices.Min(c.past)))
	}
	allowed = max(h.allowForBacklog(allowed), 4*pace.Spread())
	c.debt = min(max(c.debt-e.Now.Sub(h.since)/debtDrain, 0)+max(took-allowed, 0), 4*e.Timing.Seal)
	c.samples++
	c.usual += (took - c.usual) / time.Duration(min(c.samples, 16))
}

func (c *conduct) nextLeader() {
	past := c.past
	if c.samples > 0 {
		past = append(past[max(0, len(past)-pastLeaders+1):], c.usual)
	}
	*c = conduct{past: past}
}

// patience returns how long a seal may take once it is owed.
func (s *Sealer) patience() time.Duration {
	pace := s.parts.Pace
	// A backlog is the usual cause of lag, so the two allowances are not multiplied.
	return s.open.replica.Patience(max(s.env.Timing.Seal, s.open.allowForBacklog(pace.Usual().Seal)) + 2*pace.Spread())
}

// allowForBacklog stretches a time in proportion to the work that the fleet has before it. Giving up on a header voids
// batches that everyone has paid for, and they come back with more. With a fixed timeout, one stall would so lead to the
// next, above all when members are dead and the quorum needs the slowest of the living.
func (h *height) allowForBacklog(d time.Duration) time.Duration {
	return max(d, time.Duration(float64(d)*float64(h.backlog)/usualBacklog))
}

// noteBacklog is called when the leader has shown a sign of life. What piles up during its silence buys it no time.
func (s *Sealer) noteBacklog() { s.open.backlog = max(s.open.backlog, s.parts.Slots.Bytes()) }

// Overdue returns when the open height's seal will have taken too long.
func (s *Sealer) Overdue() time.Time {
	h, pace := s.open, s.parts.Pace
	owed := h.since.Add(s.env.Timing.Heartbeat)
	if round, found := s.parts.Slots.FirstWork(s.env.Round()); found && pace.Due(round).Add(pace.Grace()).Before(owed) {
		owed = pace.Due(round).Add(pace.Grace())
	}
	if h.view > 0 { // a new leader owes a header at once, but may have to wait for certificates
		owed = h.viewSince.Add(s.env.Timing.Grace)
	}
	return env.Latest(owed, h.viewSince).Add(s.patience())
}

// losePatience returns whether the leader is silent, slow, unfair or lying, and sets the timer for that.
func (s *Sealer) losePatience() bool { return s.condemned() || s.env.Await(s.Overdue()) }

func (s *Sealer) condemned() bool {
	h := s.open
	return h.refuted || s.conduct.deposed(h) || h.view < pbft.SealViews && s.conduct.out(s.env.Timing)
}

// rollCallers is how many successors answer a roll call.
const rollCallers = 24

// rollCall finds the first successor that is alive, in one step however many are not. A successor that has lost
// patience says so to the fleet, over connections that exist already. A voter's first complaint goes to the next in
// line whatever it has heard, so liars cannot jump the queue by speaking early.
type rollCall struct {
	heard    map[ledger.ValidatorID]time.Time
	spokenAt time.Time
	// since is when this voter lost patience, or zero, and until is when it last still had none.
	since, until time.Time
}

func (r *rollCall) step(s *Sealer, fedUp bool) {
	e := s.env
	if !fedUp || !s.open.replica.Voting {
		return
	}
	// A deposed leader that lingers is complained of again at once, and what has just been heard still holds then.
	if e.Now.Sub(r.until) > 2*e.Timing.Seal || !s.conduct.deposed(s.open) && r.until.Before(s.open.viewSince) {
		r.since = e.Now
	}
	r.until = e.Now
	if s.succeeds(e.Self) && e.Now.Sub(r.spokenAt) >= e.Timing.Seal {
		r.spokenAt = e.Now
		r.note(e, e.Self)
		g, alive := s.parts.Grids.Current, &wire.Alive{Successor: e.Self}
		for _, id := range g.Near {
			e.Send(id, alive)
		}
	}
}

func (r *rollCall) note(e *env.Env, id ledger.ValidatorID) {
	if r.heard == nil {
		r.heard = map[ledger.ValidatorID]time.Time{}
	}
	maps.DeleteFunc(r.heard, func(_ ledger.ValidatorID, at time.Time) bool { return e.Now.Sub(at) > 3*e.Timing.Seal })
	r.heard[id] = e.Now
}

// absent returns a function that tells which successors have let a roll call pass.
func (r *rollCall) absent(e *env.Env) func(ledger.ValidatorID) bool {
	return func(id ledger.ValidatorID) bool {
		return e.Now.Sub(r.since) >= e.Timing.Skip/2 && e.Now.Sub(r.heard[id]) > 3*e.Timing.Seal
	}
}

// succeeds reports whether a validator is among the next few to lead.
func (s *Sealer) succeeds(id ledger.ValidatorID) bool {
	order := s.parts.Grids.Current.Plan.Succession
	place := slices.Index(order, id)
	distance := (place - slices.Index(order, s.leader()) + len(order)) % len(order)
	return place >= 0 && distance > 0 && distance <= rollCallers
}

// OnAlive takes a successor's word that it is ready, from itself or from this row's member of its column. That member
// passes it on only while the seal is late, so that liars cannot flood a healthy fleet.
func (s *Sealer) OnAlive(from ledger.ValidatorID, m *wire.Alive) {
	g, e := s.parts.Grids.Current, s.env
	if !s.succeeds(m.Successor) {
		return
	}
	successor, sender := g.PlaceOf(m.Successor), g.PlaceOf(from)
	if from != m.Successor && (sender.Row != g.Self.Row || sender.Column != successor.Column) {
		return
	}
	repeated := e.Now.Sub(s.rollCall.heard[m.Successor]) < e.Timing.Seal/2
	worried := s.condemned() || s.Overdue().Sub(e.Now) < s.patience()/2
	if repeated {
		return
	}
	s.rollCall.note(e, m.Successor)
	if worried && from == m.Successor && successor.Row != g.Self.Row && successor.Column == g.Self.Column {
		for _, id := range g.Row() {
			e.Send(id, m)
		}
	}
}
