//go:build long

package operators

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startMovers runs four validators, which may each be moved once, and one gateway.
func startMovers(t *testing.T, flags ...string) (*changer, *devnet.Gateway) {
	n := e2e.Start(t, append([]string{"--committees", "1", "--committee-size", "4", "--processors", "2", "--gateways", "1",
		"--accounts", "100", "--epoch", "2s"}, flags...)...)
	return &changer{Network: n, t: t, dir: t.TempDir(), ports: freePorts(t, 4)}, &n.Gateways[0]
}

// relocate moves validators by the guide, one after another. They keep their keys.
func (c *changer) relocate(ids ...ledger.ValidatorID) {
	for _, id := range ids {
		place := c.port()
		c.enact(c.approve(fmt.Sprint("move-", id), "--move", fmt.Sprint(id, "=", place)), func() {})
		c.restartWith(id, "listen="+place)
		c.await(id, "vote from its new place", func(s *validator.Status) bool { return s.Voting })
	}
}

// restartGateway has it become ready and pay.
func (c *changer) restartGateway(g *devnet.Gateway) {
	c.t.Helper()
	c.Restart(&g.Process)
	awaitReady(c.t, strings.TrimPrefix(g.URL, "http://"))
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(c.t)
}

func TestAGatewayStartsAfterTheFoundersHaveMoved(t *testing.T) {
	t.Parallel()
	c, g := startMovers(t)
	c.relocate(1, 2, 3)
	command := g.Command
	g.Command = slices.Concat(command, []string{"--horizon", "1h"})
	for range 3 { // with one founder left, and an empty folder
		c.Wipe(&g.Process)
		c.restartGateway(g)
	}

	g.Command = command
	c.Wipe(&g.Process)
	c.restartGateway(g)
	c.relocate(0)
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
	c.restartGateway(g) // with none, and its folder

	c.Wipe(&g.Process)
	check(t, os.MkdirAll(g.DataDir, 0o700))
	check(t, durable.WriteJSON(filepath.Join(g.DataDir, "roster.json"), c.plan(), 0o600))
	c.restartGateway(g) // with none, and only a validator's plan
}

// Validators 0 and 1 stay as genesis has them, and prune. The archives are moved. Then the gateway loses its disk.
func TestAWipedGatewayFindsArchivesThatHaveMoved(t *testing.T) {
	t.Parallel()
	c, g := startMovers(t, "--checkpoint-epochs", "1")
	for id := range ledger.ValidatorID(2) {
		p := &c.Validators[id].Process
		p.Command = append(p.Command, "--set", "segment_kib=16")
		c.restartWith(id, "retention.archives=2,3")
		c.await(id, "vote again", func(s *validator.Status) bool { return s.Voting })
	}
	c.relocate(2, 3)
	for _, v := range c.Validators[:2] {
		e2e.Eventually(t, "pruning", func() bool {
			log, _ := os.ReadFile(v.Log)
			return strings.Contains(string(log), "pruned a segment")
		})
	}
	c.Wipe(&g.Process)
	c.restartGateway(g)
}

func TestAGatewayWithAHorizonSubmitsAmendments(t *testing.T) {
	t.Parallel()
	c, g := startMovers(t)
	g.Command = append(g.Command, "--horizon", "24h")
	c.restartGateway(g)
	submit := slices.Replace(c.approve("quota", "--quota", "1=open_holds:7"), 2, 4, "--url", g.URL, "--token", g.Token)
	c.run(submit...).Must(t)
	e2e.Eventually(t, "the amendment to come into force", func() bool { return len(c.plan().Amendments) == 1 })
	if again := c.run(submit...); !strings.Contains(again.Stderr, "logged already") {
		t.Errorf("repeating the command gave %+v", again)
	}
}

// The keys of three validators in four have been replaced, which could seal a false log. The gateway has only genesis.
func TestAWipedGatewayFindsOutThatKeysHaveBeenRetired(t *testing.T) {
	t.Parallel()
	c, g := startMovers(t)
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
	for id := range ledger.ValidatorID(3) {
		old, name := c.Genesis.Validators[id], fmt.Sprint("fresh-", id)
		key, descriptor := c.keygen(old.Operator, "validator", name, "--region", old.Region, "--address", old.Address)
		c.enact(c.approve(name+"-amendment", "--rekey", fmt.Sprint(id, "=", descriptor)), func() {})
		c.restartWith(id, "key="+key)
		c.await(id, "vote with its new key", func(s *validator.Status) bool { return s.Voting })
	}
	e2e.Eventually(t, "a start that does not take the retired keys' word", func() bool { // a starved one may stop waiting for the seal
		c.Wipe(&g.Process)
		c.restartGateway(g)
		log, _ := os.ReadFile(g.Log)
		return strings.Contains(string(log), "read twice")
	})
	g.Command = append(g.Command, "--horizon", "1h")
	c.Wipe(&g.Process)
	c.restartGateway(g)
}
