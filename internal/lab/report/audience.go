package report

import (
	"maps"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// Audience is what broadcasters did wrong, when segments could first be had, and what viewers saw of them.
type Audience struct {
	// ListedMs is the wait until each rendition was listed at some healthy gateway.
	ListedMs   Quantiles  `json:"listed_ms"`
	Players    Players    `json:"players"`
	Mishaps    Mishaps    `json:"mishaps"`
	Crowd      Crowd      `json:"crowd"`
	LowLatency LowLatency `json:"low_latency"`
}

// Crowd counts the segments that the crowd wanted, and those that it loaded.
type Crowd struct {
	Wanted           int    `json:"wanted"`
	Loaded           int    `json:"loaded"`
	WantedOverLoaded Number `json:"wanted_over_loaded"`
}

// Players sums up what viewers saw. Without any viewer in it, a target on its stalls is missed.
type Players struct {
	Viewers        int       `json:"viewers"`
	Stalls         Number    `json:"stalls"`
	StallMs        Number    `json:"stall_ms"`
	StalledViewers int       `json:"stalled_viewers"`
	WorstViewerMs  Number    `json:"worst_viewer_ms"`
	MaxSilenceMs   Number    `json:"max_silence_ms"`
	Skipped        int       `json:"skipped"`
	NoPicture      int       `json:"no_picture"`
	StartupMs      Quantiles `json:"startup_ms"`
}

// Mishaps counts segments. A resend is Contradicted if one answer said that it was listed and the other that it was a gap.
type Mishaps struct {
	Held         int `json:"held"`
	Vanished     int `json:"vanished"`
	Poisoned     int `json:"poisoned"`
	Stopped      int `json:"stopped"`
	Missigned    int `json:"missigned"`
	Resent       int `json:"resent"`
	Contradicted int `json:"contradicted"`
}

// An audienceTally adds up over hosts, since each viewer is on one.
type audienceTally struct {
	Listed, Startup histogram
	// Stalled has every viewer's time without a moving picture.
	Stalled                    map[uint32]time.Duration
	Silence                    time.Duration
	Stalls, Skipped, NoPicture int
	CrowdWanted, CrowdLoaded   int
	Mishaps
	LowLatency lowLatencyTally
}

func newAudienceTally() *audienceTally {
	return &audienceTally{Listed: histogram{}, Startup: histogram{}, Stalled: map[uint32]time.Duration{}, LowLatency: lowLatencyTally{Delay: histogram{}}}
}

type segmentID struct {
	channel uint32
	index   uint64
}

// held returns the segments that were sent late on purpose.
func (f *facts) held() map[segmentID]bool {
	held := map[segmentID]bool{}
	for _, e := range f.mishaps {
		if e.Kind == record.Held {
			held[segmentID{e.Channel, e.Index}] = true
		}
	}
	return held
}

// untilListed is like waitOf, but takes the earlier of the observer's and the witness's sight of each rendition.
func (f *facts) untilListed(e *record.Segment) (wait time.Duration) {
	s := f.slots[place{e.Channel, e.Source.Position}]
	if refused(e) || s.segment != e || e.Outcome == record.Short {
		return record.Never
	}
	for i := range renditions {
		if !f.wants(e, i) {
			continue
		}
		first := record.Never
		for _, seen := range []sighting{s.seen[i], s.witnessed[i]} {
			if seen.listed() {
				first = min(first, seen.at-e.Due)
			}
		}
		wait = max(wait, first)
	}
	return wait
}

func (f *facts) audience(scope scenario.Scope) *audienceTally {
	t := newAudienceTally()
	for _, e := range f.segments {
		if scope.Covers(f.plan.Channels[e.Channel].Group, e.Due) {
			t.Listed.add(f.untilListed(e))
			if v := f.plan.Scenario.Viewers; e.Channel == 0 && e.Due >= scenario.Seconds(v.CrowdFromS) {
				t.CrowdWanted += v.Crowd
			}
		}
	}
	for _, e := range f.mishaps {
		if scope.Covers(f.plan.Channels[e.Channel].Group, e.Due) {
			t.noteMishap(e)
		}
	}
	begin := scenario.Seconds(scope.FromS)
	end := begin + scenario.Seconds(scope.LengthS(f.plan.DurationS))
	for _, e := range f.playbacks {
		if scope.Channels != "" && scope.Channels != f.plan.Channels[e.Channel].Group {
			continue
		}
		// Most viewers come during the warm-up, so their start counts whenever it was.
		if e.Kind == record.Startup {
			t.Startup.add(e.To - e.From)
		} else if e.To >= begin && e.From < end {
			t.notePlayback(e, min(e.To, end)-max(e.From, begin))
		}
	}
	return t
}

func (t *audienceTally) noteMishap(e *record.Mishap) {
	switch e.Kind {
	case record.Held:
		t.Held++
	case record.Vanished:
		t.Vanished++
	case record.Poisoned:
		t.Poisoned++
	case record.Stopped:
		t.Stopped++
	case record.Missigned:
		t.Missigned++
	case record.Resent:
		if t.Resent++; e.Again != e.First && (e.Again == record.Listed || e.Again == record.Gap) {
			t.Contradicted++
		}
	}
}

func (t *audienceTally) notePlayback(e *record.Playback, within time.Duration) {
	t.LowLatency.note(e, within)
	var stalled time.Duration
	switch e.Kind {
	case record.CrowdLoad:
		t.CrowdLoaded++
		return
	case record.Stall, record.LowLatencyStall:
		t.Stalls++
		stalled = within
	case record.Silence:
		t.Silence = max(t.Silence, e.To-e.From)
	case record.Skip:
		t.Skipped++
	case record.NoPicture:
		t.NoPicture++
	default:
	}
	t.Stalled[e.Viewer] += stalled
}

func (t *audienceTally) merge(o *audienceTally) {
	if o == nil {
		return // It was saved before there were players.
	}
	t.Listed.merge(o.Listed)
	t.Startup.merge(o.Startup)
	t.LowLatency.merge(&o.LowLatency)
	maps.Copy(t.Stalled, o.Stalled)
	t.Silence, t.Stalls, t.Skipped, t.NoPicture = max(t.Silence, o.Silence), t.Stalls+o.Stalls, t.Skipped+o.Skipped, t.NoPicture+o.NoPicture
	t.CrowdWanted, t.CrowdLoaded = t.CrowdWanted+o.CrowdWanted, t.CrowdLoaded+o.CrowdLoaded
	t.Mishaps = Mishaps{
		t.Held + o.Held, t.Vanished + o.Vanished, t.Poisoned + o.Poisoned, t.Stopped + o.Stopped, t.Missigned + o.Missigned,
		t.Resent + o.Resent, t.Contradicted + o.Contradicted,
	}
}

func (t *audienceTally) figures() Audience {
	p := Players{
		Viewers: len(t.Stalled), Skipped: t.Skipped, NoPicture: t.NoPicture, StartupMs: t.Startup.quantiles(),
		Stalls: unknown, StallMs: unknown, WorstViewerMs: unknown, MaxSilenceMs: unknown,
	}
	if p.Viewers > 0 {
		var total time.Duration
		for _, stalled := range t.Stalled {
			if total += stalled; stalled > 0 {
				p.StalledViewers++
			}
		}
		p.Stalls, p.StallMs, p.MaxSilenceMs = Number(t.Stalls), ms(total), ms(t.Silence)
		p.WorstViewerMs = ms(slices.Max(slices.Collect(maps.Values(t.Stalled))))
	}
	crowd := Crowd{t.CrowdWanted, t.CrowdLoaded, unknown}
	if crowd.Loaded > 0 {
		crowd.WantedOverLoaded = Number(crowd.Wanted*100/crowd.Loaded) / 100
	}
	return Audience{t.Listed.quantiles(), p, t.Mishaps, crowd, t.LowLatency.figures()}
}

func (a *Audience) summarizeAudience(line func(label, format string, args ...any)) {
	line("listed ms", "%v", a.ListedMs)
	if p := a.Players; p.Viewers > 0 {
		line("players", "%d of %d stalled: %v stalls, %v ms in all, %v ms for the worst; longest silence %v ms; %d segments skipped, %d visits with no picture",
			p.StalledViewers, p.Viewers, p.Stalls, p.StallMs, p.WorstViewerMs, p.MaxSilenceMs, p.Skipped, p.NoPicture)
	}
	if l := a.LowLatency; l.ViewerHours > 0 {
		line("parts", "%v stalls a viewer-hour, in %v hours; delay ms %v", l.StallsPerHour, l.ViewerHours, l.DelayMs)
	}
	if c := a.Crowd; c.Wanted > 0 {
		line("crowd", "wanted %d segments, and loaded %d", c.Wanted, c.Loaded)
	}
	if m := a.Mishaps; m != (Mishaps{}) {
		line("mishaps", "%d segments held, %d cut short, %d poisoned, %d stopped, %d missigned, %d resent (%d answered otherwise)",
			m.Held, m.Vanished, m.Poisoned, m.Stopped, m.Missigned, m.Resent, m.Contradicted)
	}
}
