package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"
)

const (
	maxWait, usualWait = 2 * time.Minute, 10 * time.Second
	// LongestHold is when a gateway answers as if a longer wait had run out. Common proxies give up on a request after 50 or 60 s,
	// and their error would leave the caller in doubt.
	LongestHold = 45 * time.Second
)

// HoldFor returns how long a gateway holds a request that has this wait.
func HoldFor(wait string) (time.Duration, error) {
	asked, err := time.ParseDuration(wait)
	if err != nil || asked < 0 || asked > maxWait {
		return 0, Problemf(InvalidParameter, "give a time from 0s to 2m, such as 500ms or 30s").At("wait")
	}
	return min(asked, LongestHold), nil
}

// waitOut repeats a request that has been held for LongestHold, with what remains of its wait.
func waitOut(path string, ask func(path string) (*http.Response, error)) (*http.Response, error) {
	began := time.Now()
	response, err := ask(path)
	held := time.Since(began)
	if problem := (*Problem)(nil); held < LongestHold || err != nil && !(errors.As(err, &problem) && problem.Passing()) {
		return response, err
	}
	rest, remains := lessWait(path, 0, held)
	if !remains {
		return response, err
	} else if err != nil {
		return waitOut(rest, ask)
	}
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	if later, err := waitOut(rest, ask); err == nil {
		return later, nil
	}
	response.Body = io.NopCloser(bytes.NewReader(body)) // a refusal of the repeat would say that nothing was submitted
	return response, nil
}

// lessWait takes time off a path's wait, or else off the usual one, and reports whether any remains.
func lessWait(path string, usual, spent time.Duration) (string, bool) {
	parsed, err := url.Parse(path)
	if err != nil {
		return "", false
	}
	query := parsed.Query()
	wait, err := time.ParseDuration(query.Get("wait"))
	if err != nil {
		wait = usual
	}
	wait = (wait - spent).Truncate(time.Millisecond)
	query.Set("wait", wait.String())
	parsed.RawQuery = query.Encode()
	return parsed.String(), wait > 0
}

// outlast makes a call again while every gateway ends it early because it is behind, with what remains of the wait in its path.
// The call returns whether that was so. A later failure replaces only a refusal, since it says nothing of the copies before it.
func outlast[T any](ctx context.Context, path string, usual time.Duration, call func(path string) (answer T, behind bool, err error)) (T, error) {
	began := time.Now()
	answer, behind, err := call(path)
	for again := behind || isBehind(err); again && ctx.Err() == nil; {
		if _, remains := lessWait(path, usual, time.Since(began)+RetryAfter(err)+firstPause); !remains {
			break
		}
		Pause(ctx, err, firstPause)
		rest, remains := lessWait(path, usual, time.Since(began))
		if !remains {
			break
		}
		later, behind, failure := call(rest)
		if again = behind || isBehind(failure); failure == nil || SubmittedNothing(err) {
			answer, err = later, failure
		}
	}
	return answer, err
}

func isBehind(err error) bool {
	problem, refused := errors.AsType[*Problem](err)
	return refused && problem.Behind && problem.Code != Overloaded
}
