package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

func partOf(key, hold uint64, amount int64) api.Resolution {
	answer := answerTo(key, hold, api.Accept)
	answer.Amount = amount
	return answer
}

func (p parties) testPartOfAHold(t *testing.T) {
	hold := pay(t, p.payer, held(7700, "0:277", "1:277", 100, time.Hour))[0].Position
	refusal := strings.NewReader(fmt.Sprintf(`{"resolutions":[{"key":7700,"hold":%d,"action":"refuse","amount":"5"}]}`, hold))
	refused(t, p.payee, "POST", "/v1/resolutions", refusal, api.InvalidAmount, "resolutions[0].amount")
	want(t, "too much", outcomesOf(resolve(t, p.payee, partOf(7700, hold, 101))), "invalid")
	paid := resolve(t, p.payee, partOf(7701, hold, 30))[0]
	want(t, "retries", outcomesOf(resolve(t, p.payee, partOf(7701, hold, 30), partOf(7701, hold, 31), partOf(7702, hold, 70))),
		"posted conflict unknown_hold")

	event := eventsOf(t, p.payer, "0:277", hold, 1)[0]
	want(t, "the event", [2]int64{event.Amount, event.Released}, [2]int64{30, 70})
	for account, c := range map[string]struct {
		*api.Caller
		change, balance int64
	}{"0:277": {p.payer, 70, opening - 30}, "1:277": {p.payee, 30, opening + 30}} {
		balance := read[api.Balance](t, c.Caller, "/v1/accounts/%s?min_position=%d", account, paid.Position)
		line := read[api.Statement](t, c.Caller, "/v1/accounts/%s/statement?after=%d", account, hold).Lines[0]
		want(t, account, [4]int64{balance.Balance, balance.Held, line.Change, line.Balance}, [4]int64{c.balance, 0, c.change, c.balance})
		p.verify(t, c.Caller, fmt.Sprint("/v1/receipts/", paid.Position))
	}
	back := fmt.Sprintf(`{"transfers":[{"key":7703,"from":"1:277","to":"0:277","amount":"31","returns":%d}]}`, paid.Position)
	refused(t, p.payee, "POST", "/v1/transfers?wait=2m", strings.NewReader(back), api.NotReturnable, "transfers[0].returns")
}

func (b *banks) testPartOfAPayment(t *testing.T) {
	payment := pacs008(credit(477, tag("UETR", uuid.NewString()), "5.000", ""))
	want(t, "the answer", outcomesOf(resolve(t, b.payee, partOf(7700, b.begin(t, b.payer, payment), 2000))), "posted")
	want(t, "the payer's status", b.send(t, b.payer, payment).statuses(), "ACWC NARR")
	want(t, "the balances", b.balances(t, 477), "-2000 2000")
	statement, _ := b.exchange(t, b.payer, "/v1/iso20022/statements/0:477", nil)
	want(t, "the payer's statement", statement.all("Amt"), "100.000 98.000 2.000")
}
