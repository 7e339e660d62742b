package deploy_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// startNginx runs nginx with its defaults and the given locations, and returns the URL of /ledger there.
func startNginx(t *testing.T, locations string) string {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not on the PATH")
	}
	dir, address := t.TempDir(), freeAddress(t)
	settings := "daemon off; master_process off; pid nginx.pid; error_log stderr; events {} http { access_log off;"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		settings += fmt.Sprintf("%s_temp_path %s;", kind, dir)
	}
	settings += fmt.Sprintf("server { listen %s; %s } }", address, locations)
	must(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(settings), 0o600))
	start(t, prepare(newLog(t), nginx, "-e", "stderr", "-p", dir, "-c", "nginx.conf"))
	awaitOK(t, "http://"+address+"/ledger/readyz")
	return "http://" + address + "/ledger"
}

func startStockNginx(t *testing.T, g *devnet.Gateway) string {
	return startNginx(t, fmt.Sprintf("location /ledger/ { proxy_pass %s/; }", g.URL))
}

// caller has one connection, so an answer that never ends would hold up its next request.
type caller struct {
	url, token string
	client     *http.Client
}

func newCaller(url string, g *devnet.Gateway) caller {
	return caller{url, g.Token, &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}}
}

// open takes headers as names and values in turn.
func (c caller) open(t *testing.T, method, path string, headers ...string) *http.Response {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	response, err := c.client.Do(request)
	must(t, err)
	return response
}

func (c caller) read(t *testing.T, method, path string, headers ...string) (*http.Response, string) {
	t.Helper()
	response := c.open(t, method, path, headers...)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response, string(text)
}

// wantRetry fails unless the answer is one after which an EventSource reconnects: a stream that ends with no event.
func (c caller) wantRetry(t *testing.T, reason string, headers ...string) {
	t.Helper()
	response, text := c.read(t, "GET", "/v1/events", headers...)
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != "text/event-stream" || !strings.Contains(text, reason) {
		t.Errorf("with %q, the answer is %s %v %q", headers, response.Status, response.Header, text)
	}
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, ":") && line != "retry: 1000\n" {
			t.Errorf("with %q, the stream has the line %q", headers, line)
		}
	}
}

// wantNextEvent opens a stream and pays. That payment must be the stream's first event. It returns the event's ID.
func (c caller) wantNextEvent(t *testing.T, n *e2e.Network, lastID string) string {
	t.Helper()
	response := c.open(t, "GET", "/v1/events?after=0", "Accept", "text/event-stream", "Last-Event-ID", lastID)
	defer response.Body.Close()
	var paid api.Result
	n.Run("transfer", "0:0", "0:1", "1", "--wait", "2m", "--json").Must(t).JSON(t, &paid)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if id, ok := strings.CutPrefix(lines.Text(), "id: "); ok && id == fmt.Sprint(paid.Position) {
			return id
		} else if ok {
			break
		}
	}
	t.Fatalf("the event after %s is not %d", lastID, paid.Position)
	return ""
}

func TestAGatewayWithStandardClientsAndProxies(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	g := &n.Gateways[0]
	direct := newCaller(g.URL, g)
	lastID := direct.wantNextEvent(t, n, "0")
	wantGauge := func(t *testing.T, ready string) {
		t.Helper()
		if _, text := direct.read(t, "GET", "/metrics"); !strings.Contains(text, "\ntidewater_gateway_ready "+ready+"\n") {
			t.Errorf("tidewater_gateway_ready is not %s", ready)
		}
	}
	t.Run("HEAD and Allow", func(t *testing.T) {
		if head, _ := direct.read(t, "HEAD", "/v1/events"); head.Header.Get("Content-Type") != "text/event-stream" {
			t.Errorf("HEAD gives %s %v", head.Status, head.Header)
		}
		for path, want := range map[string]string{"/v1/iso20022/messages": "GET, HEAD, POST", "/v1/status": "GET, HEAD", "/v1/freezes": "POST"} {
			if got, _ := direct.read(t, "PUT", path); got.StatusCode != http.StatusMethodNotAllowed || got.Header.Get("Allow") != want {
				t.Errorf("PUT %s gives %s %v", path, got.Status, got.Header)
			}
		}
	})
	t.Run("a long list", func(t *testing.T) {
		var read api.Balances
		accounts := strings.Fields(strings.Repeat("0:00000001 ", 1024))
		proxied := api.Caller{URL: startStockNginx(t, g), Token: g.Token}
		if err := proxied.Get(t.Context(), "/v1/balances?accounts="+strings.Join(accounts, ","), &read); err != nil || len(read.Balances) != len(accounts) {
			t.Errorf("%d balances, and %.300v", len(read.Balances), err)
		}
		if got, _ := (caller{g.URL, "wrong", direct.client}).read(t, "POST", "/v1/balances?accounts=0:1"); got.StatusCode != http.StatusUnauthorized {
			t.Errorf("a wrong token gets %s", got.Status)
		}
	})
	t.Run("stock nginx", func(t *testing.T) {
		proxied := newCaller(startStockNginx(t, g), g)
		lastID = proxied.wantNextEvent(t, n, lastID)
		first, _ := proxied.read(t, "GET", "/v1/iso20022/statements/0:0?limit=1")
		link, _, _ := strings.Cut(strings.TrimPrefix(first.Header.Get("Link"), "<"), ">")
		next, err := first.Request.URL.Parse(link)
		must(t, err)
		if _, text := newCaller(next.String(), g).read(t, "GET", ""); !strings.Contains(text, "<PgNb>2</PgNb>") {
			t.Errorf("the link %q leads to %s", link, text)
		}
		var document struct{ Servers [1]struct{ URL string } }
		served, text := proxied.read(t, "GET", "/openapi.json")
		must(t, json.Unmarshal([]byte(text), &document))
		server, err := served.Request.URL.Parse(document.Servers[0].URL)
		must(t, err)
		if status, _ := newCaller(server.JoinPath("v1/status").String(), g).read(t, "GET", ""); status.StatusCode != http.StatusOK {
			t.Errorf("the OpenAPI document leads to %s, which gives %s", server, status.Status)
		}
	})
	t.Run("a restart behind the shipped nginx", func(t *testing.T) {
		shipped, err := os.ReadFile("nginx/gateway.conf")
		must(t, err)
		proxied := newCaller(startNginx(t, strings.ReplaceAll(string(shipped), "http://127.0.0.1:8700", g.URL)), g)
		n.End(syscall.SIGTERM, &g.Process)
		proxied.wantRetry(t, "retry")
		n.Restart(&g.Process)
		awaitOK(t, g.URL+"/readyz")
		lastID = proxied.wantNextEvent(t, n, lastID)
	})
	t.Run("a restart in a stall", func(t *testing.T) {
		wantGauge(t, "1")
		halted := []*devnet.Process{&n.Validators[0].Process, &n.Validators[1].Process}
		n.Pause(halted...)
		n.Restart(&g.Process)
		awaitOK(t, g.URL+"/healthz")
		wantGauge(t, "0")
		direct.wantRetry(t, `"status":503`, "Last-Event-ID", lastID)
		if plain, _ := direct.read(t, "GET", "/v1/events?after="+lastID); plain.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("another client gets %s", plain.Status)
		}
		if first, _ := direct.read(t, "GET", "/v1/events?after="+lastID, "Accept", "text/event-stream"); first.StatusCode != http.StatusOK {
			t.Errorf("an EventSource that has had no event gets %s", first.Status)
		}
		n.Continue(halted...)
		awaitOK(t, g.URL+"/readyz")
		direct.wantNextEvent(t, n, lastID)
	})
}
