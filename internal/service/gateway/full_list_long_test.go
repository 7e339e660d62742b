//go:build long

package gateway_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The gateway sees the thief revoke more than both the list and its fresh room hold, and keeps its folder.
func TestAListThatAThiefHasFilledHasRoomOnceTheKeyIsReplaced(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	earlier, later := ledger.User{1}, ledger.User{2}
	revoke := func(id ledger.User) error {
		return b.payer.Post(t.Context(), api.RevocationsPath+"?wait=1m", api.Revocation{TokenID: id.String(), Processor: new(ledger.ProcessorID)}, new(api.Revoked))
	}
	must(t, revoke(earlier))
	thief, entries := b.library(t, 0, client.Options{}), make([]ledger.Entry, ledger.FirstRevocations+2*ledger.FreshRevocations)
	for i := range entries {
		entries[i] = ledger.Revocation(0, client.NewKey(), ledger.User{3, byte(i >> 8), byte(i)})
	}
	_, err := thief.Commit(t.Context(), entries...)
	must(t, err)
	if _, err := thief.Revoke(t.Context(), later); !errors.Is(err, client.ErrTooManyRevocations) {
		t.Fatalf("a full list gives %v", err)
	}
	must(t, thief.Close())
	pay(t, b.payer, transfer(1, "0:1", "1:1", 1))

	g, key := &b.Gateways[0], b.replaceKey(t, 0)
	b.Kill(&g.Process)
	g.Command = append(g.Command, "--key-file", key)
	b.Restart(&g.Process)
	awaitPath(t, b.payer, "/readyz")
	stolen := b.thief(t, "read")
	e2e.Run(t, "token", "revoke", "stolen", "--token-file", b.Dir.GatewayGrants(0), "--confirm", "--url", g.URL, "--token", g.Token, "--wait=1m").Must(t)
	want(t, "the token's status", stolen.status(), http.StatusUnauthorized)
	must(t, revoke(earlier))
	kept, err := os.ReadDir(filepath.Join(g.DataDir, "revoked"))
	if must(t, err); len(kept) > ledger.FirstRevocations+1 {
		t.Errorf("the gateway has kept %d revocations, so it would log again some that the list lacks", len(kept))
	}
}
