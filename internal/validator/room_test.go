package validator

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/testnet"
	"github.com/tidewater-ledger/tidewater/proof"
)

// fenced, as the time that a batch took, says that its slot was fenced although it was certified at once.
const fenced time.Duration = -1

// sends has a round sealed whose batch took so long to be certified, and reports whether the batch went whole.
func (s *trial) sends(size int, took time.Duration) (whole bool) {
	_, m := s.proposal(s.batchOf(size), 0)
	whole = s.cut(m)[0].Shard == nil
	s.certify(s.certificate(s.statement(proof.Commit, m.Batch)), s.now.Add(max(took, 0)))
	var content testnet.Content
	if took == fenced {
		content.Fenced = []int{0}
	}
	s.sealed(content)
	return whole
}

func TestALeaderEarnsLargerWholeBatches(t *testing.T) {
	const kib = 1 << 10
	grace := DefaultTiming(0).Grace
	quick := grace / 2
	type step struct {
		size  int
		took  time.Duration
		whole bool
	}
	for name, steps := range map[string][]step{
		"not by shards":     {{300 * kib, quick, false}, {300 * kib, quick, false}},
		"only if quick":     {{200 * kib, quick + 1, true}, {300 * kib, quick, false}},
		"twice the size":    {{200 * kib, quick, true}, {401 * kib, quick, false}, {399 * kib, quick, true}},
		"up to a limit":     {{250 * kib, quick, true}, {490 * kib, quick, true}, {900 * kib, quick, true}, {1025 * kib, quick, false}, {1020 * kib, quick, true}},
		"kept when small":   {{200 * kib, quick, true}, {50 * kib, quick, true}, {300 * kib, quick, true}},
		"until a fence":     {{200 * kib, quick, true}, {300 * kib, fenced, true}, {300 * kib, quick, false}},
		"until one is slow": {{200 * kib, quick, true}, {300 * kib, grace + 1, true}, {300 * kib, quick, false}},
	} {
		fleet := fleetWithBatches(4, 4, 2*mostWhole)
		s := voting(t, fleet, follower(fleet, 0))
		for i, step := range steps {
			if whole := s.sends(step.size, step.took); whole != step.whole {
				t.Errorf("%s: batch %d went whole: %t", name, i, whole)
			}
		}
	}
}
