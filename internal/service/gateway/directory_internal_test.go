package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/mounted"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/messages"
)

// Rows are added to a file, and some have a typo. Once that has settled, nothing waits for it, unless the gateway has never had a finished text.
func TestPaymentsWaitOnlyForADirectoryThatMayYetBeFinished(t *testing.T) {
	for seed := range uint64(200) {
		random, d := rand.New(rand.NewPCG(seed, 0)), new(directory)
		d.routes.Store(new(messages.Routes))
		sound, finished := "bic,account\n", false
		for row := range 8 {
			state, typo := mounted.State(random.IntN(3)), row > 0 && random.IntN(2) == 0
			text := sound + "typo,1:1\n"
			if !typo {
				sound += fmt.Sprintf("BAN%cNL2A,1:%d\n", 'A'+row, row)
				text, finished = sound, finished || state != mounted.Unfinished
			}
			if _, err := d.take(text, state); (err != nil) != typo {
				t.Fatalf("seed %d, row %d: %v", seed, row, err)
			}
			if waits := d.routes.Load().Unfinished; state != mounted.Unfinished && waits == finished {
				t.Fatalf("seed %d, row %d: that payments wait is %t, and that a text was ever finished is %t", seed, row, waits, finished)
			}
		}
	}
}
