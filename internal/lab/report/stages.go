package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// Stages say where the wait went, for the whole segments near each of its quantiles.
type Stages struct {
	P50  StageMeans `json:"p50"`
	P99  StageMeans `json:"p99"`
	P999 StageMeans `json:"p999"`
	// Each has every stage's own quantiles, over all whole segments.
	Each map[string]Quantiles `json:"each"`
	// Causes has the share of each reason among the slowest 1%.
	Causes map[string]Number `json:"causes"`
	// Gateways has the mean of each stage that gateways time themselves, over all segments.
	Gateways map[string]Number `json:"gateways"`
}

// StageMeans follow the last result that each of some segments needed. The times are means in ms, and add up to Wait.
type StageMeans struct {
	Segments int    `json:"segments"`
	Wait     Number `json:"wait"`
	// Rescue lasts until that result's task began, if that was after the last byte, and ToWorker until its worker had the whole source.
	Rescue   Number `json:"rescue"`
	ToWorker Number `json:"to_worker"`
	Compute  Number `json:"compute"`
	// Listing lasts until the gateway had answered the broadcaster, and Reading until the observer had seen every rendition.
	Listing Number `json:"listing"`
	Reading Number `json:"reading"`
	// Runs has the share of each kind of run that gave that result, and Groups of each group of workers.
	Runs   map[string]Number `json:"runs"`
	Groups map[string]Number `json:"groups"`
}

// stageNames are in the order of StageMeans.
var stageNames = [...]string{"rescue", "to_worker", "compute", "listing", "reading"}

// A path is one segment's way to its listing.
type path struct {
	slot       *slot
	wait       time.Duration
	stages     [len(stageNames)]time.Duration
	run, group string
}

func (f *facts) stages() Stages {
	var paths []path
	for s := range f.measured {
		if p, ok := f.pathOf(s); ok {
			paths = append(paths, p)
		}
	}
	slices.SortFunc(paths, func(a, b path) int { return cmp.Compare(a.wait, b.wait) })
	// The segments near a quantile are a share of those beyond it, so that the tail's are still many.
	near := func(quantile, width float64) StageMeans {
		n := float64(len(paths))
		return meansOf(paths[int((quantile-width)*n):min(len(paths), int((quantile+width)*n)+1)])
	}
	own := map[string]Number{}
	for name, s := range f.own {
		own[name] = ratio(s.Took, time.Millisecond) / Number(s.Segments)
	}
	each := map[string]Quantiles{}
	for i, name := range stageNames {
		times := histogram{}
		for _, p := range paths {
			times.add(p.stages[i])
		}
		each[name] = times.quantiles()
	}
	return Stages{near(0.5, 0.05), near(0.99, 0.005), near(0.999, 0.0005), each, f.causes(paths), own}
}

func (f *facts) pathOf(s *slot) (p path, ok bool) {
	e := s.segment
	if p.wait, _ = f.waitOf(e); p.wait == record.Never {
		return p, false
	}
	seen, last := e.Due+p.wait, -1
	for i, t := range s.tasks {
		needed := t.output == s.seen[t.rendition].hash && t.replied <= seen && t.cancelled == record.Never
		if needed && (last < 0 || t.replied > s.tasks[last].replied) {
			last = i
		}
	}
	if last < 0 {
		return p, false
	}
	t, from := s.tasks[last], e.Due
	// Clocks of several hosts may put these out of order.
	for i, until := range []record.Time{t.at, min(t.ended, t.replied), t.replied, e.Answered, seen} {
		until = min(max(until, from), seen)
		p.stages[i], from = until-from, until
	}
	p.slot, p.run, p.group = s, s.kindOf(last), cmp.Or(f.run.Workers[t.worker].Group, "referees")
	return p, true
}

// kindOf says why a task was run. Any copy counts as a check if an earlier one gave a result that was not cancelled.
func (s *slot) kindOf(i int) string {
	t, kind := s.tasks[i], "first"
	if t.book == nil {
		return "referee"
	}
	for _, earlier := range s.tasks[:i] {
		switch {
		case earlier.rendition != t.rendition:
		case earlier.replied != record.Never && !earlier.declined() && earlier.cancelled == record.Never:
			return "check"
		default:
			kind = "rerun"
		}
	}
	return kind
}

func meansOf(paths []path) StageMeans {
	m, n := StageMeans{Segments: len(paths), Runs: map[string]Number{}, Groups: map[string]Number{}}, Number(len(paths))
	means := []*Number{&m.Rescue, &m.ToWorker, &m.Compute, &m.Listing, &m.Reading}
	for _, p := range paths {
		for i, took := range p.stages {
			*means[i] += ratio(took, time.Millisecond) / n
		}
		m.Wait += ratio(p.wait, time.Millisecond) / n
		m.Runs[p.run] += 1 / n
		m.Groups[p.group] += 1 / n
	}
	return m
}

func (s Stages) summarize(line func(label, format string, args ...any)) {
	for i, m := range []StageMeans{s.P50, s.P99, s.P999} {
		line("near "+[]string{"p50", "p99", "p999"}[i],
			"%.1f ms: rescue %.1f, to worker %.1f, compute %.1f, listing %.1f, reading %.1f; %.0f%% reruns, %.0f%% checks, %.0f%% referees",
			m.Wait, m.Rescue, m.ToWorker, m.Compute, m.Listing, m.Reading, 100*m.Runs["rerun"], 100*m.Runs["check"], 100*m.Runs["referee"])
	}
	var each []string
	for _, name := range stageNames {
		each = append(each, fmt.Sprintf("%s %v/%v", name, s.Each[name].P50, s.Each[name].P99))
	}
	line("stages", "p50/p99 of each: %s", strings.Join(each, ", "))
	line("slowest", "1%% by cause: %s", byShare(s.Causes))
	if g := s.Gateways; len(g) > 0 {
		line("listing", "means of %.1f ms to lodge, %.1f to copy and %.1f to commit, by the gateways' own clocks", g["lodge"], g["copy"], g["commit"])
	}
}
