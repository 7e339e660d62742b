package shares

import "time"

// rest puts off coding while the log falters, since a fleet that is recovering from a fault has no time to spare.
//
// The log falters when its newest block is twice as old as it usually is. With beats of a minute, a keeper then rests for about 5 s.
// It works anyway once it is 15 s behind, so that it still has coded all that the next claims will name.
type rest struct {
	usualAge time.Duration // of the newest block
	lookedAt time.Time
	until    time.Time
}

func (k *Keeper) watchPulse(now time.Time) {
	r, age := &k.rest, now.Sub(time.Unix(0, k.view.Time))
	if !k.view.Current || r.lookedAt.IsZero() {
		r.usualAge, r.lookedAt = min(age, k.Timing.Heartbeat), now
		return
	}
	if age > r.usualAge+max(r.usualAge, k.Timing.Seal/2) && r.until.Sub(now) < k.period/24 {
		r.until = now.Add(k.about(k.period / 12))
	}
	weight := min(now.Sub(r.lookedAt), k.Timing.Seal).Seconds() / (k.period / 4).Seconds()
	r.usualAge, r.lookedAt = r.usualAge+time.Duration(min(weight, 1)*float64(age-r.usualAge)), now
}

func (k *Keeper) rests(now time.Time) bool {
	if !now.Before(k.rest.until) || k.before == nil {
		return false
	}
	oldest := k.before.Header.Time
	if k.encoding != nil {
		oldest = k.encoding.volume.Time
	}
	return time.Duration(k.view.Time-oldest) < k.period/4
}
