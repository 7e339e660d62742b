package payfile_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Every month's pain.001 looks the same in the results. Some are paid before an order, which gives all of that up, and then each is paid twice.
func TestOnlyTheVeryRowThatWasTurnedDownIsWithheld(t *testing.T) {
	const rows, months = 8, 5
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, results := rand.New(rand.NewPCG(seed, 1123)), filepath.Join(t.TempDir(), "paid.csv")
			var turnedDown [months][rows]bool
			for month := range 1 + random.IntN(months-1) {
				file := routedPayrollNamed(t, rows, fmt.Sprint("M", month))
				for i := range file.Rows {
					r := &file.Rows[i]
					r.Status, r.Position, r.Outcome = api.Committed, uint64(1+month*rows+i), "posted"
					if turnedDown[month][i] = random.IntN(3) == 0; turnedDown[month][i] {
						r.Status, r.Outcome = "rejected", "AM04"
					}
				}
				_, err := file.Save(results)
				must(t, err)
			}
			damaged := seed%4 == 3
			if text, _ := os.ReadFile(results + ".ids"); damaged && len(text) > 0 {
				text[random.IntN(len(text))] ^= 1
				must(t, os.WriteFile(results+".ids", text, 0o600))
			}
			for _, month := range append(random.Perm(months), random.Perm(months)...) {
				g := &forgetful{Rand: random, t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 2, position: 2 * ledger.PositionStep}
				file := routedPayrollNamed(t, rows, fmt.Sprint("M", month))
				file.Earlier = []string{results}
				must(t, file.Pay(t.Context(), &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: g}}, time.Minute))
				for i, row := range file.Rows {
					if was := turnedDown[month][i]; was && row.Status != payfile.Withheld || !was && !damaged && !row.Posted() {
						t.Fatalf("seed %d: row %d of month %d is %s; turned down before: %t", seed, i, month, row.Status, was)
					}
				}
				_, err := file.Save(results)
				must(t, err)
			}
		})
	}
}

func TestNoEditOfTheResultsHidesThatARowWithoutAKeyWasRejected(t *testing.T) {
	for _, position := range []uint64{0, 2} {
		for _, edit := range [][2]string{{"Salary 1", "1"}, {"Salary 1", "Salary 1 paid by hand"}, {"0:85", "1:25"}, {"rejected", "pending"}} {
			synctest.Test(t, func(t *testing.T) {
				earlier, file, results := routedPayroll(t, 3), routedPayroll(t, 3), filepath.Join(t.TempDir(), "paid.csv")
				earlier.Rows[1].Status, earlier.Rows[1].Position, earlier.Rows[1].Outcome = "rejected", position, "AC01"
				_, err := earlier.Save(results)
				must(t, err)
				must(t, os.WriteFile(results, []byte(strings.ReplaceAll(string(earlier.Results()), edit[0], edit[1])), 0o600))
				g := &forgetful{Rand: rand.New(rand.NewPCG(0, 0)), t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 2, position: 2 * ledger.PositionStep}
				file.Earlier = []string{results}
				must(t, file.Pay(t.Context(), &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: g}}, time.Minute))
				if _, paid := g.log[1]; paid || len(g.log) != 2 || file.Rows[1].Status != payfile.Withheld {
					t.Errorf("after the edit %q of a rejection at %d, the log has %v", edit, position, g.log)
				}
			})
		}
	}
}

// The first file's row is refused without a position, after one order. Another file has a row that looks the same.
func TestARefusalWithoutAPositionWithholdsOnlyAfterALaterOrder(t *testing.T) {
	for _, status := range []api.Status{api.Conflict, "rejected"} {
		for draw := range uint64(4) {
			orders, keyed := draw%2, draw/2 == 1
			synctest.Test(t, func(t *testing.T) {
				results := filepath.Join(t.TempDir(), "paid.csv")
				pay := func(name string, position uint64) *payfile.File {
					g := &forgetful{Rand: rand.New(rand.NewPCG(0, 0)), t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 2, position: position}
					file := routedPayrollNamed(t, 3, name)
					if keyed {
						file = table(t, 3)
					}
					file.Earlier = []string{results}
					must(t, file.Pay(t.Context(), &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: g}}, time.Minute))
					return file
				}
				first := pay("first", 2*ledger.PositionStep+7)
				first.Rows[1].Status, first.Rows[1].Position, first.Rows[1].Outcome = status, 0, ""
				_, err := first.Save(results)
				must(t, err)
				if row := pay([]string{"other", "first"}[orders], (2+2*orders)*ledger.PositionStep+20).Rows[1]; row.Posted() != (orders == 0) {
					t.Errorf("after a result %s and %d orders, the row is %s", status, orders, row.Status)
				}
			})
		}
	}
}

func TestEachOfManyRefusalsWithoutAPositionIsKnownToBeRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pay := func(file *payfile.File) {
			g := &forgetful{Rand: rand.New(rand.NewPCG(0, 0)), t: t, log: map[int]api.Result{}, told: map[int]bool{}, run: 2, position: 2*ledger.PositionStep + 7}
			must(t, file.Pay(t.Context(), &api.Caller{URL: "http://gateway", HTTP: &http.Client{Transport: g}}, time.Minute))
		}
		first, file := table(t, 500), table(t, 500)
		pay(first)
		for i := range first.Rows {
			first.Rows[i].Status, first.Rows[i].Position, first.Rows[i].Outcome = api.Conflict, 0, ""
		}
		results, err := first.Save(filepath.Join(t.TempDir(), "paid.csv"))
		must(t, err)
		file.Earlier = []string{results}
		pay(file)
		for i, row := range file.Rows {
			if row.Status == payfile.Withheld {
				t.Fatalf("row %d is withheld, although no order has come since its refusal", i)
			}
		}
	})
}
