//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
)

func TestBenchReceiptsMatchTheHistory(t *testing.T) {
	t.Parallel()
	n := Start(t, smallest...)
	const rows = 600
	var receipts [][]string
	for i, via := range []string{"library", "http"} { // the gateways must take their generations back
		var s result.Summary
		path := filepath.Join(t.TempDir(), "receipts.csv")
		n.Run("bench", "--via", via, "--trace", writeTrace(t, rows, i*rows), "--receipts", path, "--audit", "--json").Must(t).JSON(t, &s)
		receipts = append(receipts, readRows(t, path)...)
		if s.Offered != rows || s.Committed != rows*2/3 || len(receipts) != (i+1)*rows || !s.Audited || len(s.Outcomes) != 3 ||
			s.Epochs == 0 || s.P50 <= 0 || s.P99 < s.P50 || s.Max < s.WorstProcessorP99 {
			t.Errorf("via %s: %d receipts and %+v", via, len(receipts), s)
		}
	}
	history := filepath.Join(t.TempDir(), "history.csv")
	n.Run("audit", "--history", history).Must(t)
	logged := readRows(t, history)
	for _, r := range receipts {
		if !slices.ContainsFunc(logged, func(l []string) bool { return slices.Equal(r[:4], []string{l[1], l[2], l[0], l[5]}) }) {
			t.Fatalf("receipt %v is not in the history", r)
		}
	}

	var s result.Summary
	conflicting := n.Run("bench", "--via", "http", "--trace", writeTrace(t, rows, 2), "--json")
	if conflicting.JSON(t, &s); conflicting.Code != 1 || s.Wrong == 0 {
		t.Errorf("keys with other contents gave exit code %d and %+v", conflicting.Code, s)
	}
	n.Kill(&n.Validators[0].Process, &n.Validators[1].Process)
	halted := n.Run("bench", "--via", "http", "--rate", "100", "--duration", "1s", "--drain", "1s", "--json")
	if halted.JSON(t, &s); halted.Code != 1 || s.Unanswered != 100 || s.P50 != result.Never || s.LongestGap < 1000 {
		t.Errorf("a halted network gave exit code %d and %+v", halted.Code, s)
	}
}

// Two hosts with validators and two with load, each with a folder of its own.
func TestBenchAcrossHosts(t *testing.T) {
	t.Parallel()
	Admit(t)
	if _, err := os.Stat("/proc/self/stat"); err != nil {
		t.Skip("background validators are found through /proc")
	}
	ports, err := devnet.ClaimPorts(devnet.Dir(t.TempDir()), 32) // one block, so they are consecutive
	if err != nil {
		t.Fatal(err)
	}
	names := []string{ports[0], ports[16], "", ""}
	hosts := writeFile(t, "hosts", fmt.Sprintf("# name, region\n%s east\n%s west\n", names[0], names[1]))
	dirs, networks := make([]string, len(names)), map[string]bool{}
	host := func(i int, args ...string) Result {
		return Run(t, append([]string{"host", "--dir", dirs[i]}, args...)...).Must(t)
	}
	for i, name := range names {
		dirs[i] = t.TempDir()
		networks[host(i, "found", "--hosts", hosts, "--name", name, "--seed", "7", "--committees", "2", "--committee-size", "4").Stdout] = true
		t.Cleanup(func() {
			if group, err := devnet.Dir(dirs[i]).Group(); err == nil {
				_ = group.End(syscall.SIGKILL)
			}
		})
		host(i, "start")
	}
	if len(networks) != 1 {
		t.Fatalf("the hosts founded different networks: %v", networks)
	}
	host(2, "status", "--wait", Patience.String())

	out := t.TempDir()
	file := func(name any) string { return filepath.Join(out, fmt.Sprint(name)) }
	victim := strings.TrimSpace(host(2, "choose", "--count", "1").Stdout)
	play := func(lead time.Duration) (results []Result) {
		start := time.Now().Add(lead).Unix()
		var jobs []func() Result
		for i := range 2 {
			jobs = append(jobs,
				Go(t, "host", "--dir", dirs[i], "sample", "--for", fmt.Sprint(lead+4*time.Second), "--interval", "1s", "--out", file(i)),
				Go(t, "host", "--dir", dirs[i], "wipe", "--restart", "--ids", victim, "--at", fmt.Sprint(start+1)),
				Go(t, "bench", "--dir", dirs[2+i], "--share", fmt.Sprint(i, "/2"), "--start-at", fmt.Sprint(start),
					"--rate", "1000", "--duration", "3s", "--out", file(2+i)))
		}
		for _, wait := range jobs {
			results = append(results, wait())
		}
		return results
	}
	results := play(8 * time.Second)
	// A load host that has missed its start sends nothing. TestANewClientIsWritingWithinEightSeconds limits that wait, in simulated time.
	if slices.ContainsFunc(results, func(r Result) bool { return strings.Contains(r.Stderr, "allow more time to connect") }) {
		results = play(time.Minute)
	}
	for _, r := range results {
		r.Must(t)
	}
	var s struct {
		result.Summary
		Ranges []result.Summary
	}
	Run(t, "bench", "merge", file(0), file(1), file(2), file(3), "--dir", dirs[2], "--audit", "--range", "1s..2s",
		"--mark", "1s=one is wiped", "--report", file("report"), "--json").Must(t).JSON(t, &s)
	if s.Offered < 2999 || s.Offered > 3001 || s.Committed != s.Offered || !s.Audited || s.Cost == nil || s.Cost.LargestRSS == 0 ||
		s.Ranges[0].Offered == 0 || s.Ranges[0].Offered >= s.Offered {
		t.Errorf("%+v", s)
	}
	if page, err := os.ReadFile(file("report")); err != nil || !strings.Contains(string(page), "one is wiped") {
		t.Errorf("the report lacks its mark: %v", err)
	}
	if partial := Run(t, "bench", "merge", file(2)); partial.Code != 1 {
		t.Errorf("a load host's missing result went unnoticed: %+v", partial)
	}

	var census devnet.Census
	Eventually(t, "the wiped validator to vote", func() bool {
		host(2, "status", "--json").JSON(t, &census)
		return census.Voting == 8
	})
	host(0, "stop")
	if host(2, "status", "--json").JSON(t, &census); census.Answering != 4 {
		t.Errorf("after one host stopped: %v", census)
	}
}
