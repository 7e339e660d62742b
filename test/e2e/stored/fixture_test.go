// Package stored tests that what a release has stored opens, whole, in this one.
//
// Each archive under testdata is the folder of a small network that a release's own program wrote. Its subfolder kept
// has what users took from that network: answers, receipts, exports and an audit's state. An archive is never made again.
// To add those of a new release, check it out, build it, and run
//
//	go test ./test/e2e/stored -run Alone -record NAME -program /path/to/tidewater
package stored

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// notes is what the release said of a folder.
type notes struct {
	Validators []validatorFacts
	Gateways   []gatewayFacts
	Exchanges  []exchange
	Holds      []hold
	Audit      auditReport // of the saved audit, which ends before the last transfer
	Transfers  uint64      // in the whole log
}

// exchange is a call whose answer must never change.
type exchange struct {
	Gateway int
	Path    string
	Body    string `json:",omitempty"` // makes it a POST
	Events  int    `json:",omitempty"` // how many to read, if the answer is a stream
	// Answer is JSON, to which later releases may add fields. An answer in XML must have each of Parts instead.
	Answer any      `json:",omitempty"`
	Parts  []string `json:",omitempty"`
}

// hold was open when the network stopped. Nothing else has moved its payee's balance.
type hold struct {
	Position uint64
	To       string
	Until    time.Time
}

type auditReport struct {
	Position  uint64
	Transfers uint64
	LogHash   string `json:"log_hash"`
}

type result struct {
	Position uint64
	Outcome  string
	Time     time.Time
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	check(t, err)
	return data
}

func kept(dir devnet.Dir, name string) string { return filepath.Join(string(dir), "kept", name) }

// eachFixture runs a test on a fresh copy of each archive.
func eachFixture(t *testing.T, test func(*testing.T, devnet.Dir, *notes)) {
	testdisk.EachStored(t, e2e.Root(), "*", func(t *testing.T, dir string) { test(t, devnet.Dir(dir), notesIn(t, devnet.Dir(dir))) })
}

func notesIn(t *testing.T, dir devnet.Dir) *notes {
	noted := new(notes)
	check(t, json.Unmarshal(read(t, kept(dir, "notes.json")), noted))
	return noted
}

// ask makes a call until it has a final answer. Events come back as a JSON array.
func ask(t *testing.T, n *e2e.Network, x exchange) (answer []byte) {
	t.Helper()
	e2e.Eventually(t, "an answer to "+x.Path, func() bool {
		var status int
		status, answer = call(t, n.Gateways[x.Gateway], x)
		if status != http.StatusOK && status != http.StatusServiceUnavailable {
			t.Fatalf("%s %s: status %d: %s", x.Path, x.Body, status, answer)
		}
		return status == http.StatusOK && !strings.Contains(string(answer), `"pending"`) && !strings.Contains(string(answer), ">PDNG<")
	})
	return answer
}

func call(t *testing.T, g devnet.Gateway, x exchange) (status int, answer []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.URL+x.Path, strings.NewReader(x.Body))
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+g.Token)
	if x.Body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", map[byte]string{'{': "application/json", '<': "application/xml"}[x.Body[0]])
	}
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	if x.Events == 0 || response.StatusCode != http.StatusOK {
		answer, err = io.ReadAll(response.Body)
		check(t, err)
		return response.StatusCode, answer
	}
	var events []string
	for lines := bufio.NewScanner(response.Body); len(events) < x.Events && lines.Scan(); {
		if event, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
			events = append(events, event)
		}
	}
	return response.StatusCode, []byte("[" + strings.Join(events, ",") + "]")
}

// submit returns the result of a call's first entry.
func submit(t *testing.T, n *e2e.Network, x exchange) result {
	t.Helper()
	var answer struct{ Results []result }
	check(t, json.Unmarshal(ask(t, n, x), &answer))
	return answer.Results[0]
}

// enact proposes, approves and submits an amendment, whose files go in a folder, and waits until it is in force.
func enact(t *testing.T, n *e2e.Network, program, folder string, changes ...string) {
	amend := func(args ...string) {
		e2e.GoProgram(t, program, slices.Concat([]string{"amend"}, args, []string{"--genesis", n.Dir.Genesis()})...)().Must(t)
	}
	var before, after node.Plan
	status, files := n.Validators[0].StatusURL, []string{filepath.Join(folder, "proposal.json")}
	check(t, node.Get(t.Context(), status, "/plan", &before))
	amend(append([]string{"propose", "--status", status, "--out", files[0]}, changes...)...)
	for operator := range int(n.Genesis.Threshold) {
		files = append(files, filepath.Join(folder, fmt.Sprintf("approval-%d.json", operator)))
		amend("approve", files[0], "--key", n.Dir.OperatorKey(operator), "--out", files[operator+1])
	}
	amend(append([]string{"submit", "--wait", "2m", "--dir", string(n.Dir)}, files...)...)
	e2e.Eventually(t, "the amendment to come into force", func() bool {
		return node.Get(t.Context(), status, "/plan", &after) == nil && len(after.Amendments) > len(before.Amendments)
	})
}

var exports = []string{"history", "entries", "balances", "raw"}

// exportFlags has an audit write every export to a file of that name.
func exportFlags(folder string) (flags []string) {
	for _, name := range exports {
		flags = append(flags, "--"+name, filepath.Join(folder, name))
	}
	return flags
}
