package payfile_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
)

func amountsOf(text string) ([]int64, error) { return amountsIn(text, false, 0) }

func amountsIn(text string, fullRows bool, total int64) (amounts []int64, _ error) {
	file, err := payfile.ReadCSV([]byte(text), payfile.Layout{Ignored: []string{"note", "unit"}, FullRows: fullRows, Total: uint64(total)}, 0)
	if err != nil {
		return nil, err
	}
	for _, row := range file.Rows {
		amounts = append(amounts, row.Amount)
	}
	return amounts, nil
}

// drawn is a heading and a row, and the amount that its writer means.
type drawn struct {
	heading, row string
	amount       int64
	full         bool // it leaves out no cell
	shifted      bool // it leaves out one that is not at its end
}

// drawRow has columns in any order, and cells in quotes. It may leave out its last empty cells, and one more anywhere.
func drawRow(r *rand.Rand) drawn {
	pick := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	heading := []string{"key", "from", "to", "amount", "reference", "note", "unit"}[:4+r.IntN(4)]
	if r.IntN(4) > 0 {
		r.Shuffle(len(heading), func(i, j int) { heading[i], heading[j] = heading[j], heading[i] })
	}
	d := drawn{heading: strings.Join(heading, ",") + "\n", amount: []int64{5, 95, 1250, 12027, 12345678}[r.IntN(5)]}
	cells := map[string]string{
		"key": pick("1", "701", "12345678-0000-4000-8000-000000000001"), "from": pick("0:1", "0:123", "XT10000000000000007"),
		"to": pick("1:2", "1:2345"), "amount": fmt.Sprint(d.amount),
	}
	var row []string
	quoteOneIn := []int{1, 3, 1000}[r.IntN(3)]
	for _, name := range heading {
		cell, required := cells[name]
		if !required {
			cell = pick("", "", "", "", "Rent", "INV-1001", "invoice 17", "7", "101", "100234", "2027-03 rent", "0:5", "Wages, 2", `5"7`, "1,200")
		}
		if strings.ContainsAny(cell, `",`) || cell != "" && r.IntN(quoteOneIn) == 0 {
			cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		}
		row = append(row, cell)
	}
	for r.IntN(4) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	if gap := r.IntN(len(row)); row[gap] == "" && !slices.Contains(row, "0:5") && !slices.Contains(row, `"0:5"`) {
		row, d.shifted = slices.Delete(row, gap, gap+1), true
	}
	d.row, d.full = strings.Join(row, ",")+"\n", len(row) == len(heading)
	return d
}

// checkCommas inserts one at every byte, whether or not the table is taken without it. It reports whether that is.
func checkCommas(t *testing.T, d drawn) (taken bool) {
	text, from := d.heading+d.row, 0
	if d.shifted {
		from = len(d.heading)
	}
	for at := from; at <= len(text); at++ {
		slipped := text[:at] + "," + text[at:]
		for i, total := range []int64{0, 0, d.amount} { // a row may be called full that is not
			if got, err := amountsIn(slipped, i > 0, total); err == nil && !slices.Equal(got, []int64{d.amount}) {
				t.Fatalf("%q pays %v and not %d; with full rows: %v", slipped, got, d.amount, i > 0)
			}
		}
	}
	if got, err := amountsIn(text, true, d.amount); (err == nil) != d.full || d.full && got[0] != d.amount {
		t.Fatalf("with full rows, %q gives %v, %v", text, got, err)
	}
	got, err := amountsOf(text)
	if err == nil && got[0] != d.amount {
		t.Fatalf("%q pays %v and not %d", text, got, d.amount)
	}
	return err == nil
}

func TestNoInsertedCommaChangesAPaidAmount(t *testing.T) {
	const tables = 400
	r, taken := rand.New(rand.NewPCG(2, 30)), 0
	for range tables {
		if checkCommas(t, drawRow(r)) {
			taken++
		}
	}
	if taken < tables/2 {
		t.Errorf("only %d of %d tables are taken", taken, tables)
	}
}

func FuzzInsertedCommas(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) { checkCommas(t, drawRow(rand.New(rand.NewPCG(seed, 0)))) })
}

func TestOrdinaryRowsAreNotAmbiguous(t *testing.T) {
	after := []string{
		"key,from,to,amount,reference\n1,0:1,1:2,950,%s\n", "key,from,to,amount,reference\n1,0:1,1:2,950,%s\n2,0:1,1:2,5\n",
		"from,to,key,amount,reference,note\n0:1,1:2,1,950,%s,Ada\n",
	}
	before := []string{"key,from,to,reference,amount\n1,0:1,1:2,%s,950\n"}
	byAccount := []string{"key,amount,from,to,reference\n1,950,0:1,1:2,%s\n", "reference,from,to,key,amount\n%s,0:1,1:2,1,950\n"}
	apart := []string{
		"key,amount,from,to,reference\n1,950,0:1,\"1:2\",%s\n", "reference,from,to,key,amount\n%s,\"0:1\",1:2,1,950\n", "key;from;to;amount;reference\n1;0:1;1:2;950;%s\n",
	}
	for _, c := range []struct{ layouts, references []string }{
		{slices.Concat(after, before, byAccount, apart), []string{
			"", "Rent", `"Wages, 2"`, `"2027-03"`, "=bonus", "=SUM(A1)", "12ab34cd-0000-4000-8000-000000000001", "12CAD456-0000-4000-8000-000000000001",
		}},
		{after, []string{"INV-1001", "invoice 17", "RF18539007547034", "#101", "Q1", "PO 17"}},
		{before, []string{"2027-03 rent", "13th month", "-bonus"}},
		{byAccount, []string{"2027-03", "INV-1001"}},
		{apart, []string{"50", "100234", "2027-03"}},
	} {
		for _, layout := range c.layouts {
			for _, reference := range c.references {
				if got, err := amountsOf(fmt.Sprintf(layout, reference)); err != nil || got[0] != 950 {
					t.Errorf("%q gives %v, %v", fmt.Sprintf(layout, reference), got, err)
				}
			}
		}
	}
}

func TestAnAmbiguousRowIsRefusedWithCuresThatWork(t *testing.T) {
	cases := map[string]bool{ // whether quotes are a cure
		"key,amount,reference,from,to\n<1>,<12>,50,<0:1>,<1:2>": true, "key,from,to,reference,amount,note\n1,0:1,1:2,Fee,<12>,120000": false,
		"key,amount,reference,from,to\n1,<12>,50 net,0:1,1:2": true, "from,to,amount,key,note\n<0:1>,<1:2>,<12>,<500>,7": true,
	}
	for _, reference := range []string{
		"01/2027", "09.01.2027", "13th month salary", "10% bonus", "1001A", "09JAN2027", "50 net pay", "101", "2345", "100234", `"100234"`, "7-11", "-bonus",
		"2027-03", "2027-03 rent", "2027/114", "２０２７年1月", "65a1f0c2e4b0a1b2c3d4e5f6", "01ARZ3NDEKTSV4RRFFQ69G5FAV",
	} {
		cases["key,from,to,amount,reference\n1,0:1,1:2,<12>,"+reference+"\n2,0:1,1:2,<12>,"+reference] = true
	}
	for _, reference := range []string{"50", "1001"} {
		cases["key,from,to,reference,amount\n<1>,<0:1>,<1:2>,"+reference+",<12>"] = true
	}
	for _, reference := range []string{"€ 1.200", "EUR 50", "kr.50", "R$ 50", "-50", "invoice 17", "R 12", "EUR-12", "12\u200f"} {
		cases["key,from,to,reference,amount\n1,0:1,1:2,"+reference+",<12>"] = true
	}
	for text, quotesCure := range cases {
		plain, quoted := strings.NewReplacer("<", "", ">", "").Replace(text+"\n"), strings.NewReplacer("<", `"`, ">", `"`).Replace(text+"\n")
		if _, err := amountsOf(plain); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || strings.Contains(err.Error(), "in quotes") != quotesCure {
			t.Errorf("%q gives %v", plain, err)
		}
		if got, err := amountsOf(quoted); (err == nil) != quotesCure || quotesCure && got[0] != 12 {
			t.Errorf("%q gives %v, %v", quoted, got, err)
		}
		for cured, fullRows := range map[string]bool{plain: true, strings.ReplaceAll(plain, ",", ";"): false} {
			if got, err := amountsIn(cured, fullRows, 12*int64(strings.Count(cured, "\n")-1)); err != nil || got[0] != 12 {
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

func TestAQuotedAmountWithACommaDoesNotPassForAReference(t *testing.T) {
	if got, err := amountsOf("key,from,to,reference,amount,note\n1,0:1,1:2,\"1,250\",17\n"); err == nil {
		t.Errorf("it pays %v", got)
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
