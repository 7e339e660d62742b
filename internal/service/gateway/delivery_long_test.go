//go:build long

package gateway_test

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Each message costs the payee a round trip, and a payer can log entries far faster than that.
func TestOnePayersHoldsDoNotDelayAnothersMessage(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=3", "--accounts=150", "--currency=TND:3", "--time-limit=90s")}
	b, uetr := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1]), meddler: callerOf(&n.Gateways[2])}, uuid.NewString()
	junk := make([]api.Transfer, 1000)
	for i := range junk {
		junk[i] = transfer(uint64(i+1), "2:1", "1:1", 1)
		junk[i].HoldUntil = time.Now().Add(time.Hour)
	}
	pay(t, b.meddler, junk...)
	position := b.begin(t, b.payer, pacs008(credit(1, tag("UETR", uetr), "1", "")))
	b.receive(t, b.payee, position-1, uetr) // as a payee may that has the position from its events

	t.Run("after", func(t *testing.T) {
		others, after := 0, uint64(0)
		e2e.Eventually(t, "the honest payment", func() bool {
			for ; ; others++ {
				message, at, err := b.payee.Receive(t.Context(), after, time.Second)
				if err != nil || message == nil {
					return false
				}
				if after = at; bytes.Contains(message, []byte(uetr)) {
					return true
				}
			}
		})
		if others > len(junk) {
			t.Fatalf("%d messages came for %d holds", others, len(junk))
		}
		expected.Require(t, others <= 100, "the payee had to fetch %d other messages first", others)
	})

	others, cursor := 0, "0"
	next := func() (message []byte) {
		e2e.Eventually(t, "a message", func() bool {
			answer, text := send(t, b.payee, "GET", messages+"?wait=1s&cursor="+cursor, nil)
			cursor, message = cmp.Or(answer.Header.Get("Tidewater-Cursor"), cursor), text
			return answer.StatusCode == http.StatusOK
		})
		return message
	}
	seen := map[uint64]bool{}
	for range len(junk) + 1 {
		if seen[document(next()).position()] = true; !seen[position] {
			others++
		}
	}
	want(t, "the messages before the honest payment", others, 1)
	want(t, "the different messages", len(seen), len(junk)+1)
	pagesHaveTheSameMessages(t, b.payee, seen)
	refused(t, b.payee, "GET", messages+"?limit=0", nil, api.InvalidParameter, "limit")
	refused(t, b.payee, "GET", messages+"?cursor=7-2", nil, api.InvalidParameter, "cursor")
}

// pagesHaveTheSameMessages fetches all of a payee's again: in the log's order, and then as three fetchers.
func pagesHaveTheSameMessages(t *testing.T, payee *api.Caller, positions map[uint64]bool) {
	for _, fetchers := range [][]string{{"after=0"}, {"cursor=0_1of3", "cursor=0_2of3", "cursor=0_3of3"}} {
		left := maps.Clone(positions)
		for _, from := range fetchers {
			name, _, _ := strings.Cut(from, "=")
			for {
				answer, page := send(t, payee, "GET", messages+"?wait=100ms&limit=200&"+from, nil)
				if answer.StatusCode == http.StatusNoContent {
					break
				}
				var envelope struct {
					Positions []uint64 `xml:"Document>FIToFICstmrCdtTrf>CdtTrfTxInf>PmtId>ClrSysRef"`
				}
				must(t, xml.Unmarshal(page, &envelope))
				want(t, "whether the page has from 1 to 200", len(envelope.Positions) > 0 && len(envelope.Positions) <= 200, true)
				for _, position := range envelope.Positions {
					want(t, fmt.Sprint("whether ", position, " is new"), left[position], true)
					delete(left, position)
				}
				alone, _, err := payee.Receive(t.Context(), envelope.Positions[0]-1, time.Second)
				must(t, err)
				want(t, "whether the page has a message as it comes alone", bytes.Contains(page, bytes.TrimPrefix(alone, []byte(xml.Header))), true)
				from = name + "=" + answer.Header.Get("Tidewater-Cursor")
			}
		}
		want(t, fmt.Sprint("the messages that ", fetchers, " have missed"), len(left), 0)
	}
}
