package api

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

// statusError is an answer that no gateway has worded. A proxy may give one after it has passed the request on.
type statusError struct {
	text       string
	status     int
	retryAfter time.Duration
}

func (e *statusError) Error() string { return e.text }

// hasStatus reports whether a gateway, or a proxy before it, has answered so.
func hasStatus(err error, status int) bool {
	problem, refused := errors.AsType[*Problem](err)
	plain, answered := errors.AsType[*statusError](err)
	return refused && problem.Status == status || answered && plain.status == status
}

// retryAfterIn returns zero if an answer does not say. A date counts from the answer's own, since this machine's clock may differ.
func retryAfterIn(h http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(h.Get("Retry-After"), 10, 64); err == nil {
		return time.Duration(min(seconds, math.MaxInt32)) * time.Second
	}
	at, err := http.ParseTime(h.Get("Retry-After"))
	if err != nil {
		return 0
	}
	if now, err := http.ParseTime(h.Get("Date")); err == nil {
		return max(at.Sub(now), 0)
	}
	return max(time.Until(at), 0)
}

// RetryAfter returns how long the answer that an error stands for has asked its caller to wait, or zero.
func RetryAfter(err error) time.Duration {
	err = lastOf(err)
	if problem, is := errors.AsType[*Problem](err); is {
		return problem.RetryAfter
	} else if plain, is := errors.AsType[*statusError](err); is {
		return plain.retryAfter
	}
	return 0
}

// Delay returns how long to wait before a call that has ended with err, which may be nil, is repeated: least, or its Retry-After
// and up to a quarter more, so that callers spread out.
func Delay(err error, least time.Duration) time.Duration {
	if asked := RetryAfter(err); asked > 0 {
		return max(least, asked+rand.N(1+min(asked/4, time.Second)))
	}
	return least
}

// Pause waits for that Delay. It ends early with ctx.
func Pause(ctx context.Context, err error, least time.Duration) {
	select {
	case <-time.After(Delay(err, least)):
	case <-ctx.Done():
	}
}
