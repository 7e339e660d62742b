package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

// A gateway that is frozen, or whose machine has gone, closes no connection and says nothing. Nor does a sound one while the log is
// slow, so a call that waits asks for /healthz. It is given up only if that is not answered either, and a standby's is: on a
// link that is congested, neither is.
const (
	askAliveEvery = 600 * time.Millisecond
	alivePatience = 1200 * time.Millisecond
)

var errSilent = errors.New("the gateway has fallen silent, and its standby has not")

// silence is what all of a Caller's calls know of one gateway.
type silence struct {
	turn chan struct{} // holds a value while it is asked

	mu       sync.Mutex
	heardAt  time.Time
	silentAt time.Time // when it was last found to be silent
}

func (c *Caller) silenceOf(url string) *silence {
	s, known := c.silences.Load(url)
	if !known {
		s, _ = c.silences.LoadOrStore(url, &silence{turn: make(chan struct{}, 1)})
	}
	return s.(*silence)
}

func (s *silence) note(at *time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*at = time.Now()
}

func (s *silence) since(at *time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(*at)
}

// do is that of the HTTP client, but fails if the gateway falls silent before its answer has ended. Nothing that it starts
// outlives a wait, so the Caller and its transport are their owner's again when a call returns.
func (c *Caller) do(url string, request *http.Request) (*http.Response, error) {
	client := cmp.Or(c.HTTP, http.DefaultClient)
	if len(c.Standbys) == 0 {
		return client.Do(request)
	}
	ctx, end := context.WithCancelCause(request.Context())
	watch := func() func() { return c.watch(ctx, url, end) }
	defer watch()()
	response, err := client.Do(request.WithContext(ctx))
	if err != nil {
		end(nil)
		return nil, err
	}
	s := c.silenceOf(url)
	s.note(&s.heardAt)
	response.Body = watchedBody{response.Body, watch, end}
	return response, nil
}

// watch ends a request if its gateway falls silent before the returned function is called.
func (c *Caller) watch(ctx context.Context, url string, end context.CancelCauseFunc) (stop func()) {
	s, began := c.silenceOf(url), time.Now()
	waiting, answered := context.WithCancel(ctx)
	watched := make(chan struct{})
	timer := time.AfterFunc(askAliveEvery, func() {
		defer close(watched)
		for waiting.Err() == nil {
			if c.checkAlive(waiting, url, began); waiting.Err() == nil && s.since(&s.silentAt) < time.Since(began) {
				end(errSilent)
			}
			Pause(waiting, nil, askAliveEvery-s.since(&s.heardAt))
		}
	})
	return func() {
		if answered(); !timer.Stop() {
			<-watched
		}
	}
}

// watchedBody watches only while it waits for bytes, since a slow reader is not a silent gateway. Its bytes may have waited in a
// buffer, so they are no sign of life for other calls.
type watchedBody struct {
	io.ReadCloser
	watch func() (stop func())
	end   context.CancelCauseFunc
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer b.watch()()
	return b.ReadCloser.Read(p)
}

func (b watchedBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}

// checkAlive asks a gateway, unless another call has found out since this one began.
func (c *Caller) checkAlive(ctx context.Context, url string, began time.Time) {
	s := c.silenceOf(url)
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return
	}
	if s.since(&s.heardAt) < askAliveEvery || s.since(&s.silentAt) < time.Since(began) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, alivePatience)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	ready := make(chan struct{}, len(c.Standbys))
	for _, other := range c.urls() {
		if other != url {
			asking.Go(func() {
				if Pause(ctx, nil, alivePatience/3); ctx.Err() == nil && c.statusOf(ctx, other, "/readyz") == http.StatusOK {
					ready <- struct{}{}
				}
			})
		}
	}
	// One that refuses the connection may be stopping, and is then about to answer.
	if c.statusOf(ctx, url, "/healthz") != 0 || ctx.Err() == nil {
		s.note(&s.heardAt)
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) && len(ready) > 0 && s.since(&s.heardAt) >= alivePatience {
		s.note(&s.silentAt)
	}
}

// statusOf returns zero if no answer comes.
func (c *Caller) statusOf(ctx context.Context, url, path string) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+path, http.NoBody)
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+c.Token) // for a proxy that wants it
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection is kept
	return response.StatusCode
}
