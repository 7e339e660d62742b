package ledger_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// growTo logs an amendment that adds validators, and ends the epoch.
func (b *bank) growTo(size int, want ledger.Outcome) {
	b.t.Helper()
	var a ledger.Amendment
	for id := len(b.Sealed.Pending.Validators); id < size; id++ {
		joiner, _, _ := b.Validator(id)
		a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: joiner})
	}
	b.log(fmt.Sprintf("a fleet of %d at time %d", size, b.now), b.approvedBy(a, 0, 1, 2), want)
	executeAt(b.t, b.State, b.now, true)
	b.Commit()
}

// Ten validators tolerate three liars, who are a quorum of four.
func TestAFleetOutgrowsNoRosterThatIsStillTrusted(t *testing.T) {
	seven := func(protocol ledger.Protocol) *bank {
		b := bankOf(t, testnet.Shape{Committees: 1, Protocol: protocol})
		b.now = 1000
		b.growTo(5, ledger.Posted)
		b.now = 2000
		b.growTo(7, ledger.Posted)
		return b
	}
	seven(ledger.Protocol4).growTo(10, ledger.Posted)

	b := seven(ledger.Protocol5)
	period := int64(b.Roster.Genesis.Trusted())
	b.growTo(10, ledger.Invalid)
	b.growTo(9, ledger.Posted)
	b.now = 1000 + period
	b.growTo(10, ledger.Invalid)
	b.now++
	b.growTo(12, ledger.Posted)
	b.growTo(13, ledger.Invalid) // four are a quorum of five
	b.now = 2001 + period
	b.growTo(13, ledger.Posted)
}
