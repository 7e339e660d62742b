package mesh

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestSmallFramesDoNotKeepTheRoomOfALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w wrapping
		var lastLarge time.Time
		for n := range uint64(1000) {
			time.Sleep(rand.N(time.Second))
			m := note(n)
			if n == 0 || rand.IntN(30) == 0 {
				m, lastLarge = large(n), time.Now()
			}
			if !bytes.Equal(w.encode(m), encode(m)) {
				t.Fatalf("message %d has another frame", n)
			}
			if since := time.Since(lastLarge); (cap(w.frame) > 64<<10) != (since <= oversizeKept) {
				t.Fatalf("%v after the last large frame, there is room for %d bytes", since, cap(w.frame))
			}
		}
	})
}
