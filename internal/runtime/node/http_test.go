package node

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestHeldConnectionsDoNotShutTheStatusPort(t *testing.T) {
	f := start(t, Options{})
	for range 2 * maxHTTPConnections {
		c, err := net.Dial("tcp", f.setup.HTTP)
		must(t, err)
		defer c.Close()
		_, _ = c.Write([]byte("GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")) // and then nothing, for a minute
	}
	response, err := (&http.Client{Timeout: patience}).Get("http://" + f.setup.HTTP + "/healthz")
	must(t, err)
	must(t, response.Body.Close())
}

func TestOnlyItsOwnMachineMayProfile(t *testing.T) {
	n := new(node)
	n.metrics = newMetrics(&node{setup: start(t, Options{}).setup})
	for from, want := range map[string]int{"192.0.2.1:9": 403, "[2001:db8::1]:9": 403, "127.0.0.1:9": 200, "[::1]:9": 200} {
		for _, path := range []string{"heap?gc=1", "goroutine?debug=2", "trace?seconds=0.001"} {
			request, answer := httptest.NewRequest(http.MethodGet, "/debug/pprof/"+path, nil), httptest.NewRecorder()
			request.RemoteAddr = from
			if n.routes().ServeHTTP(answer, request); answer.Code != want {
				t.Errorf("%s from %s got %d", path, from, answer.Code)
			}
		}
	}
}

func TestPagesAreRationedButProbesAreNot(t *testing.T) {
	n := new(node)
	n.metrics = newMetrics(&node{setup: start(t, Options{}).setup})
	routes := n.routes()
	get := func(path string) int {
		answer := httptest.NewRecorder()
		routes.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
		return answer.Code
	}
	for asked := 0; get("/plan") != http.StatusTooManyRequests; asked++ {
		if asked > 100*pageBurst {
			t.Fatal("no page was refused")
		}
	}
	if code := get("/healthz"); code != http.StatusOK {
		t.Errorf("the probe got %d", code)
	}
}
