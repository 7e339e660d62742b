package writer

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testlink"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	tick  = 5 * time.Millisecond
	round = 200 * time.Millisecond
	// pause is the time between the entries of a steady trickle.
	pause = 50 * time.Millisecond
)

// world is a fleet without consensus: leaders that take bookings, a sealer that seals each round the moment that it
// is due, and validators that serve its blocks. Every answer takes a tick, and every message goes through its encoding.
type world struct {
	testing.TB
	*testnet.Sealer
	past  *past
	now   time.Time
	users []*user
	mail  []letter

	booked []booking
	pool   []*ledger.Bundle // for the next round, whoever owns it
	nonces []ledger.Nonce

	// drag is how much of each tick the timetable slips by, as in a fleet that does not keep up.
	drag    time.Duration
	stalled bool  // nothing is sealed
	fenced  []int // committees whose slots are
	// censors means that leaders drop what they have booked. Bundles then count only if they reach another member.
	censors bool
	// closes says how long before its round is due a validator fills its slot. Its clock or its distance may do that.
	closes map[ledger.ValidatorID]time.Duration
	// refuses has leaders that book nothing, and say so. Those that are dead say nothing.
	refuses, dead []ledger.ValidatorID
	// spare is the room that members say their committee's batches have left.
	spare map[ledger.ValidatorID]uint32
	// tamper, if not nil, may change or (by returning nil) drop what a validator sends.
	tamper func(from ledger.ValidatorID, m wire.Message) wire.Message
	delay  map[ledger.ValidatorID]time.Duration
	// interval is the least time between two updates of a validator's.
	interval map[ledger.ValidatorID]time.Duration
	// clockError is how far the Writers' clocks are ahead of the validators'.
	clockError time.Duration
	// elsewhere, if not nil, gives the world whose log a validator serves. A twin is given every nonce that this one is.
	elsewhere func(ledger.ValidatorID) *world
	twin      *world
	link      *testlink.Link // nil if it is wide
}

type booking struct {
	round  uint64
	bundle *ledger.Bundle
}

type letter struct {
	at      time.Time
	from    ledger.ValidatorID
	to      *user
	message wire.Message
}

// user is a Writer with all that it has said.
type user struct {
	*Writer
	world     *world
	streams   map[ledger.ValidatorID]*stream
	wakeAt    time.Time
	requests  uint64
	verifies  int
	answering time.Duration // real time, in the Steps that gave answers

	beforeStep func()               // or nil
	unreached  []ledger.ValidatorID // nothing passes between it and those

	results  map[uint64][]Result
	replies  map[uint64]Reply
	news     []News
	revoked  []ledger.User
	verified []*proof.Update // the latest few
	sent     []wire.Envelope
	asked    []*wire.GetUpdates
	events   map[string]int
	fatal    error

	dials, known *ledger.Roster
	knownSince   proof.Mark
}

type stream struct {
	wire.Follow
	schedule *proof.Schedule
	sentAt   time.Time
}

func newWorld(t testing.TB, shape testnet.Shape) *world {
	w := &world{TB: t, Sealer: testnet.New(shape).Sealer(), now: testnet.Start, delay: map[ledger.ValidatorID]time.Duration{}}
	w.past = &past{sealer: w.Sealer, chunks: map[[2]uint64][]byte{}}
	w.closes = map[ledger.ValidatorID]time.Duration{}
	w.Begin()
	return w
}

type countingScheme struct {
	keys.Scheme
	calls *int
}

func (s countingScheme) Verify(claims ...keys.Claim) bool {
	*s.calls++
	return s.Scheme.Verify(claims...)
}

// start adds a Writer for processor 0 with an empty index, unless an edit says otherwise.
func (w *world) start(edits ...func(*Config)) *user {
	u := &user{
		world: w, streams: map[ledger.ValidatorID]*stream{},
		results: map[uint64][]Result{}, replies: map[uint64]Reply{}, events: map[string]int{},
	}
	config := Config{
		Founding: w.Network.Roster, Key: w.Network.Processors[0], Scheme: countingScheme{w.Network.Scheme, &u.verifies},
		Index: NewMemoryIndex(1), Seed: [32]byte{byte(len(w.users)), byte(w.State.Height())},
	}
	for _, edit := range edits {
		edit(&config)
	}
	u.Writer = New(w.now.Add(w.clockError), config)
	w.users = append(w.users, u)
	return u
}

func (w *world) stop(u *user) {
	w.users = slices.DeleteFunc(w.users, func(other *user) bool { return other == u })
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); {
		w.tick()
	}
}

// until runs until a condition holds, and returns how long that took.
func (w *world) until(what string, done func() bool) time.Duration {
	w.Helper()
	began := w.now
	for ; !done(); w.tick() {
		if w.now.Sub(began) > 2*time.Minute {
			w.Fatalf("gave up waiting until %s", what)
		}
	}
	return w.now.Sub(began)
}

func (w *world) tick() {
	w.now, w.Start = w.now.Add(tick), w.Start.Add(w.drag)
	for !w.stalled && w.State.Epoch().Round < w.dueRound() {
		w.sealRound()
	}
	if w.link != nil {
		w.link.Carry(tick)
	}
	w.mail = slices.DeleteFunc(w.mail, func(l letter) bool {
		if l.at.After(w.now) {
			return false
		}
		l.to.Receive(w.now.Add(w.clockError), l.from, l.message)
		l.to.wakeAt = w.now
		return true
	})
	for _, u := range w.users {
		if !u.wakeAt.After(w.now) && u.fatal == nil { // only when asked, so that a forgotten deadline shows
			u.step()
		}
		for id := range ledger.ValidatorID(len(w.State.Roster().Validators)) {
			w.of(id).feed(u, id)
		}
	}
}

func (w *world) of(id ledger.ValidatorID) *world {
	if w.elsewhere == nil {
		return w
	}
	return w.elsewhere(id)
}

func (w *world) dueRound() uint64 { return uint64(w.now.Sub(w.Start) / round) }

// leap moves every clock on to a time, as if the log had stalled until then.
func (w *world) leap(to time.Time) { w.Start, w.now = w.Start.Add(to.Sub(w.now)), to }

func (w *world) sealRound() {
	next := w.State.Epoch().Round + 1
	w.booked = slices.DeleteFunc(w.booked, func(b booking) bool {
		if b.round == next {
			w.pool = append(w.pool, b.bundle)
		}
		return b.round <= next
	})
	content := testnet.Content{Bundles: w.pool, Nonces: w.nonces, Fenced: slices.Clone(w.fenced)}
	for c, committee := range w.State.Epoch().Plan.Committees {
		if slices.Contains(w.dead, committee.Leader(0)) {
			content.Fenced = append(content.Fenced, c)
		}
	}
	w.pool, w.nonces = nil, nil
	w.past.keep(w.Commit(content))
}

func (u *user) step() {
	if u.beforeStep != nil {
		u.beforeStep()
	}
	var effects Effects
	began := time.Now()
	effects, u.wakeAt = u.Step(u.world.now.Add(u.world.clockError))
	if u.wakeAt = u.wakeAt.Add(-u.world.clockError); len(effects.Answers) > 0 {
		u.answering += time.Since(began)
	}
	for _, a := range effects.Answers {
		if u.results[a.Request][a.Index].Status != Pending {
			u.world.Fatalf("entry %d of request %d was answered twice", a.Index, a.Request)
		}
		u.results[a.Request][a.Index] = a.Result
	}
	if u.dials = cmp.Or(effects.Reach, u.dials); effects.Roster != nil {
		u.known, u.knownSince = effects.Roster, effects.Since
	}
	u.revoked = append(u.revoked, effects.Revoked...)
	for _, r := range effects.Replies {
		u.replies[r.Request] = r
	}
	for _, e := range effects.Events {
		u.events[e.Kind]++
	}
	for _, e := range effects.Send {
		id := ledger.ValidatorID(e.To.ID)
		if !slices.Contains(u.unreached, id) {
			u.world.of(id).serve(u, id, u.world.copyOf(e.Message))
		}
	}
	u.verified = append(u.verified[max(0, len(u.verified)-100):], effects.Verified...)
	u.news, u.sent, u.fatal = append(u.news, effects.News...), append(u.sent, effects.Send...), effects.Fatal
}

func (w *world) copyOf(m wire.Message) wire.Message {
	decoded, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		w.Fatal(err)
	}
	return decoded
}

func (w *world) post(from ledger.ValidatorID, to *user, m wire.Message) {
	if m = w.copyOf(m); w.tamper != nil {
		m = w.tamper(from, m)
	}
	if m != nil && !slices.Contains(to.unreached, from) {
		w.mail = append(w.mail, letter{w.now.Add(tick + w.delay[from]), from, to, m})
	}
}

func (w *world) serve(u *user, id ledger.ValidatorID, m wire.Message) {
	if question, ok := m.(*wire.GetUpdates); ok {
		u.asked = append(u.asked, question)
	}
	switch m := m.(type) {
	case *wire.Follow:
		if u.streams[id] = (&stream{Follow: *m}); m.From == 0 {
			delete(u.streams, id)
		}
	case *wire.Hello:
		if !slices.Contains(w.nonces, m.Nonce) && len(w.nonces) < ledger.MaxNonces {
			if w.nonces = append(w.nonces, m.Nonce); w.twin != nil {
				w.twin.nonces = slices.Clone(w.nonces)
			}
		}
	case *wire.Submit:
		if len(m.Bundles) > 0 {
			w.order(u, id, m)
		} else if room := w.spare[id]; room > 0 {
			w.post(id, u, &wire.Booking{Share: room})
		}
	case *wire.GetManifest, *wire.GetChunk, *wire.GetUpdates, *wire.GetPage, *wire.GetHashes, *wire.GetTips:
		w.post(id, u, catchup.Serve(w.past, wire.Peer{Role: wire.Processor, ID: uint16(u.env.Config.Processor)}, m))
	case *wire.Poll:
		w.relay(u, id, m)
	case *wire.Forward:
		for _, other := range w.users {
			if other != u {
				w.post(id, other, m)
			}
		}
	case *wire.GetRevoked:
		w.post(id, u, m.Answer(wire.Peer{Role: wire.Processor, ID: uint16(u.env.Config.Processor)}, w.State.Books()))
	case *wire.GetMemoKeys:
		w.post(id, u, m.Answer(w.State.Books().MemoChanges))
	case *wire.GetReceipt:
		w.post(id, u, w.answerFor(wire.Peer{Role: wire.Processor, ID: uint16(u.env.Config.Processor)}, m))
	}
}

// order plays a committee's member that is sent a bundle.
func (w *world) order(u *user, id ledger.ValidatorID, m *wire.Submit) {
	at, params, b := w.State.Epoch(), w.State.Params(), m.Bundles[0]
	if slices.Contains(w.dead, id) {
		return
	}
	if m.Round == 0 { // its members see to it that the leader gives way
		if !slices.ContainsFunc(w.pool, func(other *ledger.Bundle) bool { return other.Label == b.Label }) {
			w.pool = append(w.pool, b)
		}
		return
	}
	answer, plan := &wire.Booking{Number: b.ID.Number, Round: m.Round}, at.PlanAt(m.Round)
	if plan != nil && id == at.Leader(plan, params.CommitteeAt(m.Round, params.LaneOf(b.ID, plan.Epoch))) {
		answer.Slack = at.Due(params, m.Round).Add(-w.closes[id]).Sub(w.now)
		answer.Booked = answer.Slack > 0 && m.Round > at.Round && !slices.Contains(w.refuses, id)
	}
	if answer.Booked && !w.censors {
		w.booked = append(w.booked, booking{m.Round, b})
	}
	w.post(id, u, answer)
}

func (w *world) receipt(position uint64) *proof.Receipt {
	return w.answerFor(wire.Peer{Role: wire.Auditor}, &wire.GetReceipt{Position: position}).(*wire.Receipt).Receipt
}

func (w *world) answerFor(from wire.Peer, m *wire.GetReceipt) wire.Message {
	i := slices.IndexFunc(w.Blocks, func(b *proof.Block) bool { return b.Header.Position >= m.Position })
	answer, err := catchup.ServeReceipt(w.past, from, m, proof.NewProver(w.Blocks[i]), w.State.Roster())
	if err != nil {
		w.Fatal(err)
	}
	return answer
}

func (w *world) feed(u *user, id ledger.ValidatorID) {
	s, epoch := u.streams[id], w.State.Epoch()
	if s == nil {
		return
	}
	if s.schedule == nil || !s.schedule.Same(&epoch.Schedule) {
		s.schedule = &epoch.Schedule
		w.post(id, u, &wire.Routes{Height: w.State.Height(), Amendments: w.State.Roster().Amendments, Schedule: epoch.Schedule})
	}
	for end := min(w.State.Height(), s.From+20); s.From <= end && w.now.Sub(s.sentAt) >= w.interval[id]; s.From++ {
		s.sentAt = w.now
		w.post(id, u, &wire.Update{Update: *proof.NewProver(w.Blocks[s.From-1]).Update(u.env.Config.Processor, s.Credits)})
	}
}

// request numbers a call, and wakes the Writer for it.
func (u *user) request() uint64 {
	u.requests, u.wakeAt = u.requests+1, u.world.now
	return u.requests
}

// submit returns results that fill in as they come.
func (u *user) submit(entries ...ledger.Entry) []Result {
	u.world.Helper()
	request := u.request()
	u.results[request] = make([]Result, len(entries))
	if err := u.Submit(request, entries); err != nil {
		u.world.Fatal(err)
	}
	return u.results[request]
}

// await runs until every result has come, and checks each against the log.
func (w *world) await(results ...[]Result) time.Duration {
	w.Helper()
	took := w.until("every entry is answered", func() bool {
		return !slices.ContainsFunc(results, func(some []Result) bool {
			return slices.ContainsFunc(some, func(r Result) bool { return r.Status == Pending })
		})
	})
	logged := w.logged()
	for _, r := range slices.Concat(results...) {
		if l, ok := logged[r.Key]; !ok || l.Position != r.Position || l.Outcome != r.Outcome || l.Opened != r.Opened {
			w.Fatalf("the answer is %+v, but the log has %+v", r, l)
		}
	}
	return took
}

func (u *user) commit(entries ...ledger.Entry) []Result {
	u.world.Helper()
	results := u.submit(entries...)
	u.world.await(results)
	return results
}

func (u *user) reply(request uint64) Reply {
	u.world.Helper()
	u.world.until("the read ends", func() bool { _, ok := u.replies[request]; return ok })
	return u.replies[request]
}

func (u *user) lookup(key uint64) Reply {
	u.Lookup(u.request(), ledger.KeyOf(key))
	return u.reply(u.requests)
}

func (u *user) reach(state State) {
	u.world.Helper()
	if u.request(); state == Writing {
		u.Acquire()
	}
	u.world.until("it is "+state.String(), func() bool { return u.Progress().State == state })
}

// logged returns processor 0's entries, and fails the test if a key is there twice.
func (w *world) logged() map[ledger.Key]ledger.Logged {
	w.Helper()
	all := map[ledger.Key]ledger.Logged{}
	for _, block := range w.Blocks {
		block.Each(func(b *ledger.Bundle, l *ledger.Logged) {
			if l.Processor != 0 || l.Kind == ledger.Generation || b == nil {
				return
			}
			if first, ok := all[l.Key]; ok {
				w.Fatalf("key %v is logged at %d and at %d", l.Key, first.Position, l.Position)
			}
			all[l.Key] = *l
		})
	}
	return all
}

// submitted returns the bundles that the user has sent, once for each recipient, and forgets them.
func (u *user) submitted() (bundles []*ledger.Bundle) {
	for _, e := range u.sent {
		bundles = append(bundles, wire.Bundles(e.Message)...)
	}
	u.sent = nil
	return bundles
}

func pay(key uint64, amount int64) ledger.Entry { return testnet.Transfer(key, "0:1", "1:2", amount) }

func payments(firstKey uint64, count int) (entries []ledger.Entry) {
	for i := range uint64(count) {
		entries = append(entries, pay(firstKey+i, 1))
	}
	return entries
}

func withIndex(index Index) func(*Config) { return func(c *Config) { c.Index = index } }

func (u *user) follows(id ledger.ValidatorID) bool { return slices.Contains(u.sources.IDs(), id) }
