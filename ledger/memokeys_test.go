package ledger_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestMemoKeysAreReplacedOnlyUnderProtocol4(t *testing.T) {
	rotated, given := keys.MemoPublic{9}, keys.MemoPublic{10}
	rotation := func(b *bank) ledger.Entry {
		e, _ := ledger.MemoRotation(b.Roster.Network, 1, ledger.Key{}, b.Processors[1], keys.Generate(), rotated)
		return e
	}
	b := bankOf(t, testnet.Shape{Reserves: 1, Protocol: ledger.Protocol3})
	b.want(b.other, []ledger.Entry{rotation(b)}, ledger.Invalid)

	b = bankOf(t, testnet.Shape{})
	swapped, stripped := rotation(b), rotation(b)
	swapped.Body[len(swapped.Body)-1]++
	stripped.Body = stripped.Body[:len(stripped.Body)-len(rotated)]
	b.want(b.other, []ledger.Entry{swapped, stripped, rotation(b)}, ledger.Unauthorized, ledger.Unauthorized, ledger.Posted)
	next := ledger.Party{Name: b.Roster.Processors[1].Name, Key: keys.Generate().Public(), MemoKey: given}
	b.log("an amendment", b.approvedBy(ledger.Amendment{ProcessorKeys: []ledger.ProcessorKey{{Processor: 1, Party: next}}}, 0, 1, 2), ledger.Posted)

	changes := b.Sealed.MemoChanges
	if !slices.Equal(changes.Of(1), []keys.MemoPublic{given, rotated}) {
		t.Fatalf("the changes are %v", changes)
	}
	for i := range b.Sealed.Books {
		var tip ledger.Tip
		if err := canon.Decode(canon.Encode(&b.Sealed.Books[i].Tip), &tip); err != nil || tip.MemoKeys != (ledger.MemoDigest{}).With(changes[0]).With(changes[1]) {
			t.Errorf("tip %d has %v, with the error %v", i, tip.MemoKeys, err)
		}
	}
}
