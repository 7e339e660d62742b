package client

import (
	"errors"
	"fmt"
)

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
