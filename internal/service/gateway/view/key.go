package view

import (
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// keyPatience is how long validators must have refused the key before the gateway says that it is wrong.
// They also refuse it for a moment when it is rotated.
const keyPatience = 2 * time.Second

// checkKey notes whether validators accept the key. Only Watch calls it.
func (v *View) checkKey() {
	keyErr := v.Client.KeyError()
	if keyErr == nil || v.keyAccepted.IsZero() {
		v.keyAccepted = time.Now()
		v.keyError.Store(nil)
	} else if time.Since(v.keyAccepted) >= keyPatience {
		v.keyError.Store(&keyErr)
	}
}

// AwaitsAdmission reports whether the key may be refused only because its processor is about to join.
func (v *View) AwaitsAdmission() bool {
	err := v.keyError.Load()
	return err != nil && errors.Is(*err, client.ErrNotAdmitted)
}

// WrongKey returns a problem if the log has replaced the gateway's key, or validators do not accept it as its processor's.
func (v *View) WrongKey() *api.Problem {
	var reason any
	if v.Client.KeyReplaced() {
		reason = "this gateway's key has been rotated away, or replaced by an amendment"
	} else if v.AwaitsAdmission() {
		return api.Problemf(api.WrongKey, "validators do not admit processor %d with this key. A new one is admitted within two epochs of its "+
			"amendment, and this gateway then starts by itself. If that is long past, check --processor and --key-file", v.Processor)
	} else if err := v.keyError.Load(); err != nil {
		reason = *err
	} else {
		return nil
	}
	return api.Problemf(api.WrongKey, "%v; use another gateway, and restart this one with the key that the log has for processor %d as --key-file",
		reason, v.Processor)
}
