package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestNoAnswerContradictsAnother(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "5", "--accounts", "500", "--gateways", "0")
	t.Run("a payee's unsound memo key", func(t *testing.T) { testUnsoundMemoKey(newProcessor(t, n, 0), newProcessor(t, n, 1)) })
	t.Run("a return with a forgotten key", func(t *testing.T) { testForgottenChain(newProcessor(t, n, 2)) })
	t.Run("a key from the future", func(t *testing.T) { testLoggedFutureKey(newProcessor(t, n, 3)) })
	t.Run("a stall", func(t *testing.T) { testRetriesInAStall(newProcessor(t, n, 4)) })
}

func keyIn(d time.Duration) ledger.Key { return ledger.DatedKey(time.Now().Add(d), client.NewKey()) }

func testUnsoundMemoKey(payer, payee *processor) {
	c, e := payer.open(client.Options{}), testnet.Transfer(1, "0:1", "1:1", 5)
	e.Memo = "invoice 17"
	first := payer.commit(c, e)[0]
	next := keys.Generate()
	rotation, err := ledger.MemoRotation(c.Roster().Network, payee.id, client.NewKey(), keyOf(payee, payee.network, payee.id), next, keys.MemoPublic{1})
	payee.must(err)
	rotated, err := payee.open(client.Options{NextKey: next}).CommitAny(payee.ctx, rotation)
	payee.must(err)
	payer.must(c.AwaitMemoKeys(payer.ctx, rotated.Position))
	if again := payer.commit(c, e)[0]; again != first || rotated.Outcome != ledger.Posted {
		payer.Errorf("it got %+v and then %+v; the rotation was %v", first, again, rotated.Outcome)
	}
}

func testForgottenChain(p *processor) {
	whole := p.open(client.Options{})
	e := testnet.Transfer(1, "2:1", "2:2", 100)
	paid := client.Payment{Position: p.commit(whole, e)[0].Position, From: e.From, To: e.To}
	first, err := whole.Return(p.ctx, client.NewKey(), paid.Position, 10)
	p.must(err)
	_, err = client.Returns{Client: whole}.Check(p.ctx, []ledger.Entry{paid.Return(first.Key, 300)})
	p.must(err)
	if r, err := whole.Return(p.ctx, first.Key, paid.Position, 300); r.Status != client.Conflict {
		p.Errorf("its key with more than was paid got %+v and %v", r, err)
	}
	if r, err := whole.Return(p.ctx, first.Key, 1<<40, 10); r.Status != client.Conflict {
		p.Errorf("its key with no payment got %+v and %v", r, err)
	}
	known := func(uint64) (ledger.Logged, bool) { return ledger.Logged{Entry: e, Position: paid.Position}, true }
	if r, err := (client.Returns{Client: p.open(client.Options{}), Known: known}).Commit(p.ctx, paid.Return(first.Key, 300)); err != nil || r[0].Status != client.Conflict {
		p.Errorf("at a client that has yet to learn the key, it got %+v and %v", r, err)
	}
	back := paid.Return(client.NewKey(), 20)
	back.Linked, e.Key = true, keyIn(-2*time.Hour)
	results, err := client.Returns{Client: p.open(client.Options{Horizon: time.Hour})}.Commit(p.ctx, back, e)
	if err != nil || results[0].Status != client.Forgotten || results[1].Status != client.Forgotten {
		p.Errorf("a chain that another client can log got %+v and %v", results, err)
	}
}

func testLoggedFutureKey(p *processor) {
	e := testnet.Transfer(0, "3:1", "3:2", 5)
	e.Key = keyIn(time.Hour)
	short := p.open(client.Options{Horizon: time.Hour})
	if _, err := short.Commit(p.ctx, e); !errors.Is(err, client.ErrFutureKey) {
		p.Errorf("a new key got %v", err)
	}
	if first, again := p.commit(p.open(client.Options{}), e)[0], p.commit(short, e)[0]; again != first {
		p.Errorf("it got %+v and then %+v", first, again)
	}
	key, next := keyIn(time.Hour), keys.Generate()
	first, err := p.open(client.Options{}).Rotate(p.ctx, key, next)
	p.must(err)
	short = p.open(client.Options{Key: next, Horizon: time.Hour})
	p.must(short.Acquire(p.ctx))
	if again, err := short.Rotate(p.ctx, key, next); again != first {
		p.Errorf("a rotation got %+v, and then %+v and %v", first, again, err)
	}
}

func testRetriesInAStall(p *processor) {
	c, e := p.open(client.Options{}), testnet.Transfer(0, "4:1", "4:2", 1)
	e.Memo = "invoice 17"
	first := p.commit(c, e)[0]
	p.network.Kill(&p.network.Validators[0].Process)
	p.network.Kill(&p.network.Validators[1].Process)

	// A client that cannot reach the present does not take its own clock for the log's. Meanwhile the first falls behind.
	brief, cancel := context.WithTimeout(p.ctx, 4*time.Second)
	defer cancel()
	if r, err := p.open(client.Options{Horizon: time.Hour}).Transfer(brief, keyIn(time.Minute), e.From, e.To, 1); !errors.Is(err, context.DeadlineExceeded) {
		p.Errorf("a key that this machine takes for a future one got %+v and %v", r, err)
	}
	<-brief.Done()

	for _, waiting := range p.payments(1, 5000) { // more than there may be reads
		waiting.Memo = e.Memo
		p.must(c.Submit([]ledger.Entry{waiting}, func(int, client.Result) {}))
	}
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		if r, err := c.Lookup(p.ctx, e.Key); err != nil || r != first || p.commit(c, e)[0] != first {
			p.Fatalf("behind memos that wait, a look-up got %+v and %v", r, err)
		}
	}
}
