package operators

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	command.Env = append(os.Environ(), append(f.env, "PATH="+filepath.Dir(e2e.Binary(f.t))+":"+os.Getenv("PATH"))...)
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

// foundingSteps returns the guide's blocks of commands.
func foundingSteps(t *testing.T) (steps []string) {
	guide, err := os.ReadFile(filepath.Join(e2e.Root(), "docs", "operators.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(guide), -1) {
		steps = append(steps, block[1])
	}
	if len(steps) != 7 {
		t.Fatalf("the guide has %d blocks of commands, and this test knows who runs 7", len(steps))
	}
	return steps
}

func TestTheGuideFoundsANetwork(t *testing.T) {
	t.Parallel()
	e2e.Admit(t)
	steps, ports := foundingSteps(t), freePorts(t, 9)
	var operators []*founder
	for i, name := range []string{"ash", "birch", "cedar", "damson"} {
		operators = append(operators, &founder{t, t.TempDir(), []string{
			"NAME=" + name, fmt.Sprint("REGION=region-", i), fmt.Sprint("ID=", i),
			"ADDRESS=" + ports[i], "STATUS=" + ports[4+i], "GATEWAY=" + ports[8],
		}})
		operators[i].run(steps[0])
	}
	authority := &founder{t: t, dir: t.TempDir()}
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
}
