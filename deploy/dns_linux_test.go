package deploy_test

import (
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// isolated reports whether this process has a network and mounts of its own, with nothing but loopback. If not, it runs the test in
// one that has.
func isolated(t *testing.T) bool {
	const mark = "TIDEWATER_TEST_IS_ISOLATED"
	if os.Getenv(mark) == "" {
		e2e.Binary(t)
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), mark+"=1"), t.Output(), t.Output()
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		if err := command.Start(); err != nil {
			t.Skip("this system allows no user namespace: ", err)
		}
		must(t, command.Wait())
		return false
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	must(t, err)
	defer unix.Close(socket)
	loopback, err := unix.NewIfreq("lo")
	must(t, err)
	loopback.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback); err != nil {
		t.Skip("this system gives a user namespace no network: ", err)
	}
	return true
}

// serveNames answers that ledger.test is 127.0.0.1, and that no other name exists.
func serveNames(socket net.PacketConn) {
	for packet := make([]byte, 1500); ; {
		size, asker, err := socket.ReadFrom(packet)
		var m dnsmessage.Message
		if err != nil || m.Unpack(packet[:size]) != nil {
			return
		}
		m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
		if q := m.Questions[0]; !strings.EqualFold(q.Name.String(), "ledger.test.") {
			m.RCode = dnsmessage.RCodeNameError
		} else if q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
			}}
		}
		reply, _ := m.Pack()
		socket.WriteTo(reply, asker)
	}
}

func byName(address string) string { return strings.Replace(address, "127.0.0.1", "ledger.test", 1) }

func TestServersThatHaveNames(t *testing.T) {
	t.Parallel()
	if !isolated(t) {
		return
	}
	// The system's resolver would take three minutes over each name.
	settings := "search a.test b.test\noptions ndots:5 timeout:30\n"
	var last net.PacketConn
	for _, server := range []string{"127.0.0.51", "127.0.0.52", "127.0.0.53"} {
		socket, err := net.ListenPacket("udp", server+":53")
		must(t, err)
		defer socket.Close()
		last, settings = socket, settings+"nameserver "+server+"\n"
	}
	go serveNames(last)
	file := filepath.Join(t.TempDir(), "resolv.conf")
	must(t, os.WriteFile(file, []byte(settings), 0o644))
	if err := unix.Mount(file, "/etc/resolv.conf", "", unix.MS_BIND, ""); err != nil {
		t.Skip("this system allows a user namespace no mount: ", err)
	}
	n := startNetwork(t)
	n.Kill(&n.Gateways[0].Process, &n.Validators[3].Process)
	var peers []string
	for id, v := range n.Genesis.Validators {
		peers = append(peers, fmt.Sprintf("%d=%s", id, byName(v.Address)))
	}
	serve := func(words ...string) *os.File {
		log := newLog(t)
		command := prepare(log, words...)
		command.Env = append(os.Environ(), "TIDEWATER_PEERS="+strings.Join(peers, ","))
		start(t, command)
		return log
	}
	g, status := n.Gateways[0], n.Validators[0].StatusURL
	console := []string{e2e.Binary(t), "console", "--genesis", n.Dir.Genesis(), "--listen", ":0"}
	transfer := []string{"transfer", "0:0", "0:1", "1", "--url", byName(g.URL), "--token", g.Token, "--wait", "2m"}
	logs := []*os.File{
		serve(with(n.Validators[3].Command, "--set", "listen="+strings.ToUpper(byName(n.Genesis.Validators[3].Address)))...),
		serve(with(console, byName(status))...),
		serve(with(g.Command, "--behind-proxy", "--listen", strings.TrimPrefix(g.URL, "http://127.0.0.1"))...),
	}
	lost := serve(with(console, "--listen", "LEDGER.TEST:0", strings.Replace(status, "127.0.0.1", "no..name", 1))...)

	t.Run("two dead name servers of three stop nothing, and are logged", func(t *testing.T) {
		awaitOK(t, node.URL(n.Validators[3].StatusURL, "/readyz"))
		awaitOK(t, g.URL+"/readyz")
		e2e.Run(t, with(transfer, "--allow-http")...).Must(t)
		e2e.Run(t, "evidence", "--genesis", n.Dir.Genesis(), "--status", byName(status)).Must(t)
		n.Run("audit", "--address", strings.Join(peers, ",")).Must(t)
		for _, log := range logs {
			awaitLine(t, log, "a DNS server is slow or down")
			awaitLine(t, log, "127.0.0.51:53")
			awaitLine(t, log, "name=ledger.test servers") // for a connection, since they listen in capitals
		}
		awaitLine(t, lost, "a DNS look-up failed")
	})
	t.Run("a token is not sent to one in the clear", func(t *testing.T) {
		wantExit(t, 2, "in the clear", transfer...)
		proxy := httptest.NewTLSServer(http.RedirectHandler(byName(g.URL)+"/v1/status", http.StatusTemporaryRedirect))
		defer proxy.Close()
		ca := filepath.Join(t.TempDir(), "ca")
		must(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
		wantExit(t, 2, "in the clear", "status", "--url", proxy.URL, "--ca", ca, "--token", g.Token)

		local := prepare(newLog(t), e2e.Binary(t), "status", "--url", strings.Replace(g.URL, "127.0.0.1", "LocalHost", 1), "--token", g.Token)
		outside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a call to this machine went to a proxy") }))
		defer outside.Close()
		local.Env = []string{"HTTP_PROXY=" + outside.URL}
		must(t, local.Run())
	})
}
