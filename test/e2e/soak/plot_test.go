package soak

import (
	"fmt"
	"math"
	"strings"
)

const plotLeft, plotWidth, plotHeight, plotPitch = 50, 720, 130, 180

var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000", "#882255", "#999933", "#777"}

// svg draws a plot for each gauge, one above another. A grey band is a fault, until all had recovered from it.
func (m *monitor) svg() string {
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="900" height="%d" font-family="sans-serif" font-size="11">`+"\n", plotPitch*len(gauges))
	b.WriteString(`<rect width="100%" height="100%" fill="#fff"/><defs><g id="time">`)
	x := func(seconds float64) float64 { return plotWidth * seconds / length.Seconds() }
	for _, f := range m.faults {
		fmt.Fprintf(&b, `<path d="M%.1f 0v%dh%.1fV0" fill="#eee"/>`, x(f.at.Seconds()), plotHeight, x(f.lasted.Seconds()))
	}
	for i := range 7 {
		fmt.Fprintf(&b, `<text x="%d" y="%d" text-anchor="middle">%.3g min</text>`, plotWidth*i/6, plotHeight+14, length.Minutes()*float64(i)/6)
	}
	b.WriteString("</g></defs>\n")
	for i, g := range gauges {
		fmt.Fprintf(&b, `<g transform="translate(%d %d)"><use href="#time"/><text y="-9" font-weight="bold">%s</text>`, plotLeft, 28+plotPitch*i, g.title)
		ticks, y := axis(g, m.of(g))
		for _, tick := range ticks {
			fmt.Fprintf(&b, `<path d="M0 %.0fh%d" stroke="#ccc"/><text x="-5" y="%.0f" text-anchor="end">%g</text>`, y(tick), plotWidth, y(tick)+4, tick)
		}
		for k, s := range m.of(g) {
			colour, pen := colours[k%len(colours)], "M"
			fmt.Fprintf(&b, "\n"+`<text x="%d" y="%d" fill="%s">%s</text><path fill="none" stroke="%[3]s" d="`, plotWidth+10, 8+13*k, colour, s.name)
			for at, value := range s.values {
				if !math.IsNaN(value) {
					fmt.Fprintf(&b, "%s%.0f %.0f", pen, x(float64(at+1)*m.period.Seconds()), y(value))
					pen = " "
				}
			}
			b.WriteString(`"/>`)
		}
		b.WriteString("</g>\n")
	}
	return b.String() + "</svg>\n"
}

// axis returns round values that span the series, and where a value lies. A linear axis begins at zero.
func axis(g *gauge, all []*series) (ticks []float64, y func(float64) float64) {
	most := 1.0
	for _, s := range all {
		if highest := quantile(s.values, 1); highest > most {
			most = highest
		}
	}
	if g.logarithmic {
		for ticks = []float64{10, 100}; ticks[len(ticks)-1] < most; {
			ticks = append(ticks, 10*ticks[len(ticks)-1])
		}
		return ticks, func(v float64) float64 { return plotHeight * (1 - math.Log10(max(v, 10)/10)/float64(len(ticks)-1)) }
	}
	step := math.Pow(10, math.Floor(math.Log10(most)))
	if most < 3*step {
		step /= 2
	}
	for ticks = []float64{0}; ticks[len(ticks)-1] < most; {
		ticks = append(ticks, step*float64(len(ticks)))
	}
	return ticks, func(v float64) float64 { return plotHeight * (1 - v/ticks[len(ticks)-1]) }
}
