package deploy_test

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNetwork(t *testing.T) *e2e.Network {
	return e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "1", "--accounts", "10")
}

// prepare returns a command whose output all goes to one place, as under a supervisor.
func prepare(output *os.File, words ...string) *exec.Cmd {
	command := exec.Command(words[0], words[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, devnet.DieWithParent()
	return command
}

// start runs a command until the test ends.
func start(t *testing.T, command *exec.Cmd) *exec.Cmd {
	t.Helper()
	must(t, command.Start())
	t.Cleanup(func() { command.Process.Kill(); command.Wait() })
	return command
}

// newLog returns a file that is shown if the test fails.
func newLog(t *testing.T) *os.File {
	log, err := os.CreateTemp(t.TempDir(), "log")
	must(t, err)
	t.Cleanup(func() {
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("a log:\n%s", text)
		}
		log.Close()
	})
	return log
}

func awaitLine(t *testing.T, log *os.File, part string) {
	t.Helper()
	e2e.Eventually(t, "a log to say "+part, func() bool {
		text, _ := os.ReadFile(log.Name())
		return strings.Contains(string(text), part)
	})
}

func awaitOK(t *testing.T, url string) {
	t.Helper()
	client := http.Client{Timeout: 5 * time.Second}
	e2e.Eventually(t, url, func() bool {
		response, err := client.Get(url)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

// freeAddress is on a loopback address that outgoing connections do not use, so none takes it meanwhile.
func freeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.77:0")
	must(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func consoleCommand(t *testing.T, n *e2e.Network) []string {
	return []string{e2e.Binary(t), "console", n.Validators[0].StatusURL, "--genesis", n.Dir.Genesis(),
		"--key-file", n.Dir.AuditorKey(), "--token-file", n.Dir.ConsoleToken()}
}

// with adds flags to a command. The last of a flag wins.
func with(command []string, flags ...string) []string {
	return append(command[:len(command):len(command)], flags...)
}
