package call

import (
	"testing"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestEventsAreWrittenAsByReflection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := api.Event{
			Position: rapid.Uint64().Draw(t, "position"), Time: TimeOf(rapid.Int64Min(0).Draw(t, "time")), Amount: rapid.Int64().Draw(t, "amount"),
			Kind: rapid.Make[ledger.Kind]().Draw(t, "kind"), Outcome: rapid.Make[ledger.Outcome]().Draw(t, "outcome"),
			Key:  rapid.OneOf(rapid.Make[ledger.Key](), rapid.Map(rapid.Uint64(), ledger.KeyOf)).Draw(t, "key"),
			From: rapid.Make[ledger.Account]().Draw(t, "from"), To: rapid.Make[ledger.Account]().Draw(t, "to"),
			Reference: rapid.String().Draw(t, "reference"), Hold: rapid.Uint64Max(1).Draw(t, "hold"),
			HoldUntil: TimeOf(rapid.Int64Min(0).Draw(t, "until")), Released: rapid.Int64().Draw(t, "released"), Returns: rapid.Uint64().Draw(t, "returns"),
			Memo: ledger.Memo(rapid.SliceOf(rapid.Byte()).Draw(t, "memo")), RawMemo: rapid.Bool().Draw(t, "raw"), ByAuthority: rapid.IntRange(0, 9).Draw(t, "by") == 9,
		}
		want, _ := json.Marshal(&e)
		if got, err := AppendEvent(nil, &e); err != nil || string(got) != string(want) {
			t.Fatalf("got %s (%v), and not %s", got, err, want)
		}
	})
}
