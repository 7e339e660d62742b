package client

import (
	"testing"
	"time"
)

func TestBusyBacklogsShareTheLimitOfALateLog(t *testing.T) {
	const batch = 4096
	b, now := &inbox{most: 8 * leastWhileLate}, time.Unix(1000, 0)
	var busy [8]Backlog
	for i := range 200 {
		_ = b.accept(&submission{count: batch, at: now, of: &busy[i%len(busy)]})
		now = now.Add(lateAfter)
	}
	if b.pending > leastWhileLate+batch {
		t.Errorf("%d entries were accepted", b.pending)
	}
	s := &submission{count: 1, at: now, of: new(Backlog)}
	if err := b.accept(s); err != nil || !s.quiet {
		t.Errorf("a quiet backlog is refused, or does not go ahead: %v", err)
	}
}
