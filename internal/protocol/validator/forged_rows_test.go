//go:build long

package validator_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Liars take no part in the seal, and as aggregators pass nothing on. They forge their rows' prepares instead, but only so many that
// the leader stays just short of a quorum. It checks no sum until then, so it goes after few rows at a time.
func TestForgedSumsCannotHideTheRowsThatALeaderLacks(t *testing.T) {
	for _, forging := range []bool{false, true} {
		t.Run(fmt.Sprint("forging=", forging), func(t *testing.T) {
			r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: max(*rigCommittees, 16), Size: max(*rigSize, 16)}))
			for _, id := range spreadLiars(r.plan) {
				r.members[id].liar = true
			}
			r.lie = func(_, _ ledger.ValidatorID, message wire.Message) wire.Message {
				switch inner(message).(type) {
				case *wire.Vote, *wire.Certified, *wire.Draft, *wire.NewView:
					return nil
				}
				return message
			}
			if forging {
				r.spy = (&rowForgers{rig: r}).see
			}
			height := r.height()
			r.mustGoOn(r.bound())
			first := r.plan.Succession[slices.IndexFunc(r.plan.Succession, func(id ledger.ValidatorID) bool { return !r.members[id].liar })]
			if blocks := r.members[first].blocks; uint64(len(blocks)) > height+1 && blocks[len(blocks)-1].Header.Proposer != first {
				t.Errorf("validator %d is honest, and has lost the seal to %d", first, blocks[len(blocks)-1].Header.Proposer)
			}
		})
	}
}

// rowForgers is what the liars know of the prepares that the latest view's leader has.
type rowForgers struct {
	*rig
	statement    proof.Statement
	real, forged map[ledger.ValidatorID]bool
	spent        map[ledger.ValidatorID]bool // those that the leader has caught, or soon will
}

func (f *rowForgers) see(from, to ledger.ValidatorID, m wire.Message) {
	vote, ok := m.(*wire.Vote)
	if !ok || vote.Committee != proof.Fleet || vote.Phase != proof.Prepare || f.members[from].liar || f.members[to].liar ||
		f.plan.Succession[int(vote.View/proof.SealViews)%len(f.members)] != to {
		return
	}
	if vote.Statement != f.statement {
		f.statement, f.real, f.forged, f.spent = vote.Statement, map[ledger.ValidatorID]bool{}, nil, map[ledger.ValidatorID]bool{}
	}
	fleet := proof.FleetOf(f.network.Roster)
	for seat := range vote.Signers.Seats() {
		f.real[fleet.Members[seat]] = true
		delete(f.forged, fleet.Members[seat])
	}
	if f.forged != nil && len(f.real)+len(f.forged) < fleet.Quorum() {
		return
	}
	// The view has just begun, or the leader has just thrown the forgeries out.
	f.forged = map[ledger.ValidatorID]bool{}
	room := fleet.Quorum() - 1
	var dark []*proof.Committee
	for c := range f.plan.Committees {
		row := &f.plan.Committees[c]
		honest := slices.DeleteFunc(slices.Clone(row.Members), func(id ledger.ValidatorID) bool { return f.members[id].liar })
		if slices.ContainsFunc(honest, func(id ledger.ValidatorID) bool { return !f.real[id] }) {
			dark = append(dark, row)
		} else {
			room -= len(honest)
		}
	}
	for _, row := range dark {
		forger := slices.IndexFunc(row.Members, func(id ledger.ValidatorID) bool { return f.members[id].liar && !f.spent[id] })
		forgery, claimed := *vote, []ledger.ValidatorID(nil)
		forgery.Signers = proof.NewSigners(len(fleet.Members))
		for _, id := range row.Members {
			if !f.members[id].liar {
				forgery.Signers.Add(fleet.Seat(id))
				claimed = append(claimed, id)
			}
		}
		if forger < 0 || len(claimed) > room {
			continue
		}
		room, f.spent[row.Members[forger]] = room-len(claimed), true
		for _, id := range claimed {
			if !f.real[id] {
				f.forged[id] = true
			}
		}
		f.post(row.Members[forger], to, &forgery)
	}
}
