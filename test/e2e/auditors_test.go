package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// TestAuditorsGuide runs each command of the guide. Its output must be the text after it, but for white
// space and lines of progress, and with anything in place of an ellipsis.
func TestAuditorsGuide(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile(filepath.Join(Root(), "docs", "audit", "auditors.md"))
	if err != nil {
		t.Fatal(err)
	}
	steps := regexp.MustCompile("(?s)```sh\n(.*?)```\n```text\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	if len(steps) == 0 || len(steps) != strings.Count(string(guide), "```sh") {
		t.Fatal("a command of the guide has no output after it")
	}
	n, dir := Start(t, "--committees=1", "--committee-size=4", "--gateways=1"), t.TempDir()
	progress := regexp.MustCompile(`(?m)^block .* entries/s$`)
	squeeze := func(text string) string { return strings.Join(strings.Fields(progress.ReplaceAllString(text, "")), "") }
	for _, step := range steps {
		ctx, cancel := context.WithTimeout(t.Context(), Patience)
		shell := exec.CommandContext(ctx, "sh", "-c", step[1])
		shell.Dir, shell.WaitDelay = dir, time.Second
		shell.Env = append(os.Environ(), "D="+string(n.Dir), "PATH="+filepath.Dir(Binary(t))+":"+os.Getenv("PATH"))
		output, err := shell.CombinedOutput()
		cancel()
		want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(squeeze(step[2])), "…", ".+") + "$")
		if !want.MatchString(squeeze(string(output))) {
			t.Fatalf("%s\ngave (%v)\n%s\nand not\n%s", step[1], err, output, step[2])
		}
	}
}

// vouchedFor returns a copy of a genesis, whose founding roster is trusted as of now.
func vouchedFor(t *testing.T, genesis string) string {
	path := filepath.Join(t.TempDir(), "genesis.json")
	if err := os.Symlink(genesis, path); err != nil {
		t.Fatal(err)
	}
	Run(t, "anchor", "--genesis", path, "--from", path, "--vouch").Must(t)
	return path
}

func TestAFormerFleetCannotForgeAReceiptOfItsOwnTime(t *testing.T) {
	t.Parallel()
	vector := func(name string) string { return filepath.Join(Root(), "docs", "vectors", name) }
	genesis, known := "--genesis="+vouchedFor(t, vector("genesis.json")), "--anchor="+vector("rekeyed-all.json")
	honest, forged := vector("receipt-transfer.json"), vector("retired-own-time.json")
	var claims struct {
		Position uint64
		LogHash  string `json:"log_hash"`
	}
	Run(t, "verify", genesis, "--json", forged).Must(t).JSON(t, &claims) // genesis alone cannot tell
	Run(t, "audit", genesis, "--file", vector("log.raw"), "--until", fmt.Sprint(claims.Position), "--json").Must(t).JSON(t, &claims)
	for _, receipt := range []string{honest, forged} {
		if r := Run(t, "verify", genesis, known, receipt); r.Code != 1 || !strings.Contains(r.Stderr, "unconfirmed") {
			t.Errorf("%s: %+v", receipt, r)
		}
	}
	if r := Run(t, "verify", genesis, known, "--log-hash", claims.LogHash, forged); r.Code != 1 || !strings.Contains(r.Stderr, "contradicts") {
		t.Errorf("with the log's hash: %+v", r)
	}
	Run(t, "verify", genesis, known, "--log-hash", claims.LogHash, honest).Must(t)
	Run(t, "verify", "--genesis", vector("genesis.json"), "--anchor", honest, honest).Must(t)
	if r := Run(t, "verify", "--genesis", vector("genesis.json"), forged); r.Code != 1 || !strings.Contains(r.Stderr, "tidewater anchor") {
		t.Errorf("with no anchor: %+v", r)
	}
}

func TestRetiredKeysCannotContradictAKnownReceipt(t *testing.T) {
	t.Parallel()
	vector := func(name string) string { return filepath.Join(Root(), "docs", "vectors", name) }
	genesis, known := "--genesis="+vouchedFor(t, vector("genesis.json")), "--anchor="+vector("receipt-amended.json")
	for _, name := range []string{"retired-validators.json", "retired-operators.json"} {
		Run(t, "verify", genesis, vector(name)).Must(t) // genesis alone cannot tell
		if r := Run(t, "verify", genesis, known, vector(name)); r.Code != 1 || !strings.Contains(r.Stderr, "contradicts") {
			t.Errorf("%s: %+v", name, r)
		}
	}
	for _, name := range []string{"receipt-transfer.json", "receipt-amended.json", "receipt-lapse.json"} {
		Run(t, "verify", genesis, known, vector(name)).Must(t)
	}
	Run(t, "verify", genesis, "--anchor", vector("receipt-transfer.json"), vector("receipt-amended.json")).Must(t)
}

func TestVerifyAndAuditThePublishedVectors(t *testing.T) {
	t.Parallel()
	vector := func(name string) string { return filepath.Join(Root(), "docs", "vectors", name) }
	genesis := "--genesis=" + vouchedFor(t, vector("genesis.json"))
	var receipt, report struct {
		Position uint64 `json:"position"`
		LogHash  string `json:"log_hash"`
	}
	Run(t, "verify", genesis, vector("receipt-transfer.json"), "--json").Must(t).JSON(t, &receipt)
	Run(t, "audit", genesis, "--file", vector("log.raw"), "--until=20", "--json").Must(t).JSON(t, &report)
	if receipt != report || report.LogHash == "" {
		t.Errorf("the receipt gives %+v, and the audit %+v", receipt, report)
	}
	text, err := os.ReadFile(vector("receipt-transfer.json"))
	forged := filepath.Join(t.TempDir(), "receipt.json")
	if err != nil || os.WriteFile(forged, []byte(strings.Replace(string(text), "insufficient_funds", "posted", 1)), 0o600) != nil {
		t.Fatal(err)
	}
	for code, runs := range map[int][][]string{
		1: {{"verify", genesis, forged}, {"verify", genesis, vector("log.raw")}, {"audit", genesis, "--file", vector("log.raw"), "--until=999"}},
		2: {{"verify", forged}, {"audit", genesis}, {"audit", "--until=-1"}, {"audit", genesis, "--file", forged, "--raw", forged}},
	} {
		for _, args := range runs {
			if r := Run(t, args...); r.Code != code {
				t.Errorf("%v: exit code %d, want %d\n%s", args, r.Code, code, r.Stderr)
			}
		}
	}
}
