// Package operators goes through the operator's guide with real processes.
package operators

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func freePorts(t *testing.T, n int) []string {
	ports, err := devnet.ClaimPorts(devnet.Dir(t.TempDir()), n)
	check(t, err)
	return ports
}

// background runs a command until the test ends, and shows its output if the test failed.
func background(t *testing.T, command *exec.Cmd) {
	var output bytes.Buffer
	command.Stdout, command.Stderr, command.SysProcAttr = &output, &output, devnet.DieWithParent()
	check(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		if _ = command.Wait(); t.Failed() {
			t.Logf("%s:\n%s", command, output.Bytes()[max(0, output.Len()-4000):])
		}
	})
}

func awaitReady(t *testing.T, port string) {
	t.Helper()
	e2e.Eventually(t, port+" to be ready", func() bool {
		return node.Read(t.Context(), http.DefaultClient, port, "/readyz", func(io.Reader) error { return nil }) == nil
	})
}

// load sends transfers through every gateway without a pause, each until it is answered.
type load struct {
	t       *testing.T
	n       *e2e.Network
	senders sync.WaitGroup
	stopped atomic.Bool
	keys    atomic.Uint64
	auditor string // the program that finish runs

	mu       sync.Mutex
	answers  map[string]string // by key: the row that the audit must give
	answered []int             // by gateway
	last     uint64            // position
	longest  time.Duration
}

func startLoad(t *testing.T, n *e2e.Network) *load { return newLoad(t, n).start() }

func newLoad(t *testing.T, n *e2e.Network) *load {
	return &load{t: t, n: n, auditor: e2e.Binary(t), answers: map[string]string{}, answered: make([]int, len(n.Gateways))}
}

func (l *load) start() *load {
	t, n := l.t, l.n
	for i := range 4 * len(n.Gateways) {
		l.senders.Go(func() {
			for !l.stopped.Load() && t.Context().Err() == nil {
				l.send(t.Context(), i%len(n.Gateways))
			}
		})
	}
	t.Cleanup(l.senders.Wait)
	return l
}

func (l *load) send(ctx context.Context, gateway int) {
	g := l.n.Gateways[gateway]
	transfers := make([]api.Transfer, 20)
	for i := range transfers {
		key := l.keys.Add(1)
		transfers[i] = api.Transfer{
			Key: ledger.KeyOf(key), Amount: int64(1 + key%9),
			From: ledger.Account{Processor: g.Processor, Index: uint32(key % 50)}, To: ledger.Account{Index: uint32(50 + key%50)},
		}
	}
	ctx, cancel := context.WithTimeout(ctx, e2e.Patience)
	defer cancel()
	for began := time.Now(); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		results, err := (&api.Caller{URL: g.URL, Token: g.Token}).Transfer(ctx, transfers...)
		if err == nil && l.record(gateway, transfers, results, time.Since(began)) {
			return
		}
	}
	if l.t.Context().Err() == nil {
		l.t.Errorf("gateway %d never answered the transfers from key %v", gateway, transfers[0].Key)
	}
}

func (l *load) record(gateway int, transfers []api.Transfer, results []api.Result, wait time.Duration) (all bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, r := range results {
		if r.Status != api.Committed {
			return false
		}
		sent := transfers[i]
		row := fmt.Sprintf("%d,%v,%v,%v,%d,%s", r.Position, sent.Key, sent.From, sent.To, sent.Amount, r.Outcome)
		if first, ok := l.answers[r.Key.String()]; ok && first != row {
			l.t.Errorf("first %s, then %s", first, row)
		}
		l.answers[r.Key.String()], l.last = row, max(l.last, r.Position)
	}
	l.answered[gateway]++
	l.longest = max(l.longest, wait)
	return true
}

// awaitProgress waits until every gateway has answered transfers that were sent after the call.
func (l *load) awaitProgress() {
	l.t.Helper()
	count := func(gateway int) int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.answered[gateway]
	}
	for gateway := range l.answered {
		before := count(gateway)
		e2e.Eventually(l.t, fmt.Sprint("answers from gateway ", gateway), func() bool { return count(gateway) > before+4 })
	}
}

// finish waits for the last answers, and checks that the log of the given validators holds exactly the
// transfers that were sent, once each and as they were answered.
func (l *load) finish(validators ...ledger.ValidatorID) {
	l.t.Helper()
	l.stopped.Store(true)
	l.senders.Wait()
	history := filepath.Join(l.t.TempDir(), "history.csv")
	args := []string{"audit", "--dir", string(l.n.Dir), "--until", fmt.Sprint(l.last), "--history", history}
	for _, id := range validators {
		args = append(args, "--validator", fmt.Sprint(id))
	}
	e2e.GoProgram(l.t, l.auditor, args...)().Must(l.t)
	text, err := os.ReadFile(history)
	check(l.t, err)
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	check(l.t, err)
	for _, row := range rows[1:] {
		if logged := strings.Join(row, ","); l.answers[row[1]] != logged {
			l.t.Fatalf("the log has %s, but the answer was %q", logged, l.answers[row[1]])
		}
	}
	if logged := len(rows) - 1; logged == 0 || uint64(logged) != l.keys.Load() {
		l.t.Errorf("%d transfers were sent, and %d logged", l.keys.Load(), logged)
	}
	if !bytes.Contains(text, []byte(",posted\n")) {
		l.t.Error("the load moved no money")
	}
	l.t.Logf("%d transfers; the longest wait was %v", len(rows)-1, l.longest.Round(time.Millisecond))
}
