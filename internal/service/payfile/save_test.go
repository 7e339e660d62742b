package payfile_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
)

func TestNoRunDestroysTheRecordOfAPaidRow(t *testing.T) {
	name, paid := filepath.Join(t.TempDir(), "results"), map[int]bool{}
	// Each letter is a row's status. A dash leaves the row out of the file.
	statuses := map[rune]api.Status{'c': api.Committed, 'f': api.Forgotten, 'p': api.Pending, 'r': "rejected", 'u': ""}
	for _, run := range [][2]string{
		{"cp", ""}, {"cc", ""}, {"cu", ".later.csv"}, {"rr", ".later-2.csv"}, {"ffc", ".later-3.csv"},
		{"fff", ".later-4.csv"}, {"fff", ".later-4.csv"}, {"---c", ""}, {"----c", ""},
	} {
		var file payfile.File
		for i, letter := range run[0] {
			row := payfile.Row{Amount: int64(100 + i), Status: statuses[letter]}
			if letter == 'c' {
				row.Position, row.Outcome, paid[i] = uint64(i+1), "posted", true
			}
			if letter != '-' {
				file.Rows = append(file.Rows, row)
			}
		}
		if saved, err := file.Save(name); err != nil || saved != name+run[1] {
			t.Errorf("the run %s is saved as %s: %v", run[0], saved, err)
		}
		names, err := filepath.Glob(name + "*")
		must(t, err)
		var all strings.Builder
		for _, name := range names {
			text, err := os.ReadFile(name)
			must(t, err)
			all.Write(text)
		}
		for i := range paid {
			if !strings.Contains(all.String(), fmt.Sprintf(",%d,committed,", 100+i)) {
				t.Fatalf("after the run %s, no file shows that row %d is paid", run[0], i)
			}
		}
	}
}
