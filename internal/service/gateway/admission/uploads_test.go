package admission

import (
	"bytes"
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

func TestLargeBodiesAreBoundedWithoutALengthAndAcrossTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, body := NewPool(defaultLimits(100)), make([]byte, api.MaxBody/2)
		taken := func(size int) (count int) {
			ctx := context.WithValue(t.Context(), callerKey{}, &caller{Share: pool.NewShare("payer")})
			for range 16 {
				var in call.Upload
				in.Request = httptest.NewRequestWithContext(ctx, http.MethodPost, "/", io.MultiReader(bytes.NewReader(body[:size])))
				_, _ = Receive(ctx, &in, func(r io.Reader) (any, *api.Problem) {
					if _, err := io.Copy(io.Discard, r); err == nil {
						count++
					}
					return nil, call.TooLarge()
				})
			}
			return count
		}
		var got [5]int
		for i := range got {
			got[i] = taken(len(body))
		}
		if got != [...]int{6, 3, 1, 1, 0} || taken(smallBody) != 16 {
			t.Errorf("the tokens have %v large bodies at once, or small ones wait behind them", got)
		}
	})
}

func TestALoneTokenHasAllItsRoomForBodies(t *testing.T) {
	limits := defaultLimits(100)
	who := NewPool(limits).NewShare("payer")
	for held := int64(0); held < limits[BodyBytes].Each; held += 1 << 20 {
		if p := who.Await(t.Context(), BodyBytes, 1<<20); p != nil {
			t.Fatalf("with %d MiB, it gets %v", held>>20, p)
		}
	}
}

func TestABodyWithoutALengthCountsOnlyAsItArrives(t *testing.T) {
	who := NewPool(defaultLimits(100)).NewShare("payer")
	for i := range 32 {
		if _, err := io.Copy(io.Discard, &chargedBody{Reader: bytes.NewReader(make([]byte, 2*smallBody)), who: who}); err != nil {
			t.Fatalf("beside %d unfinished ones, it gets %v", i, err)
		}
	}
}

func TestTheRoomForBodiesFollowsWhatTheLogCarries(t *testing.T) {
	for carrying, want := range map[int64]int{0: 6, usualCarried: 6, usualCarried * 4 / 3: 8, 1 << 40: 12} {
		for _, stated := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				pool, body, taken := NewPool(defaultLimits(100)), make([]byte, api.MaxBody/2-1<<10), 0
				pool.carrying = func() int64 { return carrying }
				who := &caller{Share: pool.NewShare("payer")}
				ctx, answer := context.WithCancel(context.WithValue(t.Context(), callerKey{}, who))
				for range 16 {
					var in call.Upload
					if in.Request = httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body)); !stated {
						in.Request.ContentLength = -1
					}
					_, _ = Receive(ctx, &in, func(io.Reader) (any, *api.Problem) {
						taken++
						return nil, call.TooLarge()
					})
				}
				pool.carrying = func() int64 { return 0 }
				answer()
				if synctest.Wait(); taken != want || who.held[BodyBytes] != 0 {
					t.Errorf("with %d carried, %d are taken, and %d bytes are not given back", carrying, taken, who.held[BodyBytes])
				}
			})
		}
	}
}
