package report

import (
	"fmt"
	"html"
	"math"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

const (
	panelWidth, panelHeight = 380.0, 260.0
	plotTop                 = 60.0
	// plotNines is how far the left panel goes: to the 99.99th percentile.
	plotNines = 4.0
)

// A panel has x from 0 to 1, and y in ms.
type panel struct {
	*strings.Builder
	left, top float64
	// never says that the upper edge stands for an infinite wait.
	never bool
}

func (p panel) x(x float64) float64 { return p.left + x*panelWidth }

// y puts an infinite wait on the upper edge.
func (p panel) y(ms Number) float64 { return plotTop + panelHeight*(1-min(1, float64(ms)/p.top)) }

func (p panel) text(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

func (p panel) frame(title string, step float64) {
	p.text(p.left, plotTop-12, "start", "#222", title)
	for ms := 0.0; ms <= p.top; ms += step {
		fmt.Fprintf(p, `<path d="M%.1f %.1fh%.0f" stroke="#ddd"/>`+"\n", p.left, p.y(Number(ms)), panelWidth)
		label := fmt.Sprint(ms)
		if p.never && ms == p.top {
			label = "never"
		}
		p.text(p.left-6, p.y(Number(ms))+4, "end", "#666", label)
	}
}

func (p panel) tick(x float64, label string) {
	p.text(p.x(x), plotTop+panelHeight+18, "middle", "#666", label)
}

// curve also writes the nth entry of the panel's key.
func (p panel) curve(n int, name, color string, xs []float64, ys []Number) {
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="2" points="`, color)
	for i, x := range xs {
		if !math.IsNaN(float64(ys[i])) {
			fmt.Fprintf(p, "%.1f,%.1f ", p.x(x), p.y(ys[i]))
		}
	}
	p.WriteString("\"/>\n")
	p.text(p.x(1)-float64(n)*46, plotTop-12, "end", color, name)
}

// Plot draws the waits as SVG: by percentile against the floor, and over time.
func (r *Report) Plot() []byte {
	var xs, shares []float64
	for nines := 0.0; nines <= plotNines; nines += 1.0 / 32 {
		xs, shares = append(xs, nines/plotNines), append(shares, max(0.01, 1-math.Pow(10, -nines)))
	}
	waits, floors := r.tally.Wait.at(shares...), r.tally.Floor.at(shares...)
	var times []float64
	var p50, p99, p999 []Number
	for i, w := range r.Windows {
		times = append(times, (float64(i)+0.5)/float64(len(r.Windows)))
		p50, p99, p999 = append(p50, w.WaitMs.P50), append(p99, w.WaitMs.P99), append(p999, w.WaitMs.P999)
	}
	highest := 100.0
	for _, series := range [][]Number{waits, floors, p999} {
		for _, v := range series {
			if v.finite() {
				highest = max(highest, float64(v))
			}
		}
	}
	step := 50.0
	for i := 0; highest > 6*step; i++ {
		step *= []float64{2, 2, 2.5}[i%3]
	}
	svg, top := new(strings.Builder), step*math.Ceil(highest*1.02/step)
	if r.Incomplete > 0 {
		top += step
	}
	svg.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 920 360" font-family="sans-serif" font-size="12">` + "\n")
	svg.WriteString(`<rect width="920" height="360" fill="#fff"/>` + "\n")

	left := panel{svg, 55, top, r.Incomplete > 0}
	left.text(left.left, 22, "start", "#222", fmt.Sprintf("%s: last byte to listing, %d segments, %d incomplete", r.Scenario, r.Segments, r.Incomplete))
	left.frame("ms, by percentile", step)
	for i, label := range []string{"0", "90", "99", "99.9", "99.99"} {
		left.tick(float64(i)/plotNines, label)
	}
	left.curve(0, "floor", "#888", xs, floors)
	left.curve(1, "wait", "#0b63c5", xs, waits)

	right, seconds := panel{svg, 510, top, r.Incomplete > 0}, float64(len(r.tally.Seconds))
	for _, f := range r.faults {
		if from := max(0, f.Began.Seconds()/seconds); strings.HasPrefix(f.Node, scenario.RoleGateway) || strings.HasPrefix(f.Node, scenario.RoleLedger) || strings.HasPrefix(f.Node, scenario.RoleCell) {
			fmt.Fprintf(svg, `<rect x="%.1f" y="%.0f" width="%.1f" height="%.0f" fill="#fbe9d0"><title>%s %s</title></rect>`+"\n",
				right.x(from), plotTop, max(1, panelWidth*(min(1, f.Ended.Seconds()/seconds)-from)), panelHeight, html.EscapeString(f.Do), html.EscapeString(f.Node))
		}
	}
	right.frame("ms, over time (shaded: a node is down)", step)
	for i := range 5 {
		right.tick(float64(i)/4, fmt.Sprintf("%.0f s", seconds*float64(i)/4))
	}
	right.curve(0, "p99.9", "#c5300b", times, p999)
	right.curve(1, "p99", "#0b63c5", times, p99)
	right.curve(2, "p50", "#2b8a3e", times, p50)
	svg.WriteString("</svg>\n")
	return []byte(svg.String())
}
