package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

// While one audit runs, another is asked for an earlier position.
func TestASecondAuditCannotCutTheExportOfOneThatRuns(t *testing.T) {
	s := history(testnet.Shape{}, 30)
	for name, change := range map[string]func(o *Options){
		"the same folder":    func(*Options) {},
		"another folder":     func(o *Options) { o.State = t.TempDir() },
		"no folder":          func(o *Options) { o.State = "" },
		"the folder alone":   func(o *Options) { o.Files = filesIn(t.TempDir()) },
		"as another export":  func(o *Options) { o.State, o.Files = "", Files{Balances: o.Files.History} },
		"under another name": func(o *Options) { o.State, o.Files = "", Files{History: linkTo(t, o.Files.History)} },
	} {
		first := options(s)
		first.State, first.Files = t.TempDir(), filesIn(t.TempDir())
		second := first
		second.Until = &s.Blocks[14].Header.Position
		change(&second)
		first.Progress = func(p Progress) {
			if p.Height != 20 {
				return
			}
			if _, err := Run(t.Context(), second); err == nil || !strings.Contains(err.Error(), "another audit") {
				t.Errorf("%s: the second audit got %v", name, err)
			}
		}
		checkExports(t, s, first.Files, run(t, first))
	}
}

func linkTo(t *testing.T, path string) string {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(path, link); err != nil {
		t.Fatal(err)
	}
	return link
}

func TestASecondAuditCannotCutTheExportOfOneThatIsSaved(t *testing.T) {
	s := history(testnet.Shape{}, 10)
	first := options(s)
	first.State, first.Files = t.TempDir(), filesIn(t.TempDir())
	report := run(t, first)
	second := first
	second.Until = &s.Blocks[4].Header.Position
	for _, second.State = range []string{"", t.TempDir()} {
		if _, err := Run(t.Context(), second); err == nil || !strings.Contains(err.Error(), "belongs to") {
			t.Errorf("with the folder %q: %v", second.State, err)
		}
		checkExports(t, s, first.Files, report)
	}
	moved := filepath.Join(t.TempDir(), "moved")
	if err := os.Rename(first.State, moved); err != nil {
		t.Fatal(err)
	}
	first.State = moved
	checkExports(t, s, first.Files, run(t, first))
}

func TestAnExportThatWasChangedIsNotContinued(t *testing.T) {
	o := options(history(testnet.Shape{}, 10))
	o.State, o.Files = t.TempDir(), filesIn(t.TempDir())
	run(t, o)
	data := []byte(read(t, o.Files.History))
	clear(data[100:200])
	write(t, o.Files.History, string(data))
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "changed") {
		t.Errorf("got %v", err)
	}
}
