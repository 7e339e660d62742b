package gateway_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// TestPagesOfFlags follows the pages that add flags to a gateway. A command's output must be the text after it, or nothing.
func TestPagesOfFlags(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"curl", "openssl", "python3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("the pages need", program)
		}
	}
	n := start(t)
	addresses, err := devnet.ClaimPorts(n.Dir, 2)
	must(t, err)
	_, port, _ := net.SplitHostPort(addresses[0])
	freePorts := strings.NewReplacer("8790", port, "127.0.0.1:8700", addresses[1])
	squeeze := func(text string) string { return strings.Join(strings.Fields(text), "") }
	for _, name := range []string{"integrate/mutual-tls.md", "integrate/access-log.md", "integrate/webhooks.md", "operate/gateway.md"} {
		page, err := os.ReadFile(filepath.Join(e2e.Root(), "docs", name))
		must(t, err)
		g, dir := &n.Gateways[0], t.TempDir()
		must(t, os.Symlink(e2e.Binary(t), filepath.Join(dir, "tidewater")))
		furnish(t, n.Network, dir)
		run := func(script string) ([]byte, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			shell := exec.CommandContext(ctx, "sh", "-ec", freePorts.Replace(script))
			shell.Dir, shell.SysProcAttr = dir, &syscall.SysProcAttr{Setpgid: true}
			shell.Env = append(os.Environ(), "no_proxy=127.0.0.1", "URL="+g.URL, "TOKEN="+g.Token, "PATH="+dir+":"+os.Getenv("PATH"))
			output, err := shell.CombinedOutput()
			if err == nil && strings.HasSuffix(script, "&\n") {
				t.Cleanup(func() { syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) })
			}
			return output, err
		}
		steps := regexp.MustCompile("(?s)```(sh|flags)\n(.*?)```\n(?:```text\n(.*?)```)?").FindAllStringSubmatch(string(page), -1)
		if len(steps) < 2 {
			t.Fatalf("%s has no example", name)
		}
		for _, step := range steps {
			if step[1] == "flags" {
				flags := strings.Fields(step[2])
				for i := 1; i < len(flags); i += 2 {
					flags[i] = filepath.Join(dir, flags[i])
				}
				if g = n.another(t, g, flags...); slices.Contains(flags, "--tls-cert") {
					g.URL = strings.Replace(g.URL, "http", "https", 1)
				}
				e2e.Eventually(t, "the gateway of "+name, func() bool { _, err := run("curl -sfk $URL/readyz"); return err == nil })
				continue
			}
			want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(squeeze(step[3])), "…", ".+") + "$")
			if output, err := run(step[2]); err != nil || !want.MatchString(squeeze(string(output))) {
				t.Fatalf("%s\ngave (%v)\n%s\nand not\n%s", step[2], err, output, step[3])
			}
		}
	}
}
