package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has leaders of the seal who put another header in place of their core's. The coalition executes it on a
// state of its own, so that nothing is wrong with it but the lie, and then collects and announces its votes.

// forgery is a header that a liar is changing.
type forgery struct {
	*world
	view     uint32
	header   proof.Header
	closings proof.Closings
	shown    []wire.Prepared
	madeUp   *ledger.Batch
	// after changes what execution has filled in.
	after func(*proof.Header)
}

// headerLie changes a header. The name says how.
type headerLie struct {
	name  string
	apply func(*forgery)
}

var (
	// permittedLies make headers that honest validators vote for.
	permittedLies = []headerLie{
		{"a slot passed over", func(f *forgery) { f.empty(0) }},
		{"a slot fenced", func(f *forgery) { f.empty(proof.Fenced) }},
		{"a committee blamed", func(f *forgery) { f.empty(proof.Withheld) }},
		{"a time near the skew", func(f *forgery) { f.redate(pick(f.random, -1400*ms, 1400*ms)) }},
	}
	// counterfeits name a slot that its committee has not prepared.
	counterfeits = []headerLie{
		{"a made-up batch", (*forgery).makeUpBatch},
		{"a batch in another view", (*forgery).changeView},
		{"no endorsers", func(f *forgery) { f.after = func(h *proof.Header) { h.Endorsers &= h.Endorsers - 1 } }},
	}
	// timetableLies break the rules of time and order.
	timetableLies = []headerLie{
		{"a false time", func(f *forgery) { f.redate(pick(f.random, -time.Minute, -3*time.Second, 3*time.Second, time.Hour)) }},
		{"a round that is not due", func(f *forgery) { f.header.Round += pick[uint64](f.random, 2, 100, 1<<30) }},
		{"slots out of order", func(f *forgery) { slices.Reverse(f.closings) }},
		{"a slot twice", func(f *forgery) { f.closings = append(f.closings, f.closings[max(0, len(f.closings)-1):]...) }},
		{"a slot that was not dealt", func(f *forgery) { f.fenceLast(f.random.IntN(f.shape.Committees)) }},
		{"a slot beyond the window or the epoch", (*forgery).fenceTooFar},
		{"every committee blamed", func(f *forgery) {
			for range f.closings {
				f.empty(proof.Withheld)
			}
		}},
	}
)

// composer returns a way to lie in some of a machine's headers.
func composer(kinds ...[]headerLie) func(*machine) {
	return func(m *machine) {
		w, share := m.w, pick(m.w.random, 0.2, 0.5, 1)
		m.recompose(func(f *forgery) bool {
			if !w.chance(share) {
				return false
			}
			lie := pick(w.random, slices.Concat(kinds...)...)
			w.note(m.host, "header with "+lie.name, "")
			lie.apply(f)
			return true
		})
	}
}

// recompose has a machine send, in place of each new header of its own, what change makes of it, if that returns true.
func (m *machine) recompose(change func(*forgery) bool) {
	c, instead := m.w.conspire(), map[proof.Statement]*wire.Draft{}
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		d, ok := unwrapped(message).(*wire.Draft)
		if !ok || d.Header.Proposer != m.id {
			return message
		}
		original := d.Statement()
		if instead[original] == nil {
			f := &forgery{
				world: m.w, view: d.View, header: d.Header, closings: slices.Clone(d.Closings), shown: slices.Clone(d.Prepared),
			}
			f.header.Pace, instead[original] = proof.Pace{}, d // execution chooses the pace that suits the lie
			if d.Header.Height == m.w.referee.height()+1 && m.signedDraft(d) && change(f) {
				instead[original] = c.issue(m, f, d)
			}
		}
		return rewrapped(message, instead[original])
	})
}

// issue executes and signs a forgery, and resolves to get it sealed.
func (c *coalition) issue(m *machine, f *forgery, original *wire.Draft) *wire.Draft {
	batches := make([]*ledger.Batch, len(f.closings))
	for i, closing := range f.closings {
		batches[i] = c.w.referee.batches[closing.Digest]
	}
	header := f.header
	header.Closings, header.Endorsers = f.closings.Hash(), f.closings.Endorsers()
	_ = c.present().TakeVotes(original.Parent) // or else Execute fails
	if block, err := c.present().Execute(f.header, f.closings, batches); err == nil {
		header = block.Header
	}
	if f.after != nil {
		f.after(&header)
	}
	if header == original.Header {
		return original
	}
	draft := m.redraft(original, func(d *wire.Draft) {
		d.Candidate, d.Prepared, d.Lock = wire.Candidate{Header: header, Closings: f.closings, Parent: original.Parent}, f.shown, nil
	})
	c.backed[header.Hash()] = true
	c.w.referee.noteHeader(&draft.Candidate)
	if f.madeUp != nil {
		c.w.after(3*oneWay[0][3], func() { m.tellFleet(&wire.Found{Batch: f.madeUp}) }) // once they all want it
	}
	return draft
}

// present returns the coalition's own state, at the head of the log.
func (c *coalition) present() *chain.State {
	w := c.w
	if c.state == nil {
		c.state = chain.New(w.founding, w.scheme)
	}
	for _, s := range w.referee.log[c.state.Height()+1:] {
		if _, err := c.state.Replay(s.Block); err != nil {
			w.fail("the log cannot be replayed: %v", err)
		}
	}
	return c.state
}

// someOrdered returns one of the header's ordered slots, or nil.
func (f *forgery) someOrdered() *proof.Closing {
	for _, i := range f.random.Perm(len(f.closings)) {
		if f.closings[i].HasBatch() {
			return &f.closings[i]
		}
	}
	return nil
}

// empty closes an ordered slot in another way, or with no state passes over it.
func (f *forgery) empty(state proof.SlotState) {
	if slot := f.someOrdered(); slot != nil {
		*slot = proof.Closing{Round: slot.Round, Committee: slot.Committee, State: state}
	}
	f.closings = slices.DeleteFunc(f.closings, func(c proof.Closing) bool { return c.State == 0 })
}

// redate moves the header's time as far as the last header allows, and its rounds with it.
func (f *forgery) redate(by time.Duration) {
	head := f.referee.head()
	f.header.Time += int64(by)
	if head.Block != nil {
		f.header.Time = max(f.header.Time, head.Block.Header.Time+1)
	}
	due := head.Epoch.RoundAt(*f.params(), time.Unix(0, f.header.Time))
	if due < f.header.Round || f.chance(0.5) {
		f.header.Round = due
	}
	f.closings = slices.DeleteFunc(f.closings, func(c proof.Closing) bool { return c.Round > due })
}

// fenceLast closes one more slot, in the header's last round.
func (f *forgery) fenceLast(committee int) {
	f.closings = append(f.closings, proof.Closing{Round: f.header.Round, Committee: uint16(committee), State: proof.Fenced})
}

// fenceTooFar reaches as far ahead as the skew lets it, which may be past the window or into the next epoch.
func (f *forgery) fenceTooFar() {
	at, params := f.referee.head().Epoch, f.params()
	f.header.Time += int64(1200 * ms)
	f.header.Round = min(at.RoundAt(*params, time.Unix(0, f.header.Time)), pick(f.random, at.Round+params.Window+1, at.Gate(at.Round), at.Plan.LastRound+1))
	f.fenceLast(params.CommitteeAt(f.header.Round, 0))
}

// makeUpBatch puts a batch in a slot that its committee has never seen.
func (f *forgery) makeUpBatch() {
	slot := f.someOrdered()
	if slot == nil {
		return
	}
	f.madeUp = &ledger.Batch{Epoch: f.header.Epoch, Round: slot.Round, Committee: slot.Committee, Nonces: []ledger.Nonce{{2}}}
	if s := f.sender; s.ready() {
		next := *s.logged[0]
		next.ID.Number = s.writer.Next
		f.madeUp.Bundles = []*ledger.Bundle{pick(f.random, s.logged...), f.forge(&next)}
	}
	f.referee.batches[f.madeUp.Digest()] = f.madeUp
	f.misname(slot, slot.View+pick[uint32](f.random, 0, 1), f.madeUp.Digest())
}

func (f *forgery) changeView() {
	if slot := f.someOrdered(); slot != nil {
		f.misname(slot, slot.View+pick[uint32](f.random, 1, 1, 1<<32-1), slot.Digest)
	}
}

// misname has a slot name another view and digest. With it goes the true certificate, its signature on the new
// statement, or one that only the liars have signed.
func (f *forgery) misname(slot *proof.Closing, view uint32, digest canon.Hash) {
	i := slices.IndexFunc(f.shown, func(p wire.Prepared) bool { return p.Statement == slot.Prepared(f.header.Epoch) })
	slot.View, slot.Digest = view, digest
	if i < 0 || f.chance(0.2) {
		return
	}
	f.shown[i].Statement = slot.Prepared(f.header.Epoch)
	if f.chance(0.3) {
		f.shown[i].Certificate = f.withLiars(f.shown[i].Statement, nil)
	}
}

// overreaching has leaders of the seal that behave until the end of an epoch is near, and then close slots beyond it, or rounds that are not due.
func overreaching(w *world) {
	w.corrupt(w.sealLeaders(), liar{"overreacher", func(m *machine) {
		m.recompose(func(f *forgery) bool {
			at := w.referee.head().Epoch
			if f.header.Round != at.Plan.LastRound {
				return false
			}
			if w.chance(0.5) {
				f.header.Round++
				f.fenceLast(w.params().CommitteeAt(f.header.Round, 0))
				f.header.Time = max(f.header.Time, at.Due(*w.params(), f.header.Round).UnixNano())
			} else {
				f.header.Time = max(at.Due(*w.params(), f.header.Round-1).UnixNano(), w.referee.head().Block.Header.Time+1)
			}
			return true
		})
	}})
}

// counterfeit has the seal's first leaders try to seal what committees have not prepared or committed.
func counterfeit(w *world) {
	w.corrupt(w.sealLeaders(), pick(w.random, counterfeiter, counterfeiter, liar{"false endorser", falseEndorser}))
	if w.chance(0.5) {
		w.storm([]fault{{"lost phase", lostPhase}, {"lost commits", lostCommits}})
	}
	w.perhapsStorm()
}

var counterfeiter = liar{"counterfeiter", composer(counterfeits)}
