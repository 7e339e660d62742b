//go:build long

package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestSpaceAroundAnIdentifierPaysNothingTwice(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	pad := func(message, name string, spaces int) string {
		return strings.ReplaceAll(message, "</"+name+">", strings.Repeat(" ", spaces)+"</"+name+">")
	}
	account := func(name, id string) string { return tag(name, tag("Id", tag("Othr", tag("Id", id)))) }
	for _, to := range []string{"1:85", "1:85 "} {
		want(t, "a file that pays "+to, b.send(t, b.payer, sample(t, "pain.001", "1:85", to)).statuses(), "ACSC ACSC")
	}
	var cases sync.WaitGroup
	defer cases.Wait()
	for i, spaces := range [][]int{{1, 0, 2, 1}, {0, 1}} {
		id := func(name string) string { return fmt.Sprint(name, i) }
		paid := pay(t, b.payer, transfer(uint64(i+1), "0:4", "1:4", 5000))[0].Position
		file := func(name string) string {
			return message("pain.001.001.09", "CstmrCdtTrfInitn", tag("PmtInf", tag("PmtInfId", id(name))+tag("PmtMtd", "TRF")+
				tag("ReqdExctnDt", tag("Dt", "2026-03-02"))+tag("Dbtr", "")+account("DbtrAcct", "0:3")+tag("DbtrAgt", "<FinInstnId/>")+
				tag("CdtTrfTxInf", tag("PmtId", tag("EndToEndId", "E"))+`<Amt><InstdAmt Ccy="TND">1</InstdAmt></Amt>`+account("CdtrAcct", "1:3"))))
		}
		for _, c := range []struct{ name, message string }{
			{"MsgId", file("M")},
			{"PmtInfId", file("P")},
			{"EndToEndId", file("E")},
			{"TxId", pacs008(credit(1, tag("TxId", id("T")), "1", ""))},
			{"EndToEndId", pacs008(credit(2, tag("UETR", uuid.NewString()), "1", ""))},
			{"RtrId", pacs004(id("R"), tag("OrgnlClrSysRef", paid), "1")},
		} {
			sender := b.payer
			if c.name == "RtrId" {
				sender = b.payee
			}
			cases.Go(func() {
				t.Run(fmt.Sprint(c.name, spaces), func(t *testing.T) {
					first := b.begin(t, sender, pad(c.message, c.name, spaces[0]))
					for _, n := range spaces[1:] {
						want(t, fmt.Sprint("the position with ", n), b.begin(t, sender, pad(c.message, c.name, n)), first)
					}
				})
			})
		}
	}
}

func TestATxIDBesideAUETRIsTheSameWithAnySpace(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	payment := func(id string) string {
		return pacs008(credit(1, tag("TxId", id)+tag("UETR", uuid.NewString()), "1", ""))
	}
	for first, other := range map[string]string{"A ": "A", "B": "B "} {
		position := b.begin(t, b.payer, payment(first))
		want(t, "the inquiry", b.begin(t, b.payer, pacs028(t, tag("OrgnlTxId", other))), position)
		want(t, "another payment", b.send(t, b.payer, payment(other)).statuses(), "RJCT AM05")
		b.begin(t, b.payer, payment("NOTPROVIDED "))
	}
}

func TestWhatAnOlderReleasePaidWithAPaddedAccountIsNotPaidOnceTrimmed(t *testing.T) {
	t.Parallel()
	b := startOldBanks(t, ledger.Protocol3) // whose keys are plain hashes
	scheme, padded := iso20022.SchemeOf(b.Genesis), sample(t, "pain.001", "0:85", "0:85 ")
	file, _ := scheme.Read([]byte(padded), time.Now())
	old := transfer(0, "0:90", "1:85", 1)
	old.Key = file.Transactions[0].Entry.Key
	pay(t, b.payer, old)
	file, _ = scheme.Read([]byte(sample(t, "pain.001", "SUPPLIERS", " OTHERS")), time.Now())
	old.Key = file.Transactions[0].Entry.Key
	pay(t, b.payer, old)
	b.modernise(t)
	want(t, "the padded file", b.send(t, b.payer, padded).statuses(), "RJCT AM05 RJCT AC01")
	want(t, "the trimmed file", b.send(t, b.payer, sample(t, "pain.001")).statuses(), "RJCT AM05 RJCT AC01")

	t.Run("never sent padded again", func(t *testing.T) {
		got := b.send(t, b.payer, sample(t, "pain.001", "SUPPLIERS", "OTHERS")).statuses()
		expected.Require(t, got == "RJCT AM05 ACSC", "the trimmed file gets %s", got)
	})
}
