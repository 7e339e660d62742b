//go:build long

package operators

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func startFour(t *testing.T) *e2e.Network {
	return e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200")
}

func TestABlackoutWithLostJournalsWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	n := startFour(t)
	load := startLoad(t, n)
	load.awaitProgress()
	v := n.Validators
	n.Kill(&v[0].Process, &v[1].Process, &v[2].Process, &v[3].Process)
	// A seal is three validators' votes, so one of any two disks has all that was given a receipt.
	n.Wipe(&v[2].Process, &v[3].Process)
	n.Restart(&v[0].Process, &v[1].Process, &v[2].Process, &v[3].Process)

	var level uint64
	e2e.Eventually(t, "the intact to vote, and the others to reach their height", func() bool {
		voting := n.Select(func(s *validator.Status) bool { return s.Voting })
		if len(voting) < 2 {
			return false
		}
		level = n.Status(0).Height
		return len(n.Select(func(s *validator.Status) bool { return s.Height == level })) == 4
	})
	time.Sleep(2 * validator.DefaultTiming(n.Genesis.Params.Round).Resume)
	if a, b := n.Status(2), n.Status(3); a.Voting || b.Voting || a.Height != level {
		t.Fatalf("validators without journals went on by themselves from height %d: %+v, %+v", level, a, b)
	}

	v[2].Command = append(v[2].Command, "--trust-journal")
	n.Restart(&v[2].Process)
	awaitReady(t, v[3].StatusURL)
	load.awaitProgress()
	load.finish(0, 2, 3)
}

func TestEvidenceNamesItsSigner(t *testing.T) {
	t.Parallel()
	n := startFour(t)
	stolen, err := config.LoadKey(n.Dir.ValidatorKey(3))
	check(t, err)
	e := validator.Equivocation{Signer: 3}
	for i := range e.Statements {
		e.Statements[i] = proof.Statement{Phase: proof.Prepare, Sequence: 9, Digest: canon.Hash{byte(1 + i)}}
		e.Signatures[i] = stolen.Private().Sign(e.Statements[i].ProposalMessage(n.Genesis.Hash()))
	}
	kept := filepath.Join(n.Validators[0].DataDir, "evidence", "proof.json")
	check(t, os.MkdirAll(filepath.Dir(kept), 0o755))
	check(t, founding.Write(kept, e))
	shown := e2e.Run(t, "evidence", "--genesis", n.Dir.Genesis(), "--status", n.Validators[0].StatusURL).Must(t)
	if operator := n.Genesis.Operators[n.Genesis.Validators[3].Operator].Name; !strings.Contains(shown.Stdout, `validator 3 of "`+operator) {
		t.Errorf("the signer is not named: %s", shown.Stdout)
	}

	e.Signer = 2
	check(t, founding.Write(kept, e))
	if framed := e2e.Run(t, "evidence", "--genesis", n.Dir.Genesis(), kept); framed.Code != 1 || !strings.Contains(framed.Stdout, "NOT PROVEN") {
		t.Errorf("another validator was framed: %+v", framed)
	}
}
