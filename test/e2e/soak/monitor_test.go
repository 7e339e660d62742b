package soak

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"
)

// samples is how many a run takes, unless they would be less than a second apart.
const samples = 360

// waits gathers how long each entry took, from when it was due to its answer.
type waits struct {
	mu sync.Mutex
	ms []float64
}

func (w *waits) add(wait time.Duration, entries int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ms = append(w.ms, slices.Repeat([]float64{wait.Seconds() * 1000}, entries)...)
}

func (w *waits) take() (ms []float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ms, w.ms = w.ms, nil
	return ms
}

// quantile leaves out NaNs, and is NaN if nothing else is there.
func quantile(values []float64, q float64) float64 {
	sorted := slices.DeleteFunc(slices.Sorted(slices.Values(values)), math.IsNaN)
	if len(sorted) == 0 {
		return math.NaN()
	}
	return sorted[int(q*float64(len(sorted)-1))]
}

// gauge is a kind of measurement, and has one plot.
type gauge struct {
	title string
	// slack is how much a series may gain, beyond a tenth of itself. It is infinite for those that are only shown.
	slack       float64
	logarithmic bool
}

var (
	resident    = &gauge{title: "Resident memory, MiB", slack: 8}
	heap        = &gauge{title: "Live heap, MiB", slack: 1}
	goroutines  = &gauge{title: "Goroutines", slack: 4, logarithmic: true}
	files       = &gauge{title: "Open files and sockets", slack: 4, logarithmic: true}
	boundedDisk = &gauge{title: "Disk with retention or a horizon, MiB", slack: 4}
	wholeDisk   = &gauge{title: "Disk of those that keep everything, MiB", slack: math.Inf(1)}
	wait        = &gauge{title: "The wait, ms", slack: 50, logarithmic: true}
	rate        = &gauge{title: "Entries answered a second", slack: math.Inf(1)}
	busy        = &gauge{title: "Busy cores", slack: math.Inf(1)}
	machine     = &gauge{title: "What the machine did meanwhile, ms", slack: math.Inf(1), logarithmic: true}
	gauges      = []*gauge{resident, heap, goroutines, files, boundedDisk, wholeDisk, wait, machine, rate, busy}
)

// series has a value for each sample: NaN if its process did not answer.
type series struct {
	gauge  *gauge
	name   string
	values []float64
}

// growth compares the medians of the second and the last quarter. The first is for caches and retention to fill, and
// medians see past faults and the collector's teeth.
func (s *series) growth() (early, late float64, grew bool) {
	n := len(s.values)
	early, late = quantile(s.values[n/4:n/2], 0.5), quantile(s.values[3*n/4:], 0.5)
	return early, late, !(late <= 1.1*early+s.gauge.slack) // so that a series without values fails
}

// monitor samples every process, and the load.
type monitor struct {
	subjects []*subject
	waits    *waits
	began    time.Time
	scratch  *os.File // on the validators' disk
	faults   []fault  // written by the test's goroutine

	period time.Duration
	series []*series
	cpu    map[string]float64 // seconds, at the last sample
}

func (m *monitor) run(ctx context.Context) {
	m.period, m.cpu = max(*length/samples, time.Second), map[string]float64{}
	m.cores("machine", machineCPU())
	var syncs waits
	go timeSyncs(ctx, m.scratch, &syncs)
	last := time.Now()
	for due := m.began.Add(m.period); sleep(ctx, time.Until(due)); due = due.Add(m.period) {
		ms := m.waits.take()
		m.add(wait, "p50", quantile(ms, 0.5))
		m.add(wait, "p99", quantile(ms, 0.99))
		m.add(rate, "all", float64(len(ms))/m.period.Seconds())
		now := time.Now()
		m.add(machine, "longest fsync", quantile(syncs.take(), 1))
		m.add(machine, "clock step", (now.Round(0).Sub(last.Round(0))-now.Sub(last)).Abs().Seconds()*1000) // wall against monotonic
		last = now
		network := 0.0
		for _, s := range m.subjects {
			network += m.sample(s)
		}
		m.add(busy, "network", network)
		m.add(busy, "machine", m.cores("machine", machineCPU()))
	}
}

// timeSyncs shows whether a long wait was the disk's doing.
func timeSyncs(ctx context.Context, file *os.File, syncs *waits) {
	for sleep(ctx, 250*time.Millisecond) {
		began := time.Now()
		if _, err := file.WriteString("."); err == nil && file.Sync() == nil {
			syncs.add(time.Since(began), 1)
		}
	}
}

func (m *monitor) add(g *gauge, name string, value float64) {
	i := slices.IndexFunc(m.series, func(s *series) bool { return s.gauge == g && s.name == name })
	if i < 0 {
		i, m.series = len(m.series), append(m.series, &series{gauge: g, name: name})
	}
	m.series[i].values = append(m.series[i].values, value)
}

// cores turns a running total of CPU time into a rate.
func (m *monitor) cores(name string, seconds float64) float64 {
	used := max(0, seconds-m.cpu[name]) // a restart begins again at zero
	m.cpu[name] = seconds
	return used / m.period.Seconds()
}

func machineCPU() float64 {
	proc, _ := procfs.NewDefaultFS() // the run has found its console there
	stat, _ := proc.Stat()
	return stat.CPUTotal.User + stat.CPUTotal.Nice + stat.CPUTotal.System + stat.CPUTotal.SoftIRQ
}

// sample measures one process, and returns the cores that it has been using. Only a steady one can show a leak of
// memory or files, but a disk outlives restarts.
func (m *monitor) sample(s *subject) (cores float64) {
	if s.keepsAll {
		m.add(wholeDisk, s.name, diskMiB(s.process.DataDir))
	} else if s.process.DataDir != "" {
		m.add(boundedDisk, s.name, diskMiB(s.process.DataDir))
	}
	memory, open := math.NaN(), math.NaN()
	if p, err := procfs.NewProc(int(s.pid.Load())); err == nil {
		if stat, err := p.Stat(); err == nil {
			memory, cores = float64(stat.ResidentMemory())/(1<<20), m.cores(s.name, stat.CPUTime())
		}
		if n, err := p.FileDescriptorsLen(); err == nil {
			open = float64(n)
		}
	}
	if !s.steady {
		return cores
	}
	m.add(resident, s.name, memory)
	m.add(files, s.name, open)
	if s.url != "" {
		metric := scrape(s.url)
		m.add(goroutines, s.name, metric("go_goroutines"))
		// The collector's goal is the live heap, plus that percentage of it.
		m.add(heap, s.name, metric("go_memstats_next_gc_bytes")/(1+metric("go_gc_gogc_percent")/100)/(1<<20))
	}
	return cores
}

func scrape(url string) func(name string) float64 {
	metrics := map[string]string{}
	if response, err := probe.Get(url + "/metrics"); err == nil {
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			name, value, _ := strings.Cut(lines.Text(), " ")
			metrics[name] = value
		}
	}
	return func(name string) float64 {
		if value, err := strconv.ParseFloat(metrics[name], 64); err == nil {
			return value
		}
		return math.NaN()
	}
}

func diskMiB(dir string) (mib float64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil { // files come and go meanwhile
			if info, err := entry.Info(); err == nil {
				mib += float64(info.Size()) / (1 << 20)
			}
		}
		return nil
	})
	return mib
}

func (m *monitor) of(g *gauge) []*series {
	return slices.DeleteFunc(slices.Clone(m.series), func(s *series) bool { return s.gauge != g })
}

// figures returns a table of every series, and those that grew.
func (m *monitor) figures() (table string, grown []string) {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "Medians\tsecond quarter\tlast quarter\thighest sample")
	for _, g := range gauges {
		fmt.Fprintf(w, "%s\t\t\t\n", g.title)
		for _, s := range m.of(g) {
			early, late, grew := s.growth()
			fmt.Fprintf(w, "  %s\t%.1f\t%.1f\t%.1f\n", s.name, early, late, quantile(s.values, 1))
			if grew {
				grown = append(grown, fmt.Sprintf("%s, of %s, from %.1f to %.1f", g.title, s.name, early, late))
			}
		}
	}
	w.Flush()
	return text.String(), grown
}

// csv has a row for each series, and a column for each sample.
func (m *monitor) csv() string {
	var text strings.Builder
	for _, s := range m.series {
		fmt.Fprintf(&text, "%q,%s", s.gauge.title, s.name)
		for _, value := range s.values {
			fmt.Fprint(&text, ",", math.Round(10*value)/10)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
