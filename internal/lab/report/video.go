package report

import (
	"maps"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// Video holds real video against ffmpeg alone. A load is the CPU that some segments take as continuous
// ladders, over that of the workers' cores: at 1, just so many channels fit.
type Video struct {
	Groups      map[string]*VideoGroup `json:"groups"`
	WorkerCores Number                 `json:"worker_cores"`
	// IdleCores and StolenCores are those of the workers' that ran nothing, and that the host of a virtual machine took.
	IdleCores   Number `json:"idle_cores"`
	StolenCores Number `json:"stolen_cores"`
	// BusyCores says what the rest did.
	BusyCores BusyCores `json:"busy_cores"`
	// WholeOverFit is the highest WholeLoad of any window, and WholeOverRealTime the same against ladders that run in real time.
	WholeOverFit      Number `json:"whole_over_fit"`
	WholeOverRealTime Number `json:"whole_over_real_time"`
	// These shares are of what was admitted: the segments that reached a worker, and the channels that had any such.
	AdmittedChannelsWhole Number `json:"admitted_channels_whole"`
	AdmittedSegmentsWhole Number `json:"admitted_segments_whole"`
	// WholeSinceAdmitted is AdmittedChannelsWhole, but does not count the refusals of a channel before it first got in.
	WholeSinceAdmitted Number        `json:"whole_since_admitted"`
	Windows            []VideoWindow `json:"windows"`
	// Listed segments, the warm-up's too, and those of them whose outputs the lab made again.
	Listed int `json:"listed"`
	Remade int `json:"remade"`
}

// A VideoGroup is one of the scenario's groups of channels.
type VideoGroup struct {
	Format   string            `json:"format"`
	Protocol scenario.Protocol `json:"protocol"`
	Channels int               `json:"channels"`
	// Whole channels had no incomplete segment. So many Fit the workers' cores as continuous ladders.
	Whole         int       `json:"whole"`
	Fit           Number    `json:"fit"`
	Segments      int       `json:"segments"`
	Incomplete    int       `json:"incomplete"`
	WaitMs        Quantiles `json:"wait_ms"`
	WaitOverFloor Quantiles `json:"wait_over_floor"`
	// The rest is ffmpeg alone, as in record.Reference.
	FloorMs         Number `json:"floor_ms"`
	LadderMs        Number `json:"ladder_ms"`
	LadderCPUS      Number `json:"ladder_cpu_s"`
	ContinuousCores Number `json:"continuous_cores"`
	RealTimeCores   Number `json:"real_time_cores"`
}

// A VideoWindow counts the channels on air in one stretch of the run, and those that had no incomplete segment in it.
type VideoWindow struct {
	FromS     Number `json:"from_s"`
	Channels  int    `json:"channels"`
	Whole     int    `json:"whole"`
	Load      Number `json:"load"`
	WholeLoad Number `json:"whole_load"`
}

// blankVideo has a group for each of the scenario's, or is nil without real video.
func blankVideo(s *scenario.Scenario) *Video {
	if !s.RealVideo() {
		return nil
	}
	v := &Video{Groups: map[string]*VideoGroup{}, WorkerCores: unknown, IdleCores: unknown, StolenCores: unknown}
	for name, g := range s.Channels {
		v.Groups[name] = &VideoGroup{
			Format: g.Format, Protocol: g.Protocol, Channels: g.Count,
			FloorMs: unknown, LadderMs: unknown, LadderCPUS: unknown, ContinuousCores: unknown, RealTimeCores: unknown,
		}
	}
	return v
}

// videoFloor is ffmpeg's time for the top rendition of one of a channel's segments, or Never if that was not measured.
func (f *facts) videoFloor(c *scenario.Channel) time.Duration {
	if r := f.references[c.Clip.Name()]; r != nil {
		return r.Top
	}
	return record.Never
}

// An airing is one channel's segments in some stretch of time.
type airing struct{ segments, incomplete int }

func (a *airing) add(wait time.Duration) {
	if a.segments++; wait == record.Never {
		a.incomplete++
	}
}

func (f *facts) video() *Video {
	v := blankVideo(f.plan.Scenario)
	if v == nil {
		return nil
	}
	for name, g := range v.Groups {
		if r := f.references[f.plan.Scenario.Channels[name].Name()]; r != nil {
			g.FloorMs, g.LadderMs, g.LadderCPUS = ms(r.Top), ms(r.Ladder), ratio(r.LadderCPU, time.Second)
			g.ContinuousCores, v.WorkerCores = ratio(r.ContinuousCPU, time.Second), Number(r.Cores)
			if r.RealTimeCPU > 0 {
				g.RealTimeCores = ratio(r.RealTimeCPU, time.Second)
			}
		}
	}
	if u := f.unusedCores; u != nil {
		v.IdleCores, v.StolenCores = ratio(u.Idle, f.plan.Duration), ratio(u.Stolen, f.plan.Duration)
	}
	v.AdmittedChannelsWhole, v.AdmittedSegmentsWhole = f.admittedWhole()
	v.WholeSinceAdmitted = f.wholeSinceAdmitted()
	length := scenario.Seconds(f.plan.WindowS)
	waits, channels, windows := map[string]histogram{}, map[uint32]*airing{}, make([]map[uint32]*airing, f.plan.Duration/length)
	for name := range v.Groups {
		waits[name] = histogram{}
	}
	for i := range windows {
		windows[i] = map[uint32]*airing{}
	}
	for _, e := range f.segments {
		wait, listed := f.waitOf(e)
		if len(listed) > 0 {
			v.Listed++
		}
		if e.Due < 0 {
			continue
		}
		waits[f.plan.Channels[e.Channel].Group].add(wait)
		obtain(channels, e.Channel).add(wait)
		if i := int(e.Due / length); i < len(windows) {
			obtain(windows[i], e.Channel).add(wait)
		}
	}
	for channel, a := range channels {
		g := v.Groups[f.plan.Channels[channel].Group]
		if g.Segments, g.Incomplete = g.Segments+a.segments, g.Incomplete+a.incomplete; a.incomplete == 0 {
			g.Whole++
		}
	}
	v.BusyCores = f.busyCores(v.WorkerCores-v.IdleCores-v.StolenCores, func(channel uint32) bool { return channels[channel] != nil && channels[channel].incomplete == 0 })
	for name, g := range v.Groups {
		g.WaitMs, g.Fit = waits[name].quantiles(), v.WorkerCores/g.ContinuousCores
		g.WaitOverFloor = g.WaitMs.over(Quantiles{g.FloorMs, g.FloorMs, g.FloorMs, g.FloorMs})
	}
	for i, airings := range windows {
		w := VideoWindow{FromS: Number(float64(i) * f.plan.WindowS), Channels: len(airings)}
		var wholeInRealTime Number
		for channel, a := range airings {
			// A window whose length is odd holds more of some channels' segments than their share.
			onAir := min(1, ratio(time.Duration(a.segments)*scenario.VideoPeriod, length))
			g := v.Groups[f.plan.Channels[channel].Group]
			load := onAir / g.Fit
			if w.Load += load; a.incomplete == 0 {
				w.Whole, w.WholeLoad = w.Whole+1, w.WholeLoad+load
				wholeInRealTime += onAir * g.RealTimeCores / v.WorkerCores
			}
		}
		v.WholeOverRealTime = max(v.WholeOverRealTime, wholeInRealTime)
		v.Windows, v.WholeOverFit = append(v.Windows, w), max(v.WholeOverFit, w.WholeLoad)
	}
	if v.Remade = f.remade; len(windows) == 0 {
		v.WholeOverFit, v.WholeOverRealTime = unknown, unknown
	}
	return v
}

// admittedWhole returns the share of the admitted channels that had no incomplete segment, and the share of the admitted segments that were complete.
func (f *facts) admittedWhole() (channels, segments Number) {
	var admitted airing
	onAir, spoiled := map[uint32]bool{}, map[uint32]bool{}
	for _, e := range f.segments {
		if e.Due < 0 {
			continue
		}
		wait, _ := f.waitOf(e)
		spoiled[e.Channel] = spoiled[e.Channel] || wait == record.Never
		if e.Placed {
			admitted.add(wait)
			onAir[e.Channel] = true
		}
	}
	whole := 0
	for channel := range onAir {
		if !spoiled[channel] {
			whole++
		}
	}
	return ratio(whole, len(onAir)), ratio(admitted.segments-admitted.incomplete, admitted.segments)
}

// wholeSinceAdmitted counts each channel from its first segment after the warm-up that reached a worker.
func (f *facts) wholeSinceAdmitted() Number {
	admittedAt := map[uint32]record.Time{}
	for _, e := range f.segments {
		if at, known := admittedAt[e.Channel]; e.Placed && e.Due >= 0 && (!known || e.Due < at) {
			admittedAt[e.Channel] = e.Due
		}
	}
	spoiled := map[uint32]bool{}
	for _, e := range f.segments {
		if at, admitted := admittedAt[e.Channel]; admitted && e.Due >= at {
			if wait, _ := f.waitOf(e); wait == record.Never {
				spoiled[e.Channel] = true
			}
		}
	}
	return ratio(len(admittedAt)-len(spoiled), len(admittedAt))
}

func (v *Video) summarize(line func(label, format string, args ...any)) {
	if v == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(v.Groups)) {
		g := v.Groups[name]
		line("video", "%s: wait p50 %v ms, p99 %v; over the floor of %v ms %v, %v; %d of %d channels whole, %v fit",
			name, g.WaitMs.P50, g.WaitMs.P99, g.FloorMs, g.WaitOverFloor.P50, g.WaitOverFloor.P99, g.Whole, g.Channels, g.Fit)
	}
	line("capacity", "%v of what fits %v cores as continuous ladders was whole, and %v of what fits in real time; %v cores were idle, and %v stolen",
		v.WholeOverFit, v.WorkerCores, v.WholeOverRealTime, v.IdleCores, v.StolenCores)
	b := v.BusyCores
	line("cores", "%v made the ladders of whole channels and %v those of others; %v ran them again on workers and %v on referees; %v went to all else",
		b.WholeLadders, b.OtherLadders, b.Reruns, b.Referees, b.Rest)
	line("admitted", "%v of the channels and %v of the segments were whole, and %v of the channels from their admission on; %d of %d listed segments were made again",
		v.AdmittedChannelsWhole, v.AdmittedSegmentsWhole, v.WholeSinceAdmitted, v.Remade, v.Listed)
}
