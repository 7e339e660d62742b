//go:build long

package operators

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startWithJoiners starts four validators, and makes the keys of three more. With all of those, a seal would need five.
func startWithJoiners(t *testing.T, epoch string) (c *changer, keyFiles []string, add [][]string) {
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--gateways", "1", "--accounts", "100", "--epoch", epoch)
	c = &changer{Network: n, t: t, dir: t.TempDir(), ports: freePorts(t, 6)}
	for i := range 3 {
		key, descriptor := c.keygen(0, "validator", fmt.Sprint("joiner", i), "--region", n.Genesis.Validators[0].Region, "--address", c.port())
		keyFiles, add = append(keyFiles, key), append(add, []string{"--add", descriptor})
	}
	return c, keyFiles, add
}

// The epoch outlasts the test, so what is logged stays pending.
func TestTooManyJoinersAreRefusedAtOnceOrInSteps(t *testing.T) {
	t.Parallel()
	c, _, add := startWithJoiners(t, "30m")
	refused := func(changes ...[]string) {
		t.Helper()
		propose := []string{"amend", "propose", "--status", c.Validators[0].StatusURL, "--out", c.path("try.json")}
		if result := c.run(append(propose, slices.Concat(changes...)...)...); result.Code != 1 || !strings.Contains(result.Stderr, "the log would stop") {
			t.Errorf("with %d joiners more: %+v", len(changes), result)
		}
	}
	refused(add...)
	c.run(c.approve("first", add[0]...)...).Must(t)
	e2e.Eventually(t, "the amendment to be pending", func() bool { return len(c.plan().Pending) == 1 })
	refused(add[1:]...)
}

// Two joiners are the most that four validators can take. The log needs neither, and both come to vote.
func TestTheLogGoesOnWithAsManyJoinersAsAreAccepted(t *testing.T) {
	t.Parallel()
	c, keyFiles, add := startWithJoiners(t, "3s")
	c.enact(c.approve("grow", slices.Concat(add[:2]...)...), func() {})
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
	for i, key := range keyFiles[:2] {
		c.join(ledger.ValidatorID(4+i), key)
	}
	for id := range ledger.ValidatorID(6) {
		c.await(id, "vote", func(s *validator.Status) bool { return s.Voting })
	}
	c.approve("last", add[2]...)
}

// Two have joined four, and have never run. With a third, a seal would need one of them.
func TestAJoinerIsRefusedUntilThoseBeforeItVote(t *testing.T) {
	t.Parallel()
	c, keyFiles, add := startWithJoiners(t, "3s")
	c.enact(c.approve("grow", slices.Concat(add[:2]...)...), func() {})
	last := c.approve("last", add[2]...)
	c.refused(last, founding.ErrStall)
	c.join(4, keyFiles[0])
	c.enact(last, func() {})
	var first uint64
	c.await(0, "seal as one of seven", func(s *validator.Status) bool {
		first = cmp.Or(first, s.Height)
		return s.Height > first+2
	})
}

// With one of four lost, the fleet cannot grow, since a seal of five needs four. It can replace that one.
func TestAFleetCanReplaceAValidatorThatItHasLost(t *testing.T) {
	t.Parallel()
	c, _, add := startWithJoiners(t, "3s")
	c.Kill(&c.Validators[3].Process)
	c.refused(c.approve("grow", add[0]...), founding.ErrStall)
	c.enact(c.approve("replace", append(add[0], "--remove", "3")...), func() {})
	c.Run("transfer", "0:1", "1:1", "1", "--wait", "2m").Must(t)
}

// With one of four lost, a fifth would stop the log. A program sends that amendment itself, and asks nobody.
func TestNoWayRoundTheRollIsOpenByDefault(t *testing.T) {
	t.Parallel()
	c, _, add := startWithJoiners(t, "30m")
	c.Kill(&c.Validators[3].Process)
	submit := c.approve("grow", add[0]...)
	proposal, err := founding.Read[founding.Proposal](c.path("grow.json"))
	check(t, err)
	approvals, err := founding.ReadAll[founding.Approval](submit[len(submit)-int(c.Genesis.Threshold):])
	check(t, err)
	entry, err := proposal.Entry(c.Genesis, approvals)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()

	caller := &api.Caller{URL: c.Gateways[0].URL, Token: c.Gateways[0].Token}
	request := api.Amendments{Amendments: []api.Amendment{{Key: entry.Key, Amendment: entry.Body}}}
	err = caller.Post(ctx, "/v1/amendments", request, new(api.Results))
	if p := new(api.Problem); !errors.As(err, &p) || p.Field != "amendments[0].accept_risks" {
		t.Errorf("the gateway: %v", err)
	}

	key, err := config.LoadLongTermKey(c.Dir.ProcessorKey(1), config.Processor)
	check(t, err)
	direct, err := client.Open(client.Options{Genesis: c.Genesis, Processor: 1, Key: key})
	check(t, err)
	defer direct.Close()
	var amendment ledger.Amendment
	check(t, canon.Decode(entry.Body, &amendment))
	if _, err := direct.Amend(ctx, entry.Key, &amendment); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("Amend: %v", err)
	}
	if _, err := direct.Commit(ctx, entry); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("Commit: %v", err)
	}
	if len(c.plan().Pending) != 0 {
		t.Fatal("it was logged")
	}
	c.run(append(submit, "--accept-risk-of-stall")...).Must(t)
}
