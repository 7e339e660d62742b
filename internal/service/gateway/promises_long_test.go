//go:build long

package gateway_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestOneRequestHoldsAllItsTransfersWithAllTheirTerms(t *testing.T) {
	t.Parallel()
	c, later := callerOf(&start(t).Gateways[0]), time.Now().Add(time.Hour)
	transfers := make([]api.Transfer, api.MaxEntries)
	for i := range transfers {
		transfers[i] = transfer(0, "0:499", "1:499", math.MaxInt64)
		e := &transfers[i]
		e.Key, e.Deadline, e.HoldUntil, e.Linked = ledger.Key(uuid.New()), later, later, i%2 == 0
		e.Reference = strings.Repeat("\x01", ledger.MaxReference) // six bytes each in JSON
	}
	results := pay(t, c, transfers...)
	want(t, "results", len(results), len(transfers))
	want(t, "the first that is not committed", slices.IndexFunc(results, func(r api.Result) bool { return r.Status != api.Committed }), -1)
}

func TestAGatewayOutlivesTheLossOfItsFolder(t *testing.T) {
	t.Parallel()
	n := start(t)
	g := n.another(t, &n.Gateways[0], "--standby", "--save-records=20", "--save-every=20ms")
	c := callerOf(g)
	awaitPath(t, c, "/readyz")
	var transfers []api.Transfer
	var results []api.Result
	for round := range 4 {
		for range 50 {
			transfers = append(transfers, transfer(uint64(len(transfers)), "0:1", "1:1", 1))
		}
		answers := pay(t, c, transfers...)
		want(t, "earlier transfers have their first answers", slices.Equal(answers[:len(results)], results), true)
		results = answers
		lines := read[api.Statement](t, c, "/v1/accounts/0:1/statement?limit=1000").Lines
		want(t, "the statement", fmt.Sprint(len(lines), lines[len(lines)-1].Balance), fmt.Sprint(len(results), opening-len(results)))
		e2e.Eventually(t, "both parts of the folder to have files", func() bool {
			if !g.Runs() {
				t.Fatal("the gateway has stopped")
			}
			history, _ := filepath.Glob(filepath.Join(g.DataDir, "history", "*.part"))
			keys, _ := filepath.Glob(filepath.Join(g.DataDir, "keys", "*.part"))
			return len(history) > 0 && len(keys) > 0
		})
		if round < 3 {
			_ = os.RemoveAll(g.DataDir) // which fails if a file is made meanwhile
		}
	}
	n.Run("audit").Must(t) // which fails on a repeated key
}

// The token may read, and makes every call that it can at a standby. Only logging an entry would depose the writer.
func TestReadingAtAStandbyDeposesNobody(t *testing.T) {
	t.Parallel()
	n := start(t)
	writer := callerOf(&n.Gateways[0])
	paid := pay(t, writer, transfer(1, "0:1", "1:1", 5))[0]
	reader := &api.Caller{Token: n.thief(t, "read").token, URL: n.another(t, &n.Gateways[0], "--standby").URL}
	awaitPath(t, reader, "/readyz")
	before := read[api.Health](t, writer, "/v1/status").Generation
	paths := read[struct {
		Paths map[string]map[string]any `json:"paths"`
	}](t, reader, "/openapi.json").Paths
	fill := strings.NewReplacer("{key}", "1", "{account}", "0:1", "{position}", fmt.Sprint(paid.Position), "/balances", "/balances?accounts=0:1")
	for path, methods := range paths {
		for method := range methods {
			if path != "/v1/events" && path != messages { // those wait
				send(t, reader, strings.ToUpper(method), fill.Replace(path), nil)
			}
		}
	}
	pay(t, writer, transfer(2, "0:1", "1:1", 5))
	want(t, "the writer's generation", read[api.Health](t, writer, "/v1/status").Generation, before)
}
