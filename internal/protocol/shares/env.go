package shares

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// env is all that a keeper's parts share: the configuration, the fleet, the time and the effects. No part can reach the keeper.
type env struct {
	Config
	code   Code
	period time.Duration // of a beat
	disk   Disk
	series uint64 // ofProfiles, or zero for history
	random *rand.Rand

	view   View
	beat   uint64
	fleet  canon.Hash // of the last roster that changed a validator
	places []ledger.ValidatorID
	former []seat
	place  int // its own, or -1

	extraCount int // how many extra shards each validator keeps, when it keeps any
	mostExtras int // likewise, in this fleet or the founding one

	mendCounts catchup.Mending
	effects    Effects
}

func (e *env) faults() int { return ledger.Faults(len(e.places)) }

func (e *env) codes() bool { return e.view.Books.Roster.Protocol >= ledger.Protocol4 }

// active is false until the validator has reached the present, since only the present fleet's claims may count.
func (e *env) active() bool {
	return e.codes() && e.view.Current && e.view.Height > 0 && e.place >= 0
}

func (e *env) indexOf(volume uint64) int { return e.code.dealtTo(volume, e.place) }

// pace returns how many bytes of shares may be read back in a second. Its caller holds the work itself to the budget, so this has a floor.
func (e *env) pace(now time.Time) int {
	if e.Spare == nil {
		return threadPace / 4
	}
	return int(min(max(e.Spare(now), 1.0/8), 1) * threadPace)
}

func atPace(bytes, pace int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(pace)
}

// about returns from half to one and a half times a length, so that the fleet does nothing in step.
func (e *env) about(d time.Duration) time.Duration {
	return d/2 + time.Duration(e.random.Int64N(int64(d)+1))
}

func (e *env) wake(at time.Time) {
	if at.Before(e.effects.Step) {
		e.effects.Step = at
	}
}

func (e *env) workAt(at time.Time) {
	if at.Before(e.effects.Work) {
		e.effects.Work = at
	}
}

func (e *env) send(to ledger.ValidatorID, m wire.Message) {
	e.effects.Send = append(e.effects.Send, wire.Envelope{To: wire.ToValidator(to), Message: m})
}

func (e *env) note(kind, format string, args ...any) {
	if e.series == ofProfiles {
		format += " (profiles)"
	}
	e.effects.Events = append(e.effects.Events, validator.Event{Kind: kind, Detail: fmt.Sprintf(format, args...)})
}
