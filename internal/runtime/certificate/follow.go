package certificate

import (
	"context"
	"os"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	readEvery     = time.Second
	remindEvery   = time.Minute
	byteOrderMark = "\ufeff"
)

// readText drops every byte-order mark, since a bundle may have been joined from files that each had one.
func readText(file string) (string, error) {
	text, err := os.ReadFile(file)
	return strings.ReplaceAll(string(text), byteOrderMark, ""), err
}

// follow takes the text of some files now, and after each change until ctx ends. Text that is refused is offered again.
func follow[T comparable](ctx context.Context, read func() (T, error), take func(T) error, renewed func(), failed func(error)) error {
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
