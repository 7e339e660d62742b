package writer

import (
	"math/rand/v2"
	"testing"
	"time"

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
	if len(gathered) > 6 {
		t.Errorf("%d validators have gathered shards for it", len(gathered))
	}
}

// The first block is coded, and every validator needs seconds for a receipt of it. The first that is asked for a recent one is silent.
func TestOldReceiptsMakeFewValidatorsGatherAndHoldUpNoRecentOnes(t *testing.T) {
	const reads = 20
	for seed := range uint64(3) {
		random, w := rand.New(rand.NewPCG(seed, 887)), newWorld(t, testnet.Shape{Committees: 4, Size: 7})
		u := w.start()
		old := u.commit(pay(1, 1))[0].Position
		recent := old
		for key := range uint64(20) {
			recent = u.commit(pay(2+key, 1))[0].Position
		}
		usual, asked, withheld := time.Second+time.Duration(random.Int64N(int64(2*time.Second))), 0, false
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			switch answer, ok := m.(*wire.Receipt); {
			case ok && answer.Receipt.Position == old:
				asked++
				w.mail = append(w.mail, letter{w.now.Add(usual*7/8 + time.Duration(random.Int64N(int64(usual/4)))), from, u, m})
			case ok && !withheld:
				withheld = true
			default:
				return m
			}
			return nil
		}
		read := func(position uint64) time.Duration {
			began, request := w.now, u.request()
			for u.Receipt(request, position); u.replies[request].Receipt == nil; w.tick() {
				if w.now.Sub(began) > time.Minute {
					t.Fatalf("position %d gives %v", position, u.replies[request].Err)
				}
			}
			return w.now.Sub(began)
		}
		for range reads {
			read(old)
			if withheld = false; read(recent) > time.Second/2 {
				t.Fatalf("seed %d: a recent receipt waits as an old one does", seed)
			}
		}
		if asked > 2*reads {
			t.Errorf("seed %d: where each needs about %v, %d were asked for %d receipts", seed, usual, asked, reads)
		}
	}
}
