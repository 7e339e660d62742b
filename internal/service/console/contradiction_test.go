package console

import (
	"net/http"
	"path/filepath"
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

func TestARestartedConsoleRemembersWhatItHasShown(t *testing.T) {
	a := newAmended(t)
	other := testnet.New(a.shape).Sealer()
	for amendQuota(other); other.State.Height() < a.State.Height()+3; {
		other.Seal()
	}
	a.logs = map[int][]*proof.Block{0: other.Blocks, 1: other.Blocks, 2: other.Blocks, 3: other.Blocks}
	config := a.console(t, a.State.Roster().Amendments).config
	config.RosterFile = filepath.Join(t.TempDir(), "key.roster")
	start := func() *Console {
		c, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.reader.pool.Close)
		c.picture.roster, c.picture.height = a.State.Roster(), other.State.Height()
		return c
	}
	if r := start().reader; !r.believes(r.inquire(a.State.Roster()), a.State.Head(), a.State.Roster()) {
		t.Fatal("the first log is not believed")
	}
	for range 2 {
		if w := get(start(), "/api/totals", "secret"); w.Code != http.StatusConflict {
			t.Errorf("%d: %s", w.Code, w.Body)
		}
	}
}

// lastBlocks stands in for status ports that each show one block, by host.
type lastBlocks map[string]*atomic.Pointer[node.Block]

func (l lastBlocks) RoundTrip(r *http.Request) (*http.Response, error) {
	return pages{"/blocks": []*node.Block{l[r.URL.Hostname()].Load()}}.RoundTrip(r)
}

func TestARestartedConsoleWithoutAKeyRemembersWhatItHasShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Genesis: small.Genesis, StatusURLs: []string{"a", "b"}, ShownFile: filepath.Join(t.TempDir(), "new", "shown")}
		for i, block := range []node.Block{
			{Height: 20, Position: 22, Time: start}, {Height: 30, Position: 40, Time: start.Add(time.Second)}, {Height: 25, Position: 30, Time: start.Add(time.Minute)},
		} {
			c, err := New(config)
			if err != nil {
				t.Fatal(err)
			}
			ports := lastBlocks{"a": {}, "b": {}}
			ports["a"].Store(&block)
			ports["b"].Store(&block)
			c.client.Transport = ports
			if c.hear(t.Context(), 2); (c.contradiction() != nil) != (i == 2) {
				t.Errorf("run %d says %v", i, c.contradiction())
			}
		}
	})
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

// The log that is lost lasts only until the console has shown its block. One port never answers.
func TestNoLogIsShownTooBrieflyForItsLossToBeNoticed(t *testing.T) {
	for phase := time.Duration(0); phase < 4*time.Second; phase += 330 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Genesis: small.Genesis, StatusURLs: []string{"a", "b", "c", "silent"}})
			if err != nil {
				t.Fatal(err)
			}
			var log oneLog
			c.client.Transport = &log
			log.Store(&node.Block{Height: 20, Position: 22, Time: time.Now()})
			go c.hearWitnesses(t.Context())
			time.Sleep(5*time.Second + phase)
			get(c, "/api/view", "")
			paid := time.Now()
			log.Store(&node.Block{Height: 21, Position: 23, Time: paid})
			if err := c.read(t.Context(), 0); err != nil || c.picture.position != 23 || time.Since(paid) > followPace || c.contradiction() != nil {
				t.Fatalf("position %d after %v: %v, %v", c.picture.position, time.Since(paid), err, c.contradiction())
			}
			log.Store(&node.Block{Height: 21, Position: 22, Time: paid.Add(time.Second)})
			if time.Sleep(5 * time.Second); c.contradiction() == nil {
				t.Errorf("it misses a loss %v into the witnesses' turns", phase)
			}
		})
	}
}

// oneLog stands in for status ports that all show the same last block.
type oneLog struct{ atomic.Pointer[node.Block] }

func (l *oneLog) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Hostname() == "silent" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	var status node.Status
	status.Height, status.Current, status.Voting = l.Load().Height, true, true
	return pages{"/status": status, "/blocks": []*node.Block{l.Load()}, "/plan": struct{}{}}.RoundTrip(r)
}

// A silent witness draws the reading out.
func TestTheEndOfTheLogIsKnownWhileNewBlocksAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Genesis: small.Genesis, StatusURLs: []string{"a", "silent"}})
		if err != nil {
			t.Fatal(err)
		}
		var log oneLog
		c.client.Transport = &log
		log.Store(&node.Block{Height: 20, Time: time.Now(), Committed: time.Now()})
		go c.follow(t.Context())
		time.Sleep(time.Millisecond)
		get(c, "/api/view", "")
		for height := uint64(21); height < 60; height++ {
			log.Store(&node.Block{Height: height, Time: time.Now(), Committed: time.Now()})
			time.Sleep(followPace / 4)
			c.with(func(p *picture) {
				if !p.knowsEnd(time.Now()) {
					t.Errorf("it does not know the end at height %d", height)
				}
			})
		}
	})
}
