package operators

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// founder is one party, with a folder that no other reads.
type founder struct {
	t   *testing.T
	dir string
	env []string
}

func (f *founder) shell(script string) *exec.Cmd {
	command := exec.Command("bash", "-euc", script)
	command.Dir = f.dir
	command.Env = slices.Concat(os.Environ(), f.env, []string{
		"PATH=" + filepath.Dir(e2e.Binary(f.t)) + ":" + os.Getenv("PATH"),
		"SOFTHSM2_CONF=" + filepath.Join(f.dir, "softhsm2.conf"), // as docs/operate/hsm.md exports it
	})
	return command
}

func (f *founder) run(script string) string {
	f.t.Helper()
	output, err := f.shell(script).CombinedOutput()
	if err != nil {
		f.t.Fatalf("%s\n%v\n%s", script, err, output)
	}
	return string(output)
}

// start leaves the script's last command running, in place of the shell.
func (f *founder) start(script string) {
	last := strings.LastIndex(script, "tidewater ")
	background(f.t, f.shell(script[:last]+"exec "+script[last:]))
}

func foundingSteps(t *testing.T) []string { return commandsOf(t, "operate/founding.md", 7) }

// commandsOf returns a guide's blocks of commands.
func commandsOf(t *testing.T, name string, count int) (steps []string) {
	guide, err := os.ReadFile(filepath.Join(e2e.Root(), "docs", name))
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(guide), -1) {
		steps = append(steps, block[1])
	}
	if len(steps) != count {
		t.Fatalf("%s has %d blocks of commands, and this test knows who runs %d", name, len(steps), count)
	}
	return steps
}

func TestTheGuideFoundsANetwork(t *testing.T) {
	t.Parallel()
	found(t, foundingSteps(t))
}

// found goes through the steps of founding, up to a payment that an audit confirms, and leaves the network running.
func found(t *testing.T, steps []string) (operators []*founder, authority *founder) {
	e2e.Admit(t)
	ports := freePorts(t, 9)
	for i, name := range []string{"ash", "birch", "cedar", "damson"} {
		operators = append(operators, &founder{t, t.TempDir(), []string{
			"NAME=" + name, fmt.Sprint("REGION=region-", i), fmt.Sprint("ID=", i),
			"ADDRESS=" + ports[i], "STATUS=" + ports[4+i], "GATEWAY=" + ports[8],
		}})
		operators[i].run(steps[0])
	}
	authority = &founder{t, t.TempDir(), []string{"NAME=clearing"}}
	authority.run(steps[1])

	everyone, printed := append(operators[:4:4], authority), map[string]bool{}
	for i, to := range everyone {
		for j, from := range everyone { // each files them under other names, and so reads them in another order
			to.run(fmt.Sprintf("mkdir -p descriptors; cp %s/descriptor.json descriptors/%d.json", from.dir, (i+j)%len(everyone)))
		}
		printed[to.run(steps[2])], printed[to.run("tidewater genesis show")] = true, true
	}
	if len(printed) != 1 {
		t.Fatalf("the founders disagree: %v", printed)
	}

	for _, operator := range operators {
		operator.run(steps[3])
		operator.start(steps[4])
	}
	operators[0].start(steps[5])
	for _, port := range ports[4:] {
		awaitReady(t, port)
	}
	if answer := operators[0].run(steps[6]); !strings.HasPrefix(answer, "posted at position") {
		t.Fatalf("the transfer: %s", answer)
	}
	authority.run("tidewater audit --genesis genesis.json --key-file auditor-supervisor.key --until 2 --balances balances.csv")
	if balances := authority.run("cat balances.csv"); !strings.Contains(balances, "\n1:7,100250\n") {
		t.Errorf("the auditor does not see the payment:\n%.500s", balances)
	}
	return operators, authority
}
