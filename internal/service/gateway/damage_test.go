//go:build long

package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/harm"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// busyAccounts is how many accounts of each processor the payments use.
const busyAccounts = 12

// smallFiles makes a short log fill many files of every kind.
var smallFiles = []string{"--standby", "--save-records=700", "--save-every=100ms"}

// backups are copies of the folders of processor 0's gateways, and what an audit says that those must answer.
type backups struct {
	network
	dirs      []string
	transfers []api.Transfer
	results   []api.Result
	events    []api.Event
	lines     [busyAccounts][]api.Line
}

// makeBackups copies the folders of standbys while they run under load, after crashes and after clean stops. The
// standbys are at times restored from each other's copies, so the backups are of lives that have diverged.
func makeBackups(t *testing.T, rounds int) *backups {
	b := &backups{network: start(t)}
	random := rand.New(rand.NewPCG(1, 1))
	standbys := []*devnet.Gateway{b.another(t, &b.Gateways[0], smallFiles...), b.another(t, &b.Gateways[0], smallFiles...)}
	backUp := func(dir string, pause time.Duration) {
		b.dirs = append(b.dirs, t.TempDir())
		must(t, harm.Copy(random, b.dirs[len(b.dirs)-1], dir, 1, pause))
	}
	for round := range rounds {
		g := standbys[round%2]
		var paying sync.WaitGroup
		for p := range ledger.ProcessorID(2) {
			paying.Go(func() { b.payAtRandom(t, p, round) })
		}
		time.Sleep(300 * time.Millisecond)
		backUp(g.DataDir, 20*time.Millisecond)
		paying.Wait()
		awaitPath(t, callerOf(g), "/v1/accounts/0:0/statement")
		b.End([]syscall.Signal{syscall.SIGTERM, syscall.SIGTERM, syscall.SIGKILL}[round%3], &g.Process)
		backUp(g.DataDir, 0)
		if round%3 == 1 {
			b.Wipe(&g.Process)
			must(t, harm.Copy(random, g.DataDir, b.dirs[random.IntN(len(b.dirs))], 1, 0))
		}
		b.Restart(&g.Process)
	}
	b.End(syscall.SIGTERM, &standbys[0].Process, &standbys[1].Process, &b.Gateways[1].Process)
	backUp(standbys[0].DataDir, 0)
	backUp(b.Gateways[1].DataDir, 0) // another processor's
	b.learnFromAudit(t)
	return b
}

// payAtRandom commits a few blocks of transfers, of which some fail for lack of funds.
func (b *backups) payAtRandom(t *testing.T, p ledger.ProcessorID, round int) {
	random := rand.New(rand.NewPCG(uint64(p), uint64(round)))
	for range 3 {
		var batch []api.Transfer
		for len(batch) < 200 {
			from := ledger.Account{Processor: p, Index: random.Uint32N(busyAccounts)}
			to := ledger.Account{Processor: ledger.ProcessorID(random.IntN(2)), Index: random.Uint32N(busyAccounts)}
			if from != to {
				amount := 1 + random.Int64N(opening/2)
				batch = append(batch, api.Transfer{Key: ledger.KeyOf(random.Uint64()), From: from, To: to, Amount: amount})
			}
		}
		results := pay(t, callerOf(&b.Gateways[p]), batch...)
		if p == 0 {
			b.transfers, b.results = append(b.transfers, batch...), append(b.results, results...)
		}
	}
}

func (b *backups) learnFromAudit(t *testing.T) {
	last := pay(t, callerOf(&b.Gateways[0]), transfer(0, "0:100", "0:101", 1))[0].Position
	audited := b.audit(t, last)
	b.deriveFrom(audited)
	logged := map[ledger.Key]api.Event{}
	for _, e := range audited {
		logged[e.Key] = e
	}
	for _, r := range b.results {
		if e := logged[r.Key]; e.Position != r.Position || e.Outcome.String() != r.Outcome {
			t.Fatalf("the answer was %+v, but the audit has %+v", r, e)
		}
	}
}

// deriveFrom works out processor 0's events and statements from all the transfers of the log.
func (b *backups) deriveFrom(audited []api.Event) {
	b.events, b.lines = nil, [busyAccounts][]api.Line{}
	var moved [busyAccounts]int64
	for _, e := range audited {
		if e.Outcome != ledger.Posted || e.From.Processor != 0 && e.To.Processor != 0 {
			continue
		}
		b.events = append(b.events, e)
		for account, change := range map[ledger.Account]int64{e.From: -e.Amount, e.To: e.Amount} {
			if i := account.Index; account.Processor == 0 && i < busyAccounts {
				moved[i] += change
				b.lines[i] = append(b.lines[i], api.Line{Event: e, Change: change, Balance: opening + moved[i]})
			}
		}
	}
}

// checkEvents reads the stream as soon as the gateway listens, and so also while it is rebuilding.
func (b *backups) checkEvents(t *testing.T, c *api.Caller) {
	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	defer cancel()
	var got []api.Event
	must(t, c.Events(ctx, 0, func(e api.Event) bool {
		got = append(got, e)
		return e.Position < b.events[len(b.events)-1].Position
	}))
	if !slices.Equal(got, b.events) {
		t.Errorf("the stream has %d events, which differ from the audit's %d", len(got), len(b.events))
	}
}

func (b *backups) checkStatements(t *testing.T, c *api.Caller) {
	for account, want := range b.lines {
		var got []api.Line
		for page := (api.Statement{More: true}); page.More; got = append(got, page.Lines...) {
			page = read[api.Statement](t, c, "/v1/accounts/0:%d/statement?limit=300&after=%d", account, page.NextAfter)
		}
		if !slices.Equal(got, want) {
			t.Errorf("account %d has %d lines, which differ from the audit's %d", account, len(got), len(want))
		}
	}
}

// checkRetries sends every transfer again. A key that the index had lost would get a second position.
func (b *backups) checkRetries(t *testing.T, c *api.Caller) {
	if !slices.Equal(pay(t, c, b.transfers...), b.results) {
		t.Error("retries got other answers than the first")
	}
}

// try starts a gateway from a folder that a seed has restored and damaged, and checks every answer that it can give.
// The gateway is never restarted, so it must mend itself.
func (b *backups) try(t *testing.T, g *devnet.Gateway, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	b.Wipe(&g.Process)
	story, err := harm.Restore(random, g.DataDir, b.dirs)
	must(t, err)
	damage := func(times int) {
		for range times {
			how, err := harm.File(random, g.DataDir)
			must(t, err)
			story += "\n" + how
		}
	}
	defer func() {
		if t.Failed() {
			t.Log(story)
		}
	}()
	checks := []func(*testing.T, *api.Caller){b.checkEvents, b.checkStatements, b.checkRetries}
	checkAll := func() {
		for _, i := range random.Perm(len(checks)) {
			checks[i](t, callerOf(g))
		}
		awaitPath(t, callerOf(g), "/readyz")
	}
	damage(random.IntN(5))
	b.Restart(&g.Process)
	awaitPath(t, callerOf(g), "/healthz")
	checkAll()
	if seed%3 == 0 {
		story += "\nand then, while it ran:"
		damage(3)
		checkAll()
	}
}

func testDamagedFolders(t *testing.T, rounds int, seeds uint64) {
	b := makeBackups(t, rounds)
	g := b.another(t, &b.Gateways[0], smallFiles...)
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { b.try(t, g, seed) })
	}
	b.Run("audit").Must(t) // which fails on a repeated key
	text, err := os.ReadFile(g.Log)
	must(t, err)
	count := func(message string) int { return strings.Count(string(text), message) }
	t.Logf("%d backups, %d events, %d keys. Files refused at start: %d. Damage met in the history: %d, in the index: %d.",
		len(b.dirs), len(b.events), len(b.transfers),
		count("deleting a damaged file"), count("history of events is damaged"), count("index of keys is damaged"))
}

func TestAFewDamagedFolders(t *testing.T) {
	t.Parallel()
	testDamagedFolders(t, 2, 6)
}
