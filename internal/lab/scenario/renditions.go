package scenario

import (
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Settings are those of every channel.
type Settings struct {
	CheckPercent    uint32 `yaml:"check_percent"`
	SourceRendition bool   `yaml:"source_rendition"`
	AudioRendition  bool   `yaml:"audio_rendition"`
	OnDemand        bool   `yaml:"on_demand"`
	// LowLatencyShare is the share of channels that have that setting. They are spread evenly.
	LowLatencyShare float64 `yaml:"low_latency_share"`
}

// Record returns those of one channel as the ledger takes them.
func (s Settings) Record(channel int) *tombolav1.ChannelSettings {
	lowLatency := int(float64(channel+1)*s.LowLatencyShare) > int(float64(channel)*s.LowLatencyShare)
	settings := &tombolav1.ChannelSettings{CheckPercent: &s.CheckPercent, SourceRendition: &s.SourceRendition, AudioRendition: &s.AudioRendition, LowLatency: &lowLatency}
	if s.OnDemand { // A network of the last release refuses the field.
		settings.OnDemand = &s.OnDemand
	}
	return settings
}

// Renditions returns the default ladder, and then the renditions that need no worker.
func (s Settings) Renditions() []proof.Profile {
	all := proof.DefaultLadder()
	if s.SourceRendition {
		all = append(all, proof.Profile{Name: proof.SourceRendition})
	}
	if s.AudioRendition {
		all = append(all, proof.Profile{Name: proof.AudioRendition})
	}
	return all
}

// planAddedProbes follows each rendition that needs no worker, of each channel. The observer times only the ladder.
func (p *Plan) planAddedProbes() {
	for rendition := len(proof.DefaultLadder()); rendition < len(p.Settings.Renditions()); rendition++ {
		for channel := range p.Channels {
			p.Viewers = append(p.Viewers, Viewer{channel, rendition})
		}
	}
}

// MadeAs gives, for each rung, the one whose job should make it of this clip. It is nil if each has its own.
// A rung needs no job if a lower one is tall enough for the clip, and keeps as many of its frames.
func (c Clip) MadeAs() (jobs []int) {
	if c.Format == "" {
		return nil
	}
	ladder, shared := proof.DefaultLadder(), false
	_, height, fps := c.Picture()
	for i, rung := range ladder {
		jobs = append(jobs, i)
		for k, lower := range ladder {
			if k > i && int(lower.Height) >= height && lower.FrameRate(uint32(fps)*1000) == rung.FrameRate(uint32(fps)*1000) {
				jobs[i], shared = k, true
			}
		}
	}
	if !shared {
		return nil
	}
	return jobs
}

// Jobs counts those of one segment.
func (c Clip) Jobs() int {
	if jobs := c.MadeAs(); jobs != nil {
		return len(slices.Compact(jobs))
	}
	return len(proof.DefaultLadder())
}
