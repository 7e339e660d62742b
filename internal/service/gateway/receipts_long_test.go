//go:build long

package gateway_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startProtocol3 is start under protocol 3. The previous release runs the network until Upgrade.
func startProtocol3(t testing.TB) network {
	return network{e2e.StartOld(t, ledger.Protocol3, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--epoch=5s")}
}

func withBothKindsOfReceipt(t *testing.T, test func(*testing.T, network)) {
	t.Parallel()
	for name, begin := range map[string]func(testing.TB) network{"protocol 3": startProtocol3, "latest": start} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, begin(t))
		})
	}
}

func TestAReceiptOfProtocol3GoesOnlyToItsSender(t *testing.T) {
	t.Parallel()
	n := startProtocol3(t)
	payer, payee := callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])
	transfers := []api.Transfer{transfer(1, "0:1", "1:1", 5), transfer(2, "0:2", "0:3", 7), held(3, "0:1", "1:1", 1, time.Second)}
	transfers[1].Reference = "not for the payee"
	paid := pay(t, payer, transfers...)
	var lapse uint64
	must(t, payee.Events(t.Context(), paid[2].Position, func(e api.Event) bool { lapse = e.Position; return false }))
	body, err := json.Marshal(api.Transfers{Transfers: transfers})
	must(t, err)
	n.modernise(t)
	for _, form := range []string{"each", "shared"} {
		n.proved(t, payer, "POST", "/v1/transfers?receipts="+form, body)
		refused(t, payee, "GET", fmt.Sprintf("/v1/receipts?wait=2m&receipts=%s&positions=%d", form, paid[0].Position), nil, api.ForeignEntry, "")
		n.proved(t, payee, "GET", fmt.Sprintf("/v1/receipts?receipts=%s&positions=%d", form, lapse), nil)
	}
	refused(t, payee, "GET", fmt.Sprintf("/v1/receipts/%d?wait=2m", paid[0].Position), nil, api.ForeignEntry, "")
	n.verify(t, payee, fmt.Sprint("/v1/receipts/", pay(t, payer, transfer(4, "0:1", "1:1", 5))[0].Position))

	own, others := n.library(t, 0, client.Options{}), n.library(t, 1, client.Options{})
	for _, position := range []uint64{paid[0].Position, paid[2].Position} {
		sent, err := own.EntryAt(t.Context(), position)
		must(t, err)
		got, err := others.EntryAt(t.Context(), position)
		if must(t, err); !reflect.DeepEqual(got, sent) {
			t.Errorf("the payee reads %+v, and the payer %+v", got, sent)
		}
		at, err := others.TimeOf(t.Context(), position)
		must(t, err)
		want(t, "its time", at.UnixNano(), sent.Time)
	}
}
