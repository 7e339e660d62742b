package admission

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// maxDiscarded is how much of a refused body is read anyway. Many clients report a broken connection,
// and never the answer, if it comes while they are still sending.
const maxDiscarded = 256 << 20

const (
	// smallBody is the size up to which a body never waits behind large ones.
	smallBody = 256 << 10
	// tinyBody is the size up to which parsing a body costs less than taking turns would.
	tinyBody = 4 << 10
)

var spareBodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Receive reads the whole body, and has parse read that in its turn. The wait for a turn ends with ctx, but a free place is taken even then.
func Receive[T any](ctx context.Context, in *call.Upload, parse func(io.Reader) (T, *api.Problem)) (value T, p *api.Problem) {
	r, came := in.Request, time.Now()
	defer func() {
		if p != nil && r.Header.Get("Expect") == "" {
			_, _ = io.CopyN(io.Discard, r.Body, maxDiscarded) // only a courtesy
		}
	}()
	if r.ContentLength > api.MaxBody {
		return value, call.TooLarge()
	}
	who, s, last := callerOf(r), stayOf(ctx), came.Add(call.ReadTimeout/2)
	if p := who.awaitUntil(ctx, last, Uploads, 1); p != nil {
		return value, p
	}
	s.hold(Uploads)
	defer s.release(Uploads)
	defer who.GiveBack(Uploads, 1)
	body := &chargedBody{Reader: http.MaxBytesReader(nil, r.Body, api.MaxBody), who: who.Share}
	if size := r.ContentLength; size > smallBody {
		body.covered, body.taken = size, who.Weigh(size)
		if p := who.awaitUntil(ctx, last, BodyBytes, body.taken); p != nil {
			return value, p
		}
	}
	text := spareBodies.Get().(*bytes.Buffer)
	defer func() {
		if text.Reset(); text.Cap() <= 2*smallBody {
			spareBodies.Put(text)
		}
	}()
	text.Grow(int(max(r.ContentLength, 0)) + bytes.MinRead)
	s.hold(BodyBytes)
	s.receiving.Store(true)
	size, err := text.ReadFrom(body)
	s.receiving.Store(false)
	if body.refusal != nil {
		who.GiveBack(BodyBytes, body.taken) // at once, so that the others can end
		return value, body.refusal
	} else if body.taken > 0 {
		context.AfterFunc(r.Context(), func() { who.GiveBack(BodyBytes, body.taken) })
	} else {
		s.release(BodyBytes)
	}
	var whole io.Reader = bytes.NewReader(text.Bytes())
	if err != nil { // parse words that
		whole = io.MultiReader(whole, failedBody{err})
	}
	done, p := who.awaitDecoder(ctx, came, size)
	if p != nil {
		return value, p
	}
	defer done()
	if value, p = parse(whole); p == nil { // it may have been revoked while the body came
		_, p = who.gate.authenticate(r)
	}
	s.body = size
	return value, p
}

// failedBody is the end of a body that did not arrive whole.
type failedBody struct{ err error }

func (b failedBody) Read([]byte) (int, error) { return 0, b.err }

// chargedBody takes BodyBytes as a large body that has stated no length arrives. It never waits, since several would wait for one another.
type chargedBody struct {
	io.Reader
	who           *Share
	read, covered int64 // bytes
	taken         int64 // for those that are covered
	refusal       *api.Problem
}

func (b *chargedBody) Read(into []byte) (int, error) {
	n, err := b.Reader.Read(into[:min(len(into), smallBody)])
	if b.read += int64(n); b.refusal == nil && b.read > max(smallBody, b.covered) {
		more := b.who.Weigh(b.read - b.covered)
		if b.refusal = b.who.Take(BodyBytes, more); b.refusal == nil {
			b.covered, b.taken = b.read, b.taken+more
		}
	}
	if b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}
