package expected

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const root = "../../.."

func TestOnlyAListedMissIsExcused(t *testing.T) {
	list := []failure{{test: "TestFixed"}, {test: "TestTimed", varies: true}, {test: "check/rule"}}
	for _, c := range []struct {
		test       string
		met, fails bool
		reported   string
	}{
		{test: "TestOther", met: true},
		{test: "TestOther", fails: true},
		{test: "TestFixed/part", fails: true},
		{test: "TestFixed", reported: "expected failure"},
		{test: "TestFixed", met: true, fails: true, reported: "passes now"},
		{test: "TestTimed", reported: "expected failure"},
		{test: "TestTimed", met: true, reported: "passed this time"},
		{test: "check/rule", met: true, reported: "passed this time"},
	} {
		path := filepath.Join(t.TempDir(), "report")
		t.Setenv(reportVariable, path)
		_, err := judge(list, c.test, c.met, "it took long")
		written, _ := os.ReadFile(path)
		if reported, _, _ := strings.Cut(string(written), ":"); (err != nil) != c.fails || reported != c.reported {
			t.Errorf("%+v: the error is %v, and the report %q", c, err, written)
		}
	}
}

// testFiles returns the source of every file of tests, by its path from the module's root.
func testFiles(t *testing.T) map[string]string {
	files := map[string]string{}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error { // other tests' files come and go
		if !strings.HasSuffix(path, "_test.go") {
			return nil
		}
		source, err := os.ReadFile(path)
		files[strings.TrimPrefix(filepath.ToSlash(path), root+"/")] = string(source)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestEachEntryNamesATestAndGivesItsLimitAndReason(t *testing.T) {
	files, seen := testFiles(t), map[string]bool{}
	for _, f := range failures {
		top, _, _ := strings.Cut(f.test, "/")
		found := top == "check"
		for path, source := range files {
			if !strings.Contains(source, "func "+top+"(") {
				continue
			}
			if found = true; !f.varies && (strings.HasPrefix(path, "test/e2e/") || strings.Contains(source, `/test/e2e"`)) {
				t.Errorf("%s runs real processes, and so may pass by luck: its entry must say that it varies", f.test)
			}
		}
		if !found {
			t.Errorf("there is no test %s", top)
		}
		if f.limit == "" || f.reason == "" || seen[f.test] {
			t.Errorf("%s is listed twice, or without its limit and reason", f.test)
		}
		seen[f.test] = true
	}
}

func TestEachSeedNamesABugOfTheJournal(t *testing.T) {
	for _, s := range Seeds {
		if accounts, _ := filepath.Glob(root + "/journal/bugs/bug-" + strings.ToLower(s.Bug) + "-*.md"); len(accounts) == 0 {
			t.Errorf("seed %s %d names the bug %q, which has no file in the journal", s.Scenario, s.Number, s.Bug)
		}
	}
}
