package client

import (
	"context"
	"time"
)

// sounding is the last answer to the question how far the log has come.
type sounding struct {
	askedAt  time.Time
	position uint64
}

// nearPresent returns the client's position, and whether that is known to be at most a few seconds old.
func (c *session) nearPresent() (position uint64, near bool) {
	at := c.Progress()
	now, known := c.LogTime()
	return at.Position, known && now.Sub(time.Unix(0, at.Time)) <= c.memoLag
}

// awaitPresent returns a position that nearPresent would have allowed at the call. While seals are slow, every header is soon too old
// for that, but the next one will do. It comes several heights before the answer to a question.
func (c *Keyring) awaitPresent(ctx context.Context) (uint64, error) {
	called, known := c.LogTime()
	if !known {
		return c.sound(ctx)
	}
	either, stop := context.WithCancel(ctx)
	var at Progress
	headed := make(chan bool, 1)
	go func() {
		defer stop()
		headed <- c.until(either, func() bool {
			at = c.progress
			return called.Sub(time.Unix(0, at.Time)) <= c.memoLag
		}) == nil
	}()
	position, err := c.sound(either)
	if stop(); <-headed {
		return at.Position, nil
	}
	return position, err
}

// sound asks how far the log has come. Callers take turns, and one answer serves all who were
// waiting when it was asked for. So in a stall they take one read together, and not one each.
func (c *Keyring) sound(ctx context.Context) (position uint64, err error) {
	called := time.Now()
	last, err := await(ctx, c.session, c.soundings)
	if err != nil {
		return 0, err
	}
	defer func() { c.soundings <- last }()
	if last.askedAt.Before(called) {
		now := time.Now()
		totals, err := c.reader.Totals(ctx, 0)
		if err != nil {
			return 0, err
		}
		last = sounding{now, totals.Position}
	}
	return last.position, nil
}
