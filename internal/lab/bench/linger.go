package bench

import (
	"context"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// quietTime is how long the log must go on without an entry, by its own clock, before other load hosts count as done.
const quietTime = 10 * time.Second

// Linger keeps accepting holds after this host's own have been answered, since payers on other hosts may still be waiting.
// It returns once the schedule is over and the log has fallen quiet, or when the drain has run out.
func (t *Target) Linger(ctx context.Context, end time.Time, drain time.Duration) {
	if t.Holds {
		linger(ctx, end, drain, t.head)
	}
}

// head is the log's last position and its time, as far as they are known. It is zero if they are not.
type head struct {
	position uint64
	time     time.Time
}

func linger(ctx context.Context, end time.Time, drain time.Duration, ask func(context.Context) head) {
	ctx, cancel := context.WithDeadline(ctx, end.Add(drain))
	defer cancel()
	var last head
	for quiet := time.Duration(0); ctx.Err() == nil && (quiet < quietTime || time.Now().Before(end)); time.Sleep(retryPause) {
		if now := ask(ctx); now.position > last.position || last.time.IsZero() {
			last, quiet = now, 0
		} else if now.time.After(last.time) {
			last, quiet = now, quiet+min(now.time.Sub(last.time), time.Second) // a stall is no sign that anyone is done
		}
	}
}

func (t *Target) head(ctx context.Context) head {
	if len(t.clients) > 0 {
		p := t.clients[0].Progress()
		return head{p.Position, time.Unix(0, p.Time)}
	}
	var status api.Health
	if t.gateway == nil || t.gateway.Get(ctx, "/v1/status", &status) != nil {
		return head{}
	}
	return head{status.EventPosition, status.Time}
}
