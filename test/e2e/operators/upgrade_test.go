//go:build long

package operators

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var (
	foundingProgram = flag.String("founder", "", "an earlier release, which founds and loads the network that is to be upgraded")
	maxWait         = flag.Duration("max-wait", 0, "how long a transfer may wait during an upgrade; only a quiet machine can be held to it")
)

// buildVariant builds the program as if another protocol were the latest, and links some further packages of the module into it.
// It can neither read nor write a later header.
func buildVariant(t *testing.T, latest ledger.Protocol, packages ...string) string {
	dir, source := t.TempDir(), filepath.Join(e2e.Root(), "ledger", "protocol.go")
	text, err := os.ReadFile(source)
	check(t, err)
	before, after, found := strings.Cut(string(text), "LatestProtocol = ")
	if !found {
		t.Fatalf("%s no longer sets LatestProtocol", source)
	}
	imports := "package main\n"
	for _, name := range packages {
		imports += fmt.Sprintf("import _ %q\n", "github.com/tidewater-ledger/tidewater/"+name)
	}
	write := func(name, contents string) string {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(contents), 0o600))
		return filepath.Join(dir, name)
	}
	program, overlay := filepath.Join(dir, "tidewater"), write("overlay.json", fmt.Sprintf(`{"Replace": {%q: %q, %q: %q}}`,
		source, write("protocol.go", fmt.Sprintf("%sLatestProtocol = Protocol(%d) // %s", before, latest, after)),
		filepath.Join(e2e.Root(), "cmd", "tidewater", "variant.go"), write("variant.go", imports)))
	build := exec.Command("go", "build", "-C", e2e.Root(), "-buildvcs=false", "-overlay", overlay, "-o", program, "./cmd/tidewater")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return program
}

// upgrader takes a local network from an old program to this one, by docs/upgrading.md.
type upgrader struct {
	*changer
	old string
}

var tooOld = fmt.Sprintf("%v for protocol %d", ledger.ErrOutdated, ledger.LatestProtocol)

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
	if bytes.Contains(output[last:], []byte("bad position")) {
		u.t.Errorf("%s blames the log", what)
	}
	u.t.Logf("%s: %s", what, bytes.TrimSpace(output[last:]))
}

// files returns the contents of a folder.
func (u *upgrader) files(dir string) map[string]string {
	files := map[string]string{}
	check(u.t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

func (u *upgrader) upgrade(v *devnet.Validator, program string) {
	u.t.Helper()
	u.restart(&v.Process, program, v.StatusURL)
	u.await(v.ID, "vote", func(s *validator.Status) bool { return s.Voting })
}

func (u *upgrader) verifies(file string, version ledger.Protocol) {
	u.t.Helper()
	u.run("verify", file).Must(u.t)
	var receipt proof.Receipt
	text, err := os.ReadFile(file)
	if check(u.t, errors.Join(err, json.Unmarshal(text, &receipt))); receipt.Proof.Header.Version != version {
		u.t.Errorf("%s is of version %d, not %d", file, receipt.Proof.Header.Version, version)
	}
}

// A committee of seven has slack with one old program in it, so one validator can be forgotten.
var upgradeShape = []string{"--committees", "1", "--committee-size", "7", "--processors", "2", "--accounts", "200", "--epoch", "3s"}

// foundOld starts a network that runs the old program, after a spell on an earlier release if there is one.
func foundOld(t *testing.T) (*upgrader, *load) {
	old := buildVariant(t, ledger.FirstProtocol)
	n := e2e.StartProgram(t, cmp.Or(*foundingProgram, old), upgradeShape...)
	u, load := &upgrader{&changer{Network: n, t: t, dir: t.TempDir()}, old}, startLoad(t, n)
	u.keepReceipt(load)
	if *foundingProgram == "" {
		return u, load
	}
	u.await(0, "have a checkpoint", func(s *validator.Status) bool { return s.Epoch > 5 })
	n.Kill(n.Processes()...)
	for _, p := range n.Processes() {
		p.Command[0] = old
	}
	n.Restart(n.Processes()...)
	load.awaitProgress()
	load.awaitProgress()
	u.run("anchor", "--status", n.Validators[0].StatusURL).Must(t)
	t.Logf("the longest wait across the restart of the whole fleet was %v", load.takeLongest())
	return u, load
}

// takeLongest returns the longest wait since it was last called.
func (l *load) takeLongest() (longest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	longest, l.longest = l.longest, 0
	return longest.Round(time.Millisecond)
}

func (u *upgrader) judgeWaits(load *load, stage string) {
	u.t.Helper()
	load.awaitProgress()
	longest := load.takeLongest()
	if u.t.Logf("%s: the longest wait was %v", stage, longest); *maxWait > 0 && longest > *maxWait {
		u.t.Errorf("that is over %v", *maxWait)
	}
}

func TestTheProtocolIsSwitchedUnderLoad(t *testing.T) {
	t.Parallel()
	u, load := foundOld(t)
	present := e2e.Binary(t)
	wavering, crashing, straggler := &u.Validators[1], &u.Validators[2], &u.Validators[6]

	submit := u.approve("switch", "--protocol", fmt.Sprint(ledger.LatestProtocol))
	u.refuses("an old operator", "amend", "approve", u.path("switch.json"), "--genesis", u.Dir.Genesis(), "--key", u.Dir.OperatorKey(0))
	for i := range u.Validators[:5] {
		u.upgrade(&u.Validators[i], present)
	}
	u.refused(submit, errors.New("upgrade or start validators [5 6]"))
	u.upgrade(&u.Validators[5], present)
	u.upgrade(wavering, u.old)
	u.upgrade(wavering, present)
	u.judgeWaits(load, "replacing validators")
	for i := range u.Gateways { // the authority's is forgotten
		u.restart(&u.Gateways[i].Process, present, u.Gateways[i].URL)
	}
	u.judgeWaits(load, "replacing gateways")
	u.await(straggler.ID, "say what it knows", func(s *validator.Status) bool { return s.Protocol == 3 && s.LatestProtocol == 3 })
	u.await(0, "say what it knows", func(s *validator.Status) bool { return s.Protocol == 3 && s.LatestProtocol == ledger.LatestProtocol })

	follower := &devnet.Process{Command: []string{u.old, "audit", "--dir", string(u.Dir), "--follow", "--patience", "2s"}, Log: u.path("follower.log")}
	u.Restart(follower)
	u.enact(submit, func() { u.Kill(&crashing.Process) }) // which leaves a bare quorum for the new protocol
	u.stops("the old validator", &straggler.Process)
	u.stops("the old gateway", &u.Authority.Process)
	u.stops("an old audit that follows the log", follower)
	u.judgeWaits(load, "the switch")
	u.keepReceipt(load)

	u.refuses("an old validator that was down", crashing.Command[1:]...)
	u.upgrade(crashing, present)
	u.refuses("the old validator, started again", straggler.Command[1:]...)
	u.upgrade(straggler, present)
	u.Wipe(&straggler.Process)
	u.refuses("an old validator on an empty disk", straggler.Command[1:]...)
	u.upgrade(straggler, present)
	u.refuses("the old gateway, started again", u.Authority.Command[1:]...)
	u.restart(&u.Authority.Process, present, u.Authority.URL)
	u.await(0, "show the new protocol", func(s *validator.Status) bool { return s.Protocol == ledger.LatestProtocol })
	u.rollsBackTooLate("a validator", &wavering.Process)
	u.upgrade(wavering, present)
	u.judgeWaits(load, "mending the stragglers")

	load.finish(0, wavering.ID, crashing.ID, straggler.ID)
	u.checkReadersAcrossTheSwitch()
	u.rollsBackTooLate("a gateway", &u.Gateways[0].Process)
}

func (u *upgrader) rollsBackTooLate(what string, p *devnet.Process) {
	u.t.Helper()
	u.End(syscall.SIGTERM, p)
	before := u.files(p.DataDir)
	u.refuses(what+" that is rolled back too late", p.Command[1:]...)
	after := u.files(p.DataDir)
	for path, contents := range before {
		if kept, ok := after[path]; !ok || kept != contents {
			u.t.Errorf("the old program changed or deleted %s", path)
		}
	}
}

func (u *upgrader) checkReadersAcrossTheSwitch() {
	check(u.t, os.WriteFile(u.path("served-later.json"), u.receipt(1), 0o600))
	u.verifies(u.receipts[0], ledger.FirstProtocol)
	u.verifies(u.path("served-later.json"), ledger.FirstProtocol)
	u.verifies(u.receipts[1], ledger.LatestProtocol)
	e2e.GoProgram(u.t, u.old, "verify", "--genesis", u.Dir.Genesis(), u.receipts[0])().Must(u.t)
	u.refuses("an old verifier", "verify", "--genesis", u.Dir.Genesis(), u.receipts[1])

	u.Run("audit", "--raw", u.path("log.raw")).Must(u.t)
	u.run("audit", "--file", u.path("log.raw")).Must(u.t)
	u.refuses("an old console", "console", "--genesis", u.Dir.Genesis(), "--listen", "127.0.0.1:0", "--key-file", u.Dir.AuditorKey(),
		"--token-file", u.Dir.ConsoleToken(), "--roster-file", u.path("console.roster"), u.Validators[0].StatusURL)
	u.refuses("an old audit", "audit", "--dir", string(u.Dir))
	u.refuses("an old audit of one validator", "audit", "--dir", string(u.Dir), "--validator", "0")
	u.refuses("an old audit of a file", "audit", "--genesis", u.Dir.Genesis(), "--file", u.path("log.raw"))
}
