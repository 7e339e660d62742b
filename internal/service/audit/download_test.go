package audit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

func TestACheckpointIsFetchedAmongLiars(t *testing.T) {
	s := testnet.New(testnet.Shape{Processors: 20, EpochRounds: 4}).Sealer()
	var chunks []chain.Chunk
	var manifest *chain.Manifest
	traffic := s.Traffic(1)
	for manifest == nil {
		done := s.Commit(testnet.Content{Bundles: traffic.Transfers(1, 5)})
		chunks, manifest = append(chunks, done.Chunks...), done.Manifest
	}
	s.Seal(traffic.Transfers(1, 5)...)
	serve := func(lie byte) reply {
		return func(request wire.Message) (wire.Message, time.Duration) {
			switch m := request.(type) {
			case *wire.GetManifest:
				told := *manifest
				told.Position += uint64(lie)
				return &wire.Manifest{Request: m.Request, Manifest: &told}, 0
			case *wire.GetChunk:
				data := slices.Clone(chunks[m.Index].Data)
				data[7] += lie
				return &wire.Chunk{Request: m.Request, Data: data}, 0
			}
			return honestly(s, s.Blocks)(request)
		}
	}
	network := fleet(t, s, serve(1), serve(1), serve(1), serve(0))
	saved, err := network.SaveCheckpoint(t.Context(), s.Network.Roster, t.TempDir())
	if err != nil || saved.Position != manifest.Position {
		t.Fatal(saved, err)
	}
	o := auditOf(s, network.Sources()...)
	o.From = saved.File
	mustSeeAll(t, s, o)
}
