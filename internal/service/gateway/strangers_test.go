//go:build long

package gateway_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

func TestStrangersCannotHoldAllConnections(t *testing.T) {
	t.Parallel()
	const strangers = 4097 // one more than a gateway keeps
	g := &start(t).Gateways[0]
	dial := func() net.Conn {
		c, err := net.Dial("tcp", strings.TrimPrefix(g.URL, "http://"))
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	ask := func(c net.Conn, token string) net.Conn {
		fmt.Fprintf(c, "GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n", token)
		response, err := http.ReadResponse(bufio.NewReader(c), nil)
		must(t, err)
		must(t, response.Body.Close())
		return c
	}
	caller, first := ask(dial(), g.Token), ask(dial(), "none")
	for range strangers + 16 { // the first may be noted as idle a little late
		ask(dial(), "none")
	}
	must(t, first.SetReadDeadline(time.Now().Add(20*time.Second))) // an idle connection would last two minutes
	if _, err := io.Copy(io.Discard, first); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the quietest stranger kept its connection")
	}
	ask(caller, g.Token)
}
