//go:build long

package operators

import (
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The second of two amendments is submitted too soon, and again when its turn has come.
func TestAnAmendmentThatWasRefusedCanBeSubmittedAgain(t *testing.T) {
	t.Parallel()
	c, _ := startMovers(t)
	first := c.approve("first", "--quota", "1=open_holds:7")
	proposal, err := founding.Read[founding.Proposal](c.path("first.json"))
	check(t, err)
	approvals, err := founding.ReadAll[founding.Approval](first[len(first)-int(c.Genesis.Threshold):])
	check(t, err)
	entry, err := proposal.Entry(c.Genesis, approvals)
	check(t, err)
	var amendment ledger.Amendment
	check(t, canon.Decode(entry.Body, &amendment))
	roster, err := ledger.NewRoster(c.Genesis).Amend(keys.BLS, &amendment)
	check(t, err)

	proposal, err = founding.Propose(roster, founding.Changes{Suspend: []ledger.ProcessorID{1}})
	check(t, err)
	check(t, founding.Write(c.path("second.json"), proposal))
	second := []string{"amend", "submit", "--dir", string(c.Dir), "--wait", "2m", c.path("second.json")}
	for operator := range int(c.Genesis.Threshold) {
		second = append(second, c.path("second-%d.json", operator))
		c.run("amend", "approve", c.path("second.json"), "--key", c.Dir.OperatorKey(operator), "--out", second[len(second)-1]).Must(t)
	}

	if early := c.run(second...); !strings.Contains(early.Stderr, "the log refused") {
		t.Fatalf("before the first, the second gave %+v", early)
	}
	c.run(first...).Must(t)
	c.run(second...).Must(t)
}
