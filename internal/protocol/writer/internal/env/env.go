// Package env is what all parts of a Writer share: its configuration, the time, its randomness, and the effects
// that the present Step has gathered. It also defines the types that package writer exports.
package env

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Env is a part's only way to the outside.
type Env struct {
	Config Config
	Params ledger.Params
	// Unit measures all patience: a round, but not less than a wide-area network needs.
	Unit time.Duration
	// Slowness is how many times longer than the timetable's a round takes at present, going by the sealed schedule.
	// Asking a second validator for something that the first is still working on makes a slow fleet slower, so it waits that much longer.
	Slowness time.Duration
	Transit  Transit
	Random   *rand.Rand
	Now      time.Time
	Out      Effects

	secrets  *rand.ChaCha8
	broken   error // the first reason to stop, such as an invariant that does not hold
	deadline time.Time
	spare    []Answer // the buffer of the last Effects, for the next but one

	Sought []Cursor // where seeks have had following begin
}

// New returns the environment of a Writer that starts now.
func New(now time.Time, config Config) *Env {
	config.MaxPending = cmp.Or(config.MaxPending, DefaultMaxPending)
	e := &Env{Config: config, Params: config.Founding.Genesis.Params, Now: now, secrets: rand.NewChaCha8(config.Seed)}
	e.Unit, e.Slowness = max(e.Params.Round, 200*time.Millisecond), 1
	e.Random = rand.New(rand.NewChaCha8(e.Secret()))
	return e
}

// BeginStep sets the time, and the deadline that holds unless some part asks for an earlier one.
func (e *Env) BeginStep(now time.Time) { e.Now, e.deadline = now, now.Add(5*e.Unit) }

// EndStep hands over the effects so far, and the time of the next Step.
func (e *Env) EndStep() (Effects, time.Time) {
	if e.broken != nil {
		for i := range e.Out.Answers {
			e.Out.Answers[i].Result = Result{Key: e.Out.Answers[i].Key, Status: Pending}
		}
		out := Effects{Answers: e.Out.Answers, Events: e.Out.Events, Fatal: e.broken}
		if errors.Is(e.broken, ErrFalseLog) { // so that the next Writer is not deceived again
			out.Roster, out.Since = e.Out.Roster, e.Out.Since
		}
		e.Out = out
	}
	e.Transit.endStep()
	effects := e.Out
	e.Out, e.spare = Effects{Answers: e.spare}, Reusable(e, effects.Answers)
	return effects, e.deadline
}

// Check ends the Writer unless an invariant holds. Nothing that a validator or a caller does may make it fail, so a
// failure is a bug, and whatever this Step was about to send or answer is withheld. Another Writer can safely go on.
func (e *Env) Check(holds bool, invariant string) {
	if !holds {
		e.Stop(fmt.Errorf("%w: %s", ErrBroken, invariant))
	}
}

// Stop ends the Writer, and withholds whatever this Step was about to send or answer.
func (e *Env) Stop(reason error) { e.broken = cmp.Or(e.broken, reason) }

// Witnessed reports whether a cursor was reached by following a log. One that a seek found may be a thief's invention.
func (e *Env) Witnessed(at Cursor) bool { return at.Height > 0 && !slices.Contains(e.Sought, at) }

// Stopped reports whether Stop has been called.
func (e *Env) Stopped() bool { return e.broken != nil }

// Await asks for a Step at time t. It returns true if there is no need, because t has come.
func (e *Env) Await(t time.Time) (come bool) {
	if !e.Now.Before(t) {
		return true
	}
	if t.Before(e.deadline) {
		e.deadline = t
	}
	return false
}

// WakeAfter asks for a Step when d has passed.
func (e *Env) WakeAfter(d time.Duration) { e.Await(e.Now.Add(d)) }

// LongestSilence is longer than even an idle network goes without a seal: two heartbeats and more.
func (e *Env) LongestSilence() time.Duration { return 12 * e.Unit }

// Send sends a message to a validator.
func (e *Env) Send(to ledger.ValidatorID, m wire.Message) {
	e.Out.Send = append(e.Out.Send, wire.Envelope{To: wire.ToValidator(to), Message: m})
}

// Event reports something for logs and metrics.
func (e *Env) Event(kind, format string, args ...any) {
	e.Out.Events = append(e.Out.Events, Event{kind, fmt.Sprintf(format, args...)})
}

// Secret returns bytes that nobody else can guess.
func (e *Env) Secret() (secret [32]byte) {
	_, _ = e.secrets.Read(secret[:]) // it cannot fail
	return secret
}

// Trim lets go of the buffers for answers.
func (e *Env) Trim() { e.spare, e.Out.Answers = nil, append([]Answer(nil), e.Out.Answers...) }

// Reusable returns a block's buffer emptied, or nil if it is larger than a log that keeps up needs. After a stall, one block can have
// all that was pending, and its buffers would stay while as much becomes pending again.
func Reusable[T any](e *Env, buffer []T) []T {
	const least, part = 1 << 16, 4
	if cap(buffer) > max(least, e.Config.MaxPending/part) {
		return nil
	}
	return buffer[:0]
}

// RoomFor makes room for n more elements in one step. Append grows a long slice by a quarter at a time, so
// the first burst would copy it again and again, into fresh pages, while its answers wait.
func RoomFor[T any](s []T, n int) []T {
	if cap(s)-len(s) >= n {
		return s
	}
	return slices.Grow(s, max(n, 2*cap(s)-len(s)))
}
