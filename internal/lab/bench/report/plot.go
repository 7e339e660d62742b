package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

// The drawing area, which report.html knows too.
const plotWidth, plotHeight = 900, 220

// plot is some series over the seconds of a run.
type plot struct {
	Title          string
	Lines          []line
	XTicks, YTicks []tick
	Epochs, Marks  []tick

	seconds     int
	logarithmic bool
	low, high   float64
}

type line struct {
	Name, Path string
	values     []float64 // NaN where there is none
}

type tick struct {
	At    float64
	Label string
}

func newSeries(n int) []float64 { return slices.Repeat([]float64{math.NaN()}, n) }

func orZero(value float64) float64 {
	if math.IsNaN(value) {
		return 0
	}
	return value
}

func newPlot(title string, logarithmic bool, lines ...line) *plot {
	p := &plot{Title: title, Lines: lines, seconds: len(lines[0].values), logarithmic: logarithmic}
	p.scale()
	for t, step := 0.0, max(1, roundUp(float64(p.seconds)/12)); t <= float64(p.seconds); t += step {
		p.XTicks = append(p.XTicks, tick{p.x(t), fmt.Sprintf("%.0f s", t)})
	}
	for i := range lines {
		lines[i].Path = p.path(lines[i].values)
	}
	return p
}

// scale chooses the vertical axis.
func (p *plot) scale() {
	least, most := math.Inf(1), 0.0
	for _, l := range p.Lines {
		for _, value := range l.values {
			if value > 0 && value < float64(result.Never) {
				least, most = min(least, value), max(most, value)
			}
		}
	}
	if most == 0 {
		least, most = 1, 1
	}
	var values []float64
	if p.logarithmic {
		for v := roundUp(max(least, 1) / 2.6); len(values) < 2 || values[len(values)-1] < 1.2*most; v = roundUp(1.1 * v) {
			values = append(values, v)
		}
	} else {
		for step := roundUp(most / 5); len(values) == 0 || values[len(values)-1] < 1.05*most; {
			values = append(values, step*float64(len(values)))
		}
	}
	p.low, p.high = values[0], values[len(values)-1]
	for _, v := range values {
		p.YTicks = append(p.YTicks, tick{p.y(v), number(v)})
	}
}

// roundUp returns the next of 1, 2, 5, 10, 20 and so on, in either direction.
func roundUp(value float64) float64 {
	decade := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1, 2, 5} {
		if value <= factor*decade {
			return factor * decade
		}
	}
	return 10 * decade
}

func number(value float64) string {
	if value >= 10_000 {
		return number(value/1000) + "k"
	}
	return strconv.FormatFloat(value, 'f', -1, 32)
}

func (p *plot) x(seconds float64) float64 { return tenths(plotWidth * seconds / float64(p.seconds)) }

func (p *plot) y(value float64) float64 {
	value = min(max(value, p.low), p.high)
	if p.logarithmic {
		return tenths(plotHeight * math.Log(p.high/value) / math.Log(p.high/p.low))
	}
	return tenths(plotHeight * (1 - value/p.high))
}

func tenths(value float64) float64 { return math.Round(10*value) / 10 }

// path draws each value at the middle of its second, and lifts the pen where there is none.
func (p *plot) path(values []float64) string {
	var path strings.Builder
	down := false
	for i, value := range values {
		switch x, y := p.x(float64(i)+0.5), p.y(value); {
		case math.IsNaN(value):
		case down:
			fmt.Fprintf(&path, "L%v %v", x, y)
		default:
			fmt.Fprintf(&path, "M%v %vh0", x, y) // so that a lone value shows as a dot
		}
		down = !math.IsNaN(value)
	}
	return path.String()
}
