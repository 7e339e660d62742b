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
	body := &chargedBody{Reader: http.MaxBytesReader(nil, r.Body, api.MaxBody), who: who.Share}
	if size := r.ContentLength; size > smallBody {
		if p := who.Await(turn, BodyBytes, size); p != nil {
			return value, p
		}
		body.taken = size
	}
	if value, p = parse(body); body.refusal != nil {
		who.GiveBack(BodyBytes, body.taken) // at once, so that the others can end
		return value, body.refusal
	} else if body.taken > 0 {
		context.AfterFunc(r.Context(), func() { who.GiveBack(BodyBytes, body.taken) })
	}
	if p == nil { // it may have been revoked while the body came
		_, p = who.gate.authenticate(r)
	}
	return value, p
}

// chargedBody takes BodyBytes as a large body that has stated no length arrives. It never waits, since several would wait for one another.
type chargedBody struct {
	io.Reader
	who         *Share
	read, taken int64
	refusal     *api.Problem
}

func (b *chargedBody) Read(into []byte) (int, error) {
	n, err := b.Reader.Read(into)
	if b.read += int64(n); b.refusal == nil && b.read > max(smallBody, b.taken) {
		if b.refusal = b.who.Take(BodyBytes, b.read-b.taken); b.refusal == nil {
			b.taken = b.read
		}
	}
	if b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}
