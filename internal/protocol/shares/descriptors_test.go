package shares

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestDescriptorsComeInStretchesOnlyUnderProtocol6(t *testing.T) {
	const volumes = 3 * maxStretch
	for protocol, want := range map[ledger.Protocol][2]int{ledger.Protocol5: {volumes, 0}, ledger.LatestProtocol: {0, 3}} {
		s, asked := fleetOf(t, testnet.Shape{Committees: 4, Size: 4, Protocol: protocol}).stock(volumes, 64), map[uint16]int{}
		s.heard = func(_, _ *member, m wire.Message) {
			if ask, ok := m.(*wire.GetShard); ok {
				asked[ask.Index]++
			}
		}
		s.empty(s.members[0])
		if s.repair(s.members[:1], time.Minute); [2]int{asked[wire.Descriptor], asked[wire.Descriptors]} != want {
			t.Errorf("under protocol %d, it asked for the indexes %v", protocol, asked)
		}
	}
}

// All but one of the others lie about descriptors, and each is asked once at most.
func TestAStretchOfDescriptorsCountsOnlyIfItIsAChain(t *testing.T) {
	for name, lie := range map[string]func(stretch) stretch{
		"the first is missing": func(s stretch) stretch { return s[1:] },
		"one is missing":       func(s stretch) stretch { return append(s[:1], s[2:]...) },
		"none":                 func(stretch) stretch { return nil },
		"the last is false": func(s stretch) stretch {
			s[len(s)-1].Hashes[0][0]++
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleet(t, 4, 4).stock(4*maxStretch, 64)
			for _, liar := range s.members[1:15] {
				liar.tell = func(m wire.Message) wire.Message {
					var truth stretch
					if shard, ok := m.(*wire.Shard); ok && len(shard.Data) > 64 && canon.Decode(shard.Data, &truth) == nil {
						return &wire.Shard{Request: shard.Request, Data: canon.Encode(new(lie(truth)))}
					}
					return m
				}
			}
			m := s.members[0]
			s.empty(m)
			if s.repair(s.members[:1], time.Minute); m.events["false_source"] == 0 || m.events["false_source"] > 14 {
				t.Errorf("it has the events %v", m.events)
			}
		})
	}
}
