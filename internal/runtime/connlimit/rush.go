package connlimit

import "time"

// Callers that connect all at once, as after a failover, look like a flood until they show their credentials. A server that stops
// accepting for a while slows them and refuses none, but a stranger could use that to keep everyone waiting. So the waiting is paid
// for: a little by the passing of time, and the rest by the connections that do show one.

const (
	// A list may wait for so long at a stretch, or for longer while it is younger than startPatience.
	mostPatience, startPatience = 2 * time.Second, 10 * time.Second
	// Strangers alone can keep it waiting for one part in so many of the time.
	patienceRatio = 20
	// Each credential pays for about three TLS handshakes.
	eachCredential = 2 * time.Millisecond
	// A rush goes on for so long after its last credential.
	rushGap = 250 * time.Millisecond
)

// patience is how long a list may still wait for room.
type patience struct {
	left                  time.Duration
	born, counted, proved time.Time
}

func newPatience() patience {
	now := time.Now()
	return patience{left: startPatience, born: now, counted: now}
}

// add returns what is left after a change.
func (p *patience) add(change time.Duration) time.Duration {
	now := time.Now()
	p.left = min(p.left+change+now.Sub(p.counted)/patienceRatio, max(mostPatience, startPatience-now.Sub(p.born)))
	p.counted = now
	return p.left
}

func (p *patience) reward() {
	p.add(eachCredential)
	p.proved = time.Now()
}

// AwaitRoom returns once one more connection would close none that has been open for less than grace, and none while others are
// showing credentials. It returns sooner if the list's patience is spent. Only the goroutine that accepts may call it.
func (l *List) AwaitRoom(grace time.Duration) {
	for last := time.Now(); ; time.Sleep(time.Millisecond) {
		now := time.Now()
		if !l.isWorthWaiting(grace, now.Sub(last)) {
			return
		}
		last = now
	}
}

func (l *List) isWorthWaiting(grace, waited time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rush.add(-waited) > 0 && len(l.places) >= max(l.limit, 1) &&
		(time.Since(l.order.Front().Value.(stranger).came) < grace || time.Since(l.rush.proved) < rushGap)
}
