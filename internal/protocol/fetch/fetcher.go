// Package fetch gets many pieces from many sources, of which any may lie, crawl or be silent.
//
// A caller only asks and judges: a Task makes a request, and says what an answer was worth. The fetcher chooses the sources, keeps
// a window of requests under way, holds them to a pace, and asks others in place of those that are late. A source earns its rank
// by the bytes that have been verified, and by nothing that it says.
//
// The package is pure. See journal/one-fetcher.md.
package fetch

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/inflow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// windowBytes bounds the queue that one fetcher's answers can form on a link, in front of votes. Two may always be under way.
	windowBytes = 4 << 20
	// An urgent fetcher may await as much as has come in the last urgentQueue, up to urgentBytes.
	urgentQueue, urgentBytes = 1500 * time.Millisecond, 20 << 20
	// maxOverdue is how many late answers a fetcher still waits for, beside its window.
	maxOverdue = 32
	// shunning is for how many timeouts a source that has lied is left out.
	shunning = 600
	// futility is how many failures in a row suggest that nobody has what is wanted, and slow the asking.
	futility = 32
	// maxPatience, in timeouts, is as far as slow answers can stretch the wait for the next.
	maxPatience = 40
	// lingering is for how many timeouts, at least, a task that lingers takes a late answer.
	lingering = 16
	// maxScouts is how many requests to other sources may be under way beside the window.
	maxScouts = 4
)

// ErrUseless marks an honest answer that does not help. Any other error of a task's is a lie.
var ErrUseless = errors.New("it does not have it")

// Host is whoever sends a fetcher's requests, and steps it.
type Host interface {
	// Ask sends a request under a number that it has not used before, and returns that.
	Ask(peer ledger.ValidatorID, build func(request uint64) wire.Message) uint64
	// Wake asks for a Step no later than at.
	Wake(at time.Time)
	// Lied is told of each source that is shunned.
	Lied(peer ledger.ValidatorID, why error)
}

// Config is what a fetcher is made of.
type Config struct {
	Host   Host
	Link   inflow.Link
	Random *rand.Rand // secret, so that no peer knows what it will be asked
	// The sources are the fleet of Roster, but for Self.
	Roster *ledger.Roster
	Self   ledger.ValidatorID
	// Timeout is the least wait for an answer, and Pause the least rest after a failure.
	Timeout, Pause time.Duration
	// Explore is how often it risks a task on the source that it has left alone for longest. Zero stands for Timeout.
	Explore time.Duration
	// Slack is how many times the typical answer's time it waits, if that is longer. Zero stands for 8.
	Slack int

	Window int // the most requests at a time, overdue ones apart
	Tries  int // failures after which a task is dropped; zero for never
	// Scouts is for what few peers may have, so that all of those that serve may be crawling.
	Scouts bool
	// Bytes, unless it is zero, replaces the usual bound on what is under way. Only one answer may then be larger.
	Bytes int
	// Urgent lets that bound grow with what the link has carried. It is for a validator that has no votes to hold up. A busy source
	// gives only a few megabytes a second, so it takes several at once to fill a link.
	Urgent bool
	// Steady, unless it is zero, is the bytes a second at which a source gets no rival, and below which it does. It is for answers
	// of a known size that are not worth breaking a connection for, as the loser of a trial's would be.
	Steady int
}

// Task is something to fetch.
type Task struct {
	Request func(number uint64) wire.Message
	// Accept checks and uses an answer other than a Refusal.
	Accept func(from ledger.ValidatorID, m wire.Message) (Verdict, error)
	// Size, unless it is nil, guesses the bytes of the next answer. Otherwise that is taken to be like the fetcher's last.
	Size func() int
	// Among, unless it is nil, tells the sources that may have it.
	Among func(ledger.ValidatorID) bool
	// Polls has every source asked once, however it has served.
	Polls bool
	// Lingers keeps such a task open once all have been asked, so that late answers count. So it hardly waits for a source
	// that has been silent. Its caller closes it.
	Lingers bool
	// Hurries has such a task take each of its sources for one that has been silent.
	Hurries bool
	// Confirmed has it wait no longer than that for any source, unless the source says that it is at work. See Confirm.
	Confirmed bool

	polled   map[ledger.ValidatorID]bool
	race     inflow.Race // of its attempts
	done     bool
	failures int
}

// Verdict is what an answer was worth.
type Verdict struct {
	Bytes int  // that have been verified, and were wanted
	Done  bool // otherwise the task is asked for again
}

// Closed reports whether the task is done, or has been dropped.
func (t *Task) Closed() bool { return t.done }

func (t *Task) suits(peer *source) bool { return t.Among == nil || t.Among(peer.id) }

// attempt is a request that has no answer yet.
type attempt struct {
	task    *Task
	number  uint64
	source  *source
	sent    time.Time
	prepaid int
	hurried bool
	granted time.Duration // once its source has said that it is at work
	flow    inflow.Flow   // if the fetcher is Steady
	overdue bool          // the task has gone back to the queue, but the first good answer still counts
	scout   bool          // it is overdue from the start, so its task never waits for it
}

// due returns when it becomes overdue, unless its answer is arriving.
func (a *attempt) due(patience time.Duration) time.Time {
	if a.hurried || a.task.Confirmed && a.granted == 0 {
		patience /= 8
	}
	return a.sent.Add(max(patience, a.granted))
}

// Fetcher gets tasks done by many sources at once. It is not safe for concurrent use.
type Fetcher struct {
	config  Config
	sources *sources
	meter   meter

	queue    []*Task
	attempts []*attempt // oldest first
	open     int        // tasks neither done nor dropped
	failures int        // since the last useful answer
	late     int        // of those, the overdue ones
	lastSent time.Time
}

// New returns a fetcher that knows nothing of its sources yet.
func New(config Config) *Fetcher { return &Fetcher{config: config, sources: newSources(&config)} }

// Add queues a task.
func (f *Fetcher) Add(t *Task) {
	if f.queue, f.open = append(f.queue, t), f.open+1; t.Polls {
		t.polled = map[ledger.ValidatorID]bool{}
	}
}

// Idle reports whether no task is open. A nil fetcher has none.
func (f *Fetcher) Idle() bool { return f == nil || f.open == 0 }

// Failures counts the requests in vain since the last useful answer.
func (f *Fetcher) Failures() int { return f.failures }

// Silent reports whether a request to a source has become overdue since its last answer.
func (f *Fetcher) Silent(id ledger.ValidatorID) bool {
	return slices.ContainsFunc(f.sources.all, func(s source) bool { return s.id == id && s.silent })
}

// LastSent returns when a task was last asked for.
func (f *Fetcher) LastSent() time.Time { return f.lastSent }

// Charge counts work against the pace, beyond the bytes of the answers. It earns no source anything.
func (f *Fetcher) Charge(bytes int) { f.meter.toll += bytes }

// Patience is how long it waits for an answer. That follows the typical answer, and doubles while nothing comes at all: the slow link may be ours.
func (f *Fetcher) Patience() time.Duration {
	timeout := f.config.Timeout
	return min(max(timeout, time.Duration(cmp.Or(f.config.Slack, 8))*f.sources.typical), maxPatience*timeout) << min(f.late/(2*f.config.Window+2), 5)
}

// scout asks the source that has been left alone for longest, once in each timeout. How well the others serve has no
// say in that, so no liar can keep the fetcher from finding a better source.
func (f *Fetcher) scout(now time.Time) {
	under := 0
	var wanted *Task // the one that is needed last, so that a slow link seldom carries it twice
	for _, a := range f.attempts {
		if a.scout {
			under++
		} else if !a.task.done {
			wanted = a.task
		}
	}
	if f.hasWork() {
		wanted = f.queue[len(f.queue)-1]
	}
	if wanted == nil || wanted.done || under >= maxScouts {
		return
	}
	if f.sources.explored.IsZero() {
		f.sources.explored = now // the window has the first try
	}
	if !f.sources.mayExplore(now, f.config.Timeout) {
		f.config.Host.Wake(f.sources.explored.Add(f.config.Timeout))
	} else if peer := f.sources.pick(now, wanted, false, true); peer != nil {
		a := f.attempt(now, wanted, peer)
		a.overdue, a.scout = true, true
		f.config.Host.Wake(now.Add(f.config.Timeout))
	}
}

// Step gives overdue tasks to others, and sends what it can at a pace. At zero it sends nothing.
func (f *Fetcher) Step(now time.Time, pace int) {
	waiting, bytes := f.expire(now)
	if f.config.Scouts && pace > 0 && !f.paced(now, pace) {
		f.scout(now)
	}
	for passed := 0; pace > 0 && waiting < f.config.Window && f.hasWork() && !f.paced(now, pace); {
		if next := f.lastSent.Add(time.Duration(min(f.failures-futility, 25)) * f.config.Pause); f.failures > futility && now.Before(next) {
			f.config.Host.Wake(next)
			return
		}
		t := f.queue[0]
		if f.full(now, waiting, bytes+f.size(t)) {
			return
		}
		peer := f.sourceFor(now, t)
		if peer == nil && t.Polls {
			if f.queue = f.queue[1:]; !t.Lingers {
				f.Close(t)
			}
			continue
		} else if peer == nil {
			if at, ok := f.sources.nextRested(now); ok {
				f.config.Host.Wake(at)
			}
			if passed++; t.Among == nil || passed >= min(len(f.queue), f.config.Window) {
				return
			}
			f.queue = append(f.queue[1:], t) // others' sources may be free
			continue
		}
		a := f.attempt(now, t, peer)
		bytes += a.prepaid
		f.queue, f.lastSent, waiting = f.queue[1:], now, waiting+1
		f.config.Host.Wake(a.due(f.Patience()))
	}
}

// full reports whether so many bytes are too many to await, beside so many requests.
func (f *Fetcher) full(now time.Time, waiting, bytes int) bool {
	if f.config.Bytes > 0 {
		return waiting >= 1 && bytes > f.config.Bytes
	}
	return waiting >= 2 && bytes > windowBytes && (!f.config.Urgent || bytes > min(f.meter.lately(now), urgentBytes))
}

// Awaits reports whether a task has a request that is not overdue, and whether it has one that is.
func (f *Fetcher) Awaits(t *Task) (timely, late bool) {
	for _, a := range f.attempts {
		if a.task == t {
			timely, late = timely || !a.overdue, late || a.overdue
		}
	}
	return timely, late
}

func (f *Fetcher) size(t *Task) int {
	if t.Size != nil {
		return t.Size()
	}
	return f.meter.usual
}

// paced reports whether the pace allows no request now.
func (f *Fetcher) paced(now time.Time, pace int) bool {
	until := f.meter.paidUntil(now.Add(-f.config.Pause), pace)
	if now.Before(until) {
		f.config.Host.Wake(until)
	}
	return now.Before(until)
}

func (f *Fetcher) sourceFor(now time.Time, t *Task) *source {
	if t.Polls {
		return f.sources.poll(t)
	}
	retry := t.failures > 0
	return f.sources.pick(now, t, retry, !retry && !f.config.Scouts && f.sources.mayExplore(now, cmp.Or(f.config.Explore, f.config.Timeout)))
}

func (f *Fetcher) attempt(now time.Time, t *Task, peer *source) *attempt {
	a := &attempt{task: t, number: f.config.Host.Ask(peer.id, t.Request), source: peer, sent: now, prepaid: f.size(t), hurried: t.Lingers && (peer.silent || t.Hurries)}
	if f.meter.owed += a.prepaid; f.config.Steady > 0 {
		a.flow = inflow.Flow{Looked: now, LateAt: a.due(f.Patience()), Arrived: f.config.Link.Arrived(peer.id), Credit: 2 * uint64(a.prepaid)}
	}
	t.race.Enter(f.config.Link, now, peer.id, a.number)
	f.attempts = append(f.attempts, a)
	return a
}

// arriving reports whether an answer to a task is on its way, so that nobody else is to be asked yet.
func (f *Fetcher) arriving(now time.Time, a *attempt) bool {
	until, held := a.flow.LateAt, now.Before(a.flow.LateAt)
	if f.config.Steady == 0 {
		until, held = a.task.race.Holds(now)
	}
	if held {
		f.config.Host.Wake(until)
	}
	return held
}

func (f *Fetcher) hasWork() bool {
	for len(f.queue) > 0 && f.queue[0].done {
		f.queue = f.queue[1:]
	}
	return len(f.queue) > 0
}

// expire returns how many attempts are not overdue, and the bytes that those should bring.
func (f *Fetcher) expire(now time.Time) (waiting, bytes int) {
	patience, surplus := f.Patience(), len(f.attempts)-f.config.Window-maxOverdue
	f.attempts = slices.DeleteFunc(f.attempts, func(a *attempt) bool {
		if f.config.Steady > 0 {
			a.flow.Advance(now, f.config.Link.Arrived(a.source.id), inflow.Pace{Bytes: f.config.Steady, Silence: 4 * f.config.Timeout})
		}
		if !a.overdue && !now.Before(a.due(patience)) && !f.arriving(now, a) {
			if f.fail(now, a); len(f.queue) == 1 && !a.task.done && f.config.Steady == 0 {
				f.queue = append(f.queue, a.task) // nothing else needs the window, so ask two
			}
			a.overdue, a.source.silent, f.late = true, true, f.late+1
		}
		limit := 4 * patience
		if a.task.Lingers {
			limit = max(limit, lingering*f.config.Timeout)
		}
		if a.scout {
			limit = patience
		}
		switch {
		case !a.overdue:
			if waiting, bytes = waiting+1, bytes+a.prepaid; now.Before(a.due(patience)) {
				f.config.Host.Wake(a.due(patience))
			}
		case slices.Contains(a.task.race.Leaders(now), a.source.id) && surplus <= 0:
			f.config.Host.Wake(now.Add(patience))
		case surplus > 0 || now.Sub(a.sent) >= limit:
			a.source.busy, surplus = a.source.busy-1, surplus-1
			a.task.race.Forgo(a.source.id, a.number)
			return true
		default:
			f.config.Host.Wake(a.sent.Add(limit))
		}
		return false
	})
	return waiting, bytes
}

func (f *Fetcher) fail(now time.Time, a *attempt) {
	f.meter.owed -= a.prepaid
	if a.prepaid = 0; a.overdue {
		return
	}
	f.sources.failed(a.source, now, f.config.Pause)
	if a.task.done {
		return
	}
	f.failures++
	if a.task.failures++; a.task.failures == f.config.Tries && !a.task.Polls {
		f.Close(a.task)
	} else {
		f.queue = append(f.queue, a.task) // at the back, so that what nobody has holds nothing up
	}
}

// Close gives a task up, unless it is closed already.
func (f *Fetcher) Close(t *Task) {
	if t.done {
		return
	}
	t.done, f.open = true, f.open-1
	t.race.End()
}

// Receive takes an answer, which need not be to one of this fetcher's requests.
func (f *Fetcher) Receive(now time.Time, from ledger.ValidatorID, request uint64, m wire.Message) {
	i := slices.IndexFunc(f.attempts, func(a *attempt) bool { return a.number == request && a.source.id == from })
	if i < 0 {
		return
	}
	a := f.attempts[i]
	f.attempts = slices.Delete(f.attempts, i, i+1)
	a.task.race.Leave(from, request)
	if a.source.busy, a.source.silent = a.source.busy-1, false; a.task.done {
		return
	}
	verdict, err := Verdict{}, ErrUseless
	if _, refused := m.(*wire.Refusal); !refused {
		verdict, err = a.task.Accept(from, m)
	}
	f.meter.settle(now, verdict.Bytes, a.prepaid)
	if a.prepaid = 0; err != nil {
		if f.fail(now, a); !errors.Is(err, ErrUseless) {
			f.Shun(now, from, err)
		}
		return
	}
	f.sources.served(a.source, now.Sub(a.sent), verdict.Bytes)
	f.failures, f.late = 0, 0
	if verdict.Done {
		f.Close(a.task)
	} else if !a.overdue {
		f.queue = append(f.queue, a.task)
	}
}

// Confirm takes a source's word that it is at work on a request, which need not be one of this fetcher's. The answer is then awaited
// for so long from the request, even if it has been overdue. The word of one that had been silent before counts for nothing.
func (f *Fetcher) Confirm(from ledger.ValidatorID, request uint64, wait time.Duration) {
	for _, a := range f.attempts {
		if a.number == request && a.source.id == from && a.task.Confirmed && !a.hurried && a.granted == 0 {
			a.granted, a.overdue, a.source.silent = wait, false, a.source.silent && !a.overdue
		}
	}
}

// Shun leaves out a source for long. A caller needs it only for a lie that shows after the answer has been accepted.
func (f *Fetcher) Shun(now time.Time, liar ledger.ValidatorID, why error) {
	if i := slices.IndexFunc(f.sources.all, func(s source) bool { return s.id == liar }); i >= 0 {
		f.sources.all[i].resting = now.Add(shunning * f.config.Timeout)
	}
	f.config.Host.Lied(liar, why)
}

// Unreachable gives up on a source's requests at once.
func (f *Fetcher) Unreachable(now time.Time, peer ledger.ValidatorID) {
	f.attempts = slices.DeleteFunc(f.attempts, func(a *attempt) bool {
		if a.source.id != peer {
			return false
		}
		a.source.busy--
		a.task.race.Lose(peer)
		f.fail(now, a)
		return true
	})
}
