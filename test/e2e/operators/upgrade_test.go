//go:build long

package operators

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var maxWait = flag.Duration("max-wait", 0, "how long a transfer may wait during an upgrade; only a quiet machine can be held to it")

// upgrader takes a local network from an earlier release to this program, by docs/operate/upgrading.md.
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

// foundOld has an earlier release found a network. A committee of seven has slack with one old program in it, so one can be forgotten.
func foundOld(t *testing.T, commit string) (*upgrader, *load) {
	old := e2e.Released(t, commit)
	n := e2e.StartProgram(t, old, "--committees", "1", "--committee-size", "7", "--processors", "2", "--accounts", "200", "--epoch", "3s")
	u, load := &upgrader{&changer{Network: n, t: t, dir: t.TempDir()}, old}, startLoad(t, n)
	u.keepReceipt(load)
	u.await(0, "have a checkpoint", func(s *validator.Status) bool { return s.Epoch > n.Genesis.Params.CheckpointEpochs })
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
	for _, commit := range []string{e2e.Previous, e2e.OfProtocol5} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			if u, load := foundOld(t, commit); u.Genesis.Protocol < ledger.LatestProtocol {
				u.switchProtocol(load)
			} else {
				u.replacePrograms(load, &u.Validators[1], func() {})
				load.finish(0, 1, 6)
			}
		})
	}
}

func (u *upgrader) switchProtocol(load *load) {
	t, present := u.t, e2e.Binary(u.t)
	wavering, crashing, straggler := &u.Validators[1], &u.Validators[2], &u.Validators[6]

	submit := u.approve("switch", "--protocol", fmt.Sprint(ledger.LatestProtocol))
	u.refuses("an old operator", "amend", "approve", u.path("switch.json"), "--genesis", u.Dir.Genesis(), "--key", u.Dir.OperatorKey(0))
	u.replacePrograms(load, wavering, func() { u.refused(submit, errors.New("upgrade or start validators [5 6]")) })
	founded := u.Genesis.Protocol
	u.await(straggler.ID, "say what it knows", func(s *validator.Status) bool { return s.Protocol == founded && s.LatestProtocol == founded })
	u.await(0, "say what it knows", func(s *validator.Status) bool {
		return s.Protocol == founded && s.LatestProtocol == ledger.LatestProtocol
	})
	e2e.GoProgram(t, u.old, "audit", "--dir", string(u.Dir), "--validator", "0")().Must(t)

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

// replacePrograms forgets the last validator and the authority's gateway. One of each kind goes back for a while, on a folder
// that this program has written to.
func (u *upgrader) replacePrograms(load *load, wavering *devnet.Validator, withTwoOld func()) {
	present := e2e.Binary(u.t)
	for i := range u.Validators[:5] {
		u.upgrade(&u.Validators[i], present)
	}
	withTwoOld()
	u.upgrade(&u.Validators[5], present)
	u.upgrade(wavering, u.old)
	u.upgrade(wavering, present)
	u.judgeWaits(load, "replacing validators")
	for i := range u.Gateways {
		u.restart(&u.Gateways[i].Process, present, u.Gateways[i].URL)
	}
	for _, program := range []string{u.old, present} {
		load.awaitProgress()
		u.restart(&u.Gateways[0].Process, program, u.Gateways[0].URL)
	}
	u.judgeWaits(load, "replacing gateways")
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
	u.verifies(u.receipts[0], u.Genesis.Protocol)
	u.verifies(u.path("served-later.json"), u.Genesis.Protocol)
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
