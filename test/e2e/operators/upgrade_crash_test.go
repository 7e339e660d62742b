//go:build long

package operators

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
	"github.com/tidewater-ledger/tidewater/test/e2e/operators/tripwire"
)

var switchWrites = flag.Int("switch-writes", 24, "how many writes, from the old protocol's last header on, get a crash each")

// buildWired builds the program with a tripwire. A network switches to each protocol only once, so this program knows many more, all alike.
func buildWired(t *testing.T) string {
	dir, source := t.TempDir(), filepath.Join(e2e.Root(), "ledger", "protocol.go")
	text, err := os.ReadFile(source)
	check(t, err)
	before, after, found := strings.Cut(string(text), "LatestProtocol = ")
	if !found {
		t.Fatalf("%s no longer sets LatestProtocol", source)
	}
	write := func(name, contents string) string {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(contents), 0o600))
		return filepath.Join(dir, name)
	}
	program, overlay := filepath.Join(dir, "tidewater"), write("overlay.json", fmt.Sprintf(`{"Replace": {%q: %q, %q: %q}}`,
		source, write("protocol.go", before+"LatestProtocol = Protocol(200) // "+after),
		filepath.Join(e2e.Root(), "cmd", "tidewater", "wired.go"),
		write("wired.go", `package main; import _ "github.com/tidewater-ledger/tidewater/test/e2e/operators/tripwire"`)))
	build := exec.Command("go", "build", "-C", e2e.Root(), "-buildvcs=false", "-overlay", overlay, "-o", program, "./cmd/tidewater")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return program
}

func TestAValidatorIsKilledAtEveryWriteOfASwitch(t *testing.T) {
	t.Parallel()
	program := buildWired(t)
	n := e2e.StartProgram(t, program, "--committees", "1", "--committee-size", "7", "--processors", "1", "--accounts", "200",
		"--epoch", "1s", "--protocol", fmt.Sprint(ledger.LatestProtocol-1))
	u, victims := &upgrader{changer: &changer{Network: n, t: t, dir: t.TempDir()}}, n.Validators[5:]
	for i := range victims {
		victims[i].Env = append(victims[i].Env, tripwire.Variable+"="+u.path("tripwire-%d", i))
		u.Restart(&victims[i].Process)
	}
	load := startLoad(t, n)
	load.auditor = program
	var switched []bool // for each crash, whether the folder was marked with the new protocol
	for write, next := 1, ledger.LatestProtocol; write <= *switchWrites; next++ {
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
