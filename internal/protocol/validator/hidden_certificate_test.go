package validator_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// spreadLiars returns f members of each committee, spread evenly over the columns. The seal's leader is among them.
func spreadLiars(plan *proof.Plan) (liars []ledger.ValidatorID) {
	size := len(plan.Committees[0].Members)
	f := ledger.Faults(size)
	for shift := 0; !slices.Contains(liars, plan.Succession[0]); shift++ {
		liars = nil
		for c, committee := range plan.Committees {
			for i := range f {
				liars = append(liars, committee.Members[(shift+c*f+i)%size])
			}
		}
	}
	return liars
}

// A liar that leads the seal keeps one prepare certificate to itself. From then on liars cast no prepare or commit. When one
// of them passes an honest leader's draft to its row, it sends that certificate first. The row
// then knows of another prepared header than the leader's, in view after view.
func TestAHiddenCertificateShownWithADraftCannotStopTheLog(t *testing.T) {
	for _, doctored := range []bool{false, true} {
		t.Run(fmt.Sprint("doctored=", doctored), func(t *testing.T) {
			r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: *rigCommittees, Size: *rigSize}))
			for _, id := range spreadLiars(r.plan) {
				r.members[id].liar = true
			}
			height := r.height() + 1
			var hidden *proof.Certificate
			r.lie = func(from, to ledger.ValidatorID, message wire.Message) wire.Message {
				switch m := inner(message).(type) {
				case *wire.Certified:
					if m.Committee == proof.Fleet && m.Term == height && m.Phase == proof.Prepare {
						hidden = cmp.Or(hidden, &m.Certificate)
						return nil
					}
				case *wire.Vote:
					if m.Committee == proof.Fleet && m.Term == height && m.Phase <= proof.Commit && m.View > 0 {
						return nil
					}
				case *wire.Draft:
					if doctored && hidden != nil && m.Header.Height == height && m.View > hidden.View {
						r.post(from, to, &wire.Certified{Certificate: *hidden})
					}
				}
				return message
			}
			r.mustGoOn(r.bound())
		})
	}
}
