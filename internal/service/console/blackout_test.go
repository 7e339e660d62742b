package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

// pages stands in for a status port, by path.
type pages map[string]any

func (p pages) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(p[r.URL.Path])
	return w.Result(), err
}

func TestOldBlocksOfARestartedValidatorAreNoSignThatTheLogMoves(t *testing.T) {
	c, err := New(Config{Genesis: small.Genesis, StatusURLs: []string{"zero"}})
	if err != nil {
		t.Fatal(err)
	}
	status := statusOf(0, 20)
	status.Current = false
	c.client.Transport = pages{"/status": status, "/blocks": []node.Block{{Height: 20, Position: 22, Time: time.Now().Add(-time.Hour)}}, "/plan": plan}
	if err := c.read(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	if v := c.picture.view(c.picture.heard); v.Head.Position != 22 || !strings.HasPrefix(v.Verdict.Text, "Nothing sealed for 1h") {
		t.Errorf("at position %d: %v", v.Head.Position, v.Verdict)
	}
}

func TestOnlyACurrentValidatorTellsTheConsoleWhereTheLogEnds(t *testing.T) {
	a := newAmended(t)
	c, last := a.console(t, a.State.Roster().Amendments), a.State.Books().Position
	for _, test := range []struct {
		current  bool
		advanced time.Duration // from now
		want     int
	}{{false, time.Hour, http.StatusBadGateway}, {true, -time.Hour, http.StatusBadGateway}, {true, time.Hour, http.StatusNotFound}} {
		c.picture.source.Current, c.picture.advanced = test.current, time.Now().Add(test.advanced)
		if w := get(c, fmt.Sprint("/api/positions/", last+1), "secret"); w.Code != test.want {
			t.Errorf("%+v: %d: %s", test, w.Code, w.Body)
		}
	}
	// The picture is at position 0, but the validators have the entry.
	if w := get(c, fmt.Sprint("/api/positions/", last), "secret"); w.Code != http.StatusOK {
		t.Errorf("%d: %s", w.Code, w.Body)
	}
}

func TestThoseWhoWaitForAQuorumAreNotBlamedForItsLack(t *testing.T) {
	p := healthy()
	p.advanced = start.Add(-9 * time.Second)
	for id := range 8 {
		status := statusOf(id, 20)
		if status.Voting, status.Current = false, false; id >= 5 {
			status = nil
		}
		p.report(id, status, 20)
	}
	const want = "only 5 validators answer, and a seal needs 6; validators 5 (operator 1), 6 (operator 2) and 7 (operator 3) are down."
	if got := p.view(start).Verdict.Text; !strings.HasSuffix(got, want) {
		t.Error(got)
	}
}

// A validator stays current when it is cut off. The console has just started, so all that one shows is new to it.
func TestOnlyNewBlocksOfACurrentValidatorShowWhereTheLogEnds(t *testing.T) {
	for name, test := range map[string]struct {
		clock, made, learned time.Duration // the first from the console's, and the others from that
		ends                 bool
	}{
		"cut off":                 {0, -time.Minute, -time.Minute, false},
		"catching up":             {0, -time.Minute, 0, false},
		"a slow seal":             {0, -4 * time.Second, 0, true},
		"a fast console":          {-time.Hour, 0, 0, true},
		"cut off, a slow console": {time.Hour, -time.Minute, -time.Minute, false},
		"a fast source":           {time.Minute, -time.Minute, 0, true},
		"a slow source":           {-time.Minute, time.Minute, 0, true},
		"cut off, then set back":  {-2 * time.Minute, time.Minute, time.Minute, false},

		"cut off for as long as the console is slow": {time.Minute, -time.Minute + time.Second, -time.Minute + time.Second, false},
		"all set back":      {0, time.Minute, time.Minute, false},
		"both clocks, fast": {0, -time.Minute, 0, true},
	} {
		c, err := New(Config{Genesis: small.Genesis, StatusURLs: []string{"zero"}})
		if err != nil {
			t.Fatal(err)
		}
		status := statusOf(0, 20)
		status.Time = time.Now().Add(test.clock)
		block := node.Block{Height: 20, Position: 22, Time: status.Time.Add(test.made), Committed: status.Time.Add(test.learned)}
		c.client.Transport = pages{"/status": status, "/blocks": []node.Block{block}, "/plan": plan}
		if err := c.read(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		p := c.picture
		verdict := p.view(p.heard).Verdict
		ends := test.ends && name != "a fast source" // the console's own clock makes the log move, but is no ground for a 404
		right := p.knowsEnd(p.heard) == ends && (verdict.Level == "bad") != test.ends && p.heard.Sub(p.advanced) < time.Hour
		if name == "both clocks, fast" { // the same figures as for "catching up"
			right = !p.knowsEnd(p.heard)
		}
		if unknown := name == "both clocks, fast" || name == "catching up"; !right || unknown != strings.HasPrefix(verdict.Text, "It is not known") {
			t.Errorf("%s: it knows the end: %v, and says %v", name, !test.ends, verdict)
		}
	}
}
