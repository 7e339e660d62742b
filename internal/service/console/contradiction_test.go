package console

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The other log parts from the first after their amendment, and is longer by the time that the console looks again.
func TestLookUpsEndOnceAShownHeaderIsContradicted(t *testing.T) {
	a := newAmended(t)
	other := testnet.New(a.shape).Sealer()
	amendQuota(other)
	for other.State.Height() < a.State.Height()+3 {
		other.Seal()
	}
	a.logs = map[int][]*proof.Block{0: other.Blocks, 1: other.Blocks, 2: other.Blocks, 3: other.Blocks}
	c := a.console(t, a.State.Roster().Amendments)
	c.picture.height = other.State.Height()
	if w := get(c, "/api/totals", "secret"); w.Code != http.StatusOK {
		t.Fatalf("one that has shown nothing else gives %d: %s", w.Code, w.Body)
	}
	c.reader.last = a.State.Head().Header
	if w := get(c, "/api/totals", "secret"); w.Code != http.StatusConflict {
		t.Errorf("%d: %s", w.Code, w.Body)
	}
	if w := get(c, "/api/view", ""); !strings.Contains(w.Body.String(), "contradicts") {
		t.Errorf("the view is %s", w.Body)
	}
}

// lastBlocks stands in for status ports that each show one block, by host.
type lastBlocks map[string]*atomic.Pointer[node.Block]

func (l lastBlocks) RoundTrip(r *http.Request) (*http.Response, error) {
	return pages{"/blocks": []*node.Block{l[r.URL.Hostname()].Load()}}.RoundTrip(r)
}

func TestItTakesTwoStatusPortsThatContradictThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Genesis: small.Genesis, StatusURLs: []string{"a", "b", "c"}})
		if err != nil {
			t.Fatal(err)
		}
		ports := lastBlocks{"a": {}, "b": {}, "c": {}}
		c.client.Transport = ports
		for _, host := range c.urls {
			ports[host].Store(&node.Block{Height: 20, Position: 22, Time: start})
		}
		go c.hearWitnesses(t.Context())
		old, other := &node.Block{Height: 10, Position: 5, Time: start.Add(-time.Minute)}, &node.Block{Height: 11, Position: 5, Time: start.Add(time.Minute)}
		for _, step := range []struct {
			host  string
			block *node.Block
			want  bool
		}{{"a", old, false}, {"b", old, false}, {"c", other, false}, {"b", other, true}} {
			time.Sleep(5 * time.Second)
			ports[step.host].Store(step.block)
			time.Sleep(5 * time.Second)
			if err := c.contradiction(); (err != nil) != step.want {
				t.Errorf("once %s shows block %d: %v", step.host, step.block.Height, err)
			}
		}
	})
}
