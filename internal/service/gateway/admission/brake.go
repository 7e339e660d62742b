package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// Parsing a request costs far more than refusing it, and only a parsed one shows whether the client has room. So after a refusal
// its token parses nothing of that size for a moment. Those requests wait meanwhile, which also slows a caller that ignores
// Retry-After. The cores are left to what has been admitted. See journal/retries-after-a-stall.md.
const (
	// A pause is leastPause, and pausePerByte for the refused body, which is several times what parsing it has taken.
	leastPause, pausePerByte = 50 * time.Millisecond, 125 * time.Nanosecond
	// longestLine is how long a request waits for pauses to end before it is refused, unparsed.
	longestLine = time.Second
	// Retry-After brings a token's refused callers back retrySpacing apart, unless that would be later than longestRetry.
	retrySpacing, longestRetry = 2 * time.Millisecond, 8 * time.Second
)

// brake is one token's. It is safe for concurrent use.
type brake struct {
	mu     sync.Mutex
	until  time.Time
	size   int64     // of the smallest body that has been refused in this pause
	booked time.Time // when all who have been refused could be back
}

func (b *brake) apply(size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.After(b.until) || size < b.size {
		b.size = size
	}
	if until := now.Add(min(leastPause+time.Duration(size)*pausePerByte, longestLine/2)); until.After(b.until) {
		b.until = until
	}
}

// pause returns how long a body must wait. A much smaller one than was refused may fit.
func (b *brake) pause(size int64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if size < b.size/2 || b.until.IsZero() {
		return 0
	}
	return time.Until(b.until)
}

// retryAfter books a refused caller's return, and gives the whole seconds until then.
func (b *brake) retryAfter() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	ahead := min(max(time.Until(b.booked), 0)+retrySpacing, longestRetry)
	b.booked = time.Now().Add(ahead)
	return rand.N(ahead).Truncate(time.Second) + time.Second
}

// Refusing takes note of a problem with which a request is about to be answered, and gives a 429 its Retry-After.
func Refusing(ctx context.Context, p *api.Problem) *api.Problem {
	if s := stayOf(ctx); p.Code == api.Overloaded && s.of != nil {
		if s.body > 0 {
			s.of.brake.apply(s.body)
		}
		p.RetryAfter = s.of.brake.retryAfter()
	}
	return p
}

// awaitDecoder returns once a body that came at some time may be parsed. A large one holds one of the token's Decoders until done is
// called. That is taken before the brake is asked, so that only so many are parsed before one of them is refused again.
func (s *Share) awaitDecoder(ctx context.Context, came time.Time, size int64) (done func(), _ *api.Problem) {
	for {
		if done = func() {}; size > tinyBody {
			if p := s.Await(context.WithoutCancel(ctx), Decoders, 1); p != nil { // they wait for nothing but a core
				return nil, p
			}
			done = func() { s.GiveBack(Decoders, 1) }
		}
		pause := s.brake.pause(size)
		if pause <= 0 {
			return done, nil
		}
		done()
		if ctx.Err() != nil || time.Since(came) >= longestLine {
			return nil, call.Overloaded()
		}
		select {
		case <-time.After(min(pause, longestLine-time.Since(came))):
		case <-ctx.Done():
		}
	}
}
