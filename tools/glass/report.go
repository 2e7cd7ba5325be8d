package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// A picture that stays for longer than stallAfter is a stall.
const stallAfter = 200 * time.Millisecond

// A frame is one that a browser has shown. Only some have their Stamp read.
type frame struct {
	ShownMs int64
	Height  int
	Stamp   *stamp
}

type result struct {
	Server string `json:"server"`
	Player string `json:"player"`
	figures
}

type figures struct {
	Samples   int     `json:"samples"`
	MedianMs  int64   `json:"median_ms"`
	P95Ms     int64   `json:"p95_ms"`
	Stalls    int     `json:"stalls"`
	StalledMs int64   `json:"stalled_ms"`
	FrameRate float64 `json:"frame_rate"`
	// Height is that of the last picture.
	Height int `json:"height"`
}

// measure sums up the frames that were shown between two times.
func measure(frames []frame, from, to time.Time) (f figures) {
	var delays []time.Duration
	last := from
	for _, shown := range frames {
		at := time.UnixMilli(shown.ShownMs)
		if at.Before(from) || at.After(to) {
			continue
		}
		f.addInterval(at.Sub(last))
		f.FrameRate += 1 / to.Sub(from).Seconds()
		last, f.Height = at, shown.Height
		if shown.Stamp == nil {
			continue
		}
		if delay, valid := shown.Stamp.age(at); valid {
			delays = append(delays, delay)
		}
	}
	f.addInterval(to.Sub(last))
	if f.Samples = len(delays); f.Samples > 0 {
		slices.Sort(delays)
		f.MedianMs, f.P95Ms = delays[f.Samples/2].Milliseconds(), delays[f.Samples*95/100].Milliseconds()
	}
	return f
}

func (f *figures) addInterval(still time.Duration) {
	if still > stallAfter {
		f.Stalls++
		f.StalledMs += still.Milliseconds()
	}
}

// report prints the results, and fails if a player showed nothing.
func report(w io.Writer, results []result, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(w).Encode(results)
	} else {
		err = printTable(w, results)
	}
	for _, r := range results {
		if r.Samples == 0 {
			err = errors.Join(err, fmt.Errorf("%s, %s: no picture was shown", r.Server, r.Player))
		}
	}
	return err
}

func printTable(w io.Writer, results []result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SERVER\tPLAYER\tMEDIAN\tP95\tSTALLS\tSTALLED\tPICTURE")
	for _, r := range results {
		fmt.Fprintf(table, "%s\t%s\t%d ms\t%d ms\t%d\t%d ms\t%dp%.0f\n", r.Server, r.Player, r.MedianMs, r.P95Ms, r.Stalls, r.StalledMs, r.Height, r.FrameRate)
	}
	return table.Flush()
}
