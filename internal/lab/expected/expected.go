// Package expected names the limits that the system is known to miss. A test keeps its true limit, and judges it
// through this package, so that a known miss is reported in every run and yet does not hide a new one.
//
// Only the listed limit is excused. Whatever else goes wrong in the same test fails it as usual.
package expected

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// reportVariable names a file that gets a line for each listed test that runs. go test hides what passing tests say.
const reportVariable = "EXPECTED_FAILURES"

type failure struct {
	test   string // as go test prints it, or "check/RULE" for a rule of test/check
	limit  string
	reason string
	// varies is set if the outcome depends on a real clock or on the luck of one simulated run, so that one pass does not show the failure to be gone.
	// That is so of every rule of test/check, whatever its entry says.
	varies bool
}

// T is the part of testing.T that Require needs.
type T interface {
	Helper()
	Name() string
	Log(...any)
	Error(...any)
}

// Require fails a test that has missed its limit and is not listed, or has met it and is listed. The format says what
// was measured. A test calls it once, so one with several limits gives each a subtest.
func Require(t T, met bool, format string, args ...any) {
	t.Helper()
	if note, err := Judge(t.Name(), met, fmt.Sprintf(format, args...)); err != nil {
		t.Error(err)
	} else if note != "" {
		t.Log(note)
	}
}

// Judge is Require for a program. It returns an error if the outcome must fail the run, and a note if the test is listed.
func Judge(test string, met bool, measured string) (note string, err error) {
	return judge(failures, test, met, measured)
}

func judge(list []failure, test string, met bool, measured string) (note string, err error) {
	for _, f := range list {
		switch {
		case f.test != test:
			continue
		case !met:
			note = fmt.Sprintf("expected failure: %s: %s. Limit: %s. Reason: %s.", test, measured, f.limit, f.reason)
		case f.varies || strings.HasPrefix(test, "check/"):
			note = fmt.Sprintf("passed this time: %s: %s. Limit: %s.", test, measured, f.limit)
		default:
			note = fmt.Sprintf("passes now: %s: %s. Take it off the list in internal/lab/expected.", test, measured)
			err = errors.New(note)
		}
		return note, errors.Join(err, report(note))
	}
	if !met {
		return "", errors.New(measured)
	}
	return "", nil
}

func report(line string) error {
	path := os.Getenv(reportVariable)
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}
