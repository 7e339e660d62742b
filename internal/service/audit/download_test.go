package audit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestACheckpointIsFetchedAmongLiars(t *testing.T) { fetchCheckpoint(t, false) }

func TestACheckpointIsFetchedInAStallAtTheAnchorsHandover(t *testing.T) { fetchCheckpoint(t, true) }

func fetchCheckpoint(t *testing.T, handover bool) {
	s := testnet.New(testnet.Shape{Processors: 20, EpochRounds: 4}).Sealer()
	var chunks []chain.Chunk
	var manifest *chain.Manifest
	traffic := s.Traffic(1)
	for manifest == nil {
		done := s.Commit(testnet.Content{Bundles: traffic.Transfers(1, 5)})
		chunks, manifest = append(chunks, done.Chunks...), done.Manifest
	}
	s.Seal(traffic.Transfers(1, 5)...)
	trust := proof.Trust{Roster: s.Network.Roster}
	if handover {
		amendment := &ledger.Amendment{Auditors: []ledger.Party{{Name: "second", Key: keys.FromSeed([32]byte{1}).Public()}}}
		for s.Seal(s.Writer(0).Bundle(s.Network.Approve(trust.Roster, traffic.Key(), amendment))); len(s.State.Roster().Amendments) == 0; {
			s.Seal()
		}
		trust = proof.Trust{Roster: s.State.Roster(), Since: s.State.Head().Header.Mark()}
	}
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
			return showing(honestly(s, s.Blocks), s.State.Roster().Amendments...)(request)
		}
	}
	network := fleet(t, s, serve(1), serve(1), serve(1), serve(0))
	saved, err := network.SaveCheckpoint(t.Context(), trust, t.TempDir())
	if err != nil || saved.Position != manifest.Position {
		t.Fatal(saved, err)
	}
	o := auditOf(s, network.Sources()...)
	o.From = saved.File
	if !handover {
		mustSeeAll(t, s, o)
	} else if report := mustAudit(t, o); report.Position != s.State.Books().Position {
		t.Errorf("an audit from it ends at position %d", report.Position)
	}
}
