package client

import (
	"testing"
	"time"
)

func TestTheEarliestTimeFollowsAClockThatDrifts(t *testing.T) {
	var least leastLead
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		what              string
		shown, most, want time.Duration
	}{
		{"a header of a backlog", -time.Minute, 0, -time.Minute},
		{"a timely one", -time.Millisecond, 0, -time.Millisecond},
		{"a late one", -5 * time.Second, 0, -time.Millisecond},
		{"the log's clock has gained", 4 * time.Second, 0, 4 * time.Second},
		{"it has lost, as a nonce shows", -4 * time.Second, -3 * time.Second, -3 * time.Second},
	} {
		now = now.Add(time.Minute)
		head := now.Add(step.shown).UnixNano()
		least.note(head, now, step.most, true)
		if least.note(head, now.Add(time.Second), step.most, true); least.lead != step.want {
			t.Errorf("%s: the lead is at least %v, not %v", step.what, least.lead, step.want)
		}
		// A gateway dates a payment no later than the latest time, so that must give way too.
		c := &session{clock: steadyClock{time.Now()}, lead: step.most, least: least}
		if earliest, latest, _ := c.LogTimeRange(); latest.Sub(earliest) != max(step.most-step.want, 0) {
			t.Errorf("%s: the latest time is %v after the earliest", step.what, latest.Sub(earliest))
		}
	}
}
