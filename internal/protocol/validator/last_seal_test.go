package validator_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The power fails as a seal leaves for a client, before any disk has its block. The client shows it, and the votes on the disks must bring it back.
func TestASealThatOnlyAClientHasIsCommittedAfterABlackout(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 804))
			n := riggedNetwork(testnet.Shape{Seed: seed, Committees: 1 + random.IntN(3), Size: 4})
			r, writer := newRig(t, n), n.Writer(0, 1)
			r.fromProcessor(&wire.Submit{Bundles: []*ledger.Bundle{writer.Swap}})
			first := func() int {
				return slices.IndexFunc(r.members, func(m *rigged) bool { return m.blocks[len(m.blocks)-1].Header.Endorsers != 0 })
			}
			if _, ok := r.until(time.Minute, func() bool { return first() >= 0 }); !ok {
				t.Fatal("the bundle is not logged")
			}
			sealer := r.members[first()]
			kept := len(sealer.blocks) - 1
			last := sealer.blocks[kept]
			sealer.blocks = sealer.blocks[:kept]
			sealer.disk = sealer.disk[:slices.IndexFunc(sealer.disk, func(record wal.Record) bool {
				sealed, is := record.(*wal.Sealed)
				return is && sealed.Block == last
			})]
			if r.agenda = nil; random.IntN(2) == 0 {
				lost := r.members[random.IntN(len(r.members))]
				lost.disk, lost.blocks = nil, nil
			}
			r.restartWithClocks(0)
			r.fromProcessor(&wire.Status{Head: &last.Sealed})
			r.mustGoOn(r.bound())
			for id, m := range r.members {
				if len(m.blocks) > kept && m.blocks[kept].Header != last.Header {
					t.Errorf("validator %d has another block", id)
				}
			}
		})
	}
}
