//go:build long

package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// The token reads nothing of its answers, which are larger than a connection's buffers.
func TestATokenHasOnlyTwoLargePagesInMemory(t *testing.T) {
	t.Parallel()
	n := start(t)
	c, transfers := callerOf(&n.Gateways[0]), make([]api.Transfer, 6000)
	for i := range transfers {
		transfers[i] = withMemo(transfer(uint64(1+i), "0:1", "1:1", 1), strings.Repeat("m", 1500))
		transfers[i].RawMemo = true
	}
	for some := range slices.Chunk(transfers, 200) {
		pay(t, c, some...)
	}
	greedy := n.thief(t, "read")
	ask := func(wait string) int {
		conn, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "GET /v1/statement?limit=10000&wait=%s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n\r\n", wait, greedy.token)
		var status int
		_, err = fmt.Fscanf(bufio.NewReader(conn), "HTTP/1.1 %d", &status)
		must(t, err)
		return status
	}
	want(t, "three pages", fmt.Sprint(ask("40s"), ask("40s"), ask("5s")), "200 200 429")
	want(t, "another token's page", len(read[api.AccountLines](t, c, "/v1/statement?limit=10000").Lines) > 0, true)
	want(t, "its payment", pay(t, c, transfer(9000, "0:1", "1:1", 1))[0].Posted(), true)
}
