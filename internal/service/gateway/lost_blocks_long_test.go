//go:build long

package gateway_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Validators prune on the word of one archive, which then stops, and later loses its disk.
func TestEventsSayWhatNoValidatorGives(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		for _, v := range n.Validators[1:] {
			v.Settings = []string{"segment_kib=32", "retention.archives=0", "retention.copies=1", "retention.accept_risk_of_loss=true"}
			v.Kill()
			v.Start()
		}
		payer := n.ready(t, 0, gateway.Config{})
		payee, hold := n.plain(t, 1), held(1, "0:1", "1:1", 10, time.Hour)
		hold.Reference = "order 1"
		old := pay(t, payer.Caller, hold, transfer(2, "0:1", "1:1", 100))
		payer.Kill()
		for _, v := range n.Validators[1:] {
			e2e.Eventually(t, "those blocks to be pruned", func() bool {
				log, err := os.ReadFile(v.Log)
				must(t, err)
				return strings.Count(string(log), "pruned a segment") > 1 && time.Since(old[1].Time) > 20*time.Second
			})
		}
		short := n.Gateway(0, gateway.Config{Horizon: 5 * time.Second, KeepUndated: true, Pace: diskindex.Pace{Records: 1000}}).Caller
		e2e.Eventually(t, "the gateway to forget them", func() bool {
			awaitPath(t, short, "/readyz")
			later := slices.Repeat([]api.Transfer{transfer(0, "0:2", "0:3", 1)}, 100) // it forgets only what it has saved
			for i := range later {
				later[i].Key = keyDated(time.Now())
			}
			pay(t, short, later...)
			return read[api.Health](t, short, "/v1/status").HorizonPosition >= max(old[0].Position, old[1].Position)
		})
		camt := func(position uint64) string {
			page, _, err := short.Exchange(t.Context(), fmt.Sprint("/v1/iso20022/statements/0:1?wait=2m&after=", position-1), nil)
			must(t, err)
			return string(page)
		}

		archive := n.Validators[0]
		archive.Kill()
		end := resolve(t, payee, answerTo(1, old[0].Position, "accept"))[0].Position
		read[api.Balance](t, short, "/v1/accounts/0:1?min_position=%d", end)
		want(t, "the note in camt.053", strings.Contains(camt(end), "no validator gives them"), true)
		e := eventsOf(t, short, "0:1", end-1, 1)[0]
		want(t, "the end", fmt.Sprint(e.Hold, e.Amount, e.ReferenceUnknown), fmt.Sprint(old[0].Position, 10, true))

		archive.Wipe()
		archive.Start()
		plain := pay(t, payee, transfer(3, "1:5", "0:5", 1))[0].Position
		back := transfer(2, "1:1", "0:1", 40)
		back.Returns = old[1].Position
		returned := pay(t, payee, back)[0].Position
		shown := read[api.Statement](t, short, "/v1/accounts/0:1/statement?after=%d&min_position=%d", returned-1, returned).Lines[0].Event
		want(t, "the return", fmt.Sprint(shown.Returns, shown.UncheckedReturns), fmt.Sprint(0, back.Returns))
		want(t, "its event", eventsOf(t, short, "0:1", returned-1, 1)[0], shown)
		want(t, "its code in camt.053", strings.Contains(camt(returned), ">unchecked<"), true)
		refused(t, short, "GET", fmt.Sprint(messages, "?after=", returned-1), nil, api.Inexpressible, "")
		answer, page := send(t, short, "GET", fmt.Sprint(messages, "?limit=9&cursor=", plain-1), nil)
		want(t, "the page before it", document(page).position(), plain)
		refused(t, short, "GET", messages+"?limit=9&cursor="+answer.Header.Get("Tidewater-Cursor"), nil, api.Inexpressible, "")
	})
}
