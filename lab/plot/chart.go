package plot

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// The frame of a chart, in pixels. The legend goes below it.
const (
	width                    = 560
	left, right, top, bottom = 64, width - 24, 40, 260
	legendTop, legendLine    = bottom + 56, 18
)

// colours can be told apart with any common colour blindness.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// A point's y may be infinite on a logarithmic chart.
type point struct{ x, y float64 }

// A series is drawn as a dot for each point, and a line through the median at each x.
type series struct {
	name   string
	points []point
}

// A chart has at least one point.
type chart struct {
	title, xLabel string
	logarithmic   bool    // its y axis
	limit         float64 // if not zero, a y to draw a red line at
	series        []series
}

// add adds a point to the series of that name.
func (c *chart) add(name string, p point) {
	i := slices.IndexFunc(c.series, func(s series) bool { return s.name == name })
	if i < 0 {
		i, c.series = len(c.series), append(c.series, series{name: name})
	}
	c.series[i].points = append(c.series[i].points, p)
}

// medians returns a point for each x, from left to right. Of two in the middle it takes the higher.
func (s series) medians() (line []point) {
	rest := slices.SortedFunc(slices.Values(s.points), func(a, b point) int { return cmp.Or(cmp.Compare(a.x, b.x), cmp.Compare(a.y, b.y)) })
	for len(rest) > 0 {
		same := 1
		for same < len(rest) && rest[same].x == rest[0].x {
			same++
		}
		line, rest = append(line, rest[same/2]), rest[same:]
	}
	return line
}

// An axis has ticks at equal distances.
type axis struct {
	ticks []float64
	share func(value float64) float64 // how far along a value lies, from 0 to 1
}

// linearAxis goes from zero to a round number, in about five steps of at least one.
func linearAxis(most float64) axis {
	step := 1.0
	for i := 0; most > 6*step; i++ {
		step *= []float64{2, 2.5, 2}[i%3] // 1, 2, 5, 10, 20 and so on
	}
	ticks := []float64{0, step}
	for ticks[len(ticks)-1] < most {
		ticks = append(ticks, float64(len(ticks))*step)
	}
	return axis{ticks, func(value float64) float64 { return value / ticks[len(ticks)-1] }}
}

// logarithmicAxis goes from one to a power of ten. If need be, it has one more tick for infinity.
func logarithmicAxis(most float64, withInfinity bool) axis {
	ticks := []float64{1, 10}
	for ticks[len(ticks)-1] < most {
		ticks = append(ticks, 10*ticks[len(ticks)-1])
	}
	if withInfinity {
		ticks = append(ticks, math.Inf(1))
	}
	return axis{ticks, func(value float64) float64 { return min(1, math.Log10(max(value, 1))/float64(len(ticks)-1)) }}
}

func (c *chart) axes() (x, y axis) {
	most, infinite := point{y: c.limit}, false
	for _, s := range c.series {
		for _, p := range s.points {
			most.x = max(most.x, p.x)
			if math.IsInf(p.y, 1) {
				infinite = true
			} else {
				most.y = max(most.y, p.y)
			}
		}
	}
	if c.logarithmic {
		return linearAxis(most.x), logarithmicAxis(most.y, infinite)
	}
	return linearAxis(most.x), linearAxis(most.y)
}

func tickLabel(value float64) string {
	if math.IsInf(value, 1) {
		return "failed"
	}
	return humanize.Commaf(value)
}

func (c *chart) svg() string {
	xAxis, yAxis := c.axes()
	x := func(value float64) float64 { return left + (right-left)*xAxis.share(value) }
	y := func(value float64) float64 { return bottom - (bottom-top)*yAxis.share(value) }
	var out strings.Builder
	write := func(format string, args ...any) { fmt.Fprintf(&out, format+"\n", args...) }

	write(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`, width, legendTop+legendLine*len(c.series))
	write(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	write(`<text x="%d" y="20" font-size="14">%s</text>`, left, html.EscapeString(c.title))
	for _, tick := range yAxis.ticks {
		write(`<path d="M%d %.0fH%d" stroke="#ccc"/><text x="%d" y="%.0f" text-anchor="end">%s</text>`, left, y(tick), right, left-6, y(tick)+4, tickLabel(tick))
	}
	for _, tick := range xAxis.ticks {
		write(`<text x="%.0f" y="%d" text-anchor="middle">%s</text>`, x(tick), bottom+16, tickLabel(tick))
	}
	write(`<text x="%d" y="%d" text-anchor="middle">%s</text>`, (left+right)/2, bottom+34, html.EscapeString(c.xLabel))
	if c.limit != 0 {
		write(`<path d="M%d %.0fH%d" stroke="#c00"/>`, left, y(c.limit), right)
	}
	for i, s := range c.series {
		colour, legend := colours[i%len(colours)], legendTop+i*legendLine
		var line []string
		for _, p := range s.medians() {
			line = append(line, fmt.Sprintf("%.0f,%.0f", x(p.x), y(p.y)))
		}
		write(`<polyline fill="none" stroke="%s" stroke-width="2" points="%s"/>`, colour, strings.Join(line, " "))
		for _, p := range s.points {
			write(`<circle cx="%.0f" cy="%.0f" r="3" fill="%s"/>`, x(p.x), y(p.y), colour)
		}
		write(`<path d="M%d %dh24" stroke="%s" stroke-width="2"/><text x="%d" y="%d">%s</text>`, left, legend, colour, left+32, legend+4, html.EscapeString(s.name))
	}
	write(`</svg>`)
	return out.String()
}
