package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// approvedBy returns the entry of an amendment of the pending roster, with the approvals of exactly those operators.
func (b *bank) approvedBy(a ledger.Amendment, operators ...uint16) ledger.Entry {
	a.Previous = b.Sealed.Pending.Hash
	for _, id := range operators {
		a.Approvals = append(a.Approvals, ledger.Approval{Operator: id, Signature: b.Operators[id].Sign(a.Terms())})
	}
	return a.Entry(ledger.Key{})
}

func removal(ids ...ledger.ValidatorID) (a ledger.Amendment) {
	for _, id := range ids {
		a.Validators = append(a.Validators, ledger.Change{ID: id, Validator: ledger.Validator{Removed: true}})
	}
	return a
}

// newcomer returns an amendment by which the next operator joins, with the next validator.
func (b *bank) newcomer(name string) (ledger.Amendment, *keys.Private) {
	roster := b.Sealed.Pending
	party, key := b.Party(name)
	v, _, _ := b.Validator(len(roster.Validators))
	v.Operator = uint16(len(roster.Operators))
	change := ledger.Change{ID: ledger.ValidatorID(len(roster.Validators)), Validator: v}
	return ledger.Amendment{NewOperators: []ledger.Party{party}, Validators: []ledger.Change{change}}, key
}

// The first programs of protocol 3 could decode no extension, and a replay of their logs must give their outcomes.
func TestAnExtensionInAnAmendIsInvalidUnderProtocol3(t *testing.T) {
	b := bankOf(t, testnet.Shape{Reserves: 1, Protocol: ledger.Protocol3})
	joining, _ := b.newcomer("newcomer")
	for _, a := range []ledger.Amendment{{Protocol: ledger.Protocol4}, {Protocol: 1}, joining} {
		for _, operators := range [][]uint16{nil, {0}, {0, 0, 0}, {0, 1, 2}} {
			e := b.approvedBy(a, operators...)
			e.Kind = ledger.Amend
			b.log("a planted extension", e, ledger.Invalid)
		}
	}
}

func TestAnExtensionHasOneEncoding(t *testing.T) {
	const approvals = 4
	plain := canon.Encode(new(ledger.Amendment))
	terms, operators := plain[:len(plain)-approvals], slices.Concat([]byte{2, 0, 0, 0, 1}, canon.Encode(new(ledger.Party)))
	for name, c := range map[string]struct {
		extension []byte
		valid     bool
	}{
		"both fields":    {slices.Concat([]byte{1, 4}, operators), true},
		"out of order":   {slices.Concat(operators, []byte{1, 4}), false},
		"repeated":       {[]byte{1, 4, 1, 4}, false},
		"zero":           {[]byte{1, 0}, false},
		"an empty list":  {[]byte{2, 0, 0, 0, 0}, false},
		"an unknown tag": {[]byte{200, 4}, false},
	} {
		data, a := slices.Concat(terms, c.extension, make([]byte, approvals)), new(ledger.Amendment)
		if err := canon.Decode(data, a); (err == nil) != c.valid || c.valid && !slices.Equal(canon.Encode(a), data) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyAnApprovedUpgradeRaisesTheProtocol(t *testing.T) {
	b, up := bankOf(t, testnet.Shape{Reserves: 1, Protocol: ledger.Protocol3}), ledger.Amendment{Protocol: ledger.Protocol4}
	misnamed := b.approvedBy(removal(8), 0, 1, 2)
	misnamed.Kind = ledger.Upgrade
	b.log("an upgrade that switches nothing", misnamed, ledger.Invalid)
	b.log("a switch to the present protocol", b.approvedBy(ledger.Amendment{Protocol: ledger.Protocol3}, 0, 1, 2), ledger.Invalid)
	b.log("a switch with too few approvals", b.approvedBy(up, 0, 1), ledger.Unauthorized)
	b.log("the switch", b.approvedBy(up, 0, 1, 2), ledger.Posted)
	b.log("an amendment behind the pending switch", b.approvedBy(removal(8), 0, 1, 2), ledger.Invalid)
	if now, next := b.Sealed.Roster.Protocol, b.Sealed.Pending.Protocol; now != ledger.Protocol3 || next != ledger.Protocol4 {
		t.Errorf("protocol %d is in force, and %d pending", now, next)
	}
}

func TestASwitchToAnUnknownProtocolIsLoggedLikeAnyOther(t *testing.T) {
	b := newBank(t)
	b.log("the switch", b.approvedBy(ledger.Amendment{Protocol: ledger.LatestProtocol + 1}, 0, 1, 2), ledger.Posted)
	if err := b.Sealed.Pending.Protocol.Check(); !errors.Is(err, ledger.ErrOutdated) {
		t.Errorf("the pending protocol gives %v", err)
	}
}

// Operator 3 has validators 3 and 7, and operator 2 has 2 and 6.
var fourOperators = testnet.Shape{Committees: 1, Reserves: 4}

func TestAnOperatorWithoutValidatorsApprovesOnlyUnderProtocol3(t *testing.T) {
	for protocol, want := range map[ledger.Protocol]ledger.Outcome{ledger.Protocol3: ledger.Posted, ledger.Protocol4: ledger.Unauthorized} {
		shape := fourOperators
		shape.Protocol = protocol
		b := bankOf(t, shape)
		b.log("its leaving", b.approvedBy(removal(3, 7), 1, 2, 3), ledger.Posted)
		b.log("its deciding approval", b.approvedBy(ledger.Amendment{}, 1, 2, 3), want)
		b.log("the others' approvals", b.approvedBy(ledger.Amendment{}, 0, 1, 2), ledger.Posted)
	}
}

func TestTheThresholdStaysWithinReachAcrossTheSwitch(t *testing.T) {
	shape := fourOperators
	shape.Protocol = ledger.Protocol3
	b := bankOf(t, shape)
	b.log("two operators' leaving", b.approvedBy(removal(2, 3, 6, 7), 0, 1, 2), ledger.Posted)
	b.log("a switch by the rest", b.approvedBy(ledger.Amendment{Protocol: ledger.Protocol4}, 0, 1), ledger.Unauthorized)
	b.log("the switch", b.approvedBy(ledger.Amendment{Protocol: ledger.Protocol4}, 0, 1, 2), ledger.Posted)
	if r := b.Sealed.Pending; r.Threshold != 2 || !slices.Equal(r.Approvers(), []uint16{0, 1}) {
		t.Errorf("%d of %v must approve", r.Threshold, r.Approvers())
	}
}

func TestOperatorsJoinAndTheThresholdStaysAMajority(t *testing.T) {
	b := bankOf(t, testnet.Shape{Protocol: ledger.Protocol4})
	fifth, key := b.newcomer("fifth")
	b.Operators = append(b.Operators, key)
	b.log("approving its own joining", b.approvedBy(fifth, 0, 1, 4), ledger.Unauthorized)
	b.log("its joining", b.approvedBy(fifth, 0, 1, 2), ledger.Posted)

	sixth, rotated := b.newcomer("sixth")
	b.log("three of six", b.approvedBy(sixth, 0, 1, 4), ledger.Invalid)
	sixth.Threshold = 7
	b.log("seven of six", b.approvedBy(sixth, 0, 1, 4), ledger.Invalid)
	sixth.Threshold = 4
	b.log("a rotation", testnet.Rotation(b.Roster.Network, 0, ledger.Key{}, b.Processors[0], rotated), ledger.Posted)
	b.log("an operator with a processor's key", b.approvedBy(sixth, 0, 1, 4), ledger.Invalid)
	sixth.NewOperators[0], _ = b.Party("another")
	b.log("four of six", b.approvedBy(sixth, 0, 1, 4), ledger.Posted)
}

func TestASuspensionNeedNotWaitForASwitch(t *testing.T) {
	for protocol, want := range map[ledger.Protocol]ledger.Outcome{ledger.Protocol4: ledger.Invalid, ledger.Protocol5: ledger.Posted} {
		b := bankOf(t, testnet.Shape{Reserves: 1, Protocol: protocol})
		b.log("the switch", b.approvedBy(ledger.Amendment{Protocol: protocol + 1}, 0, 1, 2), ledger.Posted)
		both := removal(8)
		both.Suspensions = []ledger.Suspension{{Processor: 1, Suspended: true}}
		b.log("a suspension with a removal", b.approvedBy(both, 0, 1, 2), ledger.Invalid)
		b.log("a suspension", b.approvedBy(ledger.Amendment{Suspensions: both.Suspensions}, 0, 1, 2), want)
	}
}

// Four validators are a quorum of six, and not of seven.
func TestTheLogRefusesMoreJoinersThanCanStart(t *testing.T) {
	for protocol, want := range map[ledger.Protocol]ledger.Outcome{ledger.Protocol4: ledger.Posted, ledger.Protocol5: ledger.Invalid, ledger.LatestProtocol: ledger.Invalid} {
		b := bankOf(t, testnet.Shape{Committees: 1, Protocol: protocol})
		for _, outcome := range []ledger.Outcome{ledger.Posted, ledger.Posted, want} {
			id := len(b.Sealed.Pending.Validators)
			joiner, _, _ := b.Validator(id)
			b.log("a joiner", b.approvedBy(ledger.Amendment{Validators: []ledger.Change{{ID: ledger.ValidatorID(id), Validator: joiner}}}, 0, 1, 2), outcome)
		}
	}
}
