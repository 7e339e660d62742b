package expected

import (
	"fmt"
	"path"
	"strings"
)

// Script shows an open bug on the real programs. Package test/known runs it.
type Script struct {
	Bug  int    // its number in docs/reference/known-issues.md
	Path string // under test/known/scripts
	// Heavy ones need minutes or gigabytes, and run only on request.
	Heavy bool
}

// Name is that of the script's subtest.
func (s Script) Name() string {
	return fmt.Sprint(s.Bug, "-", strings.TrimSuffix(path.Base(s.Path), ".py"))
}

func init() {
	for _, s := range Scripts {
		failures = append(failures, failure{test: "TestKnownIssues/" + s.Name(), limit: "its promise", reason: fmt.Sprint("bug ", s.Bug), varies: true})
	}
}

// Scripts is the list. A fix takes its script off it.
var Scripts = []Script{
	{Bug: 115, Path: "promises/known-115-one-payer-delays-another.py"},
}
