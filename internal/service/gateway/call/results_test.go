package call

import (
	"bytes"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestResultsAreWrittenAsTheirTypeSays(t *testing.T) {
	plain := api.Results{Results: []api.Result{{Key: ledger.KeyOf(1), Status: api.Pending}, {Status: api.Conflict, KeyAsGiven: "00"}}}
	for i := range int64(3000) { // enough for several flushes
		r := api.Result{
			Key: ledger.Key{0: byte(i % 3), 15: byte(i)}, Status: api.Committed, Position: uint64(i + 1),
			Outcome: ledger.Outcome(i % 5).String(), Time: TimeOf(1_800_000_000_000_000_000 + i/4*250_000_100),
		}
		if i%7 == 0 {
			r.Account = &ledger.Account{Index: 3}
		}
		plain.Results = append(plain.Results, r)
	}
	for _, plain.Behind = range []bool{false, true} {
		var got, want bytes.Buffer
		if WriteJSON(&got, &Results{Count: len(plain.Results), At: func(i int) api.Result { return plain.Results[i] }, Behind: plain.Behind}) != nil || WriteJSON(&want, &plain) != nil || got.String() != want.String() {
			t.Errorf("got %.500s, want %.500s", &got, &want)
		}
	}
}
