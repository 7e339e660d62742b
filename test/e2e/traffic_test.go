package e2e

import (
	"context"
	"crypto/rand"
	"encoding/csv"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// committer gets one processor's entries logged, or gives up when ctx ends.
type committer func(ctx context.Context, entries ...ledger.Entry) ([]client.Result, error)

// attempt is one submission of a transfer, and its answer.
type attempt struct {
	entry          ledger.Entry
	sent, answered time.Time
	client.Result
}

// traffic keeps every processor sending, and remembers all that they send and are told. Accounts are few
// and amounts large, so that outcomes depend on the order of the log.
type traffic struct {
	n          *Network
	committers []committer
	stop       func()
	calls      sync.WaitGroup

	mu      sync.Mutex
	sent    int
	answers []attempt
}

const (
	trafficAccounts = 20
	trafficInterval = 40 * time.Millisecond
	trafficBatch    = 6
)

// startTraffic starts sending. It shows each batch to also, if that is not nil.
func startTraffic(n *Network, connect func(*Network, ledger.ProcessorID) committer, also func(*traffic, []ledger.Entry)) *traffic {
	tr := &traffic{n: n}
	for p := range n.Genesis.Processors {
		tr.committers = append(tr.committers, connect(n, ledger.ProcessorID(p)))
	}
	ctx, cancel := context.WithCancel(n.t.Context())
	send := func(batches ...[]ledger.Entry) {
		for _, batch := range batches {
			if tr.send(batch); also != nil {
				also(tr, batch)
			}
		}
	}
	var sending sync.WaitGroup
	sending.Go(func() {
		// A writer's lanes take turns, and so do the waves. If it cuts a bundle in every round, the two stay in step,
		// and it never meets some of the committees. So processor 0 sends in bursts, at irregular times.
		var held [][]ledger.Entry
		var release time.Time
		for ; ctx.Err() == nil; time.Sleep(trafficInterval) {
			for p := 1; p < len(tr.committers); p++ {
				send(tr.batch(ledger.ProcessorID(p)))
			}
			if held = append(held, tr.batch(0)); time.Now().After(release) {
				send(held...)
				held, release = nil, time.Now().Add(mathrand.N(3*n.Genesis.Params.Round))
			}
		}
	})
	tr.stop = func() { cancel(); sending.Wait() }
	n.t.Cleanup(func() { tr.stop(); tr.calls.Wait() })
	return tr
}

func (tr *traffic) batch(p ledger.ProcessorID) []ledger.Entry {
	batch := make([]ledger.Entry, trafficBatch)
	for i := range batch {
		e := &batch[i]
		rand.Read(e.Key[:])
		e.From, e.Amount = ledger.Account{Processor: p, Index: mathrand.Uint32N(trafficAccounts)}, 1+mathrand.Int64N(60_000)
		for e.To = e.From; e.To == e.From; {
			e.To = ledger.Account{Processor: ledger.ProcessorID(mathrand.IntN(len(tr.committers))), Index: mathrand.Uint32N(trafficAccounts)}
		}
	}
	return batch
}

// send submits one processor's entries, and does not wait.
func (tr *traffic) send(entries []ledger.Entry) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.sent += len(entries)
	sent := time.Now()
	tr.calls.Go(func() {
		results, err := tr.committers[entries[0].From.Processor](tr.n.t.Context(), entries...)
		if err != nil {
			return // they stay unanswered
		}
		tr.mu.Lock()
		defer tr.mu.Unlock()
		for i, result := range results {
			tr.answers = append(tr.answers, attempt{entries[i], sent, time.Now(), result})
		}
	})
}

// answered returns the answers so far, in the order in which they came, and how many are still to come.
func (tr *traffic) answered() (answers []attempt, waiting int) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return slices.Clip(tr.answers), tr.sent - len(tr.answers)
}

// await waits for the answer to some transfer that is sent after the call, and that matches.
func (tr *traffic) await(what string, match func(attempt) bool) {
	tr.n.t.Helper()
	since := time.Now()
	Eventually(tr.n.t, what, func() bool {
		answers, _ := tr.answered()
		return slices.ContainsFunc(answers, func(a attempt) bool { return a.sent.After(since) && match(a) })
	})
}

func (tr *traffic) awaitAny() { tr.await("a receipt", func(attempt) bool { return true }) }

// finish stops sending, and waits until everything that was sent has its answer.
func (tr *traffic) finish() (answers []attempt) {
	tr.n.t.Helper()
	tr.stop()
	Eventually(tr.n.t, "every transfer to commit", func() bool {
		var waiting int
		answers, waiting = tr.answered()
		return waiting == 0
	})
	return answers
}

func processorKey(n *Network, p ledger.ProcessorID) *keys.Private {
	key, err := config.LoadKey(n.Dir.ProcessorKey(p))
	if err != nil {
		n.t.Fatal(err)
	}
	return key.Private()
}

func viaLibrary(n *Network, p ledger.ProcessorID) committer {
	c, err := client.Open(client.Options{Genesis: n.Genesis, Processor: p, Key: processorKey(n, p)})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { c.Close() })
	return c.Commit
}

// viaGateway repeats a request until none of it is pending.
func viaGateway(n *Network, p ledger.ProcessorID) committer {
	caller := api.Caller{URL: n.Gateways[p].URL, Token: n.Gateways[p].Token}
	return func(ctx context.Context, entries ...ledger.Entry) ([]client.Result, error) {
		var transfers []api.Transfer
		for _, e := range entries {
			transfers = append(transfers, api.Transfer{Key: e.Key, From: e.From, To: e.To, Amount: e.Amount})
		}
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			answers, err := caller.Transfer(ctx, transfers...)
			if err != nil || slices.ContainsFunc(answers, func(r api.Result) bool { return r.Status == api.Pending }) {
				continue
			}
			results := make([]client.Result, len(answers))
			for i, a := range answers {
				results[i] = client.Result{Key: a.Key, Position: a.Position, Status: client.Conflict}
				if a.Status == api.Committed && results[i].Outcome.UnmarshalText([]byte(a.Outcome)) == nil {
					results[i].Status = client.Committed
				}
			}
			return results, nil
		}
		return nil, ctx.Err()
	}
}

func readRows(t testing.TB, path string) [][]string {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) == 0 {
		t.Fatalf("%s has %d rows: %v", path, len(rows), err)
	}
	return rows[1:]
}

func lastPosition(answers []attempt) (last uint64) {
	for _, a := range answers {
		last = max(last, a.Position)
	}
	return last
}

// checkAgainstAudit requires that the log's transfers are exactly those that were answered, each once,
// with the contents that were sent and the position and outcome of every answer.
func checkAgainstAudit(n *Network, answers []attempt) {
	t := n.t
	t.Helper()
	history := filepath.Join(t.TempDir(), "history.csv")
	last := lastPosition(answers)
	Eventually(t, "the validators to reach the last receipt", func() bool {
		return len(n.Select(func(s *status) bool { return s.Current && s.Position < last })) == 0
	})
	n.Run("audit", "--history", history).Must(t)
	logged := map[string][]string{} // by key, which is random
	for _, row := range readRows(t, history) {
		if earlier := logged[row[1]]; earlier != nil {
			t.Fatalf("a transfer is logged twice: %v and %v", earlier, row)
		}
		logged[row[1]] = row
	}
	distinct, outcomes := map[ledger.Key]bool{}, map[ledger.Outcome]int{}
	for _, a := range answers {
		e := a.entry
		told := []string{strconv.FormatUint(a.Position, 10), a.Key.String(), e.From.String(), e.To.String(), fmt.Sprint(e.Amount), a.Outcome.String()}
		if row := logged[e.Key.String()]; a.Status != client.Committed || !slices.Equal(row, told) {
			t.Fatalf("the answer was %v %v, but the log has %v", a.Status, told, row)
		}
		distinct[e.Key] = true
		outcomes[a.Outcome]++
	}
	if len(logged) != len(distinct) || len(logged) == 0 {
		t.Fatalf("%d transfers were sent, and %d are logged", len(distinct), len(logged))
	}
	t.Logf("%d answers for %d transfers match the audit: %v", len(answers), len(logged), outcomes)
}

func noError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
