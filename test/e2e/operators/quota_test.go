//go:build long

package operators

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func library(t *testing.T, n *e2e.Network, p ledger.ProcessorID) *client.Client {
	key, err := config.LoadKey(n.Dir.ProcessorKey(p))
	check(t, err)
	c, err := client.Open(client.Options{Genesis: n.Genesis, Processor: p, Key: key.Private()})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// An amendment sets a quota of four holds, of which one payee can have two. They then outlive a blackout, and a validator that has lost its disk
// must learn of them from its peers, since no seal is possible without it.
func TestHoldsAndTheirQuotaOutliveLostMemoryAndDisks(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "3", "--gateways", "1",
		"--accounts", "300", "--epoch", "3s", "--checkpoint-epochs", "1")
	c := &changer{Network: n, t: t, dir: t.TempDir()}
	c.run("keygen", "operator", n.Genesis.Operators[2].Name, "--dir", c.path("fresh")).Must(t)
	c.enact(c.approve("rules", "--quota", "1=open_holds:4,new_accounts:7", "--threshold", "2",
		"--rekey-operator", filepath.Join(c.path("fresh"), "descriptor.json")), func() {})

	payer, payee := library(t, n, 1), library(t, n, 2)
	from, to := testnet.Account("1:5"), testnet.Account("2:5")
	expect := func(want ledger.Outcome) func(client.Result, error) uint64 {
		return func(r client.Result, err error) uint64 {
			t.Helper()
			check(t, err)
			if r.Outcome != want {
				t.Fatalf("key %v is %v, want %v", r.Key, r.Outcome, want)
			}
			return r.Position
		}
	}
	hold := func(amount int64, d time.Duration) (client.Result, error) {
		return payer.Hold(t.Context(), client.NewKey(), from, to, amount, time.Now().Add(d))
	}
	kept := expect(ledger.Held)(hold(100, time.Hour))
	brief := expect(ledger.Held)(hold(20, 5*time.Second))
	expect(ledger.OverQuota)(hold(3, time.Hour))

	epoch := n.Status(0).Epoch
	c.await(0, "pass a checkpoint", func(s *validator.Status) bool { return s.Epoch >= epoch+4 })
	n.KillAll()
	n.Resume()
	n.Wipe(&n.Validators[3].Process)
	n.Restart(&n.Validators[3].Process)
	c.await(3, "vote again", func(s *validator.Status) bool { return s.Voting })
	n.Kill(&n.Validators[2].Process)

	expect(ledger.UnknownHold)(payee.Accept(t.Context(), client.NewKey(), brief))
	expect(ledger.Held)(hold(4, time.Hour))
	expect(ledger.OverQuota)(hold(3, time.Hour))
	expect(ledger.Posted)(payee.Accept(t.Context(), client.NewKey(), kept))
	expect(ledger.UnknownHold)(payee.Refuse(t.Context(), client.NewKey(), kept))
	receipt, err := payer.ProveBalance(t.Context(), from)
	check(t, err)
	check(t, receipt.Verify(keys.BLS, ledger.NewRoster(n.Genesis)))
	if want := (ledger.Balance{Available: 100_000 - 104, Held: 4}); receipt.Balance != want {
		t.Errorf("the payer has %+v, want %+v", receipt.Balance, want)
	}
	var report struct{ Held string }
	n.Run("audit", "--json").Must(t).JSON(t, &report)
	if report.Held != "4" {
		t.Errorf("the audit finds %s held", report.Held)
	}
}
