package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// commit runs a command that logs an entry.
func (b *banks) commit(t *testing.T, args ...string) (result api.Result) {
	t.Helper()
	b.Run(append(args, "--json", "--wait=2m")...).Must(t).JSON(t, &result)
	return result
}

// testHoldsInStatements requires that a statement has the payments that were booked in its period, and no open hold.
func (b *banks) testHoldsInStatements(t *testing.T) {
	hold := func(account, amount string) api.Result {
		return b.commit(t, "transfer", account, "1:160", amount, "--hold-until=1h")
	}
	end := func(how string, hold api.Result) api.Result {
		result := b.commit(t, how, fmt.Sprint(hold.Position), "--processor=1")
		read[api.Balance](t, b.payer, "/v1/accounts/0:160?min_position=%d", result.Position)
		return result
	}
	entries := func(query string, afterFirstPage func()) string {
		var all []string
		for path := "/v1/iso20022/statements/" + query; path != ""; afterFirstPage = func() {} {
			var page document
			page, path = b.exchange(t, b.payer, path, nil)
			for _, entry := range strings.Split(string(page), "<Ntry>")[1:] {
				all = append(all, document(entry).all("Amt|Cd"))
			}
			afterFirstPage()
		}
		return strings.Join(all, ", ")
	}
	after := func(r api.Result) string { return r.Time.Add(1).Format(time.RFC3339Nano) }

	first := hold("0:160", "1000")
	b.commit(t, "transfer", "0:160", "1:160", "2000")
	want(t, "a hold that is accepted between two pages", entries("0:160?limit=1", func() { end("accept", first) }),
		"2.000 BOOK transfer")

	hold("0:161", "1000")
	during, refusedDuring, later := hold("0:161", "2000"), hold("0:161", "3000"), hold("0:161", "4000")
	since := after(hold("0:162", "9000"))
	end("refuse", refusedDuring)
	end("accept", during)
	before := after(hold("0:161", "5000"))
	end("accept", later)
	for _, limit := range []string{"1", "100"} {
		want(t, "holds from before the period", entries("0:161?since="+since+"&before="+before+"&limit="+limit, func() {}),
			"2.000 BOOK transfer")
	}
}

func (b *banks) testIdentifiersAsTheyWere(t *testing.T) {
	// Processor 1 passes a payment on to an account of its own, with the UETR that it was given.
	uetr, _ := b.settle(t, 165, "5")
	onward := strings.NewReplacer("0:165", "1:165", "1:165", "1:166").Replace(credit(165, tag("UETR", uetr), "4", ""))
	position := b.begin(t, b.payee, pacs008(onward))
	given := b.receive(t, b.payee, position-1, "E-165").all("UETR")
	want(t, "its acceptance", b.send(t, b.payee, pacs002(given, "ACSP", "")).statuses(), "ACSC")
	want(t, "its return", b.send(t, b.payee, pacs004("R-165", tag("OrgnlUETR", given), "1")).statuses(), "ACSC")
	want(t, "the payer's UETR in the return", b.receive(t, b.payee, position, "R-165").all("OrgnlUETR"), uetr)
	statement, _ := b.exchange(t, b.payee, "/v1/iso20022/statements/1:165", nil)
	want(t, "the credit and the debit", strings.Count(statement.all("UETR"), uetr), 2)

	key := uuid.NewString()
	hold := b.commit(t, "transfer", "0:167", "1:167", "1", "--hold-until=1h", "--reference=Lot\x1d167", "--key="+key)
	delivered := b.receive(t, b.payee, hold.Position-1, key).all("EndToEndId")
	want(t, "an answer that repeats a reference which XML cannot carry",
		b.send(t, b.payee, pacs002(key, "ACSP", tag("OrgnlEndToEndId", delivered))).statuses(), "ACSC")
}
