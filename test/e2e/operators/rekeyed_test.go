//go:build long

package operators

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Genesis then has no key by which a peer can be known.
func TestALostDiskAfterAllOthersHaveNewKeys(t *testing.T) {
	t.Parallel()
	c, _ := startMovers(t, "--checkpoint-epochs", "1")
	votes := func(s *validator.Status) bool { return s.Voting }
	for id := ledger.ValidatorID(1); id < 4; id++ {
		old, name := c.Genesis.Validators[id], fmt.Sprint("fresh", id)
		key, file := c.keygen(old.Operator, "validator", name, "--region", old.Region, "--address", old.Address)
		c.enact(c.approve(name, "--rekey", fmt.Sprint(id, "=", file)), func() {})
		c.restartWith(id, "key="+key)
		c.await(id, "vote with its new key", votes)
	}
	plan, lost := c.plan(), &c.Validators[0].Process
	setup, err := config.Load(lost.Command[slices.Index(lost.Command, "--config")+1])
	check(t, err)
	noted := setup.Key + ".roster"
	e2e.Eventually(t, "the roster to be noted", func() bool {
		var file node.Plan
		text, _ := os.ReadFile(noted)
		return json.Unmarshal(text, &file) == nil && len(file.Amendments) == 3
	})
	c.Wipe(lost)
	lost.Command = append(lost.Command, "--set", "genesis="+c.genesisAlone())
	c.Restart(lost)
	c.await(0, "vote, unaided", votes)

	// The whole machine is lost. A damaged note is as good as none, and configuring the next machine gives it an anchor.
	c.Wipe(lost)
	check(t, os.WriteFile(noted, []byte("{"), 0o600))
	next := c.path("next.toml")
	e2e.Run(t, "configure", "--genesis", c.genesisAlone(), "--status", c.Validators[1].StatusURL, "--key", setup.Key,
		"--data-dir", lost.DataDir, "--http", setup.HTTP, "--out", next).Must(t)
	command := lost.Command
	lost.Command = []string{command[0], "node", "--config", next}
	c.Restart(lost)
	c.await(0, "vote, with only its key", votes)

	// A copy of /plan does as well.
	c.Wipe(lost)
	check(t, os.Remove(noted))
	check(t, os.MkdirAll(lost.DataDir, 0o700))
	check(t, durable.WriteJSON(filepath.Join(lost.DataDir, "roster.json"), plan, 0o600))
	lost.Command = command
	c.Restart(lost)
	c.await(0, "vote again", votes)
	c.Kill(&c.Validators[1].Process) // so that the log needs its vote
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
}

func TestAnAuditFromGenesisAfterEveryFounderHasANewKey(t *testing.T) {
	t.Parallel()
	c, _ := startMovers(t)
	for id := range ledger.ValidatorID(4) {
		old, name := c.Genesis.Validators[id], fmt.Sprint("fresh", id)
		key, file := c.keygen(old.Operator, "validator", name, "--region", old.Region, "--address", old.Address)
		c.enact(c.approve(name, "--rekey", fmt.Sprint(id, "=", file)), func() {})
		c.restartWith(id, "key="+key)
		c.await(id, "vote with its new key", func(s *validator.Status) bool { return s.Voting })
	}
	alone := c.genesisAlone()
	audit := func(flags ...string) e2e.Result {
		return e2e.Run(t, append([]string{"audit", "--genesis", alone, "--key-file", c.Dir.AuditorKey()}, flags...)...)
	}
	if result := audit("--patience", "1s"); result.Code != 1 || !strings.Contains(result.Stderr, "--anchor") {
		t.Errorf("from genesis alone: %+v", result)
	}
	plan, file := c.plan(), c.path("plan.json")
	check(t, durable.WriteJSON(file, plan, 0o600))
	audit("--anchor", file).Must(t)
	audit("--anchor", file, "--validator", "2").Must(t)

	plan.Amendments = plan.Amendments[1:]
	check(t, durable.WriteJSON(file, plan, 0o600))
	if result := audit("--anchor", file); result.Code != 1 || !strings.Contains(result.Stderr, "is not an anchor") {
		t.Errorf("with a false plan: %+v", result)
	}
}
