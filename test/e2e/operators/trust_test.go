//go:build long

package operators

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func isVoting(s *validator.Status) bool { return s.Voting }

// genesisAlone returns a copy of genesis that has no anchor beside it.
func (c *changer) genesisAlone() string {
	path := filepath.Join(c.t.TempDir(), "genesis.json")
	check(c.t, config.WriteGenesis(path, c.Genesis))
	return path
}

func needsAnchor(t *testing.T, args ...string) {
	t.Helper()
	if r := e2e.Run(t, args...); r.Code != 1 || !strings.Contains(r.Stderr, "tidewater anchor") {
		t.Errorf("%v: %+v", args, r)
	}
}

func TestTrustIsRenewedWhileProgramsRunAndExpiresOtherwise(t *testing.T) {
	t.Parallel()
	const period = 30 * time.Second
	c, g := startMovers(t, "--trust-period", period.String())
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
	receipt, raw, alone := c.path("receipt.json"), c.path("raw"), c.genesisAlone()
	check(t, os.WriteFile(receipt, c.receipt(2), 0o600))
	c.Run("audit", "--raw", raw).Must(t)
	time.Sleep(time.Until(time.Unix(0, c.Genesis.Founded).Add(period + time.Second)))

	offline := [][]string{{"verify", "--genesis", alone, receipt}, {"audit", "--genesis", alone, "--file", raw}}
	for _, args := range offline {
		needsAnchor(t, args...)
	}
	needsAnchor(t, "audit", "--genesis", alone, "--key-file", c.Dir.AuditorKey())
	key, err := config.LoadLongTermKey(c.Dir.ProcessorKey(1), config.Processor)
	check(t, err)
	options := client.Options{Genesis: c.Genesis, Processor: 1, Key: key}
	if _, err := client.Open(options); !errors.Is(err, client.ErrExpired) {
		t.Errorf("a client with genesis alone gives: %v", err)
	}
	options.Landmark = c.Dir.Trust(c.Genesis).Anchor()
	library, err := client.Open(options)
	check(t, err)
	e2e.Run(t, "verify", "--genesis", c.Dir.Genesis(), receipt).Must(t)

	// A lost disk needs nothing, and a lost machine needs an anchor.
	v := &c.Validators[0].Process
	v.Command, g.Command = append(v.Command, "--set", "genesis="+alone), append(g.Command, "--genesis", alone)
	c.Wipe(v, &g.Process)
	needsAnchor(t, slices.Concat(v.Command[1:], []string{"--set", "roster_file=" + c.path("none.roster")})...)
	needsAnchor(t, slices.Concat(g.Command[1:], []string{"--roster-file", c.path("none.roster")})...)
	c.Restart(v)
	c.await(0, "vote again", isVoting)
	c.restartGateway(g)

	e2e.Run(t, "anchor", "--genesis", alone, "--status", c.Validators[1].StatusURL).Must(t)
	for _, args := range offline {
		e2e.Run(t, args...).Must(t)
	}

	// The log stands still for longer than the period, so all stop. Operators then vouch for the roster, as dev does.
	c.Kill(&c.Validators[2].Process, &c.Validators[3].Process)
	time.Sleep(period)
	for _, p := range []*devnet.Process{v, &g.Process} {
		e2e.Eventually(t, "the trust to expire", func() bool {
			log, _ := os.ReadFile(p.Log)
			return !devnet.Alive(p.PID) && strings.Contains(string(log), "tidewater anchor")
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	defer cancel()
	if _, _, err := library.Balance(ctx, ledger.Account{Processor: 1}); !errors.Is(err, client.ErrExpired) {
		t.Errorf("the client gives: %v", err)
	}
	c.Stop()
	c.Resume()
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
	c.Run("audit").Must(t)
}

// Genesis then names nobody who is left, under any key.
func TestALostDiskAfterEveryFounderHasGone(t *testing.T) {
	t.Parallel()
	for name, checkpointEpochs := range map[string]string{"by a checkpoint": "1", "by a replay": "1000"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := startMovers(t, "--checkpoint-epochs", checkpointEpochs)
			c.ports = freePorts(t, 8)
			c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
			receipt, raw := c.path("receipt.json"), c.path("raw")
			check(t, os.WriteFile(receipt, c.receipt(2), 0o600))
			c.Run("audit", "--raw", raw).Must(t)
			for id := ledger.ValidatorID(4); id < 8; id++ {
				old, name := c.Genesis.Validators[id-4], fmt.Sprint("heir", id)
				key, file := c.keygen(old.Operator, "validator", name, "--region", old.Region, "--address", c.port())
				c.enact(c.approve(name, "--add", file), func() {})
				c.join(id, key)
				c.await(id, "vote", isVoting)
			}
			c.Validators[0].StatusURL = c.Validators[7].StatusURL // from which amendments are proposed
			for id := range 4 {
				c.enact(c.approve(fmt.Sprint("removal", id), "--remove", fmt.Sprint(id)), func() {})
				c.Kill(&c.Validators[id].Process)
			}
			lost := &c.Validators[4].Process
			lost.DataDir = c.path("data-4")
			c.Wipe(lost)
			c.Restart(lost)
			c.await(4, "vote, unaided", isVoting)
			c.Kill(&c.Validators[5].Process) // so that the log needs its vote
			c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
			c.Run("audit", "--validator", "4").Must(t)

			// Only the list of headers shows that the founders' records are true.
			alone := c.genesisAlone()
			for code, flags := range [][]string{0: {"--headers"}, 1: nil} {
				check(t, os.RemoveAll(alone+".headers"))
				e2e.Run(t, append([]string{"anchor", "--genesis", alone, "--status", c.Validators[6].StatusURL}, flags...)...).Must(t)
				for _, args := range [][]string{{"verify", receipt}, {"audit", "--file", raw}} {
					if r := e2e.Run(t, append(args, "--genesis", alone, "--anchor", alone+".anchor")...); r.Code != code {
						t.Errorf("%v, after anchor %v: %+v", args, flags, r)
					}
				}
			}
			// A receipt that is fetched again needs no list.
			check(t, os.WriteFile(receipt, c.receipt(2), 0o600))
			e2e.Run(t, "verify", receipt, "--genesis", alone).Must(t)
		})
	}
}
