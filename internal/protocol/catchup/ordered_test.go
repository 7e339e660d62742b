package catchup_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// restartedPast returns a log with amendments that an order has given up and does not follow, and the log that stands.
func restartedPast(t *testing.T, random *rand.Rand) (lost, stands *past) {
	s := testnet.New(testnet.Shape{Committees: 1, Size: 7, Edit: everyEpoch}).Sealer()
	s.EndEpoch()
	restarted, _ := s.Restarted(s.State.Height())
	for i := range 1 + random.IntN(3) {
		a := &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: i%2 == 0}}}
		if random.IntN(2) == 0 {
			a.Validators = s.Network.NewVoteKeys(s.State.Roster(), 100*(i+1))[:1]
		}
		s.Enact(s.Writer(0), a)
	}
	for _, sealer := range []*testnet.Sealer{s, restarted} {
		for range 3 + random.IntN(4) {
			sealer.EndEpoch()
		}
	}
	return pastOf(t, s), pastOf(t, restarted)
}

// Two peers of seven show the lost log. Either may be the log whose restoration has begun, and chunks are long in coming.
func TestWhatAnOrderGaveUpStopsNoRestoration(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			lost, stands := restartedPast(t, random)
			w, first := stands.world(t, 0, catchup.Config{}), []*past{stands, lost}[seed%2]
			lostDisk, _ := lost.disk(t, lost.top())
			liars, slowUntil, honestFrom := random.Perm(6)[:2], w.now.Add(2*time.Minute), w.now.Add(time.Duration(random.IntN(60))*time.Second)
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				log := stands
				if int(peer) == 1+liars[0] || int(peer) == 1+liars[1] {
					log, answer = lost, catchup.Serve(lostDisk, wire.Peer{}, request)
				}
				switch m := request.(type) {
				case *wire.GetHoldings:
					if head := log.verified(log.top()); log == lost && random.IntN(2) == 0 || log == stands && w.now.After(honestFrom) {
						return &wire.Holdings{Request: m.Request, Head: head.Sealed, Amendments: head.Roster.Amendments}, prompt
					}
					return nil, 0
				case *wire.GetPackedChunk:
					if w.now.Before(slowUntil) {
						return nil, 0
					}
				}
				return answer, prompt
			}
			old := w.core()
			old.out.Ahead = first.verified(first.top())
			w.until("restoration", 10*time.Minute, func() bool { return w.core() != old })
			if state := w.core().state; state.Height() > stands.top() || state.HeadHash() != stands.head(state.Height()).Header.Hash() {
				t.Errorf("it has restored the lost checkpoint %d", state.Height())
			}
		})
	}
}
