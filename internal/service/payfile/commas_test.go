package payfile_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
)

func amountsOf(text string) (amounts []int64, _ error) {
	file, err := payfile.ReadCSV([]byte(text), []string{"note"}, 0)
	if err != nil {
		return nil, err
	}
	for _, row := range file.Rows {
		amounts = append(amounts, row.Amount)
	}
	return amounts, nil
}

// drawTable has columns in any order, cells in quotes, and rows that leave out their last empty cells.
func drawTable(r *rand.Rand) string {
	pick := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	heading := []string{"key", "from", "to", "amount", "reference", "note"}[:4+r.IntN(3)]
	if r.IntN(3) > 0 {
		r.Shuffle(len(heading), func(i, j int) { heading[i], heading[j] = heading[j], heading[i] })
	}
	text := strings.Join(heading, ",") + "\n"
	for row := range 1 + r.IntN(3) {
		free := func() string {
			return pick("", "", "", "INV-1001", "invoice 17", "Bonus of 1200", "7", "101", "100234", "20270109", "2027-03 rent", `"Wages, 2"`)
		}
		cells := map[string]string{
			"key": fmt.Sprint(pick("", "70", "4711"), row+1), "from": pick("0:1", "0:123"), "to": pick("1:2", "1:2345"),
			"amount": pick("5", "95", "1250", "250000", "12345678"), "reference": free(), "note": free(),
		}
		var line []string
		for _, name := range heading {
			if line = append(line, cells[name]); r.IntN(8) == 0 && !strings.Contains(cells[name], `"`) {
				line[len(line)-1] = `"` + cells[name] + `"`
			}
		}
		if text += strings.Join(line, ","); r.IntN(2) == 0 {
			text = strings.TrimRight(text, ",")
		}
		text += "\n"
	}
	return text
}

func TestNoInsertedCommaChangesAPaidAmount(t *testing.T) {
	const tables = 1200
	r, taken := rand.New(rand.NewPCG(2, 30)), 0
	for range tables {
		text := drawTable(r)
		want, err := amountsOf(text)
		if err != nil {
			continue
		}
		taken++
		for at := range len(text) + 1 {
			slipped := text[:at] + "," + text[at:]
			if got, err := amountsOf(slipped); err == nil && !slices.Equal(got, want) {
				t.Fatalf("%q pays %v, and %q pays %v", text, want, slipped, got)
			}
		}
	}
	if taken < tables/2 {
		t.Errorf("only %d of %d tables are taken", taken, tables)
	}
}

func TestOrdinaryRowsAreNotAmbiguous(t *testing.T) {
	for _, reference := range []string{
		"", "INV-1001", "invoice 17", "2027-03 rent", "2027-01-09", "2027/114", "RF18539007547034",
		"12ab34cd-0000-4000-8000-000000000001", `"Wages, 2"`, "#101", "=bonus", "=SUM(A1)", "Q1", "PO 17",
		"12CAD456-0000-4000-8000-000000000001", "２０２７年1月",
		"65a1f0c2e4b0a1b2c3d4e5f6", "01ARZ3NDEKTSV4RRFFQ69G5FAV",
	} {
		for _, layout := range []string{
			"key,from,to,amount,reference\n1,0:1,1:2,950,%s\n", "key,from,to,amount,reference\n1,0:1,1:2,950,%s\n2,0:1,1:2,5\n",
			"key,from,to,reference,amount\n1,0:1,1:2,%s,950\n", "from,to,key,amount,reference,note\n0:1,1:2,1,950,%s,Ada\n",
		} {
			if got, err := amountsOf(fmt.Sprintf(layout, reference)); err != nil || got[0] != 950 {
				t.Errorf("%q gives %v, %v", fmt.Sprintf(layout, reference), got, err)
			}
		}
	}
	for _, text := range []string{
		"key,from,to,amount,reference\n1,0:1,1:2,950,100234\n2,0:1,1:2,5,Rent\n3,0:1,1:2,5,100235\n",
		"key,from,to,reference,amount\n1,0:1,1:2,1001,9500\n", "key,amount,from,to,reference\n1,950,0:1,1:2,5\n", "key,amount,from,to\n1,950,0:1,1:2\n",
		"key,from,to,reference,amount,note\n1,0:1,1:2,Invoice 1,950,paid\n2,0:1,1:2,\"Bonus of 1,200\",120000\n",
	} {
		if got, err := amountsOf(text); err != nil || got[0] != 950 && got[0] != 9500 {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func TestAnAmbiguousRowIsRefusedUntilItHasQuotesOrSemicolons(t *testing.T) {
	var cases [][2]string
	for _, reference := range []string{
		"01/2027", "09.01.2027", "13th month salary", "10% bonus", "1001A", "12/31/2027", "31-01-27 rent", "09JAN2027", "09JAN-2027",
	} {
		cases = append(cases, [2]string{"key,from,to,amount,reference", "1,0:1,1:2,<12>," + reference})
	}
	for _, c := range append(cases, [][2]string{
		{"key,from,to,amount,reference", "1,0:1,1:2,<12>,50 net pay"}, {"key,from,to,amount,reference", "1,0:1,1:2,<12>,101"},
		{"key,from,to,amount,reference", "1,0:1,1:2,<12>,100234"}, {"key,from,to,reference,amount", "1,0:1,1:2,50,<12>"},
		{"key,from,to,reference,amount", "1,0:1,1:2,€ 1.200,<12>"}, {"key,amount,reference,from,to", "1,<12>,50,0:1,1:2"},
		{"key,from,to,reference,amount,note", "1,0:1,1:2,Fee of 1,<12>,120000"},
		{"key,from,to,amount,reference", "1,0:1,1:2,<12>,7-11"}, {"key,from,to,amount,reference", "1,0:1,1:2,<12>,-bonus"},
		{"key,from,to,reference,amount", "1,0:1,1:2,EUR 50,<12>"}, {"key,from,to,reference,amount", "1,0:1,1:2,kr.50,<12>"},
		{"key,from,to,reference,amount", "1,0:1,1:2,R$ 50,<12>"}, {"key,from,to,reference,amount", "1,0:1,1:2,-50,<12>"},
	}...) {
		with := func(left, right string) string {
			return strings.NewReplacer("<", left, ">", right).Replace(c[0] + "\n" + c[1] + "\n")
		}
		if _, err := amountsOf(with("", "")); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), "in quotes") {
			t.Errorf("%q gives %v", c, err)
		}
		for _, cured := range []string{with(`"`, `"`), strings.ReplaceAll(with("", ""), ",", ";")} {
			if got, err := amountsOf(cured); err != nil || got[0] != 12 {
				t.Errorf("%q gives %v, %v", cured, got, err)
			}
		}
	}
}

func TestADecimalCommaBeforeAnyWordsIsRefused(t *testing.T) {
	for _, rest := range []string{
		"12,50 net pay", "12,50;INV-1001", "12,50\tINV-1001", "12,-;INV-1001", "12,=", "12,５０", "12,٥٠", "12,50EUR/2027", "12,50€/2027",
		"12,50-INV7", "12,50EUR2027", "12,50kr/2027", "12,50/2027", "12,50-01-2027", "12,-INV7", "12,=EUR", "12,5000 EUR", "1,200.5x7",
		"12,05/2027", "1,2345 BTC", "1,23456789ETH", "1,2027 BTC", "1,2345/2027", "12,50%",
		"12,50RF18539007547034123456789", "12,50NL91ABNA0417164300Rent2027", "1,200JahresabschlussPraemie", "12,\u200b50",
	} {
		for _, other := range []string{"", "2,0:1,1:2,5,Rent\n", "2,0:1,1:2," + rest + "\n"} {
			if got, err := amountsOf("key,from,to,amount,reference\n1,0:1,1:2," + rest + "\n" + other); err == nil {
				t.Errorf("%q pays %v, before %q", rest, got, other)
			}
		}
	}
	for _, cells := range []string{
		"EUR 1,2345", "₿1,2345", "\u200f12,50", "\u200e€\u200e 12,50", "'12,50", "€ -12,50", "$-1,200", "EUR -12,50",
		"€+12,50", "EUR +12,50", "=12,50",
	} {
		if got, err := amountsOf("key,from,to,reference,amount\n1,0:1,1:2," + cells + "\n"); err == nil {
			t.Errorf("%q pays %v", cells, got)
		}
	}
}

func TestADecimalCommaIsRefusedWhateverIsGluedToIt(t *testing.T) {
	for glue := rune(' '); glue < 0x300; glue++ {
		for _, rest := range []string{"", "7", "2027", "INV7", "kr/2027"} {
			for _, amount := range []string{"12,50", "1,2345"} {
				text := "key,from,to,amount,reference\n1,0:1,1:2," + amount + string(glue) + rest + "\n"
				if got, err := amountsOf(text); err == nil {
					t.Errorf("%q pays %v", text, got)
				}
			}
		}
	}
}

func TestTheEndOfANumberInAnEarlierCellIsNoAmount(t *testing.T) {
	for _, rest := range []string{"Bonus of 1,200,120000", "Fee of 12,50,1250"} {
		for _, first := range []string{"Rent,950", "Rent,950,"} {
			if got, err := amountsOf("key,from,to,reference,amount,note\n1,0:1,1:2," + first + "\n2,0:1,1:3," + rest + "\n"); err == nil {
				t.Errorf("%q pays %v", rest, got)
			}
		}
	}
}
