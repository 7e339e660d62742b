package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The cases share a network, and each starts its gateway and its last validator in a way of its own.
func TestServersAsTheyAreDeployed(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.Kill(&n.Gateways[0].Process, &n.Validators[3].Process)
	t.Run("the log's reader is gone", func(t *testing.T) { testLogReader(t, n, leave) })
	t.Run("the log's reader is stalled", func(t *testing.T) { testLogReader(t, n, stall) })
	t.Run("secrets are mounted and renewed", func(t *testing.T) { testMountedSecrets(t, n) })
	t.Run("a refused configuration exits with 2", func(t *testing.T) { testRefusals(t, n) })
	t.Run("the console's token is replaced", func(t *testing.T) { testConsoleToken(t, n) })
	t.Run("a validator is created once", func(t *testing.T) { testCreatedOnce(t, n) })
}

func leave(reader, _ *os.File) { reader.Close() }

func stall(_, writer *os.File) {
	for filled := 0; filled == 0; {
		writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		filled, _ = writer.Write(make([]byte, 4<<20))
	}
}

func testLogReader(t *testing.T, n *e2e.Network, fail func(reader, writer *os.File)) {
	reader, writer, err := os.Pipe()
	must(t, err)
	defer reader.Close()
	defer writer.Close()
	fail(reader, writer)
	console := freeAddress(t)
	var servers []*exec.Cmd
	for _, command := range [][]string{n.Validators[3].Command, n.Gateways[0].Command, with(consoleCommand(t, n), "--listen", console)} {
		servers = append(servers, start(t, prepare(writer, command...)))
	}
	awaitOK(t, node.URL(n.Validators[3].StatusURL, "/readyz"))
	awaitOK(t, n.Gateways[0].URL+"/readyz")
	awaitOK(t, "http://"+console)
	n.Run("transfer", "0:0", "0:1", "1", "--wait", "2m").Must(t)
	for _, server := range servers {
		defer time.AfterFunc(e2e.Patience, func() { server.Process.Kill() }).Stop()
		must(t, server.Process.Signal(syscall.SIGTERM))
		if err := server.Wait(); err != nil {
			t.Errorf("%s did not stop cleanly: %v", server.Args[1], err)
		}
	}
}

func wantExit(t *testing.T, code int, reason string, args ...string) {
	t.Helper()
	if result := e2e.Run(t, args...); result.Code != code || !strings.Contains(result.Stderr, reason) {
		t.Errorf("%v should exit with %d for %q, but gives %d: %s", args, code, reason, result.Code, result.Stderr)
	}
}

func testRefusals(t *testing.T, n *e2e.Network) {
	junk, absent := filepath.Join(t.TempDir(), "junk"), filepath.Join(t.TempDir(), "absent")
	must(t, os.WriteFile(junk, []byte("{}"), 0o600))
	gateway, validator := n.Gateways[0].Command[1:], n.Validators[3].Command[1:]
	console := with(consoleCommand(t, n)[1:], "--listen", "127.0.0.1:0")
	for reason, commands := range map[string][][]string{
		junk: {
			with(gateway, "--genesis", junk), with(gateway, "--key-file", junk), with(gateway, "--former-key-file", junk),
			with(gateway, "--token-file", junk), with(gateway, "--data-dir", junk),
			with(console, "--genesis", junk), with(console, "--key-file", junk), with(validator, "--set", "data_dir="+junk),
			{"audit", "--genesis", junk, "--key-file", junk}, {"status", "--ca", junk},
		},
		absent: {
			with(gateway, "--genesis", absent), with(gateway, "--key-file", absent), with(gateway, "--token-file", absent),
			with(console, "--token-file", absent), with(validator, "--set", "key="+absent),
		},
		"no token":     {with(gateway, "--token-file", os.DevNull), with(console, "--token-file", os.DevNull)},
		"the role":     {with(gateway, "--key-file", n.Dir.AuditorKey())},
		"module-path":  {with(gateway, "--key-file", "pkcs11:token=a")},
		"--tls-cert":   {with(gateway, "--tls-cert", junk, "--tls-key", junk), with(console, "--tls-cert", junk, "--tls-key", junk)},
		"in the clear": {with(gateway, "--listen", ":0"), with(console, "--listen", "0.0.0.0:0")},
		"port": {
			with(gateway, "--listen", "127.0.0.1"), with(console, "--listen", "127.0.0.1:99999"),
			with(validator, "--set", "listen=127.0.0.1:99999"), with(validator, "--set", "http=127.0.0.1:99999"),
		},
		"is not a URL": {{"console", "--genesis", n.Dir.Genesis(), "0=htp://127.0.0.1"}, with(console, "--gateway", "http://")},
		"belongs to validator 3": {
			with(n.Validators[2].Command[1:], "--set", "http=", "--set", "data_dir="+n.Validators[3].DataDir),
		},
	} {
		for _, command := range commands {
			wantExit(t, 2, reason, command...)
		}
	}
	// A restart may mend this one.
	wantExit(t, 1, "in use", with(gateway, "--listen", strings.TrimPrefix(n.ConsoleURL, "http://"))...)
}

func testCreatedOnce(t *testing.T, n *e2e.Network) {
	dir, data := t.TempDir(), t.TempDir()
	create := []string{"node", "create", "--config", n.Dir.ValidatorConfig(3), "--set", "data_dir=" + data}
	wantExit(t, 1, "started before", create...)

	// These copies have never been used, and are not started.
	must(t, exec.Command("cp", "-p", n.Dir.ValidatorKey(3), n.Dir.ValidatorConfig(3), dir).Run())
	create = with(create, "--config", filepath.Join(dir, "validator-3.toml"), "--set", "key="+filepath.Join(dir, "validator-3.key"),
		"--set", "genesis="+n.Dir.Genesis(), "--set", "roster_file=")
	wantExit(t, 1, n.Validators[3].DataDir, with(create, "--set", "data_dir="+n.Validators[3].DataDir)...) // a failure does not count
	e2e.Run(t, create...).Must(t)
	must(t, os.RemoveAll(data))
	wantExit(t, 1, "created or started before", create...)
	if left, _ := os.ReadDir(data); len(left) > 0 {
		t.Errorf("the refusal left %v", left)
	}
}
