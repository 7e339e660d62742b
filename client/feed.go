package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// feedRetry is the pause after validators have failed to give what the feed waits for.
const feedRetry = time.Second

// feedPatience is how long one call of Options.Feed may hold the client up before those who wait for the client are told.
// The feed itself may be among them, and nothing else would end its wait.
const feedPatience = 5 * time.Second

// stuck returns a channel that is closed once the feed has held the client up for too long.
func (c *session) stuck() <-chan struct{} { return *c.feedStuck.Load() }

// offer waits for room in the feed. It returns false if the client has stopped.
func (l *loop) offer(d delivery) bool {
	select {
	case l.feed <- d:
		return true
	default:
	}
	patience := time.NewTimer(feedPatience)
	defer patience.Stop()
	for {
		select {
		case l.feed <- d:
			return true
		case <-l.running.Done():
			return false
		case <-patience.C: // at most once
			close(*l.feedStuck.Load())
			defer l.feedStuck.Store(new(make(chan struct{})))
		}
	}
}

// delivery is a block's news on its way to Options.Feed.
type delivery struct {
	news    News
	rewinds int // how many the loop had carried out, so that news from before a later one can be dropped
}

// feeder is what only the feed's goroutine touches. An Options.Feed that is stuck holds the loop up. So does one that gains on the log,
// since old blocks would otherwise be read twice. One that is merely slower than the log must not, and nor must the feeder's own waits: any
// payer can cause those.
type feeder struct {
	*Client
	owed    arrears
	rewinds int
	height  uint64 // of the last news that has come
	// known is the height of the last header that an earlier run verified. Lower blocks may be of another log, until that one comes.
	known uint64
	// losing is by how much the feed has lately failed to go twice as fast as the log, whose time was fed at its last call.
	losing time.Duration
	fed    int64
	// retention, unless it is zero, is the age at which blocks that every validator has pruned may be skipped.
	retention time.Duration
	skipped   *Cursor // the end of those, until the next news has said so
	reread    func(stretch) ([]News, error)
}

// mostLosing is how far a feed may be losing before the loop goes on without it.
const mostLosing = time.Second

func newFeeder(c *Client, index Index) *feeder {
	f := &feeder{Client: c, owed: arrears{room: cmp.Or(c.options.arrearsBytes, arrearsBytes)}, known: index.Cursor().Height}
	if keeper, keeps := index.(writer.SealKeeper); keeps && keeper.LastSeal() != nil {
		f.known = max(f.known, keeper.LastSeal().Header.Height)
	}
	if keeper, says := index.(interface{ KeepsUndated() bool }); c.options.FeedMaySkip && (!says || !keeper.KeepsUndated()) {
		f.retention = writer.Retention(c.options.Horizon)
	}
	f.reread = func(s stretch) ([]News, error) {
		reply, err := f.read(f.running, func(w *writer.Writer, request uint64) { w.Reread(request, s.after, s.through.Mark()) })
		return reply.News, err
	}
	return f
}

// run calls Options.Feed until the client stops.
func (f *feeder) run() {
	for f.running.Err() == nil {
		if len(f.owed.stretches) > 0 && f.proved() {
			f.deliver(f.owed.take())
			continue
		}
		select {
		case d := <-f.feed:
			f.owe(d)
		case <-f.running.Done():
		}
	}
}

func (f *feeder) proved() bool {
	return f.options.RawFeed || f.height >= f.known || f.Progress().State != Learning
}

func (f *feeder) owe(d delivery) {
	if d.rewinds == f.rewinds {
		f.owed.add(d.news)
		f.height = max(f.height, d.news.Cursor.Height)
	}
}

// persist repeats a question to validators until it is answered, and takes news meanwhile. It returns false if the client has stopped.
func (f *feeder) persist(ask func() error) bool {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for err := ask(); err != nil && f.running.Err() == nil; err = ask() {
			f.options.Logger.Warn("the feed waits for old blocks", "processor", f.options.Processor, "error", err)
			select {
			case <-time.After(feedRetry):
			case <-f.running.Done():
			}
		}
	}()
	for {
		select {
		case d := <-f.feed:
			f.owe(d)
		case <-done:
			return f.running.Err() == nil
		}
	}
}

func (f *feeder) deliver(s stretch) {
	if s.news == nil && !f.persist(func() (err error) {
		if s.news, err = f.reread(s); errors.Is(err, ErrGone) && f.retention > 0 && s.through.Time <= f.Progress().Time-int64(f.retention) {
			f.options.Logger.Warn("the feed skips blocks that are pruned, and older than its horizon", "processor", f.options.Processor, "through", s.through.Height)
			s.news, err = nil, nil
		}
		return err
	}) {
		return
	}
	if s.news == nil {
		f.skipped = &s.through
		return
	}
	s.news[0].Start, f.skipped = cmp.Or(s.start, f.skipped), nil
	for _, news := range s.news {
		if f.running.Err() != nil || !f.options.RawFeed && !f.judge(&news) || !f.call(&news) {
			return
		}
		for len(f.feed) > 0 && (len(f.owed.stretches)+len(s.news) > 1 || f.losing > mostLosing && len(f.feed) > feedBacklog/2) {
			f.owe(<-f.feed)
		}
	}
}

// judge notes which of others' transfers are no true returns. It returns false if the client has stopped.
func (f *feeder) judge(news *News) bool {
	var claims []*ledger.Logged
	news.Update.EachWithCredits(func(l *ledger.Logged) {
		if l.Returns != 0 && l.Processor != f.options.Processor {
			claims = append(claims, new(*l))
		}
	})
	return len(claims) == 0 || f.persist(func() error {
		for ; len(claims) > 0; claims = claims[1:] {
			l := claims[0]
			isReturn, err := f.ScreenReturn(f.running, l, slices.Values(claims[1:]))
			if errors.Is(err, ErrGone) || errors.Is(err, ErrUnchecked) {
				news.Unchecked = append(news.Unchecked, *l)
			} else if err != nil {
				return err
			}
			if !isReturn {
				news.NoReturns = append(news.NoReturns, l.Position)
			}
		}
		return nil
	})
}

// call gives news to Options.Feed, and reports whether that wants the next.
func (f *feeder) call(news *News) bool {
	news.OpenMemo = f.OpenMemo
	began, logged := time.Now(), news.Update.Header.Time
	err := f.options.Feed(news)
	f.losing, f.fed = min(max(f.losing+2*time.Since(began)-time.Duration(max(logged-f.fed, 0)), 0), 2*mostLosing), logged
	if rewind, rewinds := errors.AsType[*Rewind](err); rewinds {
		f.rewinds++
		f.owed.clear()
		// The loop may be waiting for room in the feed, so this goroutine must not wait for the loop.
		go f.tell(func(l *loop) {
			l.rewinds++
			l.writer.RewindFeed(rewind.To)
		})
	} else if err != nil {
		f.stop(fmt.Errorf("the feed failed at height %d: %w", news.Cursor.Height, err))
	}
	return err == nil
}
