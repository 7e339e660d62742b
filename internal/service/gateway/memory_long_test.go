//go:build long

package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
)

func liveMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

func someTransfers(random *rand.Rand, more string) (path string, body []byte) {
	transfers := make([]string, 100+random.IntN(1+(200<<10)/(100+len(more))))
	for i := range transfers {
		transfers[i] = fmt.Sprintf(`{"key":"%s","from":"0:1","to":"1:1","amount":"1"%s}`, uuid.NewString(), more)
	}
	return "/v1/transfers", []byte(`{"transfers":[` + strings.Join(transfers, ",") + "]}")
}

// floods each give one request.
var floods = map[string]func(*rand.Rand) (path string, body []byte){
	"plain": func(r *rand.Rand) (string, []byte) { return someTransfers(r, "") },
	"references": func(r *rand.Rand) (string, []byte) {
		return someTransfers(r, `,"reference":"`+strings.Repeat("r", 64)+`"`)
	},
	"memos": func(r *rand.Rand) (string, []byte) {
		return someTransfers(r, `,"memo":"`+strings.Repeat("6d", 100+r.IntN(800))+`"`)
	},
	"messages": func(r *rand.Rand) (string, []byte) {
		credits := make([]string, 50+r.IntN(500))
		for i := range credits {
			credits[i] = credit(i, tag("UETR", uuid.NewString()), "1", "")
		}
		return messages, []byte(pacs008(credits...))
	},
}

// The rest of the 400 MB is for unsaved keys and events, for the block that answers all this, for garbage and for the program.
// It runs by itself, since it measures the whole process.
func TestUnansweredWorkOfAnyKindTakesHalfOfAGatewaysMemory(t *testing.T) {
	for seed, kinds := range [][]string{{"plain"}, {"references"}, {"memos"}, {"messages"}, {"plain", "references", "memos", "messages"}} {
		memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=2000 --preset=instant "+dinars, func(t *testing.T, f *memfleet.Fleet) {
			n, random := simulated{f}, rand.New(rand.NewPCG(uint64(seed), 0))
			c := n.plain(t, 0)
			(&banks{}).exchange(t, c, messages+"?wait=1s", []byte(pacs008(credit(1, tag("UETR", uuid.NewString()), "1", ""))))
			ctx, cancel := context.WithCancel(t.Context())
			var requests []*http.Request
			for size := 0; size < 150<<20; {
				path, body := floods[kinds[random.IntN(len(kinds))]](random)
				request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+path+"?wait=1m", bytes.NewReader(body))
				must(t, err)
				request.Header.Set("Authorization", "Bearer "+c.Token)
				requests, size = append(requests, request), size+len(body)
			}
			for _, v := range n.Validators { // or what they were sent would count too
				defer v.Hold()()
			}
			before := liveMiB()
			var sending sync.WaitGroup
			var refused atomic.Int32
			for _, request := range requests {
				sending.Go(func() {
					if answer, err := c.HTTP.Do(request); err == nil {
						_, _ = io.Copy(io.Discard, answer.Body)
						if answer.Body.Close(); answer.StatusCode == http.StatusTooManyRequests {
							refused.Add(1)
						} else if answer.StatusCode != http.StatusOK {
							t.Errorf("%v: a request got %s", kinds, answer.Status)
						}
					}
				})
				time.Sleep(100 * time.Microsecond)
			}
			time.Sleep(1500 * time.Millisecond)
			taken := liveMiB() - before
			t.Logf("%v take %d MiB, with %d of %d requests refused", kinds, taken, refused.Load(), len(requests))
			if taken > 190 || taken < 30 {
				t.Errorf("%v take %d MiB", kinds, taken)
			}
			cancel()
			sending.Wait()
			runtime.KeepAlive(requests)
		})
	}
}
