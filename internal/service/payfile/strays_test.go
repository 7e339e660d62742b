package payfile_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
)

// paymentsOf gives all that a file's rows say but their references. One that is called full adds up to 950.
func paymentsOf(text string, fullRows bool) (payments []string, _ error) {
	layout := payfile.Layout{Ignored: []string{"note", "unit"}, FullRows: fullRows}
	if fullRows {
		layout.Total = 950
	}
	file, err := payfile.ReadCSV([]byte(text), layout, 0)
	if err != nil {
		return nil, err
	}
	for _, row := range file.Rows {
		payments = append(payments, fmt.Sprint(row.Key, " ", row.From, " ", row.To, " ", row.Amount))
	}
	return payments, nil
}

// checkStrays draws up to three rows, whose optional cells may look like required ones. One of them gets a comma at every byte, and may
// leave out its last empty cells and one more. It reports whether the table is taken without the comma.
func checkStrays(t *testing.T, r *rand.Rand) (taken bool) {
	pick := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	heading := []string{"key", "from", "to", "amount", "reference", "note", "unit"}[:5+r.IntN(3)]
	r.Shuffle(len(heading), func(i, j int) { heading[i], heading[j] = heading[j], heading[i] })
	var lines, meant []string
	rows := 1 + r.IntN(3)
	slipped, quoteOneIn := r.IntN(rows), []int{1, 3, 1000, 1000}[r.IntN(4)]
	for i := range rows {
		cells := map[string]string{
			"key": fmt.Sprint(pick("", "47", "12345678-0000-4000-8000-00000000000"), i+1), "from": pick("11:1", "11:123"),
			"to": pick("1:2", "12:2345"), "amount": pick("5", "1250"),
		}
		meant = append(meant, strings.Join([]string{cells["key"], cells["from"], cells["to"], cells["amount"]}, " "))
		var row []string
		for _, name := range heading {
			cell, required := cells[name]
			if !required && i == slipped {
				cell = pick("", "", "", "", "", "", "Rent", "Bonus of 1200", "17", "9:30", "At 11:45", "87654321-0000-4000-8000-000000000009")
			}
			if cell != "" && r.IntN(quoteOneIn) == 0 {
				cell = `"` + cell + `"`
			}
			row = append(row, cell)
		}
		for r.IntN(4) > 0 && row[len(row)-1] == "" {
			row = row[:len(row)-1]
		}
		if gap := r.IntN(len(row)); i == slipped && row[gap] == "" && r.IntN(2) == 0 {
			row = slices.Delete(row, gap, gap+1)
		}
		lines = append(lines, strings.Join(row, ",")+"\n")
	}
	check := func(line string) bool {
		text := strings.Join(heading, ",") + "\n" + strings.Join(slices.Concat(lines[:slipped], []string{line}, lines[slipped+1:]), "")
		got, err := paymentsOf(text, false)
		if err == nil && !slices.Equal(got, meant) {
			t.Fatalf("%q pays %q and not %q", text, got, meant)
		}
		return err == nil
	}
	for at := range len(lines[slipped]) + 1 {
		check(lines[slipped][:at] + "," + lines[slipped][at:])
	}
	return check(lines[slipped])
}

func TestNoInsertedCommaChangesAKeyOrAnAccount(t *testing.T) {
	const tables = 1200
	r, taken := rand.New(rand.NewPCG(3, 30)), 0
	for range tables {
		if checkStrays(t, r) {
			taken++
		}
	}
	if taken < tables/2 {
		t.Errorf("only %d of %d tables are taken", taken, tables)
	}
}

func FuzzStrayCommas(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) { checkStrays(t, rand.New(rand.NewPCG(seed, 0))) })
}

func TestAnAmbiguousKeyOrAccountIsRefusedWithCuresThatWork(t *testing.T) {
	for text, cure := range map[string]string{
		"key,amount,from,to,reference\n7,950,0:1,<1:23>,45":          "put the account in quotes",
		"key,amount,to,from,reference\n7,950,1:23,<0:1>,45":          "put the account in quotes",
		"amount,from,to,key,reference\n950,0:1,1:23,<7>,1":           "put the key in quotes",
		"from,to,amount,key,note\n0:1,1:23,<950>,<7>,1":              "put the key, the accounts and the amount in quotes",
		"reference,key,note,from,to,amount\nOf 1,7,3,0:1,1:23,950":   "if not, save the file",
		"key,amount,from,note,to,unit\n7,950,0:1,Smith,1:23,\"1:2\"": "if not, save the file",
	} {
		plain, quoted := strings.NewReplacer("<", "", ">", "").Replace(text+"\n"), strings.NewReplacer("<", `"`, ">", `"`).Replace(text+"\n")
		if _, err := paymentsOf(plain, false); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), cure) {
			t.Errorf("%q gives %v", plain, err)
		}
		cures := map[string]bool{plain: true, strings.ReplaceAll(plain, ",", ";"): false}
		if quoted != plain {
			cures[quoted] = false
		}
		for cured, fullRows := range cures {
			if got, err := paymentsOf(cured, fullRows); err != nil || got[0] != "7 0:1 1:23 950" {
				t.Errorf("%q gives %v, %v", cured, got, err)
			}
		}
	}
}

// The row means the account 1:2345, and leaves out its reference.
func TestARowThatIsFalselyCalledFullPaysNoOtherAccount(t *testing.T) {
	got, err := paymentsOf("key,amount,from,to,reference\n7,950,0:1,1:23,45\n", true)
	expected.Require(t, err != nil, "it pays %v", got)
}

func TestOrdinaryCellsBesideAKeyOrAnAccountAreTaken(t *testing.T) {
	for _, text := range []string{
		"key,amount,from,to,reference\n7,950,0:1,1:2,2027-03 rent", "key,amount,from,to,reference\n7,950,0:1,1:2,\"100234\"",
		"key,amount,from,to,reference\n7,950,0:1,XT10000000000000007,100234", "reference,key,from,to,amount\nINV-1001,7,0:1,1:2,950",
		"from,to,amount,key,reference\n0:1,1:2,950,12345678-0000-4000-8000-000000000001,100234", "key,note,from,to,amount\n7,Hall 2,0:1,1:2,950",
	} {
		if _, err := paymentsOf(text+"\n", false); err != nil {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
