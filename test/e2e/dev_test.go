package e2e

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

var smallest = []string{"--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "101"}

// pasteCurl runs the last line that dev printed.
func pasteCurl(n *Network) api.Result {
	t := n.t
	t.Helper()
	var line string
	Eventually(t, "the curl line", func() bool {
		line = tail(n.Output(), 1)
		return strings.HasPrefix(line, "curl ")
	})
	return shellTransfer(t, line)
}

func shellTransfer(t testing.TB, line string) api.Result {
	t.Helper()
	var answer api.Results
	Eventually(t, "an answer to curl", func() bool {
		output, err := exec.Command("sh", "-c", line).Output()
		if err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		if (Result{Stdout: string(output)}).JSON(t, &answer); len(answer.Results) != 1 {
			t.Fatalf("%s: %s", line, output)
		}
		return answer.Results[0].Status != api.Pending
	})
	return answer.Results[0]
}

func TestDevStopsAndResumes(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	n := Start(t, smallest...)
	first := pasteCurl(n)
	line := tail(n.Output(), 1)
	if !first.Posted() || len(n.Validators) != 4 || len(n.Gateways) != 2 {
		t.Fatalf("%d validators and %d gateways gave %+v", len(n.Validators), len(n.Gateways), first)
	}
	if second := n.Run("dev"); second.Code != 1 || !strings.Contains(second.Stderr, "running already") {
		t.Errorf("a second dev on the same folder gave %+v", second)
	}

	n.Restart(&n.Validators[0].Process) // by hand, so it outlives dev
	n.Wipe(&n.Validators[1].Process, &n.Gateways[0].Process)
	n.Pause(&n.Validators[2].Process)
	byHand := n.Validators[0].PID
	n.Stop()
	for _, p := range n.Processes() {
		if devnet.Alive(p.PID) != (p.PID == byHand) {
			t.Errorf("after SIGTERM, %v is alive: %v", p.Command, devnet.Alive(p.PID))
		}
	}
	if refused := n.Run("dev", "--committees", "2"); refused.Code != 2 || !strings.Contains(refused.Stderr, "--committees 1, not 2") {
		t.Errorf("a flag that contradicts genesis gave %+v", refused)
	}

	n.flags = nil // genesis has the shape
	n.Resume()
	if devnet.Alive(byHand) || len(n.Validators) != 4 {
		t.Errorf("%d validators were resumed; the one that was left over is alive: %v", len(n.Validators), devnet.Alive(byHand))
	}
	if again := shellTransfer(t, line); again != first {
		t.Errorf("the first answer was %+v, and after resuming it is %+v", first, again)
	}
	if next := pasteCurl(n); !next.Posted() || next.Position <= first.Position {
		t.Errorf("a new transfer gave %+v", next)
	}
}

func TestExitCodes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	junk := writeFile(t, "junk", "key,at_us\n")
	for code, commands := range map[int][]string{
		1: {"bench --dir " + dir, "bench --trace " + junk, "bench merge " + junk, "host start --dir " + dir},
		2: {
			"", "nonsense", "dev --nonsense", "dev --committee-size 3 --dir " + dir, "dev --committees 65537 --dir " + dir,
			"dev --round 1ms --dir " + dir, "dev --gateways 5 --dir " + t.TempDir(), "bench --rate 0", "bench --via pigeon",
			"bench --rate 5 --trace " + junk, "bench --share 2/2", "bench --range 5s..2s",
		},
	} {
		for _, command := range commands {
			var failure struct{ Error string }
			result := Run(t, append(strings.Fields(command), "--json")...)
			if result.JSON(t, &failure); result.Code != code || failure.Error == "" || result.Stderr == "" {
				t.Errorf("%q gave %+v, not exit code %d and an error", command, result, code)
			}
		}
	}
	Run(t, "--help").Must(t)
	if help := Run(t, "bench", "--help").Must(t); !strings.Contains(help.Stdout, "--trace") {
		t.Errorf("the help of bench has no flags:\n%s", help.Stdout)
	}
}

// The system hangs up on a paused process when the shell that started its group ends.
func TestAHangupEndsNoServer(t *testing.T) {
	t.Parallel()
	n := Start(t, smallest...)
	servers := []*devnet.Process{&n.Validators[0].Process, &n.Gateways[0].Process}
	n.Pause(servers...)
	n.Signal(syscall.SIGHUP, servers...)
	n.Signal(syscall.SIGCONT, servers...)
	n.Run("transfer", "0:0", "1:0", "1").Must(t)
	Eventually(t, "the validator to answer", func() bool { return n.Status(0) != nil })
}
