package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

func TestBenchRunsItsOwnNetwork(t *testing.T) {
	t.Parallel()
	Admit(t)
	var s result.Summary
	Run(t, "bench", "--committees", "1", "--committee-size", "4", "--trace", writeTrace(t, 300, 0), "--json").Must(t).JSON(t, &s)
	if s.Committed != 200 || len(s.Outcomes) != 3 { // unknown accounts show that the trace gave the shape
		t.Errorf("%+v", s)
	}
}

func writeFile(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// writeTrace writes a second of transfers, of which the last third repeat the first, and some fail.
func writeTrace(t testing.TB, rows, firstKey int) string {
	trace := "# processors=2 accounts=101 opening_balance=100000\nat_us,key,from,to,amount\n"
	for row := range rows {
		i := row % (rows * 2 / 3)
		trace += fmt.Sprintf("%d,%d,%d:%d,%d:%d,%d\n", row*1e6/rows, firstKey+i, i%2, i%7, 1-i%2, i%53, 1+i*i)
	}
	return writeFile(t, "trace.csv", trace)
}
