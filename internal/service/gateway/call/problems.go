package call

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Refuse writes a problem from outside a call's handler.
func Refuse(w http.ResponseWriter, p *api.Problem) {
	maps.Copy(w.Header(), p.GetHeaders())
	w.Header().Set("Content-Type", p.ContentType(""))
	w.WriteHeader(p.Status)
	_ = WriteJSON(w, p) // a problem always encodes
}

// WriteJSON writes a value and a line break.
func WriteJSON(w io.Writer, value any) error {
	switch value := value.(type) {
	case *Results:
		return value.write(w)
	case proof.Proved:
		return writeReceipt(w, value)
	}
	text, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true)) // a problem may quote the request
	if err == nil {
		_, _ = w.Write(append(text, '\n')) // if the caller has gone, there is nobody to tell
	}
	return err
}

// ProblemOf turns any error of a handler into a problem.
func ProblemOf(err error) *api.Problem {
	p := horizonProblem(err)
	switch {
	case p != nil, errors.As(err, &p):
		return p
	case errors.Is(err, history.ErrRebuilding):
		return api.Problemf(api.Learning,
			"part of the gateway's folder is damaged, and is being rebuilt from the log; ask again shortly")
	case errors.Is(err, client.ErrOverloaded):
		return Overloaded()
	case errors.Is(err, client.ErrSwitchNeeded):
		return api.Problemf(api.SwitchNeeded, "%v; none of this request was submitted, so send it again after that", err)
	case errors.Is(err, client.ErrForeignAccount):
		return api.Problemf(api.ForeignAccount, "%v", err).At("account")
	case errors.Is(err, client.ErrSendersReceipt):
		return api.Problemf(api.ForeignEntry, "%v; ask that processor or an auditor", err)
	case errors.Is(err, client.ErrNotReturnable):
		return api.Problemf(api.NotReturnable, "%v", err)
	case errors.Is(err, client.ErrInvalid):
		return api.Problemf(api.InvalidParameter, "%v", err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, client.ErrFeedStuck):
		return api.Problemf(api.Unavailable,
			"no verified answer came in time, because this gateway is behind, or the log is stalled or has not reached "+
				"that position; ask again, or ask another")
	case errors.Is(err, context.Canceled), errors.Is(err, client.ErrClosed):
		return Stopping()
	case errors.Is(err, client.ErrPending): // as when the client begins to learn again during a call
		return api.Problemf(api.Unavailable, "the gateway cannot tell yet what the log has; ask again shortly")
	case errors.Is(err, client.ErrUnavailable):
		return api.Problemf(api.Unavailable, "%v; ask again later", err)
	}
	return api.Problemf(api.Internal, "%v; the same request is safe to send again", err)
}

// horizonProblem explains the errors that come of horizons and of keys' dates, and returns nil for any other.
func horizonProblem(err error) *api.Problem {
	var beyond *history.BeyondHorizon
	switch {
	case errors.As(err, &beyond):
		return api.Problemf(api.BeyondHorizon, "%v; start from there, or ask a gateway that has no horizon", beyond).At("after")
	case errors.Is(err, client.ErrForgotten):
		return api.Problemf(api.BeyondHorizon, "the key is undated or older than this gateway's horizon, and may or may not "+
			"have been logged; ask a gateway that has no horizon, or an audit").At("key")
	case errors.Is(err, client.ErrUndatedKey):
		return api.Problemf(api.UndatedKey, "%v, which carries the time when it was made", err)
	case errors.Is(err, client.ErrFutureKey):
		return api.Problemf(api.FutureKey, "%v; compare yours with the time in /v1/status", err)
	}
	return nil
}

// Learning is the refusal of a gateway that has not read enough of the log to answer.
func Learning() *api.Problem {
	return api.Problemf(api.Learning, "the gateway is still reading the log, and cannot tell yet; ask again shortly")
}

// Stopping is the problem of a call that a gateway's end cuts short.
func Stopping() *api.Problem {
	return api.Problemf(api.Unavailable, "the gateway is stopping; ask again, or ask another")
}

// Overloaded is the refusal of a gateway that has too many unanswered entries.
func Overloaded() *api.Problem {
	return api.Problemf(api.Overloaded, "too much is pending, and none of this request was submitted; send it again shortly")
}

// TooLarge is the refusal of a body beyond api.MaxBody.
func TooLarge() *api.Problem {
	return api.Problemf(api.TooLarge, "a body has at most %d bytes; split the request", api.MaxBody)
}

// Unopened is the refusal of an account that did not exist at a position.
func Unopened(account ledger.Account, position uint64) *api.Problem {
	return api.Problemf(api.UnknownAccount, "account %s has not been opened, as of position %d", account, position)
}
