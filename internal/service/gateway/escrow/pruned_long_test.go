//go:build long

package escrow_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
)

// Nothing was deposited, and no release comes. The gateway has learnt the log by the time that the only archive is gone.
func TestATakenSignWithoutADepositStopsNoMessageThoughBlocksArePruned(t *testing.T) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100 --epoch=2s", func(t *testing.T, f *memfleet.Fleet) {
		archive, others := f.Validators[0], f.Validators[1:]
		for _, v := range others {
			v.Settings = []string{"segment_kib=32", "retention.archives=0", "retention.copies=1", "retention.accept_risk_of_loss=true"}
			v.Start()
		}
		first := service(t, f)
		takeSign(t, first)
		loseKey(t, f, first)
		s := service(t, f)
		if s.Recover(t.Context()) == nil {
			t.Fatal("it needs no second reading of the log")
		}
		for _, v := range others {
			for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(time.Second) {
				log, err := os.ReadFile(v.Log)
				if must(t, err); strings.Contains(string(log), "pruned a segment") {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("validator %d prunes nothing", v.ID)
				}
			}
		}
		archive.Stop()
		defer s.Start()()
		time.Sleep(20*time.Second + time.Millisecond)
		err := s.Recover(t.Context())
		expected.Require(t, err == nil, "a message gets: %v", err)
		archive.Start()
		for deadline := time.Now().Add(5 * time.Minute); s.Recover(t.Context()) != nil; time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatal("it still waits when the archive is back")
			}
		}
	})
}
