package send

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// fourCommittees returns Routes for two lanes, with round 100 sealed, and when that was due. Validator c leads committee c.
func fourCommittees(stalled proof.Committees) (r *Routes, due time.Time) {
	params := ledger.DefaultParams(4, 7, 50*time.Millisecond, time.Hour)
	plan := &proof.Plan{FirstRound: 1, LastRound: params.EpochRounds}
	for id := range ledger.ValidatorID(4) {
		plan.Committees = append(plan.Committees, proof.Committee{Succession: []ledger.ValidatorID{id}})
	}
	schedule := &proof.Schedule{Origin: time.Unix(1000, 0).UnixNano(), Plan: plan, Views: make([]uint32, 4)}
	schedule.Flight = uint8(epoch.AmpleFlight(params))
	r = NewRoutes(params, follow.NewPeers(nil, nil))
	r.Adopt(schedule, schedule.Hash())
	due = schedule.Due(params, 100)
	r.OnHeader(due.Add(30*time.Millisecond), &proof.Header{Round: 100, Time: due.UnixNano(), Stalled: stalled})
	return r, due
}

// A leader's time is learnt only from its answers. So if one late answer kept bundles from it, that would last.
func TestADeadCommitteesStandInIsUsedAfterOneLateAnswer(t *testing.T) {
	const standIn, dead = 0, 2 // both of lane 0
	r, due := fourCommittees(proof.Committees(0).With(dead))
	answer := func(id ledger.ValidatorID, slack time.Duration) {
		r.onBooking(Slot{Round: 100, Leader: id}, due.Add(-Margin), &wire.Booking{Slack: slack, Booked: slack > 0}, ledger.MaxProcessors)
	}
	for id := range ledger.ValidatorID(4) {
		answer(id, Margin)
	}
	// The machines are slow for a moment, and each living leader says once that a bundle came too late.
	answer(standIn, -160*time.Millisecond)
	answer(1, -50*time.Millisecond)
	answer(3, -50*time.Millisecond)

	const tries = 500
	wasted := 0
	for ms := range time.Duration(tries) {
		if s := r.Aim(due.Add((30+ms)*time.Millisecond), ledger.BundleID{Number: 2}, 0, func(ledger.ValidatorID) bool { return false }, anySlot); s.Round == 0 || s.Committee != standIn {
			wasted++
		}
	}
	if wasted > 0 {
		t.Errorf("at %d of %d moments the bundle does not go to the stalled committee's stand-in", wasted, tries)
	}
}

// A leader whose clock is fast fills its slots as soon as they are open. If it is one of two, it is also the lower median.
func TestOneOfTwoLeadersFastClockDelaysNoBundle(t *testing.T) {
	const fast, right = 0, 2 // both of lane 0
	r, due := fourCommittees(0)
	for id, slack := range map[ledger.ValidatorID]time.Duration{fast: -time.Second, right: Margin} {
		r.onBooking(Slot{Round: 100, Leader: id}, due.Add(-Margin), &wire.Booking{Slack: slack, Booked: slack > 0}, ledger.MaxProcessors)
	}
	s := r.Aim(due.Add(30*time.Millisecond), ledger.BundleID{Number: 2}, 0, func(ledger.ValidatorID) bool { return false }, anySlot)
	if s.Committee != right || s.Round > 102 {
		t.Errorf("just after round 100, a bundle is for committee %d in round %d", s.Committee, s.Round)
	}
}
