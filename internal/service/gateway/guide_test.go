package gateway_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// TestGuide runs each command of the processors' guides. Its output must be the text after it, but for
// white space, and with anything in place of an ellipsis.
func TestGuide(t *testing.T) {
	t.Parallel()
	var guide []byte
	for _, name := range []string{
		"start/first-payment.md", "integrate/api.md", "integrate/payments.md", "integrate/receipts.md", "integrate/iso20022.md",
		"integrate/files.md", "operate/tokens.md",
	} {
		page, err := os.ReadFile(filepath.Join(e2e.Root(), "docs", name))
		must(t, err)
		guide = append(guide, page...)
	}
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the guide needs curl")
	}
	n, dir := e2e.Start(t, "--committees=1", "--committee-size=4", "--gateways=2", "--time-limit=90s",
		"--directory", filepath.Join(e2e.Root(), "docs", "directory.csv")), t.TempDir()
	runGuide(t, n, dir, string(guide))
	e2e.Run(t, "verify", "--genesis", n.Dir.Genesis(), filepath.Join(dir, "receipt.json")).Must(t)
	e2e.Run(t, "verify", "--genesis", n.Dir.Genesis(), filepath.Join(dir, "proof.json")).Must(t)
}

// furnish gives a folder what a reader has in a clone of the repository, once dev is running there.
func furnish(t *testing.T, n *e2e.Network, dir string) {
	must(t, os.Symlink(string(n.Dir), filepath.Join(dir, ".tidewater")))
	must(t, os.Symlink(filepath.Join(e2e.Root(), "docs"), filepath.Join(dir, "docs")))
}

func runGuide(t *testing.T, n *e2e.Network, dir, guide string) {
	furnish(t, n, dir)
	steps := regexp.MustCompile("(?s)```sh\n(.*?)```\n```text\n(.*?)```").FindAllStringSubmatch(guide, -1)
	if len(steps) == 0 || len(steps) != strings.Count(guide, "```sh") {
		t.Fatal("a command of the guide has no output after it")
	}
	squeeze := func(text string) string { return strings.Join(strings.Fields(text), "") }
	for _, step := range steps {
		want := regexp.MustCompile("^(:waiting)?" + strings.ReplaceAll(regexp.QuoteMeta(squeeze(step[2])), "…", ".+") + "$")
		shell := exec.CommandContext(t.Context(), "sh", "-c", step[1])
		shell.Dir, shell.Env = dir, append(os.Environ(), "no_proxy=127.0.0.1", "PATH="+filepath.Dir(e2e.Binary(t))+":"+os.Getenv("PATH"),
			"URL="+n.Gateways[0].URL, "TOKEN="+n.Gateways[0].Token, "PAYEE_URL="+n.Gateways[1].URL, "PAYEE_TOKEN="+n.Gateways[1].Token)
		if output, err := shell.CombinedOutput(); !want.MatchString(squeeze(string(output))) {
			t.Fatalf("%s\ngave (%v)\n%s\nand not\n%s", step[1], err, output, step[2])
		}
	}
}
