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

// Each line of a head takes a hundred bytes once it is parsed, however short it is.
func TestStrangersCannotMultiplyTheirHeadsInMemory(t *testing.T) {
	t.Parallel()
	g := &start(t).Gateways[0]
	ask := func(lines int) (status int) {
		c, err := net.Dial("tcp", strings.TrimPrefix(g.URL, "http://"))
		must(t, err)
		defer c.Close()
		head := []byte("GET /healthz HTTP/1.1\r\nHost: a\r\n")
		for i := range lines {
			head = fmt.Appendf(head, "%x:\n", i)
		}
		_, _ = c.Write(append(head, '\n')) // it may be cut short
		return statusOn(c)
	}
	want(t, "a head of 200 lines is answered", ask(200), http.StatusOK)
	want(t, "one of 10,000 is", ask(10_000) == http.StatusOK, false)
}
