package client

import (
	"errors"
	"fmt"
	"time"
)

// feedPatience is how long one call of Options.Feed may hold the client up before those who wait for the client are told.
// The feed itself may be among them, and nothing else would end its wait.
const feedPatience = 5 * time.Second

// stuck returns a channel that is closed once the feed has held the client up for too long.
func (c *Client) stuck() <-chan struct{} { return *c.feedStuck.Load() }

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

// runFeed calls Options.Feed until the client stops.
func (c *Client) runFeed() {
	rewinds := 0
	for c.running.Err() == nil {
		select {
		case d := <-c.feed:
			if d.rewinds == rewinds && c.deliver(&d.news) {
				rewinds++
			}
		case <-c.running.Done():
		}
	}
}

// deliver gives news to the feed, and reports whether that asked to go back.
func (c *Client) deliver(news *News) (rewound bool) {
	news.OpenMemo = c.OpenMemo
	err := c.options.Feed(news)
	var rewind *Rewind
	if errors.As(err, &rewind) {
		// The loop may be waiting for room in the feed, so this goroutine must not wait for the loop.
		go c.tell(func(l *loop) {
			l.rewinds++
			l.writer.RewindFeed(rewind.To)
		})
		return true
	}
	if err != nil {
		c.stop(fmt.Errorf("the feed failed at height %d: %w", news.Cursor.Height, err))
	}
	return false
}
