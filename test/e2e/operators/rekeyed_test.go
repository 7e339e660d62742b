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
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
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
	c.Restart(lost)
	c.await(0, "vote, unaided", votes)

	// The whole machine is lost. A damaged note is as good as none, and does not keep it from starting.
	c.Wipe(lost)
	check(t, os.WriteFile(noted, []byte("{"), 0o600))
	c.Restart(lost)
	c.await(0, "start", func(*validator.Status) bool { return true })
	t.Run("with only its key", func(t *testing.T) {
		time.Sleep(3 * time.Second)
		status := c.Status(0)
		expected.Require(t, status != nil && status.KnownHeight > 0, "it has heard of no block")
	})

	c.Kill(lost)
	file := filepath.Join(lost.DataDir, "roster.json")
	forged := plan
	forged.Amendments = plan.Amendments[1:]
	check(t, durable.WriteJSON(file, forged, 0o600))
	if result := e2e.Run(t, lost.Command[1:]...); result.Code != 1 || !strings.Contains(result.Stderr, "roster.json is not a copy") {
		t.Errorf("with a false plan: %+v", result)
	}
	check(t, durable.WriteJSON(file, plan, 0o600))
	c.Restart(lost)
	c.await(0, "vote again", votes)
	c.await(0, "delete roster.json", func(*validator.Status) bool {
		_, err := os.Stat(file)
		return os.IsNotExist(err)
	})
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
	if result := c.Run("audit", "--patience", "1s"); result.Code != 1 || !strings.Contains(result.Stderr, "--roster") {
		t.Errorf("from genesis alone: %+v", result)
	}
	plan, file := c.plan(), c.path("plan.json")
	check(t, durable.WriteJSON(file, plan, 0o600))
	c.Run("audit", "--roster", file).Must(t)
	c.Run("audit", "--roster", file, "--validator", "2").Must(t)

	plan.Amendments = plan.Amendments[1:]
	check(t, durable.WriteJSON(file, plan, 0o600))
	if result := c.Run("audit", "--roster", file); result.Code != 1 || !strings.Contains(result.Stderr, "is not a copy") {
		t.Errorf("with a false plan: %+v", result)
	}
}
