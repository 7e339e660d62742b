package gateway_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

func TestPaymentsAreFoundByReferenceAndAddedUpByCounterparty(t *testing.T) {
	t.Parallel()
	n := start(t)
	a, b := callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])
	const reference = " Föö & 17+1, 50%"
	send := func(c *api.Caller, payment api.Transfer, reference string, hold time.Duration) api.Result {
		if payment.Reference = reference; hold > 0 {
			payment.HoldUntil = time.Now().Add(hold)
		}
		return pay(t, c, payment)[0]
	}
	send(a, transfer(1, "0:1", "1:1", 1), reference, 0)
	send(a, transfer(2, "0:1", "0:2", 2), reference, 0)
	send(a, transfer(3, "0:1", "1:1", 2*opening), reference, 0)
	back := send(b, transfer(1, "1:1", "0:1", 40), strings.TrimSpace(reference), 0)
	hold := send(a, transfer(4, "0:1", "1:1", 500), reference, time.Hour)
	send(a, transfer(5, "0:1", "1:1", 6000), reference, time.Hour)
	accepted := submit(t, b, "/v1/resolutions", fmt.Sprintf(`{"resolutions": [{"key": "2", "hold": %d, "action": "accept"}]}`, hold.Position))[0]

	for c, wanted := range map[*api.Caller]string{a: "1 posted,2 posted,500 held posted,6000 held,", b: "1 posted,500 held posted,6000 held,"} {
		var found strings.Builder
		for page := (api.Payments{More: true}); page.More; {
			page = read[api.Payments](t, c, "/v1/transfers?reference=%s&limit=2&after=%d&min_position=%d", url.QueryEscape(reference), page.NextAfter, accepted.Position)
			for _, p := range page.Results {
				if fmt.Fprint(&found, p.Amount, p.Outcome); p.End != nil {
					fmt.Fprint(&found, " ", p.End.Outcome)
				}
				found.WriteString(",")
			}
		}
		want(t, "the payments", found.String(), wanted)
	}

	at := func(r api.Result) string { return r.Time.Format(time.RFC3339Nano) }
	sums := func(c *api.Caller, period string) string {
		return fmt.Sprint(read[api.NetPositions](t, c, "/v1/net-positions?min_position=%d%s", accepted.Position, period).Counterparties)
	}
	want(t, "the payee's sums", sums(b, ""), "[{0 40 501 461}]")
	for period, wanted := range map[string]string{
		"": "[{1 501 40 -461}]", "&to=" + at(back): "[{1 1 0 -1}]", "&from=" + at(accepted): "[{1 500 0 -500}]",
		"&from=" + at(back) + "&to=" + at(accepted): "[{1 0 40 40}]", "&to=2001-01-01": "[]", "&from=2200-01-01": "[]",
	} {
		want(t, "the sums for "+period, sums(a, period), wanted)
	}

	refused(t, a, "GET", "/v1/transfers", nil, api.InvalidParameter, "reference")
	refused(t, a, "GET", "/v1/transfers?reference="+strings.Repeat("x", 65), nil, api.InvalidReference, "reference")
	refused(t, a, "GET", "/v1/net-positions?from=yesterday", nil, api.InvalidTime, "from")
	refused(t, a, "GET", "/v1/net-positions?from=2020-01-02&to=2020-01-01", nil, api.InvalidTime, "to")
}
