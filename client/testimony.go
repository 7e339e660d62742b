package client

import (
	"time"

	"github.com/tidewater-ledger/tidewater/proof"
)

// testifyFor is long enough for every validator to be dialled again.
const testifyFor = 5 * time.Second

// contradicted takes the answer of a validator that refuses the client's key.
func (c *session) contradicted(rival *proof.Sealed) {
	c.tell(func(l *loop) { l.writer.Contradict(c.clock.now(), rival) })
}

// testify shows the last seal to the whole fleet, once the nearest validator has proved a second log. Those that began it then stop.
func (l *loop) testify() {
	testimony, fleet := l.writer.Testimony(), l.Roster().Fleet
	if testimony == nil {
		return
	}
	progress := l.Progress()
	progress.State = Learning // so that nobody takes it for ready meanwhile
	l.publish(progress)
	l.pool.DropBundles()
	l.pool.Keep(fleet)
	l.pool.Send(testimony, fleet...)
	time.Sleep(testifyFor)
}
