package admission

import (
	"context"
	"io"
	"net/http"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// maxDiscarded is how much of a refused body is read anyway. Many clients report a broken connection,
// and never the answer, if it comes while they are still sending.
const maxDiscarded = 256 << 20

// smallBody is the size up to which a body never waits behind large ones.
const smallBody = 256 << 10

// Receive has parse read the body. The wait for a turn ends with ctx, but a free place is taken even then.
func Receive[T any](ctx context.Context, in *call.Upload, parse func(io.Reader) (T, *api.Problem)) (value T, p *api.Problem) {
	r := in.Request
	defer func() {
		if p != nil && r.Header.Get("Expect") == "" {
			_, _ = io.CopyN(io.Discard, r.Body, maxDiscarded) // only a courtesy
		}
	}()
	if r.ContentLength > api.MaxBody {
		return value, call.TooLarge()
	}
	turn, cancel := context.WithTimeout(ctx, call.ReadTimeout/2)
	defer cancel()
	who := callerOf(r)
	if p := who.Await(turn, Uploads, 1); p != nil {
		return value, p
	}
	defer who.GiveBack(Uploads, 1)
	if size := r.ContentLength; size > smallBody {
		if p := who.Await(turn, BodyBytes, size); p != nil {
			return value, p
		}
		context.AfterFunc(r.Context(), func() { who.GiveBack(BodyBytes, size) })
	}
	value, p = parse(http.MaxBytesReader(nil, r.Body, api.MaxBody))
	if p == nil { // it may have been revoked while the body came
		_, p = who.gate.authenticate(r)
	}
	return value, p
}
