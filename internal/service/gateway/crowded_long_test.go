//go:build long

package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
)

func TestABankWhosePaymentsFillItsShareCanStillAnswer(t *testing.T) {
	t.Parallel()
	for size, share := range map[int]int{256 << 10: 256, 1 << 20: 42} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, "--currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
				b := &banks{payer: n.plain(t, 0)}
				padded := func(message string) string { return message + strings.Repeat(" ", size-len(message)) }
				toItself := func(uetr string) string {
					return padded(strings.Replace(pacs008(credit(1, tag("UETR", uetr), "0.001", "")), "<Id>1:1<", "<Id>0:2<", 1))
				}
				var paying sync.WaitGroup
				var answers []string
				for i := range share {
					uetr := uuid.NewString()
					answers = append(answers, "<TxInfAndSts>"+tag("OrgnlUETR", uetr)+tag("TxSts", "ACSP")+"</TxInfAndSts>")
					paying.Go(func() {
						if status := b.send(t, b.payer, toItself(uetr)).statuses(); status != "ACSC" {
							t.Errorf("payment %d got %s", i, status)
						}
					})
					time.Sleep(time.Millisecond)
				}
				time.Sleep(2 * time.Second)
				refusal, _ := send(t, b.payer, http.MethodPost, messages, strings.NewReader(toItself(uuid.NewString())))
				want(t, "one more payment", refusal.StatusCode, http.StatusTooManyRequests)
				want(t, "whether its connection is closed", refusal.Close, true)
				_, report := send(t, b.payer, http.MethodPost, messages, strings.NewReader(padded(message("pacs.002.001.10", "FIToFIPmtStsRpt", answers...))))
				want(t, "the accepted payments", strings.Count(document(report).statuses(), "ACSC"), share)
				paying.Wait()
			})
		})
	}
}
