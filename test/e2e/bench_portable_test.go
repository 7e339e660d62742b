//go:build long

package e2e

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

func TestBenchWaitsForPortableReceipts(t *testing.T) {
	t.Parallel()
	n := Start(t, smallest...)
	const rows = 300
	for i, flags := range [][]string{{"--via=library"}, {"--via=http"}, {"--via=library", "--holds"}, {"--via=http", "--holds"}} {
		var s result.Summary
		n.Run(append([]string{"bench", "--portable", "--trace", writeTrace(t, rows, i*rows), "--terms", "--audit", "--json"}, flags...)...).Must(t).JSON(t, &s)
		if s.Committed != rows*2/3 || !s.Portable || s.Verified == 0 {
			t.Errorf("with %v: %+v", flags, s)
		}
	}
}
