//go:build long

package operators

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// buildOldProgram builds the program as if no version but the first had been invented. It can neither read nor write
// a later header.
func buildOldProgram(t *testing.T) string {
	dir, source := t.TempDir(), filepath.Join(e2e.Root(), "ledger", "protocol.go")
	text, err := os.ReadFile(source)
	check(t, err)
	before, after, found := strings.Cut(string(text), "LatestProtocol = ")
	if !found {
		t.Fatalf("%s no longer sets LatestProtocol", source)
	}
	edited, overlay, program := filepath.Join(dir, "protocol.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "tidewater")
	check(t, os.WriteFile(edited, []byte(before+"LatestProtocol = FirstProtocol // "+after), 0o600))
	check(t, os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, source, edited), 0o600))
	build := exec.Command("go", "build", "-C", e2e.Root(), "-buildvcs=false", "-overlay", overlay, "-o", program, "./cmd/tidewater")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return program
}

// upgrader takes a local network from an old program to this one, by the guide's section on upgrading.
type upgrader struct {
	*changer
	old string
}

var tooOld = fmt.Sprintf("%v for version %d of the protocol", ledger.ErrOutdated, ledger.LatestProtocol)

func (u *upgrader) restart(p *devnet.Process, program, port string) {
	u.t.Helper()
	u.End(syscall.SIGTERM, p)
	p.Command[0] = program
	u.Restart(p)
	awaitReady(u.t, port)
}

// refuses requires the old program to end by itself, and to say why.
func (u *upgrader) refuses(what string, args ...string) {
	u.t.Helper()
	ctx, cancel := context.WithTimeout(u.t.Context(), e2e.Patience)
	defer cancel()
	command := exec.CommandContext(ctx, u.old, args...)
	command.SysProcAttr = devnet.DieWithParent()
	output, _ := command.CombinedOutput()
	u.saysWhy(what, output)
	if code := command.ProcessState.ExitCode(); code != 1 {
		u.t.Errorf("%s ended with code %d", what, code)
	}
}

// stops is refuses for a process that is running already.
func (u *upgrader) stops(what string, p *devnet.Process) {
	u.t.Helper()
	e2e.Eventually(u.t, what+" to stop", func() bool { return !p.Runs() })
	output, err := os.ReadFile(p.Log)
	check(u.t, err)
	u.saysWhy(what, output)
}

func (u *upgrader) saysWhy(what string, output []byte) {
	u.t.Helper()
	last := bytes.LastIndex(output, []byte("tidewater: "))
	if last < 0 || !bytes.Contains(output[last:], []byte(tooOld)) {
		u.t.Fatalf("%s did not end by saying that it is too old:\n%s", what, output[max(0, len(output)-3000):])
	}
	u.t.Logf("%s: %s", what, bytes.TrimSpace(output[last:]))
}

func (u *upgrader) fingerprint(dir string) string {
	sums, err := exec.Command("bash", "-c", `find "$0" -type f -exec cksum {} + | sort`, dir).Output()
	check(u.t, err)
	return string(sums)
}

func TestTheProtocolIsSwitchedUnderLoad(t *testing.T) {
	t.Parallel()
	old, present := buildOldProgram(t), e2e.Binary(t)
	n := e2e.StartProgram(t, old, "--committees", "2", "--committee-size", "4", "--reserves", "1", "--processors", "2",
		"--accounts", "200", "--epoch", "3s")
	u := &upgrader{&changer{Network: n, t: t, dir: t.TempDir()}, old}
	load := startLoad(t, n)
	u.keepReceipt(load)

	// One validator and the authority's gateway are forgotten. Another is rolled back, which is possible until the switch.
	straggler, wavering := &n.Validators[8], &n.Validators[1]
	for i := range n.Validators[:8] {
		u.restart(&n.Validators[i].Process, present, n.Validators[i].StatusURL)
	}
	u.restart(&wavering.Process, old, wavering.StatusURL)
	u.restart(&wavering.Process, present, wavering.StatusURL)
	for i := range n.Gateways {
		u.restart(&n.Gateways[i].Process, present, n.Gateways[i].URL)
	}
	load.awaitProgress()
	for v, want := range map[*devnet.Validator]ledger.Protocol{straggler: ledger.FirstProtocol, wavering: ledger.LatestProtocol} {
		var status node.Status
		if check(t, node.Get(t.Context(), v.StatusURL, "/status", &status)); status.LatestProtocol != want {
			t.Errorf("validator %d says that it knows version %d, not %d", v.ID, status.LatestProtocol, want)
		}
	}

	submit := u.approve("switch", "--protocol", fmt.Sprint(ledger.LatestProtocol))
	u.refuses("an old operator", "amend", "approve", u.path("switch.json"), "--genesis", n.Dir.Genesis(), "--key", n.Dir.OperatorKey(0))
	u.enact(submit, func() {})
	u.stops("the old validator", &straggler.Process)
	u.stops("the old gateway", &n.Authority.Process)
	load.awaitProgress() // answers to what was sent before the switch are now out of the way
	u.keepReceipt(load)

	u.refuses("the old validator, started again", straggler.Command[1:]...)
	n.Wipe(&straggler.Process)
	u.refuses("the old validator, on an empty disk", straggler.Command[1:]...)
	u.refuses("the old gateway, started again", n.Authority.Command[1:]...)
	u.refuses("an old audit", "audit", "--dir", string(n.Dir))
	u.refuses("an old verifier", "verify", "--genesis", n.Dir.Genesis(), u.receipts[1])
	u.restart(&straggler.Process, present, straggler.StatusURL)
	u.restart(&n.Authority.Process, present, n.Authority.URL)

	switched := u.plan().Epoch
	u.await(wavering.ID, "vote under the new version", func(s *validator.Status) bool { return s.Voting && s.Epoch > switched })
	n.End(syscall.SIGTERM, &wavering.Process)
	before := u.fingerprint(wavering.DataDir)
	u.refuses("a validator that is rolled back too late", wavering.Command[1:]...)
	if u.fingerprint(wavering.DataDir) != before {
		t.Error("the old program changed a folder that it cannot read")
	}
	u.restart(&wavering.Process, present, wavering.StatusURL)
	u.await(straggler.ID, "vote", func(s *validator.Status) bool { return s.Voting })

	load.awaitProgress()
	load.finish(0, wavering.ID, straggler.ID)
	check(t, os.WriteFile(u.path("served-later.json"), u.receipt(1), 0o600))
	var versions []ledger.Protocol
	for _, file := range append(u.receipts, u.path("served-later.json")) {
		u.run("verify", file).Must(t)
		var receipt proof.Receipt
		text, err := os.ReadFile(file)
		check(t, err)
		check(t, json.Unmarshal(text, &receipt))
		versions = append(versions, receipt.Proof.Header.Version)
	}
	if want := []ledger.Protocol{ledger.FirstProtocol, ledger.LatestProtocol, ledger.FirstProtocol}; !slices.Equal(versions, want) {
		t.Errorf("the receipts have the versions %v, not %v", versions, want)
	}
}
