package report

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

// Table is what all machines have left of one run of scripts/faults.sh.
type Table struct {
	*result.Result
	rows    []*row
	changes changes
}

// row is a span of the load that begins with a fault, or with its end.
type row struct {
	name string
	result.Span
	draws   map[string]int // how many machines drew each list of victims
	victims map[string]bool
}

// ReadTable reads some folders and all below them.
func ReadTable(folders ...string) (*Table, error) {
	t := new(Table)
	var results []string
	visit := func(path string, _ fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case strings.HasSuffix(path, ".load"), strings.HasSuffix(path, ".cost"):
			results = append(results, path)
		case strings.HasSuffix(path, ".spans"):
			err = t.readRows(path)
		case strings.HasSuffix(path, ".log.gz"):
			err = t.changes.read(path)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	}
	var err error
	for _, folder := range folders {
		if err = filepath.WalkDir(folder, visit); err != nil {
			return nil, err
		}
	}
	if t.Result, err = result.Load(results...); err != nil {
		return nil, err
	}
	if len(t.Processors) == 0 || len(t.rows) == 0 {
		return nil, errors.New("there are no results of a load with faults; each machine.txt says what its machine did")
	}
	return t, nil
}

// Complete reports a load host whose part is missing, or that gave up early.
func (t *Table) Complete() error {
	for _, p := range t.Processors {
		// A quiet processor may also end with a pause, but hardly with one that is ten times all its others.
		idle := len(slices.DeleteFunc(slices.Clone(p.Seconds), func(s result.Second) bool { return s.Offered > 0 }))
		if float64(len(p.Seconds)+10*idle) < t.Duration.Seconds()*0.9-1 {
			return fmt.Errorf("processor %d sent for only %d s; its load host's machine.txt may say why", p.ID, len(p.Seconds))
		}
	}
	return t.Result.Complete()
}

// readRows reads lines of a name, a span, and any victims.
func (t *Table) readRows(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for i, line := range slices.Collect(strings.Lines(string(text))) {
		fields := append(strings.Fields(line), "", "", "")
		r := &row{name: fields[0], draws: map[string]int{}, victims: map[string]bool{}}
		if err := r.UnmarshalText([]byte(fields[1])); err != nil {
			return err
		}
		if i == len(t.rows) {
			t.rows = append(t.rows, r)
		} else if t.rows[i].name != r.name || t.rows[i].Span != r.Span {
			return errors.New("it comes from another run")
		}
		t.rows[i].draws[fields[2]]++
		for id := range strings.SplitSeq(fields[2], ",") {
			t.rows[i].victims[id] = true
		}
	}
	return nil
}

// String returns the table in Markdown, and then each row by the second.
func (t *Table) String() string {
	var table, details strings.Builder
	if err := t.Complete(); err != nil {
		fmt.Fprintf(&table, "**This was not the whole load:** %v.\n\n", err)
	}
	fmt.Fprintf(&table, "| %s |\n%s|\n", strings.Join(headings, " | "), strings.Repeat("|---", len(headings)))
	changes := slices.DeleteFunc(slices.Clone(t.changes), t.byVictim).distinct()
	for _, r := range t.rows {
		own, intake := changes.between(t.Start.Add(r.From), t.Start.Add(r.To)), t.intake(r.Span)
		fmt.Fprintf(&table, "| %s |\n", strings.Join(t.cells(r, intake, own), " | "))
		fmt.Fprintf(&details, "\n%s, by the second:\n%s%s%s", r.name, t.bySecond(r), intake.byKind(), own.reasons())
		if len(r.draws) > 1 {
			fmt.Fprintf(&details, "  Machines drew %d different lists of victims, so a committee may have lost too many.\n", len(r.draws))
		}
	}
	return fmt.Sprintf("%s%s\nThe whole run, with samples of %d machines:\n%v", &table, &details, len(t.Hosts), t.Summarize(result.Span{}))
}

// byVictim reports whether a line is that of a fault's victim, which may be going through changes that are long past.
func (t *Table) byVictim(c change) bool {
	at := c.at.Sub(t.Start)
	return slices.ContainsFunc(t.rows, func(r *row) bool { return at >= r.From && at < r.To && r.victims[c.by] })
}

func (t *Table) bySecond(r *row) string {
	lines := []string{"p99, ms", "thousands committed", "validators voting", "and complete", "a victim's CPU, ms", "another's CPU, ms",
		"median machine's CPU, ms", "busiest machine's CPU, ms"}
	for i := range lines {
		lines[i] = fmt.Sprintf("  %-25s", lines[i])
	}
	for from := r.From; from < r.To; from += time.Second {
		s, u := t.Summarize(result.Span{From: from, To: from + time.Second}), t.usageAt(from, r.victims)
		for i, figure := range []any{strings.TrimSuffix(s.P99.String(), " ms"), s.Committed / 1000, u.voting, u.complete, u.victim, u.other, u.median, u.busiest} {
			lines[i] += fmt.Sprintf(" %4v", figure)
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

// usage is what one second cost, in milliseconds of CPU.
type usage struct{ voting, complete, victim, other, median, busiest int }

func (t *Table) usageAt(second time.Duration, victims map[string]bool) (u usage) {
	var machines []int
	used, count := map[bool]float64{}, map[bool]float64{}
	for _, host := range t.Hosts {
		i, ok := t.sampleOf(host, second)
		if !ok {
			continue
		}
		s := &host.Samples[i]
		machines = append(machines, int(1000*s.HostCPU/s.Seconds))
		u.voting += host.Samples[max(i-1, 0)].Voting // as the second began
		u.complete += host.Samples[max(i-1, 0)].Complete
		for id, millis := range s.MillisOf {
			victim := victims[strconv.Itoa(int(id))]
			used[victim] += float64(millis) / s.Seconds
			count[victim]++
		}
	}
	if slices.Sort(machines); len(machines) > 0 {
		u.median, u.busiest = machines[len(machines)/2], machines[len(machines)-1]
	}
	u.victim, u.other = int(used[true]/max(count[true], 1)), int(used[false]/max(count[false], 1))
	return u
}

// sampleOf finds the sample that covers the middle of a second.
func (t *Table) sampleOf(host *result.Host, second time.Duration) (i int, ok bool) {
	i, _ = slices.BinarySearchFunc(host.Samples, t.Start.Add(second+time.Second/2), func(s result.Sample, at time.Time) int { return s.Time.Compare(at) })
	return i, i < len(host.Samples) && host.Samples[i].Seconds > 0
}
