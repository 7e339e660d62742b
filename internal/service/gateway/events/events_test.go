package events

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// consumer does something each time that a stream has sent it text.
type consumer struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (c consumer) Flush() { c.meanwhile() }

// The event that ends a hold takes its reference from the hold's own, which may lie in a damaged file.
func TestAStreamSkipsNothingIfItMeetsDamageHalfWayThroughAPage(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n, dir := testnet.New(testnet.Shape{}), t.TempDir()
	sealer := n.Sealer()
	w, payments := sealer.Writer(0), make([]ledger.Entry, view.EventsAtOnce)
	for i := range payments {
		payments[i] = testnet.Transfer(uint64(i), fmt.Sprint("0:", i%2), fmt.Sprint("0:", 1-i%2), 1)
	}
	hold := payments[0]
	hold.HoldUntil = testnet.Start.Add(time.Hour).UnixNano()
	held := sealer.Seal(w.Bundle(hold)).Header.Position
	after := sealer.Seal(w.Bundle(payments...)).Header.Position
	sealer.Seal(w.Bundle(payments[0], ledger.Entry{Kind: ledger.Accept, Resolves: held}), w.Bundle(payments...))

	g := &Service{View: &view.View{Genesis: n.Genesis, Logger: slog.New(slog.DiscardHandler)}}
	token, grant, err := tokens.New("consumer", tokens.Read)
	check(err)
	tokenFile := filepath.Join(t.TempDir(), "tokens")
	check(os.WriteFile(tokenFile, []byte(grant.Line()), 0o600))
	set, err := tokens.Open(tokenFile)
	check(err)
	g.Gate = admission.NewGate(set, 100, g.NoteBehind)
	g.Client, err = client.Open(client.Options{Genesis: n.Genesis, Key: n.Processors[0], Landmark: n.Trust().Anchor()}) // it reaches nobody, so each stream ends
	check(err)
	defer g.Client.Close()
	g.History, err = history.Open(dir, history.Options{
		Genesis: n.Genesis, Logger: g.Logger, Pace: logcache.Pace{Records: view.EventsAtOnce, Interval: time.Hour},
	})
	check(err)
	defer g.History.Close()
	feed := func() {
		for g.History.Rebuilding() || int(g.History.Cursor().Height) < len(sealer.Blocks) {
			block := sealer.Blocks[min(int(g.History.Cursor().Height), len(sealer.Blocks)-1)]
			news := &client.News{Update: proof.NewProver(block).Update(0, true)}
			news.Cursor.Height, news.Cursor.Position, news.Cursor.Header = block.Header.Height, block.Header.Position, block.Header.Hash()
			if err, rewind := g.History.Append(news), new(*client.Rewind); !errors.As(err, rewind) {
				check(err)
			}
		}
	}
	feed()
	files, err := filepath.Glob(filepath.Join(dir, "*.part"))
	check(err)
	file, err := os.OpenFile(files[0], os.O_WRONLY, 0)
	check(err)
	_, err = file.WriteAt([]byte("rot"), 20)
	check(errors.Join(err, file.Close()))

	metDamage := false
	for last := after + 2 + view.EventsAtOnce; after < last; {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/events", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		c := consumer{httptest.NewRecorder(), func() { metDamage = metDamage || g.History.Rebuilding(); feed() }}
		g.stream(request, c, after)
		ids := regexp.MustCompile(`(?m)^id: (\d+)$`).FindAllStringSubmatch(c.Body.String(), -1)
		if len(ids) == 0 {
			t.Fatalf("there are no events after %d", after)
		}
		for _, id := range ids {
			if after++; id[1] != fmt.Sprint(after) {
				t.Fatalf("event %s came in place of %d", id[1], after)
			}
		}
	}
	if !metDamage {
		t.Error("it met no damage, so the test shows nothing")
	}
}
