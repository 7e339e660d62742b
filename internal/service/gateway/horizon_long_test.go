//go:build long

package gateway_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/lab/harm"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func folderBytes(dir string) (total int64) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(_ string, entry fs.DirEntry, err error) error {
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// TestAHorizonBoundsTheFolderAndRepeatsNoKey pays steadily for several horizons, and then restarts the gateway from
// no folder and from damaged ones, each time sending every transfer again.
func TestAHorizonBoundsTheFolderAndRepeatsNoKey(t *testing.T) {
	simulate(t, "", boundTheFolder)
}

func boundTheFolder(t *testing.T, n simulated) {
	const horizon = 5 * time.Second
	b, random := new(backups), rand.New(rand.NewPCG(1, 3))
	g := n.ready(t, 0, gateway.Config{Horizon: horizon, Pace: diskindex.Pace{Records: 1000, Interval: time.Second}})
	c := g.Caller
	// A gateway that starts in the middle of the log does not see this, and must still know the key.
	keyFile, rotation := n.Dir.ProcessorKey(0), keyDated(time.Now()).String()
	firstKey, err := os.ReadFile(keyFile)
	must(t, err)
	var rotated api.Result
	must(t, c.Post(t.Context(), "/v1/rotations?wait=2m", map[string]any{"key": rotation}, &rotated))
	want(t, "the rotation is posted", rotated.Posted(), true)

	payBatch := func() {
		batch := make([]api.Transfer, 500)
		for i := range batch {
			from := random.IntN(busyAccounts)
			to := fmt.Sprintf("%d:%d", random.IntN(2), (from+1+random.IntN(busyAccounts-1))%busyAccounts)
			batch[i] = transfer(0, fmt.Sprint("0:", from), to, 1+random.Int64N(20))
			batch[i].Key = keyDated(time.Now())
		}
		b.transfers, b.results = append(b.transfers, batch...), append(b.results, pay(t, c, batch...)...)
	}
	var sizes []int64
	for range 12 {
		for range 10 {
			next := time.Now().Add(500 * time.Millisecond)
			payBatch()
			time.Sleep(time.Until(next))
		}
		sizes, b.dirs = append(sizes, folderBytes(g.DataDir)>>10), append(b.dirs, t.TempDir())
		must(t, harm.Copy(random, b.dirs[len(b.dirs)-1], g.DataDir, 1, 0))
	}
	t.Logf("the folder after each 5,000 transfers, in KiB: %v", sizes)
	if sizes[11] > sizes[5]*3/2 {
		t.Error("the folder has gone on growing")
	}

	// The gateway had crashed before it renamed the next key's file, and the rotation's own key is forgotten by now.
	g.Stop()
	must(t, errors.Join(os.Rename(keyFile, keyFile+".next-"+rotation), os.WriteFile(keyFile, firstKey, 0o600)))
	for life := range 12 {
		g.Wipe()
		if life%4 != 0 {
			_, err := harm.Restore(random, g.DataDir, b.dirs[8:])
			must(t, err)
			_, err = harm.File(random, g.DataDir)
			must(t, err)
		}
		g.Start()
		awaitPath(t, c, "/readyz")
		payBatch()
		b.checkRetriesWithin(t, c, horizon)
		b.checkHistoryWithinHorizon(t, n, c)
	}
}

// checkRetriesWithin sends every transfer again, and the oldest also with other contents.
func (b *backups) checkRetriesWithin(t *testing.T, c *api.Caller, horizon time.Duration) {
	var results []api.Result
	for some := range slices.Chunk(b.transfers, 10000) {
		results = append(results, pay(t, c, some...)...)
	}
	for i, r := range results {
		date, _ := r.Key.Date()
		old := time.Since(time.Unix(0, date)) > horizon-2*time.Second // the log's clock may be a little ahead
		if r != b.results[i] && (r.Status != api.Forgotten || !old) {
			t.Fatalf("a retry got %+v, and the first answer was %+v", r, b.results[i])
		}
	}
	changed := b.transfers[0]
	changed.Amount++
	if r := pay(t, c, changed)[0]; r.Status != api.Forgotten || results[0].Status != api.Forgotten {
		t.Fatalf("the oldest key got %+v, and with other contents %+v", results[0], r)
	}
}

// checkHistoryWithinHorizon compares all that the gateway keeps with an audit, which also fails on a repeated key.
func (b *backups) checkHistoryWithinHorizon(t *testing.T, n simulated, c *api.Caller) {
	last := slices.MaxFunc(b.results, func(a, b api.Result) int { return int(a.Position) - int(b.Position) }).Position
	b.deriveFrom(n.audit(t, last))
	refused(t, c, "GET", "/v1/events?after=0", nil, api.BeyondHorizon, "after")
	refused(t, c, "GET", "/v1/accounts/0:0/statement", nil, api.BeyondHorizon, "after")
	for account := 0; account < busyAccounts; {
		floor := read[api.Health](t, c, "/v1/status").HorizonPosition
		var page api.Statement
		var got []api.Line
		var err error
		for page.NextAfter, page.More = floor, true; page.More && err == nil; got = append(got, page.Lines...) {
			path := fmt.Sprintf("/v1/accounts/0:%d/statement?limit=1000&after=%d", account, page.NextAfter)
			page = api.Statement{}
			err = c.Get(t.Context(), path, &page)
		}
		if p := (*api.Problem)(nil); errors.As(err, &p) && (p.Passing() || p.Code == api.BeyondHorizon) {
			continue // damage has been met, or the floor has risen meanwhile
		}
		must(t, err)
		want := slices.DeleteFunc(b.lines[account], func(l api.Line) bool { return l.Position <= floor })
		if len(got) == 0 || !slices.Equal(got, want) {
			t.Fatalf("account %v has %d lines after position %d, which differ from the audit's %d",
				ledger.Account{Index: uint32(account)}, len(got), floor, len(want))
		}
		account++
	}
	recent, got := b.events[len(b.events)-400:], []api.Event(nil) // of the last batch, so within the horizon
	must(t, c.Events(t.Context(), recent[0].Position-1, func(e api.Event) bool {
		got = append(got, e)
		return e.Position < recent[len(recent)-1].Position
	}))
	if !slices.Equal(got, recent) {
		t.Fatalf("the stream has %d recent events, which differ from the audit's", len(got))
	}
}
