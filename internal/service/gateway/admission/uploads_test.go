package admission

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

func TestLargeBodiesWaitUntilEarlierOnesAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		who := &caller{Share: NewPool(defaultLimits(100)).NewShare("payer")}
		unanswered, answer := context.WithCancel(t.Context())
		reads := func(ctx context.Context, size int64) (read bool) {
			r := httptest.NewRequestWithContext(context.WithValue(ctx, callerKey{}, who), http.MethodPost, "/", http.NoBody)
			r.ContentLength = size
			var in call.Upload
			in.Request = r
			_, _ = Receive(ctx, &in, func(io.Reader) (any, *api.Problem) {
				read = true
				return nil, call.TooLarge()
			})
			return read
		}
		count := 0
		for count < 16 && reads(unanswered, api.MaxBody) {
			count++
		}
		if count != 3 || !reads(unanswered, smallBody) {
			t.Errorf("%d of the largest bodies are read at once, or a small one waits behind them", count)
		}
		if answer(); !reads(t.Context(), api.MaxBody) {
			t.Error("their answers made no room")
		}
	})
}
