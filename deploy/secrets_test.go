package deploy_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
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

// imageUser is the user and group of the release's image.
const imageUser = 65532

// mountSecret fills or renews a folder as Kubernetes does. Each name is a link through ..data to a folder of read-only files,
// which a renewal replaces. Only root can give them to the image's group.
func mountSecret(t *testing.T, dir string, files map[string][]byte) {
	must(t, os.Chmod(dir, 0o755))
	old, _ := os.Readlink(filepath.Join(dir, "..data"))
	fresh, err := os.MkdirTemp(dir, "..version")
	must(t, err)
	for name, text := range files {
		must(t, os.WriteFile(filepath.Join(fresh, name), text, 0o400))
		if os.Geteuid() == 0 {
			must(t, os.Chown(filepath.Join(fresh, name), 0, imageUser))
			must(t, os.Chmod(filepath.Join(fresh, name), 0o440))
		}
		if old == "" {
			must(t, os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)))
		}
	}
	must(t, os.Chmod(fresh, 0o111)) // some folders of keys cannot even be listed
	must(t, os.Symlink(fresh, filepath.Join(dir, "..next")))
	must(t, os.Rename(filepath.Join(dir, "..next"), filepath.Join(dir, "..data")))
	if old != "" {
		must(t, os.Chmod(old, 0o755))
		must(t, os.RemoveAll(old))
	}
	must(t, os.Chmod(dir, 0o555))
	t.Cleanup(func() { os.Chmod(dir, 0o755); os.Chmod(fresh, 0o755) })
}

// openFolder returns a folder that the image's user can reach.
func openFolder(t *testing.T, mode fs.FileMode) string {
	dir, err := os.MkdirTemp("/tmp", "tidewater-mount")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, mode))
	return dir
}

func issueCertificate(t *testing.T, address string) (chain, key []byte) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	host, _, _ := net.SplitHostPort(address)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(host)}, NotAfter: time.Now().Add(time.Hour)}
	chain, err = x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	key, err = x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: chain}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

// startAsTheImage runs the program as the image's user, if the test may.
func startAsTheImage(t *testing.T, dir string, variables, args []string) *exec.Cmd {
	program, err := os.Open(e2e.Binary(t)) // its folder may be closed to the image's user
	must(t, err)
	defer program.Close()
	command := prepare(newLog(t), with([]string{"/proc/self/fd/3"}, args...)...)
	command.Dir, command.Env, command.ExtraFiles = dir, variables, []*os.File{program}
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: imageUser, Gid: imageUser}
	}
	return start(t, command)
}

func testMountedSecrets(t *testing.T, n *e2e.Network) {
	secret, volume := openFolder(t, 0o755), openFolder(t, 0o777)
	files := map[string][]byte{}
	for name, source := range map[string]string{
		"genesis": n.Dir.Genesis(), "config": n.Dir.ValidatorConfig(3), "validator": n.Dir.ValidatorKey(3), "processor": n.Dir.ProcessorKey(0),
		"auditor": n.Dir.AuditorKey(), "grants": n.Dir.GatewayGrants(0), "token": n.Dir.ConsoleToken(),
	} {
		text, err := os.ReadFile(source)
		must(t, err)
		files[name] = text
	}
	gateway, console := freeAddress(t), freeAddress(t)
	renew := func() {
		files["tls.crt"], files["tls.key"] = issueCertificate(t, gateway)
		mountSecret(t, secret, files)
	}
	renew()
	serve := func(args ...string) *exec.Cmd { return startAsTheImage(t, secret, nil, args) }
	for inner, command := range map[string][]string{
		"validator/log": {"node", "--config", "config", "--set", "genesis=genesis", "--set", "key=validator", "--set", "roster_file=",
			"--set", "data_dir=" + filepath.Join(volume, "validator")},
		"gateway/history": {"gateway", "--genesis", "genesis", "--processor", "0", "--key-file", "processor", "--token-file", "grants",
			"--data-dir", filepath.Join(volume, "gateway"), "--listen", gateway, "--tls-cert", "tls.crt", "--tls-key", "tls.key"},
	} {
		closed := filepath.Join(volume, inner) // as a start by another user leaves it
		must(t, errors.Join(os.MkdirAll(closed, 0o700), os.Chmod(filepath.Dir(closed), 0o777), os.Chmod(closed, 0)))
		if refused := serve(command...); refused.Wait() == nil || refused.ProcessState.ExitCode() != 2 {
			t.Errorf("with no access to %s, it ends with %v", inner, refused.ProcessState)
		}
		must(t, os.Remove(closed))
		serve(command...)
	}
	serve("console", n.Validators[0].StatusURL, "--genesis", "genesis", "--key-file", "auditor", "--token-file", "token",
		"--listen", console, "--tls-cert", "tls.crt", "--tls-key", "tls.key")
	caller := []string{"--url", "https://" + gateway, "--token", n.Gateways[0].Token, "--ca", filepath.Join(secret, "tls.crt"), "--wait", "2m"}
	awaitService := func() {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(files["tls.crt"])
		for _, address := range []string{gateway, console} {
			e2e.Eventually(t, "the latest certificate at "+address, func() bool {
				c, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
				return err == nil && c.Close() == nil
			})
		}
		pair, err := tls.X509KeyPair(files["tls.crt"], files["tls.key"])
		must(t, err)
		scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
		must(t, node.Read(t.Context(), scraper, "https://"+gateway, "/metrics", func(body io.Reader) error {
			text, err := io.ReadAll(body)
			if want := fmt.Sprintln("tidewater_gateway_certificate_expiry_seconds", float64(pair.Leaf.NotAfter.Unix())); !strings.Contains(string(text), want) {
				t.Errorf("the metrics lack %s", want)
			}
			return err
		}))
		e2e.Run(t, with([]string{"transfer", "0:0", "0:1", "1"}, caller...)...).Must(t)
		wantExit(t, 1, "can write the folder of its key", with([]string{"rotate-key"}, caller...)...)
	}
	awaitService()
	renew()
	awaitService()
	awaitOK(t, node.URL(n.Validators[3].StatusURL, "/readyz"))
}

// asWindowsSavesIt returns a copy of a file, with a byte-order mark and carriage returns.
func asWindowsSavesIt(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	must(t, err)
	path = filepath.Join(t.TempDir(), filepath.Base(path))
	must(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
	return path
}

func testConsoleToken(t *testing.T, n *e2e.Network) {
	address, file := freeAddress(t), filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(file, []byte("first\n"), 0o600))
	start(t, prepare(newLog(t), with(consoleCommand(t, n), "--listen", address, "--token-file", file,
		"--genesis", asWindowsSavesIt(t, n.Dir.Genesis()), "--key-file", asWindowsSavesIt(t, n.Dir.AuditorKey()))...))
	awaitOK(t, "http://"+address)
	const admitted = http.StatusBadRequest // since the request names no account
	want := func(token string, status int) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/api/accounts/x", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		if response.StatusCode != status {
			t.Errorf("the token %q gets %s, and not %d", token, response.Status, status)
		}
	}
	want("first", admitted)
	must(t, os.WriteFile(file, []byte("\ufeffsecond\r\n"), 0o600))
	want("first", http.StatusUnauthorized)
	want("second", admitted)
	must(t, os.Truncate(file, 0))
	want("", http.StatusServiceUnavailable)
	must(t, os.Remove(file))
	want("second", http.StatusServiceUnavailable)
}
