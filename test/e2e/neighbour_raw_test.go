//go:build long

package e2e

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// splinterer is a hostile writer that fills its quota with bundles of one transfer, each a signature for every
// validator to check. The library would never cut those. It believes whatever validator 0 says.
type splinterer struct {
	params ledger.Params
	signer *ledger.BundleSigner

	mu       sync.Mutex
	schedule *proof.Schedule
	sealed   uint64 // round
	flights  []*splinter
	last     uint64 // number
	logged   uint64
}

// splinter is a bundle that is not logged yet, with the round that it was last sent for.
type splinter struct {
	*ledger.Bundle
	round uint64
}

// splinterFlood floods until the context ends, and returns how many bundles were logged.
func splinterFlood(ctx context.Context, b *testing.B, n *Network) uint64 {
	roster, key := ledger.NewRoster(n.Genesis), processorKey(n, hostileProcessor)
	signer, swap := testnet.NewGeneration(roster.Network, hostileProcessor, 1, key, keys.Generate())
	s := &splinterer{params: n.Genesis.Params, signer: signer, flights: []*splinter{{Bundle: swap}}}
	pool := mesh.NewPool(mesh.PoolOptions{Roster: roster, Key: key, Receive: s.receive})
	defer pool.Close()
	pool.Send(&wire.Follow{From: 1}, 0)
	for ; ctx.Err() == nil; time.Sleep(s.params.Round / 4) {
		for leader, submits := range s.next(b, int(n.Genesis.Quota.BatchWork)) {
			for _, m := range submits {
				pool.Send(m, leader)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.logged
}

func (s *splinterer) receive(_ ledger.ValidatorID, message wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch m := message.(type) {
	case *wire.Routes:
		s.schedule = &m.Schedule
	case *wire.Update:
		s.sealed = m.Header.Round
		m.Each(func(bundle *ledger.Bundle, _ *ledger.Logged) {
			s.logged++
			s.flights = slices.DeleteFunc(s.flights, func(f *splinter) bool { return f.ID == bundle.ID })
		})
	}
}

// next signs all that the window of numbers allows, and fills the slots of the round after next.
func (s *splinterer) next(b *testing.B, quota int) map[ledger.ValidatorID][]*wire.Submit {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.schedule == nil {
		return nil
	}
	for s.logged > 0 && (len(s.flights) == 0 || s.last+1 < s.flights[0].ID.Number+ledger.BundleWindow) {
		s.last++
		entry := ledger.Entry{Key: ledger.KeyOf(s.last), From: ledger.Account{Processor: hostileProcessor}, Amount: 1}
		bundle, err := s.signer.Sign(s.last, entry.Append(nil))
		if err != nil {
			b.Error(err)
			return nil
		}
		s.flights = append(s.flights, &splinter{Bundle: bundle})
	}
	round := s.schedule.RoundAt(s.params, time.Now()) + 2
	plan := s.schedule.PlanAt(round)
	if plan == nil {
		return nil
	}
	booked, fresh := make([]int, s.params.Wave), make([][]*ledger.Bundle, s.params.Wave)
	for _, f := range s.flights {
		lane := s.params.LaneOf(f.ID, plan.Epoch)
		if f.round <= s.sealed && booked[lane]+f.Work() <= quota {
			f.round, fresh[lane] = round, append(fresh[lane], f.Bundle)
		}
		if f.round == round {
			booked[lane] += f.Work()
		}
	}
	submits := map[ledger.ValidatorID][]*wire.Submit{}
	for lane := range fresh {
		leader := s.schedule.Leader(plan, s.params.CommitteeAt(round, lane))
		for bundles := range slices.Chunk(fresh[lane], wire.MaxSubmitted) {
			submits[leader] = append(submits[leader], &wire.Submit{Round: round, Bundles: bundles})
		}
	}
	return submits
}
