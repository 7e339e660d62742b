package load

import (
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func readAll(source Source) (rows []Row, err error) {
	for row := new(Row); ; rows = append(rows, *row) {
		if err := source.Next(row); errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
	}
}

func readTrace(text string) (*Trace, []Row, error) {
	trace, err := NewTrace(strings.NewReader(text))
	if err != nil {
		return nil, nil, err
	}
	rows, err := readAll(trace)
	return trace, rows, err
}

const heading = "# processors=60 accounts=150000000 opening_balance=0\r\nat_us,key,from,to,amount\r\n"

func TestTrace(t *testing.T) {
	trace, rows, err := readTrace(heading + "5,17,0:4,3:9,250\r\n\n# remark\n5,00000000-0000-0000-0000-000000000012,1:0,0:0,1")
	want := []Row{
		{5 * time.Microsecond, ledger.KeyOf(17), ledger.Account{Index: 4}, ledger.Account{Processor: 3, Index: 9}, 250, false},
		{5 * time.Microsecond, ledger.KeyOf(18), ledger.Account{Processor: 1}, ledger.Account{}, 1, false},
	}
	if err != nil || !slices.Equal(rows, want) || *trace.Processors != 60 || *trace.Accounts != 150e6 || *trace.OpeningBalance != 0 {
		t.Fatalf("rows %v, error %v", rows, err)
	}
	for _, bad := range []string{"4,1,0:0,0:1,1", "5,1,0:0,0:1,0", "5,x,0:0,0:1,1", "5,1,0,0:1,1", "5,1,0:0,0:1", "1e9,1,0:0,0:1,1"} {
		if _, _, err := readTrace(heading + "5,1,0:0,0:1,1\n" + bad); err == nil || !strings.Contains(err.Error(), "line 4") {
			t.Errorf("row %q gave error %v", bad, err)
		}
	}
}

func FuzzTrace(f *testing.F) {
	f.Add(heading + "5,17,0:4,3:9,250\n")
	f.Fuzz(func(t *testing.T, text string) {
		_, rows, _ := readTrace(text)
		if !slices.IsSortedFunc(rows, func(a, b Row) int { return int(a.At - b.At) }) {
			t.Fatal("rows came out of order")
		}
	})
}

func TestSharesAddUpToAnUnevenLoad(t *testing.T) {
	const processors, hosts, rate, seconds = 60, 4, 5000, 43
	profile := Profile{Rate: rate, Duration: seconds * time.Second, Burst: 2}
	byProcessor, byTick := make([]int, processors), make([]int, seconds*10)
	keys, payees := map[ledger.Key]bool{}, map[ledger.Account]int{}
	for host := range hosts {
		mine := Share(processors, host, hosts)
		rows, _ := readAll(NewGenerator(profile, slices.Repeat([]uint32{1e6}, processors), processors, mine))
		for i, row := range rows {
			if !slices.Contains(mine, row.From.Processor) || row.From == row.To || i > 0 && row.At < rows[i-1].At || keys[row.Key] {
				t.Fatalf("host %d, row %d: %+v", host, i, row)
			}
			byProcessor[row.From.Processor]++
			byTick[row.At/tick]++
			payees[row.To]++
			keys[row.Key] = true
		}
	}
	total, hottest := len(keys), payees[ledger.Account{}]
	switch {
	case math.Abs(float64(total-rate*seconds)) > hosts:
		t.Errorf("%d rows, not %d", total, rate*seconds)
	case byProcessor[0] < total/3 || byProcessor[processors-1] > seconds:
		t.Errorf("processors sent %v", byProcessor)
	case slices.Max(byTick) < slices.Min(byTick)*19/10:
		t.Errorf("ticks have from %d to %d rows", slices.Min(byTick), slices.Max(byTick))
	case hottest < total/200 || len(payees) < total*3/4:
		t.Errorf("%d payees, of which a hot one got %d", len(payees), hottest)
	}
}

func TestSurgeDoublesTenSeconds(t *testing.T) {
	profile := Profile{Rate: 100, Duration: 30 * time.Second, Burst: 1, Surge: 10 * time.Second}
	rows, _ := readAll(NewGenerator(profile, []uint32{2}, 1, []ledger.ProcessorID{0}))
	var thirds [3]int
	for _, row := range rows {
		thirds[row.At/(10*time.Second)]++
	}
	if thirds != [3]int{1000, 2000, 1000} {
		t.Error(thirds)
	}
}

func TestAnOverloadReplacesTheRateAndMarksItsRows(t *testing.T) {
	profile := Profile{Rate: 100, Duration: 30 * time.Second, Burst: 2, Overloads: make([]Overload, 1)}
	if err := profile.Overloads[0].UnmarshalText([]byte("10s..20s=1000")); err != nil {
		t.Fatal(err)
	}
	rows, _ := readAll(NewGenerator(profile, []uint32{2, 2}, 2, []ledger.ProcessorID{0}))
	excess := 0
	for _, row := range rows {
		if row.Excess != (row.At/(10*time.Second) == 1) {
			t.Fatalf("%+v", row)
		} else if row.Excess {
			excess++
		}
	}
	if want := int(10 * Rates(1000, 2)[0]); excess < want-1 || excess > want+1 {
		t.Errorf("the first processor offered %d rows in the overload, not %d", excess, want)
	}
	for _, bad := range []string{"", "10s..20s", "10s..20s=0", "10s..20s=NaN", "20s..10s=5", "=5"} {
		if new(Overload).UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q is taken for an overload", bad)
		}
	}
}

func BenchmarkGenerator(b *testing.B) {
	g := NewGenerator(Profile{Rate: 1e6, Duration: time.Hour, Burst: 2}, slices.Repeat([]uint32{2.5e6}, 60), 60, Share(60, 0, 1))
	for row := new(Row); b.Loop(); {
		g.Next(row)
	}
}

func BenchmarkTrace(b *testing.B) {
	const rows = 100_000
	text := heading + strings.Repeat("1500000,88872c91-849f-b75e-a42f-b6ac80ed72e9,17:1234567,42:2345678,250\n", rows)
	for b.Loop() {
		trace, _ := NewTrace(strings.NewReader(text))
		for row := new(Row); trace.Next(row) == nil; {
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
}
