package catchup_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// crowded is the least budget.
func crowded(time.Time) float64 { return 1.0 / 8 }

func TestThePaceFollowsTheBudgetUpToItsLimit(t *testing.T) {
	var spare float64
	w := newWorld(t, 0, catchup.Config{Spare: func(time.Time) float64 { return spare }})
	for threads, want := range map[float64]int{0.75: 96 << 20, 3: 384 << 20, 24: catchup.DefaultMaxPace} {
		if spare = threads; w.core().config.Pace(w.now) != want {
			t.Errorf("with %v threads to spare the pace is %d, and not %d", threads, w.core().config.Pace(w.now), want)
		}
	}
}

// Before it votes it needs the balances of 150 million accounts, and the log since their scan began. This is the best case: the
// scan has just ended, and nothing but the pace holds it up.
func TestAWipedValidatorOfFullSizeVotesInTimeOnABusyMachine(t *testing.T) {
	const logRate = 5_500_000
	w, took := newWorld(t, 0, catchup.Config{Spare: crowded}), time.Duration(0)
	for lacking := 8*150_000_000 + 150*logRate; lacking > 0 && took < time.Hour; took += time.Second {
		lacking += logRate - w.core().config.Pace(w.now.Add(took))
	}
	if took > 90*time.Second {
		t.Errorf("it takes %v", took)
	}
}

func TestAValidatorIsToldOfTheRestorationsSinceTheLastWasAtThePresent(t *testing.T) {
	w := newWorld(t, 0, catchup.Config{})
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if _, polls := request.(*wire.GetHoldings); polls {
			return nil, 0
		}
		return honest(peer, request, answer)
	}
	older := w.head(w.top()).Header.Checkpoint.Height
	if w.restore(older, time.Minute); w.core().config.Restorations != 1 {
		t.Errorf("the first is told of %d", w.core().config.Restorations)
	}
	next := w.committed[w.core().state.Height()+1]
	w.now, w.core().out.Committed = time.Unix(0, next.Block.Header.Time), []chain.Committed{next}
	w.step()
	if w.restore(w.top(), time.Minute); w.core().config.Restorations != 1 {
		t.Errorf("one that follows a recent block is told of %d", w.core().config.Restorations)
	}
}
