package audit_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
)

func logAmong(committees, blocks int) *testnet.Sealer {
	s := testnet.New(testnet.Shape{Committees: committees, Size: 7}).Sealer()
	traffic := s.Traffic(1)
	for range blocks {
		s.Seal(traffic.Transfers(1, 5)...)
	}
	return s
}

// coded has a validator answer as a function says for all but the last block, and at once to all else. It gives four blocks at a time.
func coded(s *testnet.Sealer, old func(*wire.Blocks) (wire.Message, time.Duration)) reply {
	return func(request wire.Message) (wire.Message, time.Duration) {
		answer, delay := honestly(s, s.Blocks)(request)
		if blocks, ok := answer.(*wire.Blocks); ok && len(blocks.Blocks) > 0 && blocks.Blocks[0].Header.Height < s.State.Height() {
			blocks.Blocks = blocks.Blocks[:min(len(blocks.Blocks), 4)]
			return old(blocks)
		}
		return answer, delay
	}
}

func never(*wire.Blocks) (wire.Message, time.Duration) { return nil, 0 }

// Each validator needs five seconds to gather the first block's shards. Within the audit's patience, one of the small fleet
// must have a second turn. None of the large one can.
func TestAnAuditWaitsForABlockThatEveryValidatorIsSlowToGather(t *testing.T) {
	for name, committees := range map[string]int{"of 7": 1, "of 56": 8} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := logAmong(committees, 3)
				network := fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
					answer, delay := honestly(s, s.Blocks)(request)
					if m, ok := request.(*wire.GetBlocks); ok && m.From == 1 {
						delay = 5 * time.Second
					}
					return answer, delay
				})
				mustSeeAll(t, s, auditOf(s, network.Sources()...))
			})
		})
	}
}

// Honest validators need from 5 s to over twice the audit's patience, and up to a third never answer.
func TestAnAuditOutlastsAnySlownessAndMakesFewGather(t *testing.T) {
	const answers = 12
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		slowness, liars := 5*time.Second<<seed+time.Duration(random.Int64N(int64(time.Second))), random.IntN(19)
		t.Run(fmt.Sprint(slowness.Round(time.Second), " among ", liars), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := logAmong(8, 4*answers)
				var replies []reply
				var gatherings atomic.Int64
				for _, rank := range random.Perm(len(s.Network.Identities)) {
					ready := map[uint64]time.Time{} // by the first of the blocks
					if replies = append(replies, coded(s, never)); rank >= liars {
						replies[len(replies)-1] = coded(s, func(answer *wire.Blocks) (wire.Message, time.Duration) {
							first := answer.Blocks[0].Header.Height
							if ready[first].IsZero() {
								ready[first] = time.Now().Add(slowness)
								gatherings.Add(1)
							}
							return gathered{answer}, time.Until(ready[first])
						})
					}
				}
				mustSeeAll(t, s, auditOf(s, fleet(t, s, replies...).Sources()...))
				if most := answers * (3 + int64(slowness/(30*time.Second))); gatherings.Load() > most {
					t.Errorf("validators gathered %d times for %d answers", gatherings.Load(), answers)
				}
			})
		})
	}
}

// Some validators are running and never give the block, and the rest refuse it. An audit picks them at random, and may meet only the
// silent at first. So two of fifteen may take as long as if all were silent.
func TestSilentLiarsDoNotProlongAnAuditOfABlockThatIsNotToBeHad(t *testing.T) {
	for silent, patiences := range map[int]time.Duration{18: 2, 56: 12} {
		times := make([]time.Duration, 15)
		t.Run(fmt.Sprint(silent), func(t *testing.T) {
			for i := range times {
				t.Run(fmt.Sprint(i), func(t *testing.T) { simulate(t, func(t *testing.T) { times[i] = auditInVain(t, silent) }) })
			}
		})
		if slices.Sort(times); times[len(times)-3] > patiences*audit.DefaultPatience || slices.Max(times) > 12*audit.DefaultPatience {
			t.Errorf("beside %d that are silent, audits ended after %v", silent, times)
		}
	}
}

func auditInVain(t *testing.T, silent int) time.Duration {
	s, began := logAmong(8, 3), time.Now()
	replies := append(slices.Repeat([]reply{coded(s, never)}, silent), coded(s, func(answer *wire.Blocks) (wire.Message, time.Duration) {
		return &wire.Refusal{Request: answer.Request, Reason: wire.Busy}, 0
	}))
	if err := mustFail(t, auditOf(s, fleet(t, s, replies...).Sources()...)); !errors.Is(err, audit.ErrUnavailable) {
		t.Error(err)
	}
	return time.Since(began)
}

// All but one archive freeze once the audit has asked for a block, or never give one. The other validators have pruned it.
func TestSilentArchivesCostAnAuditOneShortWaitEach(t *testing.T) {
	const silent = 9
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s, random := logAmong(4, 3), rand.New(rand.NewPCG(seed, 1240))
				frozen := func() reply {
					var asked atomic.Bool
					running := coded(s, func(*wire.Blocks) (wire.Message, time.Duration) { asked.Store(true); return nil, 0 })
					return func(request wire.Message) (wire.Message, time.Duration) {
						if asked.Load() {
							return nil, 0
						}
						return running(request)
					}
				}
				var replies []reply
				for _, rank := range random.Perm(len(s.Network.Identities)) {
					switch {
					case rank < silent && seed%2 == 1 && rank%3 == 0:
						replies = append(replies, coded(s, never))
					case rank < silent:
						replies = append(replies, frozen())
					case rank == silent:
						replies = append(replies, honestly(s, s.Blocks))
					default:
						replies = append(replies, coded(s, func(answer *wire.Blocks) (wire.Message, time.Duration) {
							return &wire.Refusal{Request: answer.Request, Reason: wire.Gone}, 0
						}))
					}
				}
				began := time.Now()
				mustSeeAll(t, s, auditOf(s, fleet(t, s, replies...).Sources()...))
				if took := time.Since(began); seed%2 == 0 && took > silent*4*time.Second+20*time.Second {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}
