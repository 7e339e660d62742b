package view

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

const (
	// keyPatience is how long validators must have refused the key before the gateway says that it is wrong.
	// They also refuse it for a moment when it is rotated.
	keyPatience = 2 * time.Second
	// keylessWait is how long a call may wait once the key is wrong. Validators then tell the gateway nothing more, so
	// that is only for what it has already.
	keylessWait = time.Second
)

// CheckKey notes whether validators accept the key. One goroutine calls it, before the first request and often after that.
func (v *View) CheckKey() {
	keyErr := v.Client.KeyError()
	if keyErr == nil || v.keyAccepted.IsZero() {
		v.keyAccepted = time.Now()
		v.keyError.Store(nil)
	} else if time.Since(v.keyAccepted) >= keyPatience {
		v.keyError.Store(&keyErr)
	}
	v.keyGood.set(v.WrongKey() == nil)
}

// WrongKey returns a problem if the log has replaced the gateway's key, or validators do not accept it as its processor's.
func (v *View) WrongKey() *api.Problem {
	var reason any
	if v.Client.KeyReplaced() {
		reason = "this gateway's key has been rotated away, or replaced by an amendment"
	} else if err := v.keyError.Load(); err != nil {
		reason = *err
	} else {
		return nil
	}
	return api.Problemf(api.WrongKey, "%v; use another gateway, and restart this one with the key that the log has for processor %d as --key-file",
		reason, v.Processor)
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

// OnWrongKey calls cancel after keylessWait of a wrong key, unless stop has been called by the time that the key is wrong.
func (v *View) OnWrongKey(cancel context.CancelFunc) (stop func() bool) {
	return context.AfterFunc(*v.keyGood.while.Load(), func() { time.AfterFunc(keylessWait, cancel) })
}
