package ledger_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// enact logs an amendment, and ends the epoch.
func (b *bank) enact(what string, a ledger.Amendment, want ledger.Outcome) {
	b.t.Helper()
	b.log(fmt.Sprintf("%s at time %d", what, b.now), b.approvedBy(a, 0, 1, 2), want)
	executeAt(b.t, b.State, b.now, true)
	b.Commit()
}

func (b *bank) growTo(size int, want ledger.Outcome) {
	b.t.Helper()
	var a ledger.Amendment
	for id := len(b.Sealed.Pending.Validators); id < size; id++ {
		joiner, _, _ := b.Validator(id)
		a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: joiner})
	}
	b.enact(fmt.Sprint("a fleet of ", size), a, want)
}

// Ten validators tolerate three liars, who are a quorum of four.
func TestAFleetOutgrowsNoRosterThatIsStillTrusted(t *testing.T) {
	seven := func(protocol ledger.Protocol) *bank {
		b := bankOf(t, testnet.Shape{Committees: 1, Protocol: protocol})
		b.growTo(5, ledger.Posted)
		b.growTo(7, ledger.Posted)
		return b
	}
	seven(ledger.Protocol4).growTo(10, ledger.Posted)

	b := seven(ledger.LatestProtocol)
	period := int64(b.Roster.Genesis.Trusted())
	b.growTo(10, ledger.Invalid)
	b.growTo(9, ledger.Posted)
	for id := range 2 {
		b.now += 2 * period
		b.growTo(10, ledger.Invalid) // whoever knows only the nine believes three founders' keys
		rekeyed, _, _ := b.Validator(20 + id)
		b.enact("a founder's new keys", ledger.Amendment{Validators: []ledger.Change{{ID: ledger.ValidatorID(id), Validator: rekeyed}}}, ledger.Posted)
	}
	b.now += period
	b.growTo(10, ledger.Invalid)
	b.now++
	b.growTo(13, ledger.Invalid) // four are a quorum of five, of which three keys remain
	b.growTo(12, ledger.Posted)
}
