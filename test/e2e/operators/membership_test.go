//go:build long

package operators

import (
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestAnOperatorJoinsAndAnotherLeaves(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "1", "--accounts", "400", "--epoch", "3s")
	c := &changer{Network: n, t: t, dir: t.TempDir(), ports: freePorts(t, 2)}
	c.checkRepeatedFlags()
	load := startLoad(t, n)
	c.keepReceipt(load)

	const joiner = 4
	c.run("keygen", "operator", "elm", "--dir", c.path("elm")).Must(t)
	c.run("keygen", "validator", "one", "--dir", c.path("elm"), "--region", "local", "--address", c.port()).Must(t)
	c.enact(c.approve("first", "--add", c.path("elm/descriptor.json"), "--remove-operator", "operator-3"), func() {
		c.join(joiner, c.path("elm/validator-one.key"))
	})
	c.await(joiner, "take a seat", func(s *validator.Status) bool { return s.Voting && s.Committee >= 0 })
	c.keepReceipt(load)

	submit := c.approve("second", "--quota", "0=open_holds:7")
	approve := []string{"amend", "approve", c.path("second.json"), "--out", submit[len(submit)-1], "--key"}
	if left := c.run(append(approve, n.Dir.OperatorKey(3))...); left.Code != 1 || !strings.Contains(left.Stderr, "does not count") {
		t.Errorf("the operator that left: %+v", left)
	}
	c.run(append(approve, c.path("elm/operator.key"))...).Must(t)
	c.enact(submit, func() {})
	c.keepReceipt(load)
	load.finish(0, joiner)
	for _, receipt := range c.receipts {
		c.run("verify", receipt).Must(t)
	}
}

func (c *changer) checkRepeatedFlags() {
	const both = "open_holds from 262144 to 7\n  change the quota of processor 0 for costly_entries from 16 to 9"
	for flags, want := range map[string]string{
		"--quota 0=open_holds:7 --quota 0=costly_entries:9": both,
		"--quota 0=open_holds:7;00=costly_entries:9":        both,
		"--quota 0=open_holds:7 --quota 0=open_holds:8":     "open_holds is given twice",
		"--move 1=a:1 --move 1=b:1":                         "--move 1 is given twice",
		"--rekey 1=a.json --rekey 1=b.json":                 "--rekey 1 is given twice",
		"--threshold 3 --threshold 4":                       "--threshold is given twice",
		"--move 1=a:99999":                                  "from 1 to 65535",
		"--quota open_holds:7":                              "an equals sign",
	} {
		propose := []string{"amend", "propose", "--status", c.Validators[0].StatusURL, "--out", c.path("unused.json")}
		result := c.run(append(propose, strings.Fields(flags)...)...)
		if (result.Code == 0) != (want == both) || !strings.Contains(result.Stdout+result.Stderr, want) {
			c.t.Errorf("%s: %+v", flags, result)
		}
	}
}
