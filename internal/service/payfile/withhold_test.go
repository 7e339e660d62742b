package payfile_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// forgetful is a gateway whose log is now and then restarted without its last entries. Rows are named by their numbers.
type forgetful struct {
	sync.Mutex
	*rand.Rand
	t        *testing.T
	position uint64
	log      map[int]api.Result
	told     map[int]bool // that it was turned down
	learnt   time.Time    // until when it finds no row of a pain.001
	run      int          // from the third on, it would pay every row
	unread   bool         // it cannot read the entries of a pain.001's rows
	horizon  bool         // it has forgotten the key of each row that is looked up
}

var rowNumber = regexp.MustCompile(`(?:"key":"|Salary )(\d+)`)

func (g *forgetful) restart() {
	kept := g.position - g.Uint64N(min(g.position%ledger.PositionStep, 40)+1)
	for row, result := range g.log {
		if result.Position > kept || result.Status == api.Conflict {
			delete(g.log, row)
		}
	}
	g.position = (g.position/ledger.PositionStep + 2) * ledger.PositionStep
}

func (g *forgetful) submit(row int) api.Result {
	result, logged := g.log[row]
	_, answered := g.told[row]
	switch dice := g.IntN(10); {
	case logged:
	case g.run > 1 || dice > 4:
		g.position++
		if result = (api.Result{Status: api.Committed, Position: g.position, Outcome: "posted"}); g.told[row] {
			g.t.Errorf("row %d was turned down, and is now paid", row)
		}
	case dice == 0 && !answered: // no other payment has the key of one that was logged
		result.Status = api.Conflict
	case dice < 3:
		g.position++
		result = api.Result{Status: api.Committed, Position: g.position, Outcome: "insufficient_funds"}
	default:
		return api.Result{Status: api.Pending}
	}
	g.log[row], g.told[row] = result, g.told[row] || !result.Posted()
	return result
}

func (g *forgetful) RoundTrip(r *http.Request) (*http.Response, error) {
	g.Lock()
	defer g.Unlock()
	out := httptest.NewRecorder()
	if r.URL.Path == api.CatchUpPath || r.URL.Path == "/v1/status" {
		fmt.Fprintf(out, `{"position": %d, "current": %t}`, g.position, time.Now().After(g.learnt))
		return out.Result(), nil
	}
	if key, isLookUp := strings.CutPrefix(r.URL.Path, "/v1/transfers/"); isLookUp {
		row, _ := strconv.Atoi(key)
		var answer any = g.log[row]
		if g.log[row].Position == 0 {
			problem := api.Problemf(api.UnknownKey, "it is not logged")
			if g.horizon {
				problem = api.Problemf(api.BeyondHorizon, "it may have been logged")
			}
			out.WriteHeader(problem.Status)
			answer = problem
		}
		err := json.NewEncoder(out).Encode(answer)
		return out.Result(), err
	}
	body, err := io.ReadAll(r.Body)
	var answer api.Results
	var report strings.Builder
	for _, match := range rowNumber.FindAllSubmatch(body, -1) {
		row, _ := strconv.Atoi(string(match[1]))
		result, logged := g.log[row]
		if !r.URL.Query().Has("only_logged") {
			result = g.submit(row)
		} else if !logged || time.Now().Before(g.learnt) {
			result = api.Result{Status: api.Pending}
		}
		result.Key = ledger.KeyOf(uint64(row))
		answer.Results = append(answer.Results, result)
		const refusal = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>%s</Cd></Rsn></StsRsnInf>"
		status := map[string]string{
			"pending": "<TxSts>PDNG</TxSts>", "committedposted": "<TxSts>ACSC</TxSts>",
			"conflict": fmt.Sprintf(refusal, "AM05"), "committedinsufficient_funds": fmt.Sprintf(refusal, "AM04"),
		}[string(result.Status)+result.Outcome]
		if logged && g.unread {
			status, result.Position = "<TxSts>PDNG</TxSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn></StsRsnInf>", 0
		}
		fmt.Fprintf(&report, "<TxInfAndSts>%s<ClrSysRef>%d</ClrSysRef></TxInfAndSts>", status, result.Position)
	}
	if r.URL.Path == "/v1/transfers" {
		_ = json.NewEncoder(out).Encode(answer)
	} else {
		fmt.Fprintf(out, "<Document>%s</Document>", &report)
	}
	if g.run == 0 && g.IntN(8) == 0 {
		g.restart()
	}
	return out.Result(), err
}

func TestNoRowThatWasTurnedDownIsPaidAfterARestartOrder(t *testing.T) {
	const rows = 30
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := &forgetful{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, log: map[int]api.Result{}, told: map[int]bool{}}
				results, read := filepath.Join(t.TempDir(), "paid.csv"), []func(*testing.T, int) *payfile.File{table, routedPayroll}[seed%2]
				var file *payfile.File
				for g.run = range 4 {
					if g.run > 0 && g.IntN(4) > 0 {
						g.restart()
					}
					file = read(t, rows)
					file.Earlier = []string{results}
					must(t, file.Pay(t.Context(), &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: g}}, time.Minute))
					_, err := file.Save(results)
					must(t, err)
				}
				for i, row := range file.Rows {
					if logged := g.log[i]; row.Posted() == g.told[i] || row.Posted() && row.Position != logged.Position {
						t.Errorf("row %d ends as %+v, and the log has %+v", i, row, logged)
					}
				}
			})
		})
	}
}

// afterAnOrder pays a file of three rows, of which results say that the second was turned down before an order. The log has lost that.
func afterAnOrder(t *testing.T, read func(*testing.T, int) *payfile.File, change func(g *forgetful, file *payfile.File, results string) string) (*payfile.File, *forgetful, error) {
	g := &forgetful{Rand: rand.New(rand.NewPCG(0, 0)), t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 2, position: 2 * ledger.PositionStep}
	earlier, file, name := read(t, 3), read(t, 3), filepath.Join(t.TempDir(), "paid.csv")
	for i, outcome := range []string{"posted", "insufficient_funds", "posted"} {
		earlier.Rows[i].Status, earlier.Rows[i].Position, earlier.Rows[i].Outcome = api.Committed, uint64(1+i), outcome
	}
	if results := change(g, file, string(earlier.Results())); results != "" {
		must(t, os.WriteFile(name, []byte(results), 0o600))
	}
	file.Earlier = []string{name}
	c := &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: g}}
	if g.horizon {
		c.Standbys = []string{"http://standby"} // which would pay any row that it is sent
	}
	return file, g, file.Pay(t.Context(), c, time.Minute)
}

// A row that looks the same has been paid since, by a run that saved no results.
func TestNoRowThatTheLogHasIsWithheld(t *testing.T) {
	for _, read := range []func(*testing.T, int) *payfile.File{table, routedPayroll} {
		synctest.Test(t, func(t *testing.T) {
			file, _, err := afterAnOrder(t, read, func(g *forgetful, _ *payfile.File, results string) string {
				g.log[1] = api.Result{Status: api.Committed, Position: 7, Outcome: "posted"}
				g.learnt = time.Now().Add(20 * time.Second)
				return results
			})
			if row := file.Rows[1]; err != nil || !row.Posted() || row.Position != 7 {
				t.Errorf("the row is %+v: %v", row, err)
			}
		})
	}
}

func TestNoRowThatMayBeLoggedIsWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, g, err := afterAnOrder(t, routedPayroll, func(g *forgetful, _ *payfile.File, results string) string {
			g.log[1], g.unread = api.Result{Status: api.Committed, Position: 7, Outcome: "posted"}, true
			return results
		})
		if row := file.Rows[1]; err == nil || !strings.Contains(err.Error(), "transaction 2 may have been paid") || row.Final() || len(g.log) > 1 {
			t.Errorf("the row is %+v, and the log has %v: %v", row, g.log, err)
		}
	})
}

func TestAForgottenRowThatWasTurnedDownHoldsUpNoOther(t *testing.T) {
	file, g, err := afterAnOrder(t, table, func(g *forgetful, _ *payfile.File, results string) string {
		g.horizon = true
		return results
	})
	if _, paid := g.log[1]; err != nil || paid || len(g.log) != 2 || file.Rows[1].Status != api.Forgotten || file.Answered() != 3 {
		t.Errorf("the rows are %+v, and the log has %v: %v", file.Rows, g.log, err)
	}
}

func TestNoEditHidesThatARowWasTurnedDown(t *testing.T) {
	for _, edit := range [][2]string{
		{"", ""}, {",", ";"}, {"insufficient_funds,", "insufficient_funds,paid by hand,"}, {"1,posted,", "1,posted,checked,"},
		{"\n3,1,", "\n3,1E+00,"}, {"committed,2,", "done,2,"}, {"committed,2,", "committed,2.00E+00,"},
	} {
		file, g, err := afterAnOrder(t, table, func(_ *forgetful, file *payfile.File, results string) string {
			if edit[0] == "" {
				file.Rows[1].Reference = "paid by hand"
			} else if !strings.Contains(results, edit[0]) {
				t.Fatalf("%q is not in\n%s", edit[0], results)
			}
			return strings.ReplaceAll(results, edit[0], edit[1])
		})
		if _, paid := g.log[1]; paid || err == nil && file.Rows[1].Status != payfile.Withheld || err != nil && len(g.log) > 0 {
			t.Errorf("after the edit %q, the log has %v: %v", edit, g.log, err)
		}
	}
}

func TestARowThatWasTurnedDownIsNotPaidOnceTheResultsAreGone(t *testing.T) {
	file, g, err := afterAnOrder(t, table, func(*forgetful, *payfile.File, string) string { return "" })
	_, paid := g.log[1]
	expected.Require(t, !paid, "the row ends as %s %s, and the run with the error %v", file.Rows[1].Status, file.Rows[1].Outcome, err)
}

// The results are all that 5151f1b8 saved.
func TestNoEditOfOldResultsHidesThatARowWithoutAKeyWasRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, g, err := afterAnOrder(t, routedPayroll, func(_ *forgetful, _ *payfile.File, results string) string {
			return strings.ReplaceAll(results, "Salary 1", "Salary 1 paid by hand")
		})
		_, paid := g.log[1]
		expected.Require(t, !paid, "the row ends as %s %s, and the run with the error %v", file.Rows[1].Status, file.Rows[1].Outcome, err)
	})
}

// A later pain.001 has the accounts, amounts and EndToEndIds of the one that was turned down, under another MsgId. The results are all that 5151f1b8 saved.
func TestALaterFilesRowIsPaidThoughOneLikeItWasTurnedDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		month := 0
		monthly := func(t *testing.T, rows int) *payfile.File {
			month++
			return routedPayrollNamed(t, rows, fmt.Sprint("M", month))
		}
		file, _, err := afterAnOrder(t, monthly, func(_ *forgetful, _ *payfile.File, results string) string { return results })
		if must(t, err); !file.Rows[0].Posted() {
			t.Fatalf("the first row is %+v", file.Rows[0])
		}
		expected.Require(t, file.Rows[1].Posted(), "the row is %s", file.Rows[1].Status)
	})
}

// outage is a gateway that goes down at its first request that submits rows, and comes back after an order.
type outage struct {
	*forgetful
	lasts time.Duration
	until time.Time
}

func (o *outage) RoundTrip(r *http.Request) (*http.Response, error) {
	o.Lock()
	if o.until.IsZero() && r.URL.Path != api.CatchUpPath {
		o.until, o.position = time.Now().Add(o.lasts), 2*ledger.PositionStep
		clear(o.log)
	}
	down := time.Now().Before(o.until)
	o.Unlock()
	if down {
		return nil, io.ErrUnexpectedEOF
	}
	return o.forgetful.RoundTrip(r)
}

func TestARunThatOutlastsADisasterPaysNoRowThatWasTurnedDown(t *testing.T) {
	const rows = 30
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			g := &forgetful{Rand: rand.New(rand.NewPCG(seed, 807)), t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 1}
			results, read := filepath.Join(t.TempDir(), "paid.csv"), []func(*testing.T, int) *payfile.File{table, routedPayroll}[seed%2]
			var file *payfile.File
			for _, gateway := range []http.RoundTripper{g, &outage{forgetful: g, lasts: time.Duration(6+g.IntN(600)) * time.Second}} {
				file = read(t, rows)
				file.Earlier = []string{results}
				must(t, file.Pay(t.Context(), &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: gateway}}, time.Hour))
				_, err := file.Save(results)
				must(t, err)
				g.run++
			}
			for i, row := range file.Rows {
				if row.Posted() == g.told[i] || file.Answered() != rows {
					t.Fatalf("seed %d: row %d ends as %+v, and %d are answered", seed, i, row, file.Answered())
				}
			}
		})
	}
}

// disasters is a gateway whose log is restarted before some requests that submit rows.
type disasters struct {
	*forgetful
	left int
}

func (d *disasters) RoundTrip(r *http.Request) (*http.Response, error) {
	d.Lock()
	down := d.left > 0 && len(d.log) > 0 && r.URL.Path != api.CatchUpPath && d.IntN(3) == 0
	if down {
		d.left--
		d.restart()
	}
	if d.Unlock(); down {
		time.Sleep(6 * time.Second)
	}
	return d.forgetful.RoundTrip(r)
}

func TestARunThatOutlastsAnOrderCallsNoRowPostedThatWasGivenUp(t *testing.T) {
	const rows = 40
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			g := &forgetful{Rand: rand.New(rand.NewPCG(seed, 1441)), t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 1}
			file := []func(*testing.T, int) *payfile.File{table, routedPayroll}[seed%2](t, rows)
			must(t, file.Pay(t.Context(), &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: &disasters{g, 1 + g.IntN(3)}}}, time.Minute))
			for i, row := range file.Rows {
				if row.Posted() != (g.log[i].Outcome == "posted") || row.Posted() && row.Position != g.log[i].Position || file.Answered() != rows {
					t.Fatalf("seed %d: row %d ends as %+v, and the log has %+v", seed, i, row, g.log[i])
				}
			}
		})
	}
}

// missedAnOrder is two gateways. The stale one is cut off, and answers from a log that an order has given up.
type missedAnOrder struct{ sound, stale *forgetful }

func (m missedAnOrder) RoundTrip(r *http.Request) (*http.Response, error) {
	m.sound.Lock()
	fails := m.sound.IntN(3) == 0
	m.sound.Unlock()
	switch {
	case r.URL.Host == "sound" && fails:
		return nil, io.ErrUnexpectedEOF
	case r.URL.Host == "sound":
		return m.sound.RoundTrip(r)
	case r.URL.Path != api.CatchUpPath && r.URL.Path != "/readyz":
		return m.stale.RoundTrip(r)
	}
	out, problem := httptest.NewRecorder(), api.Problemf(api.Unavailable, "it is cut off")
	problem.Behind = true
	out.WriteHeader(problem.Status)
	err := json.NewEncoder(out).Encode(problem)
	return out.Result(), err
}

func TestAfterAnOrderNoRowHasTheResultOfAGatewayThatMissedIt(t *testing.T) {
	const rows = 30
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			stale := &forgetful{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 1}
			results, read := filepath.Join(t.TempDir(), "paid.csv"), []func(*testing.T, int) *payfile.File{table, routedPayroll}[seed%2]
			file := read(t, rows)
			must(t, file.Pay(t.Context(), &api.Caller{URL: "http://stale", HTTP: &http.Client{Transport: stale}}, time.Minute))
			_, err := file.Save(results)
			must(t, err)
			sound := &forgetful{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, log: maps.Clone(stale.log), told: maps.Clone(stale.told), run: 2, position: stale.position}
			sound.restart()
			urls := []string{"http://sound", "http://stale"}
			if sound.IntN(2) == 0 {
				slices.Reverse(urls)
			}
			file = read(t, rows)
			file.Earlier = []string{results}
			must(t, file.Pay(t.Context(), &api.Caller{URL: urls[0], Standbys: urls[1:], HTTP: &http.Client{Transport: missedAnOrder{sound, stale}}}, time.Minute))
			for i, row := range file.Rows {
				if logged := sound.log[i]; row.Posted() == sound.told[i] || row.Posted() && row.Position != logged.Position {
					t.Fatalf("seed %d: row %d ends as %+v, and the log has %+v", seed, i, row, logged)
				}
			}
		})
	}
}
