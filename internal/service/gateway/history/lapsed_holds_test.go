package history

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Another processor offers holds of one unit that lapse at once, which costs it nothing. Those are events of the payee's,
// but change none of its balances. The payee must still keep only about one segment in memory, and one horizon on disk.
func TestHoldsThatLapseDoNotFillThePayeesMemory(t *testing.T) {
	const records = 4000
	// The log's 140 s pass in a moment here. So what is forgotten is judged only where each save is waited for.
	for _, c := range []struct {
		memo    int
		patient bool
	}{{0, false}, {0, true}, {ledger.MaxMemo, false}, {ledger.MaxMemo, true}} {
		f, memo := newFixture(100, 1), c.memo
		options := f.options(0)
		options.Horizon, options.Pace = time.Second, logcache.Pace{Records: records, Interval: time.Hour}
		s, err := Open(t.TempDir(), options)
		must(t, err)
		most := 0
		for range 700 {
			holds := make([]ledger.Entry, 10)
			for i := range holds {
				f.keys++
				holds[i] = testnet.Transfer(f.keys, "1:1", "0:1", 1)
				holds[i].HoldUntil = f.sealer.State.Head().Header.Time + int64(2*f.Genesis.Params.Round)
				holds[i].Memo = ledger.Memo(strings.Repeat("x", memo))
			}
			f.sealer.Seal(f.writers[1].Bundle(holds...))
			for _, block := range f.sealer.Blocks {
				news := newsOf(block)
				news.Cursor.Time = block.Header.Time
				must(t, s.Append(news))
			}
			f.sealer.Blocks = nil
			must(t, s.endSave(c.patient))
			held := 0
			for _, chunk := range s.view().chunks {
				held += len(chunk.data)
			}
			most = max(most, held)
		}
		if most > 256*records {
			t.Errorf("with memos of %d bytes, holds that have lapsed took %d KiB of the payee's memory", memo, most>>10)
		}
		if c.patient && s.Floor() == 0 {
			t.Errorf("with memos of %d bytes, a horizon of 1 s has forgotten nothing in 140 s", memo)
		}
		must(t, s.Close())
	}
}
