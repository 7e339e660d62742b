//go:build long

package operators

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
	"github.com/tidewater-ledger/tidewater/test/e2e/operators/tripwire"
)

var switchWrites = flag.Int("switch-writes", 24, "how many writes, from the old protocol's last header on, get a crash each")

// A network switches to each protocol only once, so this one's program takes many more for known, all alike.
func TestAValidatorIsKilledAtEveryWriteOfASwitch(t *testing.T) {
	t.Parallel()
	program := buildVariant(t, 200, "test/e2e/operators/tripwire")
	n := e2e.StartProgram(t, program, "--committees", "1", "--committee-size", "7", "--processors", "1", "--accounts", "200",
		"--epoch", "1s", "--protocol", fmt.Sprint(ledger.FirstProtocol))
	u, victims := &upgrader{changer: &changer{Network: n, t: t, dir: t.TempDir()}}, n.Validators[5:]
	for i := range victims {
		victims[i].Env = append(victims[i].Env, tripwire.Variable+"="+u.path("tripwire-%d", i))
		u.Restart(&victims[i].Process)
	}
	load := startLoad(t, n)
	load.auditor = program
	var switched []bool // for each crash, whether the folder was marked with the new protocol
	for write, next := 1, ledger.FirstProtocol+1; write <= *switchWrites; next++ {
		submit, roster := u.approveSwitch(program, next)
		for i := range victims {
			u.await(victims[i].ID, "vote", func(s *validator.Status) bool { return s.Voting && s.Protocol == next-1 })
			check(t, os.WriteFile(u.path("tripwire-%d", i), fmt.Appendf(nil, "%x %d", roster[:], write), 0o600))
			write++
		}
		submit()
		for i := range victims {
			e2e.Eventually(t, "the crash", func() bool { return !victims[i].Runs() })
			mark, _ := os.ReadFile(filepath.Join(victims[i].DataDir, "log", "0000000000-0000000000000000.history"))
			switched = append(switched, bytes.HasSuffix(mark, []byte{byte(next)}))
			check(t, os.Remove(u.path("tripwire-%d", i)))
			u.Restart(&victims[i].Process)
		}
	}
	if t.Log(switched); !slices.Contains(switched, false) || !slices.Contains(switched, true) {
		t.Error("the crashes did not fall on both sides of the switch")
	}
	u.judgeWaits(load, "all switches")
	load.finish(0, victims[0].ID, victims[1].ID)
}

// approveSwitch has the only operator approve a switch, and returns how to submit it, and the hash of the roster that it makes.
func (u *upgrader) approveSwitch(program string, to ledger.Protocol) (submit func(), roster canon.Hash) {
	proposal, approval := u.path("proposal.json"), u.path("approval.json")
	amend := func(args ...string) {
		e2e.GoProgram(u.t, program, append(append([]string{"amend"}, args...), "--genesis", u.Dir.Genesis())...)().Must(u.t)
	}
	u.await(0, "switch", func(s *validator.Status) bool { return s.Protocol == to-1 })
	amend("propose", "--status", u.Validators[0].StatusURL, "--protocol", fmt.Sprint(to), "--out", proposal)
	amend("approve", proposal, "--key", u.Dir.OperatorKey(0), "--out", approval)
	proposed, err := founding.Read[founding.Proposal](proposal)
	check(u.t, err)
	approved, err := founding.Read[founding.Approval](approval)
	check(u.t, err)
	proposed.Amendment.Approvals = []ledger.Approval{approved.Approval}
	return func() { amend("submit", "--dir", string(u.Dir), "--wait", "2m", proposal, approval) }, canon.SumOf("amendment", &proposed.Amendment)
}
