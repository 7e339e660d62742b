package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The first minute of the log is coded, and each validator needs 5 s to gather each third of it. Nobody lies.
func TestALearnerMakesFewValidatorsGatherTheSameShards(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 7})
	w.run(time.Minute)
	u, coded := w.start(), w.State.Height()
	ready, gathered := map[ledger.ValidatorID]time.Time{}, map[ledger.ValidatorID]uint64{}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		update, isUpdate := m.(*wire.Update)
		if !isUpdate {
			return m
		} else if ready[from].Before(w.now) {
			ready[from] = w.now
		}
		if third := 1 + (update.Header.Height-1)*3/coded; third <= 3 && third > gathered[from] {
			ready[from], gathered[from] = ready[from].Add(5*time.Second), third
		}
		w.mail = append(w.mail, letter{ready[from], from, u, m})
		return nil
	}
	results := u.submit(pay(1, 1))
	for end := w.now.Add(3 * time.Minute); results[0].Status != Committed; w.tick() {
		if w.now.After(end) {
			t.Fatal("it has logged nothing after three minutes")
		}
	}
	expected.Require(t, len(gathered) <= 6, "%d validators have gathered shards for it", len(gathered))
}
