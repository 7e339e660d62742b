package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
)

const (
	watchEvery = 500 * time.Millisecond
	// keyPatience is how long validators must have refused the key before the gateway says that it is wrong.
	// They also refuse it for a moment when it is rotated.
	keyPatience = 2 * time.Second
	// keylessWait is how long a call may wait once the key is wrong. Validators then tell the gateway nothing more, so
	// that is only for what it has already.
	keylessWait = time.Second
	remindEvery = 30 * time.Second
)

// watch takes up changes of the token file, and tells the operator of whatever keeps the gateway from working.
func (g *gateway) watch(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var reminded time.Time
	started, keyAccepted := time.Now(), time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		keyErr := g.client.KeyError()
		if keyErr == nil {
			keyAccepted = time.Now()
			g.keyError.Store(nil)
		} else if time.Since(keyAccepted) >= keyPatience {
			g.keyError.Store(&keyErr)
		}
		g.keyGood.set(g.wrongKey() == nil)

		tokenErr, trouble := g.callers.reload(), g.trouble(started)
		if tokenErr == nil && trouble == nil {
			reminded = time.Time{}
			continue
		}
		if time.Since(reminded) < remindEvery {
			continue
		}
		reminded = time.Now()
		if tokenErr != nil {
			g.Logger.Error("the token file cannot be read, so the tokens stay as they were", "error", tokenErr)
		}
		if trouble != nil {
			g.Logger.Error(trouble.Detail)
		}
	}
}

// wrongKey returns a problem if the log has replaced the gateway's key, or validators do not accept it as its processor's.
func (g *gateway) wrongKey() *api.Problem {
	var reason any
	if g.client.KeyReplaced() {
		reason = "this gateway's key has been rotated away, or replaced by an amendment"
	} else if err := g.keyError.Load(); err != nil {
		reason = *err
	} else {
		return nil
	}
	return api.Problemf(api.WrongKey, "%v; use another gateway, and restart this one with the present key of processor %d as --key-file",
		reason, g.Processor)
}

// keyGood ends the calls that wait in vain because the key is wrong.
type keyGood struct {
	while atomic.Pointer[context.Context] // ends when the key is found to be wrong
	end   context.CancelFunc              // nil while it is
}

// set must not be called concurrently with itself.
func (k *keyGood) set(good bool) {
	if good && k.end == nil {
		while, end := context.WithCancel(context.Background())
		k.end = end
		k.while.Store(&while)
	} else if !good && k.end != nil {
		k.end()
		k.end = nil
	}
}

// bound returns a context that lasts for no more than keylessWait of a wrong key.
func (k *keyGood) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(*k.while.Load(), func() { time.AfterFunc(keylessWait, cancel) })
	return ctx, func() { stop(); cancel() }
}

// trouble says what keeps the gateway from working, unless that is only that it has just started.
func (g *gateway) trouble(started time.Time) *api.Problem {
	if p := g.wrongKey(); p != nil {
		return p
	}
	if time.Since(started) < g.maxLag() {
		return nil
	}
	return g.checkCurrent()
}

// watchedKey tells the operator when an HSM fails. To the client that is only one more dial that did not work.
type watchedKey struct {
	keys.Signer
	log       *slog.Logger
	reminders rate.Sometimes
}

func watched(key keys.Signer, log *slog.Logger) keys.Signer {
	return &watchedKey{Signer: key, log: log, reminders: rate.Sometimes{Interval: remindEvery}}
}

func (k *watchedKey) SignMessage(message []byte) (keys.Signature, error) {
	signature, err := k.Signer.SignMessage(message)
	if err != nil {
		k.reminders.Do(func() {
			k.log.Error("the long-term key does not sign, so the gateway can neither open connections nor become the writer", "error", err)
		})
	}
	return signature, err
}
