package console

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestASecondHasOnlyTheRateThatBlocksShow(t *testing.T) {
	p, b := newPicture(small.Roster, nil), node.Block{Time: start}
	second := func(blocks int, entries uint64) (rates string) {
		for range blocks {
			b.Height, b.Position, b.Time = b.Height+1, b.Position+entries, b.Time.Add(time.Second/4)
			p.addBlock(&b, start)
		}
		p.addSample(nil, nil)
		for _, s := range p.samples {
			if s.Entries == nil {
				rates += " ?"
			} else {
				rates += fmt.Sprintf(" %.0f", *s.Entries)
			}
		}
		return rates
	}
	check := func(when, got, want string) {
		if !strings.HasSuffix(got, want) {
			t.Errorf("%s, the rates are%s, and do not end with%s", when, got, want)
		}
	}
	second(100, 50)
	second(4, 50)
	second(0, 0)
	check("while the source is paused", second(0, 0), " ? 200 ? ?")
	check("once another shows the blocks", second(12, 50), " ? 200 200 200 200")
	check("when idle", second(4, 0), " 200 0")
	second(0, 0)
	b.Height, b.Position, b.Time = b.Height+3, b.Position+150, b.Time.Add(3*time.Second/4)
	check("after blocks that were missed", second(5, 50), " 0 ? 200")
	second(1, 2*ledger.PositionStep)
	check("after a restart order", second(4, 50), " 200 ? 200")
}

func TestWhatTheConsoleHasNotHeardIsNoHalt(t *testing.T) {
	for want, change := range map[string]func(*picture){
		"It is not known whether the log moves: the console is waiting":     func(p *picture) { p.heard = p.advanced },
		"It is not known whether the log moves: validator 0 tells of later": func(p *picture) { p.source.Height = 30 },
		"It is not known whether the other 7 seal without them":             func(p *picture) { p.targets = p.targets[:1] },
		"without word of 4 validators it is not known whether a quorum":     func(p *picture) { p.targets = p.targets[:4] },
	} {
		p := healthy()
		p.advanced = start.Add(-p.patience() - time.Second)
		change(p)
		if got := p.view(start).Verdict.Text; !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestOldHealthIsNotShown(t *testing.T) {
	p := healthy()
	p.report(1, nil, 20)
	p.targets[2].asked = start
	p.expire(start)
	if v := p.view(start); fmt.Sprint(v.Health[:3]) != "[unknown unknown ok]" || len(v.Laggards) > 0 {
		t.Errorf("got %v and %v", v.Health, v.Laggards)
	}
}

// counted stands in for a gateway that has had so many waits, or is silent if that is negative.
type counted int

func (c counted) RoundTrip(*http.Request) (*http.Response, error) {
	if c < 0 {
		return nil, http.ErrHandlerTimeout
	}
	w := httptest.NewRecorder()
	fmt.Fprintf(w, "# TYPE wait histogram\nwait_bucket{le=\"+Inf\"} %d\n", c)
	return w.Result(), nil
}

func TestASilentGatewayIsNotIdleAndItsWaitsAreNotLost(t *testing.T) {
	m := meter{metric: "wait"}
	for i, step := range []struct{ total, answered, waits int }{{5, 1, 0}, {-1, 0, 0}, {8, 1, 3}} {
		waits := m.read(t.Context(), &http.Client{Transport: counted(step.total)}, "http://gateway")
		if m.answered != step.answered || int(waits[math.Inf(1)]) != step.waits {
			t.Errorf("reading %d: %d answered, with %v", i, m.answered, waits)
		}
	}
}
