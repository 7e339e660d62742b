//go:build long

package gateway_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Processor 2 has no gateway, and speaks to validators itself.
func TestAProcessorThatBypassesItsGateway(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "3", "--accounts", "300", "--gateways", "2", "--currency", "TND:3")
	key, err := config.LoadKey(n.Dir.ProcessorKey(2))
	must(t, err)
	answers := make(chan wire.Message, 1024)
	roster := ledger.NewRoster(n.Genesis)
	pool := mesh.NewPool(mesh.PoolOptions{Roster: roster, Key: key.Private(), Receive: func(_ ledger.ValidatorID, m wire.Message) { answers <- m }})
	defer pool.Close()
	payer, payee := callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])

	t.Run("reads no payment of others", func(t *testing.T) {
		secret := transfer(1, "0:1", "1:1", 5)
		secret.Reference = "between the two"
		position := pay(t, payer, secret)[0].Position
		e2e.Eventually(t, "a proof that it is no party", func() (denied bool) {
			pool.Send(&wire.GetReceipt{Request: 1, Position: position}, 0)
			select {
			case m := <-answers:
				if bytes.Contains(wire.Append(nil, m), []byte(secret.Reference)) {
					t.Fatalf("it got the payment in a %s", wire.Name(m))
				}
				_, denied = m.(*wire.Updates)
			case <-time.After(time.Second):
			}
			return denied
		})
	})

	t.Run("writes nothing that acts", func(t *testing.T) {
		entry := testnet.Transfer(1, "2:2", "1:2", 1000)
		entry.Reference = "=1+1\x00\n\ndata: \x1b[2J\u009b\u202e"
		signer, swap := testnet.NewGeneration(roster.Network, 2, 1, key.Private(), keys.Generate())
		bundle, err := signer.Sign(1, entry.Append(nil))
		must(t, err)
		var lines []api.Line
		e2e.Eventually(t, "its payment", func() bool {
			pool.Send(&wire.Submit{Bundles: []*ledger.Bundle{swap, bundle}}, roster.Fleet...)
			lines = read[api.Statement](t, payee, "/v1/accounts/1:2/statement").Lines
			return len(lines) > 0
		})
		if got := lines[0]; got.Reference != "=1+1?"+entry.Reference[5:] || got.ReferenceHex != hex.EncodeToString([]byte(entry.Reference)) {
			t.Errorf("the payee is shown %q and %q", got.Reference, got.ReferenceHex)
		}
		checkOutputs(t, n, lines[0].Position)

		refused(t, payer, "POST", "/v1/transfers", strings.NewReader(`{"transfers":[{"key":"2","from":"0:1","to":"1:1","amount":"1","reference":"a\u0000"}]}`),
			api.InvalidReference, "transfers[0].reference")
		library, err := client.Open(client.Options{Genesis: n.Genesis, Processor: 2, Key: key.Private()})
		must(t, err)
		defer library.Close()
		if _, err := library.Commit(t.Context(), entry); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "NUL") {
			t.Errorf("the library gave %v", err)
		}
	})
}

// checkOutputs shows a payment to 1:2 in every way, and returns it.
func checkOutputs(t *testing.T, n *e2e.Network, position uint64) {
	after, file := fmt.Sprint("--after=", position-1), filepath.Join(t.TempDir(), "file")
	delivered := n.Run("receive", "--processor=1", after).Must(t).Stdout
	outputs := []string{delivered}
	for _, args := range []string{"statement 1:2", "statement 1:2 --json", "statement 1:2 --camt", "events --processor=1 --count=1 " + after} {
		outputs = append(outputs, n.Run(strings.Fields(args)...).Must(t).Stdout)
	}
	for _, output := range outputs {
		if !strings.Contains(output, "=1+1") || strings.ContainsAny(output, "\x00\x1b\u009b\u202e") || strings.Contains(output, "\ndata") {
			t.Errorf("a command printed %q", output)
		}
	}
	n.Run("audit", "--entries", file, fmt.Sprint("--until=", position)).Must(t)
	entries, err := os.ReadFile(file)
	if err != nil || !bytes.HasSuffix(entries, []byte(`,"'=1+1\u0000\u000a\u000adata: \u001b[2J\u009b\u202e",`+"\n")) {
		t.Errorf("the entries are %q: %v", entries, err)
	}
	returned := pacs004("R-1", tag("OrgnlUETR", document(delivered).all("UETR")), "1")
	must(t, os.WriteFile(file, []byte(returned), 0o600))
	n.Run("send", "--processor=1", file).Must(t)
}
