package admission

import (
	"cmp"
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
	body := &chargedBody{Reader: http.MaxBytesReader(nil, r.Body, api.MaxBody), turn: turn, who: who.Share}
	if r.ContentLength <= smallBody || body.charge(r.ContentLength) {
		value, p = parse(body)
	}
	body.settle(r)
	p = cmp.Or(body.refusal, p)
	if p == nil { // it may have been revoked while the body came
		_, p = who.gate.authenticate(r)
	}
	return value, p
}

// chargedBody takes BodyBytes for a large body. One that states no length counts as the largest from when it proves large until it ends.
type chargedBody struct {
	io.Reader
	turn        context.Context
	who         *Share
	read, taken int64
	refusal     *api.Problem
}

func (b *chargedBody) charge(size int64) bool {
	if b.refusal = b.who.Await(b.turn, BodyBytes, size); b.refusal == nil {
		b.taken = size
	}
	return b.refusal == nil
}

func (b *chargedBody) Read(into []byte) (int, error) {
	if b.read > smallBody && b.taken == 0 && (b.refusal != nil || !b.charge(api.MaxBody)) {
		return 0, b.refusal
	}
	n, err := b.Reader.Read(into)
	b.read += int64(n)
	return n, err
}

// settle keeps only the body's true length, until the request is answered.
func (b *chargedBody) settle(r *http.Request) {
	if kept := min(max(b.read, r.ContentLength), b.taken); b.taken > 0 {
		b.who.GiveBack(BodyBytes, b.taken-kept)
		context.AfterFunc(r.Context(), func() { b.who.GiveBack(BodyBytes, kept) })
	}
}
