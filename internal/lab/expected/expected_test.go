package expected

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyAListedMissIsExcused(t *testing.T) {
	list := []failure{{test: "TestFixed"}, {test: "TestTimed", varies: true}}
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

func TestEachEntryNamesATestAndGivesItsLimitAndReason(t *testing.T) {
	var tests strings.Builder
	err := filepath.WalkDir("../../..", func(path string, _ fs.DirEntry, _ error) error { // other tests' files come and go
		if !strings.HasSuffix(path, "_test.go") {
			return nil
		}
		source, err := os.ReadFile(path)
		tests.Write(source)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	for _, f := range failures {
		top, _, _ := strings.Cut(f.test, "/")
		if top != "check" && !strings.Contains(tests.String(), "func "+top+"(") {
			t.Errorf("there is no test %s", top)
		}
		if f.limit == "" || f.reason == "" || seen[f.test] {
			t.Errorf("%s is listed twice, or without its limit and reason", f.test)
		}
		seen[f.test] = true
	}
}
