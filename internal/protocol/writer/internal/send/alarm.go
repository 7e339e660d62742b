package send

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// AlarmAfter is how many slots must be sealed without a bundle before a whole committee is told of it.
	AlarmAfter = 3
	// mostAlarmed bounds the bytes in one alarm, as the processor's quota for a batch does too.
	mostAlarmed = 1 << 20
	// An alarm has a copy for each member, so it can fill a narrow link. Alarms get one part in alarmShare of the link's time.
	alarmShare = 8
	// slowestLink, in bytes a second, bounds the pause after an alarm, however slowly members answer.
	slowestLink = 64 << 10
)

// alarm is the last time that a committee was told of overdue bundles. Its members pass them to their leader, and replace
// the leader if it still leaves them out. Each says that it has heard, unless the alarm is tiny.
// Most are honest, so no leader can bend that time.
type alarm struct {
	sealed uint64 // the last round at the time, or zero if there has been no alarm
	sentAt time.Time
	number uint64 // of its first bundle
	size   int
	told   proof.Committees // of that bundle, by this alarm and those before it

	silent []ledger.ValidatorID
	spare  int // how many of those need not answer

	quietUntil time.Time
	crawlUntil time.Time                 // the same, while the way crawls
	room       int                       // for the bundles of the next
	served     [ledger.MaxCommittees]int // by lane: the bytes that have been logged since, without an alarm
}

// noteFailure counts a slot that a bundle was in time for, and did not get.
func (o *Outbox) noteFailure(f *parcel) {
	f.failures++
	o.troubled = true
	o.raiseAlarm(f, f.slot)
}

// alarmIfKeptBack raises the alarm for a bundle that has failed, and that the way now keeps from failing again. Otherwise
// censors could put it off by narrowing their own rooms.
func (o *Outbox) alarmIfKeptBack() {
	if len(o.parcels) == 0 || o.parcels[0].slot.Round != 0 || o.parcels[0].failures+o.parcels[0].late == 0 {
		return
	}
	f := o.parcels[0]
	if s := o.routes.Aim(o.env.Now, f.bundle.ID, 0, o.way.silent, anySlot); s.Round != 0 && !o.way.fits(s, f.bundle.Size()) {
		o.raiseAlarm(f, s)
	}
}

// alarmIfStarved raises the next alarm as soon as the last has been obeyed. The log may be idle, and close no slot for a long time.
func (o *Outbox) alarmIfStarved() {
	if len(o.parcels) == 0 || o.parcels[0].alarmed || !o.starved(o.parcels[0]) {
		return
	}
	if s := o.routes.Aim(o.env.Now, o.parcels[0].bundle.ID, 0, o.way.silent, anySlot); s.Round != 0 {
		o.raiseAlarm(o.parcels[0], s)
	}
}

// starved reports whether a bundle's lane has logged only what alarms have carried, since a recent one that was not small.
func (o *Outbox) starved(f *parcel) bool {
	lane := o.env.Params.LaneOf(f.bundle.ID, 0)
	return o.alarm.size >= small && o.alarm.served[lane] == 0 && o.alarmRoom(lane) > 0
}

func anySlot(Slot) bool { return true }

// raiseAlarm tells a committee of a slot's lane of a bundle, if that is the oldest and overdue. Under overload everything fails, so
// this is done only a few times in a window, unless alarms are all that the lane obeys.
func (o *Outbox) raiseAlarm(f *parcel, at Slot) {
	last := &o.alarm
	obeyed := !f.alarmed && o.starved(f)
	lately := !obeyed && last.sealed != 0 && o.routes.sealedRound() < last.sealed+o.env.Params.Window/4 || o.env.Now.Before(last.quietUntil)
	lately = lately || o.way.crawls() && o.env.Now.Before(last.crawlUntil)
	if f != o.parcels[0] || !o.overdue(f) || lately {
		return
	}
	committee, told := o.nextToTell(f, at)
	o.env.Event("overdue", "bundle %d at committee %d", f.bundle.ID.Number, committee)
	bundles, size := o.gatherOverdue(f)
	members := at.Plan.Committees[committee].Members
	m := &wire.Submit{Bundles: bundles}
	for _, id := range members {
		o.env.Send(id, m)
	}
	pause := min(time.Duration(size*len(members))*time.Second/slowestLink, 4*o.window())
	*last = alarm{
		sealed: o.routes.sealedRound(), sentAt: o.env.Now, number: f.bundle.ID.Number, size: size, told: told,
		silent: slices.Clone(members), spare: (len(members) - 1) / 2, quietUntil: o.env.Now.Add(pause),
	}
	if m.Heavy() {
		last.crawlUntil = o.env.Now.Add(alarmShare * pause)
	} else {
		last.room = leastPayload
	}
}

// nextToTell returns a slot's committee or, if that has been told of the bundle, the next of its lane that has not. A lying leader of
// the seal may leave out three committees for ever, so the rest must hear of it too, although the writer avoids their leaders.
func (o *Outbox) nextToTell(f *parcel, at Slot) (committee int, told proof.Committees) {
	params, last := o.env.Params, &o.alarm
	for later := uint64(0); later < params.Cycle() && last.number == f.bundle.ID.Number; later++ {
		if c := params.CommitteeAt(at.Round+later, params.Lane(at.Committee)); !last.told.Has(c) {
			return c, last.told.With(c)
		}
	}
	return at.Committee, told.With(at.Committee)
}

func (o *Outbox) window() time.Duration {
	return time.Duration(o.env.Params.Window) * o.env.Params.Round
}

// overdue reports whether a bundle has failed too often. A slow leader of the seal makes failures few and far between, so
// half a window of them is enough too. In a starved lane, one is.
func (o *Outbox) overdue(f *parcel) bool {
	return f.failures >= AlarmAfter || f.failures > 0 && o.starved(f) || o.env.Now.Sub(f.cutAt) > o.window()/2
}

// alarmRoom returns how many bytes an alarm for a lane may have. At first it has the oldest bundle alone. But a leader could obey
// each alarm and order nothing else, which its committee cannot see. So while alarms follow one another, they carry what the lane
// does not.
func (o *Outbox) alarmRoom(lane int) int {
	if o.env.Now.After(o.alarm.quietUntil.Add(o.window())) {
		return 0
	}
	return o.alarm.room - o.alarm.served[lane]
}

// gatherOverdue returns the bundles for an alarm, leaving out any that may yet make their slots.
func (o *Outbox) gatherOverdue(oldest *parcel) (bundles []*ledger.Bundle, size int) {
	lane := o.env.Params.LaneOf(oldest.bundle.ID, 0)
	room := o.alarmRoom(lane)
	work := int(o.head.Newest().Quota(oldest.bundle.ID.Processor).BatchWork)
	for _, f := range o.parcels {
		if o.env.Params.LaneOf(f.bundle.ID, 0) != lane || f.slot.Round != 0 && !o.overdue(f) {
			continue
		}
		if work -= o.work(f.bundle); f != oldest && (work < 0 || size+f.bundle.Size() > room || len(bundles) == wire.MaxSubmitted) {
			break
		}
		f.alarmed, bundles, size = true, append(bundles, f.bundle), size+f.bundle.Size()
	}
	return bundles, size
}

// onHeard takes a member's word that it has an alarm. Once most have, their time shows what the link can bear.
func (o *Outbox) onHeard(from ledger.ValidatorID, number uint64) {
	a, now, unit := &o.alarm, o.env.Now, o.env.Unit
	i := slices.Index(a.silent, from)
	if i < 0 || number != a.number {
		return
	}
	if a.silent = slices.Delete(a.silent, i, i+1); len(a.silent) > a.spare {
		return
	}
	took := now.Sub(a.sentAt)
	o.way.noteDelay(took)
	if a.crawlUntil = a.sentAt.Add(alarmShare * took); a.crawlUntil.Before(a.quietUntil) {
		a.quietUntil = a.crawlUntil
	}
	a.silent, a.room = nil, min(int(int64(a.size)*int64(unit)/int64(max(took, unit/4))), mostAlarmed)
}
