//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
)

// One of the four members of each committee lies, starting with those who lead. All load must be answered,
// and agree with a replay of the log, and on one network every lie must have been told.
//
// A liar can lose its lead before any bundle reaches it, and a slow one is seldom chosen again. Waiting would
// then be in vain, so the test goes on to another network. A wrong or missing answer on any of them fails it.
func TestLiarsCostTimeButNoAnswer(t *testing.T) {
	t.Parallel()
	for _, lies := range []string{"slow,censor,fence,withhold", "equivocate,forge,false-answers"} {
		t.Run(lies, func(t *testing.T) {
			t.Parallel()
			const networks = 16 // on a busy machine, half of them show nothing
			for range networks {
				if loadAmongLiars(t, lies) {
					return
				}
			}
			t.Fatalf("on none of %d networks was every lie told", networks)
		})
	}
}

// loadAmongLiars checks every answer of a new network, and reports whether all the lies were told there.
func loadAmongLiars(t *testing.T, lies string) bool {
	n, operator := startLedByOneOperator(t)
	defer func() {
		if group, err := n.Dir.Group(); err == nil {
			_ = group.End(syscall.SIGKILL)
		}
	}()
	var ids []string
	for id, v := range n.Genesis.Validators {
		if v.Operator == operator {
			ids = append(ids, fmt.Sprint(id))
		}
	}
	host := func(args ...string) { Run(t, append([]string{"host", "--dir", string(n.Dir)}, args...)...).Must(t) }
	// All stop at once, or the fleet would pass the lead to an honest validator meanwhile.
	n.KillAll()
	host("start", "--ids", strings.Join(ids, ","), "--program", Liar(t), "--", "--lie", lies)
	host("start")
	for range 2 {
		var s result.Summary
		n.Run("bench", "--rate", "500", "--duration", "5s", "--audit", "--json").Must(t).JSON(t, &s)
		if s.Offered < 2499 || s.Committed != s.Offered || s.Wrong != 0 || !s.Audited {
			t.Fatalf("%+v", s)
		}
		untold := untold(t, n.Dir, lies)
		if t.Logf("p99 %v, longest %v; not yet told: %v", s.P99, s.Max, untold); len(untold) == 0 {
			return true
		}
	}
	return false
}

// startLedByOneOperator founds networks until one operator leads both the seal and a committee. Good leaders
// stay, and clients send only to them, so a liar who starts without a committee may never get to censor.
func startLedByOneOperator(t *testing.T) (n *Network, operator uint16) {
	for {
		n = Start(t, "--committees", "2", "--committee-size", "4", "--gateways", "0", "--epoch", "4s")
		operator = n.Genesis.Validators[n.Find("the seal's leader", func(s *validator.Status) bool { return s.LeadsSeal }).ID].Operator
		for _, v := range n.Select(func(s *validator.Status) bool { return s.LeadsCommittee }) {
			if n.Genesis.Validators[v.ID].Operator == operator {
				return n, operator
			}
		}
		n.KillAll()
	}
}

func untold(t *testing.T, dir devnet.Dir, lies string) (names []string) {
	var logs []byte
	files, _ := filepath.Glob(filepath.Join(string(dir), "logs", "validator-*"))
	for _, file := range files {
		log, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		logs = append(logs, log...)
	}
	for name := range strings.SplitSeq(lies, ",") {
		if !strings.Contains(string(logs), " how="+name+" ") {
			names = append(names, name)
		}
	}
	return names
}
