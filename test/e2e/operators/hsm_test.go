package operators

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// Every party has a token of its own, and goes through docs/operate/hsm.md wherever that departs from the operator's guide.
func TestTheGuideKeepsKeysInAnHSM(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("softhsm2-util"); err != nil {
		t.Skip("softhsm2 is not installed")
	}
	steps, guide := foundingSteps(t), commandsOf(t, "operate/hsm.md", 6)
	token, approve, rotate := guide[0]+guide[1], guide[4], guide[5]
	steps[0], steps[1] = token+guide[2], token+guide[3]
	operators, authority := found(t, steps)
	ash := operators[0]
	const gateway = ` --url "http://$GATEWAY" --token "$(cat gateway.token)"`

	ash.run(`tidewater amend propose --status "$STATUS" --threshold 4`)
	for i, operator := range operators[1:] {
		operator.run(fmt.Sprintf("cp %s/proposal.json .\n%scp approval.json %[1]s/approval-%[3]d.json", ash.dir, approve, i))
	}
	if answer := ash.run("tidewater amend submit proposal.json approval-*.json --wait 2m" + gateway); !strings.HasPrefix(answer, "posted") {
		t.Errorf("the amendment: %s", answer)
	}

	before := ash.run("cat processor-ash.key")
	ash.run(rotate)
	if ash.run("cat processor-ash.key") == before {
		t.Error("the rotation left the key file as it was")
	}
	for _, party := range append(operators[:4:4], authority) {
		if files := party.run(`grep -l '"seed"' *.key`); files != "validator-first.key\n" && files != "auditor-supervisor.key\n" {
			t.Errorf("these files have secret keys:\n%s", files)
		}
	}

	// A second gateway can take over only if the log has the key that the rotation made.
	ports := freePorts(t, 2)
	ash.env = append(ash.env, "GATEWAY="+ports[0])
	ash.start(`tidewater gateway --genesis genesis.json --processor 0 --key-file processor-ash.key --token-file gateway.grants ` +
		`--data-dir second --listen "$GATEWAY"`)
	authority.env = append(authority.env, "GATEWAY="+ports[1])
	const clearing = `tidewater gateway --genesis genesis.json --processor 65535 --key-file "$(grep -o 'pkcs11:[^"]*' authority-clearing.key)" ` +
		`--token-file gateway.grants --data-dir gateway --listen "$GATEWAY"`
	authority.run("(umask 077; tidewater token add all --scopes read,pay,administer --token-file gateway.grants > gateway.token); echo 11111111 > pin")
	output, err := authority.shell(clearing).CombinedOutput()
	if exit := new(exec.ExitError); !errors.As(err, &exit) || exit.ExitCode() != 2 || !strings.Contains(string(output), "refused the PIN") {
		t.Errorf("with a wrong PIN: %v: %s", err, output)
	}
	authority.run("echo 12345678 > pin")
	authority.start(clearing)
	awaitReady(t, ports[0])
	awaitReady(t, ports[1])
	authority.run("tidewater issue 0:0 1000 --wait 2m" + gateway)
	if output, err := authority.shell("tidewater rotate-key" + gateway).CombinedOutput(); err == nil || !strings.Contains(string(output), "as a URI") {
		t.Errorf("rotating a key that has no file: %v: %s", err, output)
	}
	if answer := ash.run("tidewater transfer --key 3 0:0 1:7 100750 --wait 2m" + gateway); !strings.HasPrefix(answer, "posted") {
		t.Errorf("spending what was issued: %s", answer)
	}
}
