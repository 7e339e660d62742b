package sim

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/proof"
)

// refereeLog is an audit's source.
type refereeLog struct{ *referee }

func (refereeLog) String() string                           { return "the referee" }
func (l refereeLog) Origin() string                         { return l.String() }
func (refereeLog) Reject(string) bool                       { return false }
func (l refereeLog) Height(context.Context) (uint64, error) { return l.height(), nil }

func (l refereeLog) Block(_ context.Context, height uint64) (*proof.Block, error) {
	if height > l.height() {
		return nil, io.EOF
	}
	b := new(proof.Block)
	return b, canon.Decode(canon.Encode(l.log[height].Block), b)
}

func TestEveryLogThatValidatorsSealPassesAnAudit(t *testing.T) {
	for seed := range 1 + *seeds/25 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var w *world
			scenario := Mixed(seed)
			plot := scenario.plot
			scenario.plot = func(made *world) { w = made; plot(w) }
			requirePassed(t, Run(seed, scenario, Options{}))
			last := w.referee.head().Books
			report, err := audit.Run(t.Context(), audit.Options{
				Genesis: w.founding.Genesis, Scheme: w.secrets.Scheme, Sources: []audit.Source{refereeLog{w.referee}},
				Trust: w.secrets.Trust(),
			})
			if err != nil || report.Position != last.Position {
				t.Errorf("the log of %s ends at position %d, and its audit gives %+v and %v", scenario.Name, last.Position, report, err)
			}
		})
	}
}
