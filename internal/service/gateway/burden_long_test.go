//go:build long

package gateway_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Processor 2 names a position in each of many old blocks. Processor 1's true return comes behind all of those.
func TestFalseReturnsCostOnlyTheirSender(t *testing.T) {
	simulate(t, "--processors=3", func(t *testing.T, n simulated) {
		const horizon, lies = 5 * time.Second, 200
		honest, liar := n.Client(1, client.Options{}), n.Client(2, client.Options{})
		payment := pay(t, n.plain(t, 0), transfer(1, "0:1", "1:1", 100))[0].Position
		entries := make([]ledger.Entry, lies)
		for i := range entries {
			entries[i] = testnet.Transfer(0, "2:1", "0:1", 1)
			entries[i].Key, entries[i].Returns = client.NewKey(), lie(t, liar, "2:1", "2:2", 1, 0, 0).Position
		}
		time.Sleep(8 * horizon)
		often := diskindex.Pace{Records: 1000, Interval: 500 * time.Millisecond}
		streaming := n.standby(t, 0, horizon)
		delivering := n.ready(t, 0, gateway.Config{Standby: true, Horizon: horizon, KeepUndated: true, Pace: often}).Caller
		outgrow(t, delivering, 0, entries[lies-1].Returns)
		start := lie(t, liar, "2:1", "0:2", 1, 0, 0).Position
		for _, c := range []*api.Caller{streaming, delivering} {
			want(t, "whether it has skipped those", read[api.Health](t, c, "/v1/status").HorizonPosition >= entries[lies-1].Returns, true)
		}
		results, err := liar.Commit(t.Context(), entries...)
		must(t, err)
		truth := lie(t, honest, "1:1", "0:1", 100, payment, 0).Position

		unchecked := 0
		for _, e := range eventsOf(t, streaming, "0:1", start, lies+1) {
			if e.Position == truth {
				want(t, "what the true return gives back", e.Returns, payment)
			} else if want(t, "what a false one does", e.Returns, 0); e.UncheckedReturns != 0 {
				unchecked++
			}
		}
		want(t, fmt.Sprint("whether ", unchecked, " are all but the allowance and those that were read ahead"), unchecked >= lies-16-128, true)

		var delivered []uint64
		for cursor := fmt.Sprint(start); len(delivered) < lies; {
			answer, page := send(t, delivering, "GET", messages+"?wait=5s&limit=1000&cursor="+cursor, nil)
			want(t, "the status", answer.StatusCode, http.StatusOK)
			var envelope struct {
				Positions []uint64 `xml:"Document>FIToFICstmrCdtTrf>CdtTrfTxInf>PmtId>ClrSysRef"`
			}
			must(t, xml.Unmarshal(page, &envelope))
			delivered, cursor = append(delivered, envelope.Positions...), answer.Header.Get("Tidewater-Cursor")
			if returns := bytes.Count(page, []byte("<PmtRtr>")); returns > 0 {
				want(t, "the returns in a page", returns, 1)
				truth = 0
			}
		}
		if truth != 0 {
			t.Error("the true return has waited for all the false ones")
		}
		var logged []uint64
		for _, r := range results {
			logged = append(logged, r.Position)
		}
		slices.Sort(logged)
		want(t, "whether each false return came once, in order, as a payment", slices.Equal(delivered, logged), true)
	})
}

func TestATrueReturnBehindFalseOnesIsCheckedForWhoeverAsks(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon, lies = 5 * time.Second, 200
		liar := n.Client(1, client.Options{})
		payment := pay(t, n.plain(t, 0), transfer(1, "0:1", "1:1", 100))[0].Position
		entries := make([]ledger.Entry, lies)
		for i := range entries {
			entries[i] = testnet.Transfer(0, "1:1", "0:1", 1)
			entries[i].Key, entries[i].Returns = client.NewKey(), lie(t, liar, "1:1", "1:2", 1, 0, 0).Position
		}
		time.Sleep(8 * horizon)
		g := n.standby(t, 0, horizon)
		start := lie(t, liar, "1:1", "0:2", 1, 0, 0).Position
		_, err := liar.Commit(t.Context(), entries...)
		must(t, err)
		truth := lie(t, liar, "1:1", "0:1", 100, payment, 0).Position

		shown := eventsOf(t, g, "0:1", start, lies+1)[lies]
		want(t, "what the stream doubts", shown.UncheckedReturns, payment)
		expected.Require(t, shown.Returns == payment, "the stream leaves the true return unchecked")
		check := func(position uint64) api.CheckedReturn {
			return read[api.CheckedReturn](t, g, "/v1/returns/%d?wait=1m", position)
		}
		want(t, "the true one", check(truth), api.CheckedReturn{Position: truth, Returns: payment})
		want(t, "a false one", check(truth-1), api.CheckedReturn{Position: truth - 1})
		want(t, "a payment before the horizon", check(payment), api.CheckedReturn{Position: payment})
		for _, foreign := range []uint64{entries[0].Returns, lie(t, liar, "1:1", "1:2", 1, 0, 0).Position} {
			answer, _ := send(t, g, "GET", fmt.Sprint("/v1/returns/", foreign), nil)
			want(t, "the status for another's entry", answer.StatusCode, http.StatusForbidden)
		}
		want(t, "what its event then gives back", eventsOf(t, g, "0:1", truth-1, 1)[0].Returns, payment)
	})
}
