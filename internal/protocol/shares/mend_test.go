package shares

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

var (
	stockVolumes = flag.Int("volumes", 218, "in BenchmarkRepair960; the profiles of 150 million accounts make 1743")
	stockShard   = flag.Int("shard", 4096, "bytes in each of their shards; a real one has 262144")
	repairing    = flag.Int("repairing", 240, "how many of the 240 that are wiped there are then repaired")
)

func falseShardsOfTrueSize(m wire.Message) wire.Message {
	if shard, ok := m.(*wire.Shard); ok {
		return &wire.Shard{Request: shard.Request, Data: make([]byte, len(shard.Data))}
	}
	return m
}

// harm has three tenths of the fleet lie, and empties a quarter, which it returns.
func (s *stocked) harm(seed uint64, lie func(wire.Message) wire.Message) (wiped []*member) {
	n := len(s.members)
	for i, id := range rand.New(rand.NewPCG(seed, 0)).Perm(n) {
		if m := s.members[id]; i < n*3/10 {
			m.tell = lie
		} else if i >= n-n/4 {
			s.empty(m)
			wiped = append(wiped, m)
		}
	}
	return wiped
}

func BenchmarkRepair960(b *testing.B) {
	for name, lie := range map[string]func(wire.Message) wire.Message{"honest": nil, "false": falseShardsOfTrueSize, "silent": noShards} {
		b.Run(name, func(b *testing.B) {
			for seed := uint64(1); b.Loop(); seed++ {
				s := newFleet(b, 32, 30).stock(*stockVolumes, *stockShard)
				wiped := s.harm(seed, lie)
				for _, m := range wiped[*repairing:] {
					m.place = -1 // so that it only answers
				}
				took, received := s.repair(wiped[:*repairing], 24*time.Hour)
				b.ReportMetric(took.Seconds(), "simulated-s")
				b.ReportMetric(float64(received)/float64(*repairing**stockVolumes), "shards/lost")
			}
		})
	}
}
