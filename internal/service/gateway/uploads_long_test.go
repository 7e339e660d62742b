//go:build long

package gateway_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestStalledUploadsDoNotHoldARequestBeyondItsWait(t *testing.T) {
	t.Parallel()
	const places, body = 128, `{"transfers":[{"key":"1","from":"0:1","to":"1:1","amount":"1"}]}`
	g := &start(t).Gateways[0]
	begin := func(wait, header string) net.Conn {
		c, err := net.Dial("tcp", strings.TrimPrefix(g.URL, "http://"))
		must(t, err)
		t.Cleanup(func() { c.Close() })
		fmt.Fprintf(c, "POST /v1/transfers?wait=%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n",
			wait, g.Token, len(body), header)
		return c
	}
	send := func(wait string) int {
		c := begin(wait, "")
		_, err := io.WriteString(c, body)
		must(t, err)
		return statusOn(c)
	}
	want(t, "a request that will not wait is answered", send("0s"), http.StatusOK)
	for range places { // the gateway asks for a body once that has its place
		want(t, "an upload is answered", statusOn(begin("10s", "Expect: 100-continue\r\n")), http.StatusContinue)
	}
	began := time.Now()
	want(t, "one more is answered", send("100ms"), http.StatusTooManyRequests)
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("a request that would wait for 100 ms was held for %v", took)
	}
}
