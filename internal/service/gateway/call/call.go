// Package call holds what the handlers of a gateway share: common parameters, the end of a request, and refusals.
package call

import (
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// Bounds on the time that a connection may take over one request.
const (
	ReadTimeout  = 30 * time.Second
	WriteTimeout = 3 * time.Minute // longer than ReadTimeout and the longest wait together
)

// Answer is a handler's JSON body.
type Answer[T any] struct{ Body T }

// Deadline is the parameter of every call that may have to wait.
type Deadline struct {
	Wait string `query:"wait" default:"10s" doc:"How long to wait at most, such as 500ms or 30s; up to 2m. One of over 45s ends then, before a proxy would give up: ask again."`
}

// MaxWait returns the parameter as it was given.
func (d *Deadline) MaxWait() string { return d.Wait }

// Floor is the parameter of every read of accounts.
type Floor struct {
	MinPosition int64 `query:"min_position" minimum:"0" doc:"Wait for the log to reach this position. One gateway never goes back anyway; give it when you move between gateways."`
}

// Upload is the input of a call with a body.
type Upload struct {
	Deadline
	Request *http.Request
}

// Resolve implements huma.Resolver.
func (u *Upload) Resolve(ctx huma.Context) []error {
	u.Request, _ = humago.Unwrap(ctx)
	return nil
}

// PageBytes ends a page of any kind, however few its lines. Other processors choose how long those are.
const PageBytes = 4 << 20
