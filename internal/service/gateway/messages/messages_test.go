package messages

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The history cannot be read because the process has no descriptors, so this test must not run beside others.
func TestAMessagePausesWhileTheHistoryCannotBeRead(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	sealer := n.Sealer()
	w, hold := sealer.Writer(0), testnet.Transfer(1, "0:1", "1:1", 1)
	hold.HoldUntil = testnet.Start.Add(time.Hour).UnixNano()
	held := sealer.Seal(w.Bundle(hold)).Header.Position
	for key := range uint64(10) { // enough to be sure that a file has been written
		sealer.Seal(w.Bundle(testnet.Transfer(2+key, "0:1", "0:2", 1)))
	}
	store, err := history.Open(t.TempDir(), history.Options{
		Genesis: n.Genesis, Logger: slog.New(slog.DiscardHandler), Pace: logcache.Pace{Records: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	err = appendAll(store, sealer.Blocks)
	var limit syscall.Rlimit
	// Closing ends the last save. What has been saved can still be read.
	if err := errors.Join(err, store.Close(), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit),
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	if _, _, err := store.End(held, 0); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("a read gives %v, so the test shows nothing", err)
	}

	x := &exchange{Service: &Service{View: &view.View{History: store}}, transactions: make([]iso20022.Transaction, 1), statuses: []iso20022.Status{{Position: held}}}
	x.openUntil = make([]uint64, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	x.awaitEnds(ctx)
	runtime.ReadMemStats(&after)
	if made := after.Mallocs - before.Mallocs; made > 5000 {
		t.Errorf("it made %d allocations while it waited", made)
	}
}

// No validator answers, and the history gets the first copy's block only after they have been given up on.
func TestACopyOfAMessageWaitsForTheHistoryToHaveTheFirst(t *testing.T) {
	t.Parallel()
	n := testnet.New(testnet.Shape{BLS: true, Edit: func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = "127.0.0.1:1"
		}
	}})
	sealer, first := n.Sealer(), testnet.Transfer(1, "0:1", "1:1", 1)
	position := sealer.Seal(sealer.Writer(0).Bundle(first)).Header.Position
	c, err := client.Open(client.Options{Genesis: n.Genesis, Key: n.Processors[0], Landmark: n.Trust().Anchor()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	store, err := history.Open(t.TempDir(), history.Options{Genesis: n.Genesis, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()

	x := &exchange{
		Service: &Service{View: &view.View{Client: c, History: store}}, statuses: make([]iso20022.Status, 1),
		transactions: []iso20022.Transaction{{Entry: testnet.Transfer(1, "0:1", "1:1", 2)}},
		placed:       []int{0}, facts: []facts{{taken: client.Result{Key: first.Key, Position: position}}},
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var noting sync.WaitGroup
	noting.Go(func() { x.tell(ctx) })
	time.Sleep(view.ContentsWait * 3 / 2)
	if err := appendAll(store, sealer.Blocks); err != nil {
		t.Error(err)
	}
	if noting.Wait(); !x.statuses[0].Final() {
		t.Errorf("its status is %+v", x.statuses[0])
	}
}

func appendAll(store *history.Store, blocks []*proof.Block) (err error) {
	for _, block := range blocks {
		news := &client.News{Update: proof.NewProver(block).Update(0, true)}
		news.Cursor.Height, news.Cursor.Position, news.Cursor.Header = block.Header.Height, block.Header.Position, block.Header.Hash()
		err = errors.Join(err, store.Append(news))
	}
	return err
}

func TestAMessageIsSearchedForNoFurtherOnceItsRequestHasEnded(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	sealer, hold := n.Sealer(), testnet.Transfer(1, "1:1", "0:1", 1)
	hold.HoldUntil = testnet.Start.Add(time.Hour).UnixNano()
	held := sealer.Seal(sealer.Writer(1).Bundle(hold)).Header.Position
	sealer.Seal(sealer.Writer(0).Bundle(ledger.Entry{Kind: ledger.Refuse, Key: ledger.KeyOf(2), Resolves: held}))
	store, err := history.Open(t.TempDir(), history.Options{Genesis: n.Genesis, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if err := appendAll(store, sealer.Blocks); err != nil {
		t.Fatal(err)
	}
	revoked, revoke := context.WithCancel(t.Context())
	revoke()
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	begin := func() *exchange {
		return &exchange{
			Service: &Service{View: &view.View{History: store}}, statuses: []iso20022.Status{{Position: held}},
			transactions: []iso20022.Transaction{{Original: iso20022.Original{UETR: ledger.KeyOf(3)}}},
			caughtUp:     func() error { t.Fatal("a payment was looked for"); return nil },
		}
	}
	for _, ctx := range []context.Context{revoked, late} {
		if answered, returned := begin().answer(ctx), begin().giveBack(ctx); answered == nil || returned == nil {
			t.Errorf("after %v, an answer gives %v and a return %v", ctx.Err(), answered, returned)
		}
	}
	x := begin()
	if x.awaitEnds(revoked); x.statuses[0].Final() {
		t.Error("the end of a hold was looked for")
	}
}

func oneParser() *admission.Share {
	return admission.NewPool(admission.Limits{admission.Parsers: {Each: 1}, admission.SmallParsers: {Each: 1}}).NewShare("test")
}

func TestATokensMessagesWaitForTheirTurnToBeRead(t *testing.T) {
	busy, other := oneParser(), oneParser()
	busy.Take(admission.SmallParsers, 1)
	other.Take(admission.Parsers, 1) // by a large message, for which a small one does not wait
	g := &Service{routes: func() *Routes { return new(Routes) }, View: new(view.View)}
	g.Genesis = testnet.New(testnet.Shape{}).Genesis
	ctx, cancel := context.WithTimeout(call.Begin(t.Context()), 0)
	defer cancel()
	for who, want := range map[*admission.Share]api.Code{busy: api.Overloaded, other: api.InvalidMessage} {
		if _, err := g.parse(ctx, who, []byte("<"), time.Now()); call.ProblemOf(err).Code != want {
			t.Errorf("it gives %v, and not %s", err, want)
		}
	}
	if _, err := g.parse(ctx, other, make([]byte, smallBytes+1), time.Now()); call.ProblemOf(err).Code != api.Overloaded {
		t.Errorf("a second large message gives %v", err)
	}
}

func TestTheWaitForATurnIsNotTakenFromAPaymentsTimeLimit(t *testing.T) {
	const payment = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
		<GrpHdr><MsgId>M</MsgId><CreDtTm>2000-01-01T00:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
		<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>T</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
		<DbtrAcct><Id><Othr><Id>0:1</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>1:1</Id></Othr></Id></CdtrAcct>
		</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
	g := &Service{routes: func() *Routes { return new(Routes) }, View: new(view.View), scheme: iso20022.Scheme{Currency: iso20022.Currency{Code: "EUR"}, TimeLimit: 20 * time.Second}}
	synctest.Test(t, func(t *testing.T) {
		who := oneParser()
		who.Take(admission.SmallParsers, 1)
		time.AfterFunc(time.Minute, func() { who.GiveBack(admission.SmallParsers, 1) })
		m, err := g.parse(t.Context(), who, []byte(payment), time.Now())
		if err != nil || m.Transactions[0].Fault != nil {
			t.Fatalf("it gives %+v and %v", m, err)
		}
		if left := time.Until(time.Unix(0, m.Transactions[0].Entry.HoldUntil)); left != g.scheme.TimeLimit {
			t.Errorf("its hold has %v left", left)
		}
	})
}
