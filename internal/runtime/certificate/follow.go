package certificate

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	readEvery   = time.Second
	remindEvery = time.Minute
)

// follow takes the text of a pair of files now, and after each change until ctx ends. Text that is refused is offered again.
func follow(ctx context.Context, read func() (pair, error), take func(pair) error, renewed func(), failed func(error)) error {
	taken, err := read()
	if err != nil {
		return err
	}
	if err := take(taken); err != nil {
		return err
	}
	last, reminders := taken, rate.Sometimes{Interval: remindEvery}
	go repeat(ctx, func() {
		now, err := read()
		// A chain that is written piece by piece looks sound after each, so only files that have stopped changing count.
		settled := now == last
		if last = now; !settled || now == taken {
			return
		}
		if err == nil {
			err = take(now)
		}
		if err != nil {
			reminders.Do(func() { failed(err) })
			return
		}
		taken = now
		renewed()
	})
	return nil
}

func repeat(ctx context.Context, step func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readEvery):
			step()
		}
	}
}
