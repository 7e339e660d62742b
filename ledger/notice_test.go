package ledger_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestANoticeMovesNothingAndNeedsProtocol4(t *testing.T) {
	notice := ledger.Entry{From: testnet.Account("0:1"), To: testnet.Account("1:1"), Memo: "m"}
	old := bankOf(t, testnet.Shape{Reserves: 1, Protocol: ledger.Protocol3})
	old.want(old.w, []ledger.Entry{notice}, ledger.Invalid)

	b := bankOf(t, testnet.Shape{OpeningBalance: 100})
	all, mute, held, returning := notice, notice, notice, notice
	all.Amount, mute.Memo, held.HoldUntil, returning.Returns = 100, "", b.now+9, 1
	b.want(b.w, []ledger.Entry{mute, held, returning}, ledger.Invalid, ledger.Invalid, ledger.Invalid)
	b.want(b.w, []ledger.Entry{all, {Kind: ledger.Freeze, From: notice.From}, notice}, ledger.Posted, ledger.Posted, ledger.Posted)
	b.wantBalance("1:1", ledger.Balance{Available: 200})
}
