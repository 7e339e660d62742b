package follow

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/inflow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ErrWrongAnswer refuses an answer to another question than the one that was asked.
var ErrWrongAnswer = errors.New("it is not what was asked for")

// Fetcher numbers a Writer's requests, and chooses whom to ask.
type Fetcher struct {
	env     *env.Env
	peers   *Peers
	sources *Sources

	last uint64                // the number of the last request
	slow map[any]time.Duration // see Served
}

// NewFetcher returns a Fetcher that has asked nothing.
func NewFetcher(e *env.Env, p *Peers, s *Sources) *Fetcher {
	return &Fetcher{env: e, peers: p, sources: s, slow: map[any]time.Duration{}}
}

// KnowsWhoAnswers reports whether the validator that a number names is the one that has it in the newest roster.
func (f *Fetcher) KnowsWhoAnswers() bool { return f.peers.Roster() == f.peers.head.Newest() }

// Request is one question, which may be put to many validators. Its owner keeps it, and offers it every answer.
type Request struct {
	number  uint64
	awaited []ledger.ValidatorID // who have been asked and have not answered
	answers []Answer             // that have not been taken
	race    inflow.Race
	since   map[ledger.ValidatorID]time.Time // each has been awaited
}

// Answer is what a validator said. The message is nil if the link broke instead, or the request was dropped.
type Answer struct {
	From    ledger.ValidatorID
	Message wire.Message
}

// Number returns what the request's messages and their answers carry.
func (r *Request) Number() uint64 { return r.number }

// Awaited returns how many validators have been asked and have not answered.
func (r *Request) Awaited() int { return len(r.awaited) }

// Awaits reports whether a validator is one of those.
func (r *Request) Awaits(id ledger.ValidatorID) bool { return slices.Contains(r.awaited, id) }

// Hear notes an answer. Each validator that was asked is heard once, and no other at all.
func (r *Request) Hear(from ledger.ValidatorID, m wire.Message) {
	i := slices.Index(r.awaited, from)
	if i >= 0 {
		r.awaited, r.answers = slices.Delete(r.awaited, i, i+1), append(r.answers, Answer{from, m})
		r.race.Leave(from, r.number)
	}
}

// TakeAnswers returns the answers since it was last called.
func (r *Request) TakeAnswers() []Answer {
	answers := r.answers
	r.answers = nil
	return answers
}

// Open gives a request its number.
func (f *Fetcher) Open(r *Request) {
	f.last++
	r.End()
	r.number, r.awaited, r.since = f.last, nil, nil
}

// Ask sends a validator the message of an open request.
func (f *Fetcher) Ask(r *Request, id ledger.ValidatorID, m wire.Message) {
	if !r.Awaits(id) {
		if r.awaited = append(r.awaited, id); r.since == nil {
			r.since = map[ledger.ValidatorID]time.Time{}
		}
		r.since[id] = f.env.Now
	}
	r.race.Enter(f.env.Config.Link, f.env.Now, id, r.number)
	f.env.Send(id, m)
}

// Arriving reports whether an answer is on its way, so that nobody else is to be asked yet.
func (f *Fetcher) Arriving(r *Request) bool {
	until, held := r.race.Holds(f.env.Now)
	return held && !f.env.Await(until)
}

// Served notes who has given the right answer to a kind of question. Each validator that is asked for what is coded must gather
// its shards, so asking more of them helps nobody when all are slow. That is taken to be so once an answer has come while a later
// request had been in vain for the usual patience too. It is forgotten with the first quick answer, and fades while no second validator is
// asked, so a liar that crawls cannot keep it up.
func (f *Fetcher) Served(r *Request, by ledger.ValidatorID, kind any, patience time.Duration) {
	const longest = 25 // units
	took := f.env.Now.Sub(r.since[by])
	if slices.ContainsFunc(r.awaited, func(id ledger.ValidatorID) bool {
		return r.since[id].After(r.since[by]) && f.env.Now.Sub(r.since[id]) >= patience
	}) {
		f.slow[kind] = min(2*took, longest*f.env.Unit)
	} else if f.slow[kind] = min(2*took, f.slow[kind]*7/8); f.slow[kind] < patience {
		delete(f.slow, kind)
	}
}

// Usual returns how long one validator is awaited for a kind of question, at least.
func (f *Fetcher) Usual(kind any) time.Duration { return f.slow[kind] }

// End says that no further answer is wanted.
func (r *Request) End() { r.race.End() }

// Fetch asks one validator after another for something that proves itself, until one of them gives it.
// Whoever has been asked may still answer after the next has been.
type Fetch struct {
	Request
	Question func(request uint64) wire.Message
	// Accept verifies an answer, and takes it in if it is right.
	Accept func(wire.Message) error
	// Patience is how long a validator has at first, before another is asked as well.
	Patience time.Duration
	// First, if not nil, is the validator to begin with.
	First *ledger.ValidatorID

	asked   int
	kind    string // of its question
	askedAt time.Time
	last    ledger.ValidatorID
	lied    []ledger.ValidatorID
	gone    []ledger.ValidatorID // who have said that they lack it
}

// maxAsks is how many validators are asked for one thing before it seems that nobody has it.
const maxAsks = 12

// Stuck reports whether so many have been asked that it would be better to ask for something else.
func (x *Fetch) Stuck() bool { return x.asked > maxAsks }

// Disowned reports whether a quorum have said that they lack it. In a small fleet that is long before it is Stuck, if one is silent.
func (x *Fetch) Disowned(fleet int) bool { return len(x.gone) >= ledger.Quorum(fleet) }

// Step takes a fetch's answers, and asks another validator if it is time. Once an answer has been accepted, it
// returns who gave it.
func (f *Fetcher) Step(x *Fetch) (from ledger.ValidatorID, done bool) {
	for _, answer := range x.TakeAnswers() {
		refusal, refused := answer.Message.(*wire.Refusal)
		if refused && refusal.Reason == wire.Gone {
			x.gone = with(x.gone, answer.From)
		}
		if refused || answer.Message == nil {
			continue
		}
		err := x.Accept(answer.Message)
		if err == nil {
			f.Served(&x.Request, answer.From, x.kind, x.Patience)
			x.End()
			return answer.From, true
		}
		f.env.Event("false_answer", "from validator %d: %v", answer.From, err)
		x.lied = with(x.lied, answer.From)
	}
	wait := f.env.Unit / 8 // after a refusal or a lie
	if x.Awaited() > 0 && (!x.Stuck() || slices.Contains(x.awaited, x.last)) {
		wait = max(x.Patience*max(1<<min(x.asked/4, 3), f.env.Slowness), f.Usual(x.kind))
	}
	if !f.env.Await(x.askedAt.Add(wait)) || f.Arriving(&x.Request) {
		return 0, false
	}
	to := f.peers.Pick(f.passedOver(x)...)
	if x.asked == 0 {
		f.Open(&x.Request)
		if x.First != nil {
			to = *x.First
		}
	}
	if len(x.race.Leaders(f.env.Now)) == 0 { // a trial beside an answer that is arriving is no sign that nobody has it
		x.asked++
	}
	question := x.Question(x.number)
	f.Ask(&x.Request, to, question)
	x.askedAt, x.last, x.kind = f.env.Now, to, wire.Name(question)
	f.env.WakeAfter(x.Patience)
	return 0, false
}

// passedOver returns whom not to ask next. That includes the sources, since a large answer would hold up their updates. But it may be that
// only they have it, or only one that could not be reached when it was asked, or one that did not have it yet.
func (f *Fetcher) passedOver(x *Fetch) []ledger.ValidatorID {
	if x.asked%2 == 1 && x.asked >= len(f.peers.Roster().Fleet) {
		return slices.Concat(x.lied, x.awaited)
	}
	failed := slices.Concat(x.lied, x.gone)
	if all := slices.Concat(failed, f.sources.IDs(), x.awaited); !x.Stuck() && !f.isFleet(all) {
		return all
	}
	return failed
}

func (f *Fetcher) isFleet(ids []ledger.ValidatorID) bool {
	return !slices.ContainsFunc(f.peers.Roster().Fleet, func(id ledger.ValidatorID) bool { return !slices.Contains(ids, id) })
}

// Failure returns the error of a read that nobody has answered, given who have said that they lack its blocks. Silence, lies and
// other refusals show nothing.
func (f *Fetcher) Failure(gone []ledger.ValidatorID) error {
	if f.isFleet(gone) {
		return env.ErrGone
	}
	return env.ErrUnavailable
}

func with(ids []ledger.ValidatorID, id ledger.ValidatorID) []ledger.ValidatorID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

// Expect turns a check of one kind of answer into one that refuses all other kinds.
func Expect[M wire.Message](accept func(M) error) func(wire.Message) error {
	return func(m wire.Message) error {
		answer, ok := m.(M)
		if !ok {
			return ErrWrongAnswer
		}
		return accept(answer)
	}
}
