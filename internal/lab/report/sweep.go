package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/audit"
	"github.com/tombola-live/tombola/internal/lab/record"
)

// keptViolations bounds the evidence in a Point. Its Findings count every case.
const keptViolations = 5

// trustedLateShare is the share of late packets above which a point measures the lab as much as the links.
const trustedLateShare = 0.05

// A Sweep has runs of one scenario at different loads. docs/internals/lab.md defines each field.
type Sweep struct {
	Version  int    `json:"version"`
	Scenario string `json:"scenario"`
	Key      string `json:"key"`
	// Knee is the largest load that was listed whole, below one that was not. It is 0 if none was found.
	Knee int `json:"knee"`
	// Points is in order of load.
	Points []Point `json:"points"`
}

// A Point is one run of a Sweep.
type Point struct {
	Load     int    `json:"load"`
	OverKnee Number `json:"over_knee"`
	// Whole says that the run ended with a report, and with few enough incomplete segments.
	Whole bool `json:"whole"`
	// Error says why there are no figures.
	Error string `json:"error,omitempty"`
	TookS Number `json:"took_s"`

	OfferedPerS     Number `json:"offered_per_s"`
	GoodputPerS     Number `json:"goodput_per_s"`
	GoodputOverKnee Number `json:"goodput_over_knee"`
	Counts
	WaitMs           Quantiles      `json:"wait_ms"`
	PayRatio         Number         `json:"pay_ratio"`
	SourceCopies     Number         `json:"source_copies"`
	GatewayCores     Number         `json:"gateway_cores"`
	GatewayPeakRSSMB Number         `json:"gateway_peak_rss_mb"`
	WorkerCores      Number         `json:"worker_cores"`
	AudienceCores    Number         `json:"audience_cores"`
	LabLateMs        Quantiles      `json:"lab_late_ms"`
	Packets          record.Packets `json:"packets"`
	Windows          []Window       `json:"windows"`

	Crashes []string `json:"crashes"`
	Unsound []string `json:"unsound,omitempty"`
	// Findings has the rules of the audit that were broken.
	Findings   []audit.Tally     `json:"findings"`
	Violations []audit.Violation `json:"violations"`
}

// UnmarshalJSON reads null as unknown.
func (n *Number) UnmarshalJSON(text []byte) error {
	*n = unknown
	return json.Unmarshal(text, (*float64)(n))
}

// Point sums up a run whose load lasted so many seconds. It may have the given share of incomplete segments and be whole.
func (r *Report) Point(seconds, incompleteShare float64) Point {
	return Point{
		Whole:       r.Segments > 0 && float64(r.Incomplete) <= incompleteShare*float64(r.Segments),
		OfferedPerS: ratio(r.Segments, seconds), GoodputPerS: ratio(r.Segments-r.Incomplete, seconds), Counts: r.Counts,
		WaitMs: r.WaitMs, PayRatio: r.PayRatio, SourceCopies: r.SourceCopies, LabLateMs: r.LabLateMs, Packets: r.Packets,
		GatewayCores: r.GatewayCores, GatewayPeakRSSMB: r.GatewayPeakRSSMB, WorkerCores: r.WorkerCores, AudienceCores: r.AudienceCores,
		Windows: r.Windows, Crashes: r.Crashes, Unsound: r.Unsound, Violations: r.Violations[:min(keptViolations, len(r.Violations))],
		Findings: slices.DeleteFunc(slices.Clone(r.Audit), func(t audit.Tally) bool { return t.Broken == 0 }),
	}
}

// FailedPoint stands for a run that left no report.
func FailedPoint(cause error) Point {
	none := histogram{}.quantiles()
	return Point{
		Error: cause.Error(), OfferedPerS: unknown, GoodputPerS: unknown, WaitMs: none, PayRatio: unknown, SourceCopies: unknown,
		GatewayCores: unknown, GatewayPeakRSSMB: unknown, WorkerCores: unknown, AudienceCores: unknown, LabLateMs: none,
	}
}

// Trouble names the promises that a point broke, with their counts, and whatever else went wrong besides slowness.
func (p Point) Trouble() string {
	var parts []string
	for _, t := range (&audit.Result{Rules: p.Findings}).Promises() {
		parts = append(parts, fmt.Sprintf("%s ×%d", t.Promise, t.Broken))
	}
	if len(p.Crashes) > 0 {
		parts = append(parts, fmt.Sprint(len(p.Crashes), " crashed"))
	}
	if late := ratio(p.Packets.Late, p.Packets.Shaped); late > trustedLateShare {
		parts = append(parts, fmt.Sprintf("lab late with %.0f%% of packets", float64(100*late)))
	}
	if len(p.Unsound) > 0 {
		parts = append(parts, "unsound")
	}
	if p.Error != "" {
		parts = append(parts, "no report")
	}
	return strings.Join(parts, ", ")
}

// Update sorts the points, and relates each to the knee.
func (s *Sweep) Update() {
	slices.SortFunc(s.Points, func(a, b Point) int { return cmp.Compare(a.Load, b.Load) })
	best := unknown
	if i := slices.IndexFunc(s.Points, func(p Point) bool { return p.Load == s.Knee }); i >= 0 {
		best = s.Points[i].GoodputPerS
	}
	for i := range s.Points {
		p := &s.Points[i]
		p.OverKnee, p.GoodputOverKnee = ratio(p.Load, s.Knee), p.GoodputPerS/best
	}
}

var sweepColumns = []string{"load", "× knee", "offered/s", "whole/s", "of knee's", "pay_ratio", "copies", "audit"}

func (p Point) cells() []string {
	cell := func(format string, n Number) string {
		if !n.finite() {
			return "-"
		}
		return fmt.Sprintf(format, float64(n))
	}
	return []string{
		fmt.Sprint(p.Load), cell("%.2f", p.OverKnee), cell("%.1f", p.OfferedPerS), cell("%.1f", p.GoodputPerS),
		cell("%.0f%%", 100*p.GoodputOverKnee), cell("%.2f", p.PayRatio), cell("%.2f", p.SourceCopies), cmp.Or(p.Trouble(), "clean"),
	}
}

func (s *Sweep) rows() [][]string {
	rows := [][]string{sweepColumns}
	for _, p := range s.Points {
		rows = append(rows, p.cells())
	}
	return rows
}

func (s *Sweep) title() string {
	if s.Knee == 0 {
		return fmt.Sprintf("%s: no knee was found in %s", s.Scenario, s.Key)
	}
	return fmt.Sprintf("%s: the knee is at %s = %d", s.Scenario, s.Key, s.Knee)
}

// Summarize writes a table of the points.
func (s *Sweep) Summarize(w io.Writer) {
	fmt.Fprintln(w, s.title())
	for _, row := range s.rows() {
		for _, cell := range row[:len(row)-1] {
			fmt.Fprintf(w, "%10s", cell)
		}
		fmt.Fprintln(w, " ", row[len(row)-1])
	}
}

// roundStep returns 1, 2 or 5 times a power of ten, of which five reach the highest value.
func roundStep(highest float64) float64 {
	step := 1.0
	for i := 0; highest > 5*step; i++ {
		step *= []float64{2, 2.5, 2}[i%3]
	}
	return step
}

// Plot draws goodput against load as SVG, beside the table of the points.
func (s *Sweep) Plot() []byte {
	widest, highest := 1.0, 1.0
	for _, p := range s.Points {
		if widest = max(widest, float64(p.Load)); p.OfferedPerS.finite() {
			highest = max(highest, float64(p.OfferedPerS))
		}
	}
	across, step := roundStep(widest), roundStep(highest)
	widest = across * math.Ceil(widest/across)
	const rowHeight = 19
	svg, height := new(strings.Builder), max(380, int(plotTop)+rowHeight*(len(s.Points)+1))
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1140 %d" font-family="sans-serif" font-size="12">`+"\n", height)
	svg.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	chart := panel{Builder: svg, left: 55, top: step * math.Ceil(highest/step)}
	chart.text(chart.left, 22, "start", "#222", s.title())
	chart.frame("segments a second", step)
	for load := 0.0; load <= widest; load += across {
		chart.tick(load/widest, fmt.Sprint(load))
	}
	chart.text(chart.x(0.5), plotTop+panelHeight+38, "middle", "#666", s.Key)
	var xs []float64
	var offered, goodput []Number
	for _, p := range s.Points {
		xs, offered, goodput = append(xs, float64(p.Load)/widest), append(offered, p.OfferedPerS), append(goodput, p.GoodputPerS)
	}
	chart.curve(0, "offered", "#888", xs, offered)
	chart.curve(1, "whole", "#0b63c5", xs, goodput)
	colors := []string{"#666"}
	for i, p := range s.Points {
		color := map[bool]string{true: "#0b63c5", false: "#c5300b"}[p.Trouble() == ""]
		if colors = append(colors, color); p.GoodputPerS.finite() {
			fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="3.5" fill="%s"/>`+"\n", chart.x(xs[i]), chart.y(p.GoodputPerS), color)
		}
	}
	for i, row := range s.rows() {
		y, last := plotTop+float64(i*rowHeight), len(row)-1
		for j, cell := range row[:last] {
			chart.text(500+68*float64(j), y, "end", colors[i], cell)
		}
		chart.text(450+68*float64(last), y, "start", colors[i], row[last])
	}
	svg.WriteString("</svg>\n")
	return []byte(svg.String())
}
