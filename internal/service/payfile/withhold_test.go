package payfile_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
	run      int          // from the third on, it would pay every row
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
	if r.URL.Path == api.CatchUpPath {
		fmt.Fprintf(out, `{"position": %d}`, g.position)
		return out.Result(), nil
	}
	body, err := io.ReadAll(r.Body)
	var answer api.Results
	var report strings.Builder
	for _, match := range rowNumber.FindAllSubmatch(body, -1) {
		row, _ := strconv.Atoi(string(match[1]))
		result, logged := g.log[row]
		if !r.URL.Query().Has("only_logged") {
			result = g.submit(row)
		} else if !logged {
			result.Status = api.Pending
		}
		result.Key = ledger.KeyOf(uint64(row))
		answer.Results = append(answer.Results, result)
		const refusal = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>%s</Cd></Rsn></StsRsnInf>"
		status := map[string]string{
			"pending": "<TxSts>PDNG</TxSts>", "committedposted": "<TxSts>ACSC</TxSts>",
			"conflict": fmt.Sprintf(refusal, "AM05"), "committedinsufficient_funds": fmt.Sprintf(refusal, "AM04"),
		}[string(result.Status)+result.Outcome]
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
