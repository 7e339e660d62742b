package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// processor is one test's own processor on a network.
type processor struct {
	*testing.T
	ctx     context.Context
	network *e2e.Network
	id      ledger.ProcessorID
}

func newProcessor(t *testing.T, n *e2e.Network, id ledger.ProcessorID) *processor {
	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	t.Cleanup(cancel)
	return &processor{t, ctx, n, id}
}

func (p *processor) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *processor) open(o client.Options) *client.Client {
	p.Helper()
	if o.Genesis, o.Processor = p.network.Genesis, p.id; o.Key == nil {
		o.Key = keyOf(p, p.network, p.id)
	}
	c, err := client.Open(o)
	p.must(err)
	p.Cleanup(func() { c.Close() })
	return c
}

// payments returns transfers between the processor's own accounts, the same for the same keys.
func (p *processor) payments(firstKey, count uint64) (entries []ledger.Entry) {
	for n := firstKey; n < firstKey+count; n++ {
		from, to := ledger.Account{Processor: p.id, Index: uint32(n % 100)}, ledger.Account{Processor: p.id, Index: uint32(n % 99)}
		entries = append(entries, ledger.Entry{Key: ledger.KeyOf(n), From: from, To: to, Amount: int64(n%500) + 1})
	}
	return entries
}

func (p *processor) commit(c *client.Client, entries ...ledger.Entry) []client.Result {
	p.Helper()
	results, err := c.Commit(p.ctx, entries...)
	p.must(err)
	return results
}

// audit replays the log, which fails on a repeated key, and compares results with it.
func (p *processor) audit(results []client.Result) {
	p.Helper()
	key, err := config.LoadKey(p.network.Dir.AuditorKey(), config.Auditor)
	p.must(err)
	fleet := audit.Dial(p.network.Genesis, key.Private(), nil)
	defer fleet.Close()
	logged := map[uint64]ledger.Logged{}
	_, err = audit.Run(p.ctx, audit.Options{
		Genesis: p.network.Genesis, Sources: fleet.Sources(), Entry: func(l *ledger.Logged) { logged[l.Position] = *l },
		Until: new(slices.MaxFunc(results, func(a, b client.Result) int { return int(a.Position) - int(b.Position) }).Position),
	})
	p.must(err)
	for _, r := range results {
		if l := logged[r.Position]; r.Status != client.Committed || l.Key != r.Key || l.Outcome != r.Outcome || l.From.Processor != p.id {
			p.Fatalf("the result is %+v, and the log has %+v", r, l)
		}
	}
}

func TestOnRealValidators(t *testing.T) {
	n := startNetwork(t)
	t.Run("healthy", func(t *testing.T) {
		for _, test := range []struct {
			name string
			id   ledger.ProcessorID
			run  func(*processor)
		}{
			{"any disk", 0, testAnyDisk}, {"duel", 1, testDuel}, {"rotation", 2, testRotation}, {"reads", 3, testReads},
			{"feed", 4, testFeed}, {"payments", 7, testPayments}, {"authority", ledger.Authority, testAuthority},
		} {
			t.Run(test.name, func(t *testing.T) {
				t.Parallel()
				test.run(newProcessor(t, n, test.id))
			})
		}
	})
	t.Run("large backlog", func(t *testing.T) { testLargeBacklog(newProcessor(t, n, 1)) })
	t.Run("forward", func(t *testing.T) { testForward(newProcessor(t, n, 0)) })
	t.Run("blackout", func(t *testing.T) { testBlackout(newProcessor(t, n, 5)) })
}

// testLargeBacklog has enough entries for several turns of the loop, and for several cores. Every key comes twice.
func testLargeBacklog(p *processor) {
	const firstKey, parts, each = 1 << 40, 8, 5000
	c := p.open(client.Options{})
	p.must(c.Acquire(p.ctx))
	results := make([]client.Result, 2*parts*each)
	var answers sync.WaitGroup
	answers.Add(len(results))
	for part := range 2 * parts {
		p.must(c.Submit(p.payments(firstKey+uint64(part%parts*each), each), func(i int, r client.Result) {
			results[part*each+i] = r
			answers.Done()
		}))
	}
	if _, err := c.Lookup(p.ctx, ledger.KeyOf(firstKey+parts*each-1)); err != nil {
		p.Errorf("a key that was submitted before the lookup: %v", err)
	}
	answers.Wait()
	first := results[:parts*each]
	if !slices.Equal(first, results[len(first):]) || !slices.Equal(first, p.commit(c, p.payments(firstKey, parts*each)...)) {
		p.Error("retries got other answers")
	}
	p.audit(first)
}

func testAnyDisk(p *processor) {
	dir, old := p.TempDir(), p.TempDir()
	var first []client.Result
	// Each life retries all that went before, and adds some.
	life := func(dir string) {
		index, err := diskindex.Open(dir, diskindex.Options{Network: p.network.Genesis.Hash(), Processor: p.id})
		p.must(err)
		c := p.open(client.Options{Index: index})
		results := p.commit(c, p.payments(0, uint64(len(first))+3000)...)
		if !slices.Equal(results[:len(first)], first) {
			p.Fatalf("after %d entries, retries got other answers", len(first))
		}
		first = results
		p.must(c.Close())
	}
	life(dir)
	p.must(os.CopyFS(old, os.DirFS(dir)))
	life(dir)
	life(old)
	life(p.TempDir())

	tables, err := filepath.Glob(filepath.Join(dir, "*.part"))
	if p.must(err); len(tables) == 0 {
		p.Fatal("there is no table to damage")
	}
	for _, table := range tables {
		data, err := os.ReadFile(table)
		p.must(err)
		data[len(data)/3] ^= 1
		p.must(os.WriteFile(table, data, 0o600))
	}
	life(dir)
	p.audit(first)
}

func testDuel(p *processor) {
	var writers sync.WaitGroup
	var results [2][]client.Result
	for i := range results {
		c := p.open(client.Options{})
		writers.Go(func() {
			for step := range uint64(5) { // half of the keys are the other's too
				own := p.payments(1_000_000*uint64(i+1)+100*step, 100)
				some, err := c.Commit(p.ctx, append(p.payments(100*step, 100), own...)...)
				if err != nil {
					p.Error(err)
				}
				results[i] = append(results[i], some...)
			}
		})
	}
	writers.Wait()
	p.audit(slices.Concat(results[:]...))
}

// A slow machine may have the second client take over, so it tries again until the first has logged its entries.
func testForward(p *processor) {
	holder, other := p.open(client.Options{}), p.open(client.Options{Forward: true})
	for key := uint64(1 << 40); ; key += 100 {
		p.must(holder.Acquire(p.ctx))
		results := p.commit(other, p.payments(key, 100)...)
		if other.Progress().State == client.Standby {
			p.audit(results)
			return
		}
	}
}

func testRotation(p *processor) {
	c, next := p.open(client.Options{}), keys.Generate()
	first, err := c.Rotate(p.ctx, ledger.KeyOf(1), next)
	if p.must(err); first.Outcome != ledger.Posted {
		p.Fatal(first.Outcome)
	}
	results := p.commit(c, p.payments(10, 1)...)

	unsure := p.open(client.Options{NextKey: next}) // as after a crash that hid the result
	results = append(results, p.commit(unsure, p.payments(11, 1)...)...)
	if again, err := unsure.Rotate(p.ctx, ledger.KeyOf(1), next); err != nil || again != first {
		p.Errorf("the retry got %+v, %v", again, err)
	}
	p.audit(append(results, p.commit(p.open(client.Options{Key: next}), p.payments(12, 1)...)...))

	unknown := p.open(client.Options{Key: keys.Generate()}) // as after a rotation that the validators have lost
	var refusal error
	e2e.Eventually(p, "a refusal", func() bool { refusal = unknown.KeyError(); return refusal != nil })
	if !errors.Is(refusal, client.ErrWrongKey) || !strings.Contains(refusal.Error(), "restored from backups") {
		p.Errorf("a key that the log lacks gave: %v", refusal)
	}
}

func testReads(p *processor) {
	from, to := ledger.Account{Processor: p.id, Index: 1}, ledger.Account{Processor: p.id, Index: 2}
	paid, err := p.open(client.Options{}).Transfer(p.ctx, ledger.KeyOf(1), from, to, 30)
	p.must(err)
	for _, options := range []client.Options{{}, {Accounts: true}} {
		c := p.open(options)
		got, err := c.Balances(p.ctx, 0, from, to)
		if p.must(err); got.Position < paid.Position || !slices.Equal(got.Amounts, []int64{970, 1030}) {
			p.Errorf("after position %d, got %+v", paid.Position, got)
		}
		if found, err := c.Lookup(p.ctx, paid.Key); err != nil || found != paid {
			p.Errorf("the lookup gave %+v, %v", found, err)
		}
		if _, err := c.Receipt(p.ctx, ledger.KeyOf(2)); !errors.Is(err, client.ErrNotFound) {
			p.Errorf("a key that was never sent: %v", err)
		}
		if _, _, err := c.Balance(p.ctx, ledger.Account{Processor: p.id, Index: 100}); !errors.Is(err, client.ErrUnknownAccount) {
			p.Errorf("an account that was never opened: %v", err)
		}
		if state := c.Progress().State; state != client.Standby {
			p.Errorf("reading left it %v", state)
		}
	}
}

func testFeed(p *processor) {
	payer := newProcessor(p.T, p.network, 6).open(client.Options{})
	errEnough := errors.New("enough")
	var cursor client.Cursor
	for n := range uint64(3) { // each life resumes after the last payment, and fails at the next
		paid, err := payer.Transfer(p.ctx, ledger.KeyOf(n), ledger.Account{Processor: 6}, ledger.Account{Processor: p.id}, 1)
		p.must(err)
		var seen []uint64
		c := p.open(client.Options{FeedFrom: cursor, Feed: func(news *client.News) error {
			news.Each(func(l *ledger.Logged) { seen = append(seen, l.Position) })
			if cursor = news.Cursor; len(seen) > 0 {
				return errEnough
			}
			return nil
		}})
		select {
		case <-c.Done():
		case <-p.ctx.Done():
		}
		if err := c.Close(); !errors.Is(err, errEnough) || !slices.Equal(seen, []uint64{paid.Position}) {
			p.Fatalf("after a payment at %d it saw %v, and ended with %v", paid.Position, seen, err)
		}
	}
}

func testAuthority(p *processor) {
	c, own := p.open(client.Options{}), ledger.Account{Processor: ledger.Authority}
	issued, err := c.Issue(p.ctx, ledger.KeyOf(1), own, 500)
	p.must(err)
	redeemed, err := c.Redeem(p.ctx, ledger.KeyOf(2), 200)
	p.must(err)
	if balance, _, err := c.Balance(p.ctx, own); err != nil || balance != 300 {
		p.Errorf("the balance is %d, %v", balance, err)
	}
	p.audit([]client.Result{issued, redeemed})
}

// The client outlives every validator. What it was told before still holds, and what it had in flight or
// was given meanwhile commits, although the callers' deadlines have passed.
func testBlackout(p *processor) {
	c := p.open(client.Options{})
	before := p.commit(c, p.payments(0, 500)...)
	var fleet []*devnet.Process
	for i := range p.network.Validators {
		fleet = append(fleet, &p.network.Validators[i].Process)
	}
	p.must(c.Submit(p.payments(500, 500), func(int, client.Result) {}))
	p.network.Kill(fleet...)

	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	results, err := c.Commit(ctx, p.payments(499, 1000)...)
	if !errors.Is(err, context.DeadlineExceeded) || results[0] != before[499] || results[999].Status != client.Pending {
		p.Fatalf("without validators: %v, %+v, %+v", err, results[0], results[999])
	}
	p.network.Restart(fleet...)
	e2e.Eventually(p, "everything to commit", func() bool { return c.Progress().Pending == 0 })
	p.audit(append(before, p.commit(c, p.payments(0, 1499)...)...))
}

func TestACallThatIsLargerThanTheRoomLeftIsRefused(t *testing.T) {
	n := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) {
		for i := range g.Validators {
			g.Validators[i].Address = "127.0.0.1:1" // nobody listens
		}
	}})
	c, err := client.Open(client.Options{Genesis: n.Genesis, Key: n.Processors[0], Landmark: n.Trust().Anchor(), MaxPending: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	own, ignore := testnet.Transfer(1, "0:1", "1:1", 5), func(int, client.Result) {}
	first, second := c.Submit([]ledger.Entry{own}, ignore), c.Submit([]ledger.Entry{own, own}, ignore)
	if first != nil || !errors.Is(second, client.ErrOverloaded) {
		t.Errorf("one entry got %v, and two more %v", first, second)
	}
}

func TestRefusalsAndClose(t *testing.T) {
	n := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) {
		for i := range g.Validators {
			g.Validators[i].Address = "127.0.0.1:1" // nobody listens
		}
	}})
	if _, err := client.Open(client.Options{Genesis: n.Genesis}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("without a key: %v", err)
	}
	c, err := client.Open(client.Options{Genesis: n.Genesis, Key: n.Processors[0], Landmark: n.Trust().Anchor(), MaxPending: 2})
	if err != nil {
		t.Fatal(err)
	}
	var answers []client.Result
	note := func(_ int, r client.Result) { answers = append(answers, r) }
	own, anothers := testnet.Transfer(1, "0:1", "1:1", 5), testnet.Transfer(2, "1:1", "0:1", 5)
	for i, submission := range []struct {
		entries []ledger.Entry
		want    error
	}{
		{[]ledger.Entry{own, anothers}, client.ErrInvalid},
		{[]ledger.Entry{own, own, own}, client.ErrInvalid},
		{[]ledger.Entry{own, own}, nil},
		{[]ledger.Entry{own}, client.ErrOverloaded},
	} {
		if err := c.Submit(submission.entries, note); !errors.Is(err, submission.want) {
			t.Errorf("submission %d: %v", i, err)
		}
	}
	pending := client.Result{Key: own.Key, Status: client.Pending}
	if err := c.Close(); err != nil || !slices.Equal(answers, []client.Result{pending, pending}) {
		t.Errorf("closing gave %v and the answers %+v", err, answers)
	}
	if _, err := c.Lookup(t.Context(), own.Key); !errors.Is(err, client.ErrClosed) || !errors.Is(c.Submit([]ledger.Entry{own}, note), client.ErrClosed) {
		t.Errorf("after closing: %v", err)
	}
}
