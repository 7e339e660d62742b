package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHostAcceptsHoldsUntilTheOthersAreDone(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ busyUntil, stalledUntil, schedule, want time.Duration }{
		"all are done":              {want: quietTime},
		"another is late":           {busyUntil: 20 * s, want: 20*s + quietTime},
		"the log stalls":            {stalledUntil: 30 * s, want: 30*s + quietTime},
		"the schedule is not over":  {schedule: 25 * s, want: 25 * s},
		"the log never falls quiet": {busyUntil: time.Hour, want: time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			linger(t.Context(), start.Add(c.schedule), time.Minute, func(context.Context) head {
				if time.Since(start) < c.stalledUntil {
					return head{1, start}
				}
				return head{1 + uint64(min(time.Since(start), c.busyUntil)), time.Now()}
			})
			if took := time.Since(start); (took - c.want).Abs() > s {
				t.Errorf("if %s, it stays for %v, want %v", name, took, c.want)
			}
		})
	}
}
