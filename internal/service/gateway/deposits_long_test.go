//go:build long

package gateway_test

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// seeded runs a test in simulated time, once for each of some seeds.
func seeded(t *testing.T, seeds uint64, flags string, test func(*testing.T, simulated, *rand.Rand)) {
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, "--currency=TND:3 --time-limit=90s "+flags, func(t *testing.T, n simulated) { test(t, n, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func (n simulated) committee(number int) []*memfleet.Validator {
	return slices.DeleteFunc(slices.Clone(n.Validators), func(v *memfleet.Validator) bool {
		return !strings.Contains(v.Metrics(), fmt.Sprintf("\ntidewater_committee %d\n", number))
	})
}

// kindsLogged returns the kind of each entry of the log, in order.
func (n simulated) kindsLogged(t *testing.T, until uint64) (kinds []string) {
	file := filepath.Join(t.TempDir(), "entries.csv")
	n.Audit(audit.Options{Until: &until, Files: audit.Files{Entries: file}})
	text, err := os.ReadFile(file)
	must(t, err)
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	must(t, err)
	for _, row := range rows[1:] {
		kinds = append(kinds, row[3])
	}
	return kinds
}

// A key can be lost at any moment, so the order in the log is what counts. Each key's first messages meet a lane that is out of reach.
func TestNothingThatATaggerNamesIsLoggedBeforeItsDeposit(t *testing.T) {
	const memoKeys, messagesEach = 3, 3
	seeded(t, 3, "--committees=2 --wave=2 --round=100ms --epoch=10m", func(t *testing.T, n simulated, random *rand.Rand) {
		b, g := new(banks), n.ready(t, 0, gateway.Config{})
		for key := range memoKeys {
			if key > 0 {
				must(t, g.Caller.Post(t.Context(), "/v1/rotations?wait=1m", api.Rotation{Key: client.NewKey()}, new(any)))
			}
			must(t, g.Caller.Post(t.Context(), "/v1/transfers?wait=1m", // so that the gateway is the writer
				api.Transfers{Transfers: []api.Transfer{transfer(uint64(1+key), "0:9", "0:8", 1)}}, new(any)))
			g.Unreach(n.committee(random.IntN(2))...)
			time.Sleep(time.Second)
			var sent []string
			for i := range messagesEach {
				fault := []string{"", "", "<SplmtryData/>"}[random.IntN(3)]
				sent = append(sent, pacs008(credit(i, tag("TxId", fmt.Sprint(key, "-", i)), "1", fault)))
				b.exchange(t, g.Caller, messages+"?wait="+[]string{"0s", "1s"}[random.IntN(2)], []byte(sent[i]))
			}
			if random.IntN(2) == 0 {
				g.Kill()
				g.Start()
			}
			g.Unreach()
			awaitPath(t, g.Caller, "/readyz")
			for _, message := range sent {
				if strings.Contains(message, "SplmtryData") {
					want(t, "a faulty message", b.send(t, g.Caller, message).statuses(), "RJCT FF01")
				} else {
					b.begin(t, g.Caller, message)
				}
			}
		}
		count := map[string]int{}
		for i, kind := range n.kindsLogged(t, read[api.Health](t, g.Caller, "/v1/status").Position) {
			if count[kind]++; kind == "claim" && count["attest"] != 2*(1+count["rotate"]) {
				t.Errorf("position %d has a derived key, after %d deposits and signs and %d rotations", i+1, count["attest"], count["rotate"])
			}
		}
		want(t, "the rotations", count["rotate"], memoKeys-1)
		want(t, "whether every message has taken a key", count["claim"] >= memoKeys*messagesEach, true)
	})
}

func TestAGatewayWithAHorizonDepositsTheTaggerOfItsMemos(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		c, memo := n.ready(t, 0, gateway.Config{Horizon: time.Hour}).Caller, withMemo(transfer(0, "0:3", "1:3", 1), "March")
		var last api.Result
		for range 2 {
			memo.Key = client.NewKey()
			last = pay(t, c, memo)[0]
		}
		want(t, "the transfer", last.Posted(), true)
		kinds := n.kindsLogged(t, last.Position)
		expected.Require(t, slices.Contains(kinds, "attest"), "the log has only %v", kinds)
	})
}
