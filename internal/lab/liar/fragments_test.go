package liar

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestLiesReachBatchesThatAreCut(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 7, EpochRounds: 300})
	plan := n.Sealer().State.Epoch().Plan
	members, self := plan.Committees[0].Members, plan.Committees[0].Leader(0)
	batch := &ledger.Batch{Epoch: plan.Epoch, Round: 1, Bundles: []*ledger.Bundle{n.Writer(0, 1).Bundle(testnet.Transfer(1, "0:1", "0:2", 1))}}
	slot := proof.Statement{Instance: proof.Instance{Term: plan.Epoch}, Phase: proof.Prepare, Sequence: 1}
	for lie, want := range map[string]struct{ genuine, rival bool }{
		"censor": {genuine: true}, "withhold": {genuine: true}, "equivocate": {true, true}, "forge": {rival: true},
	} {
		l, err := New(n.Roster.Network, Options{Lies: []string{lie}}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		l.config, l.plan = validator.Config{Self: self, Identity: n.Identities[self]}, plan
		parts, err := erasure.Cut(l.propose(slot, batch), len(members))
		if err != nil {
			t.Fatal(err)
		}
		var honest []wire.Envelope
		for seat, id := range members {
			if id != self {
				honest = append(honest, wire.Envelope{To: wire.ToValidator(id), Message: parts[seat]})
			}
		}
		var got struct{ genuine, rival bool }
		told := l.distort(time.Time{}, honest)
		for _, e := range told {
			p, seat := e.Message.(*wire.Proposal), slices.Index(members, ledger.ValidatorID(e.To.ID))
			if p.Fragment == nil || p.Fragment.Hashes[seat] != wire.HashFragment(p.Fragment.Data) || !n.Identities[self].Public().Verify(p.ProposalMessage(l.network), p.Signature) {
				t.Fatalf("%s: seat %d got no signed shard of its own", lie, seat)
			}
			got.genuine, got.rival = got.genuine || p == parts[seat], got.rival || p.Digest != batch.Digest()
		}
		if got != want || (len(told) < len(honest)) != (lie == "withhold") {
			t.Errorf("%s: it dealt %d shards, of batches %+v", lie, len(told), got)
		}
	}
}
