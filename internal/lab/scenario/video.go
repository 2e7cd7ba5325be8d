package scenario

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"
)

// VideoPeriod is the length of a segment of real video, and the time between its keyframes.
const VideoPeriod = 2 * time.Second

// Video holds the settings of a scenario whose channels carry real video.
type Video struct {
	ClipSegments int     `yaml:"clip_segments"`
	RemakeShare  float64 `yaml:"remake_share"`
	Reference    bool    `yaml:"reference"`
	Load         float64 `yaml:"load"`
	Transcode    bool    `yaml:"transcode"`
}

// An Encoder is what a channel of real video sends, and how. One without a Format sends filler.
type Encoder struct {
	Clip     `yaml:",inline"`
	Protocol Protocol `yaml:"protocol"`
}

// A Clip is a few seconds of video, which channels play in a loop.
type Clip struct {
	// Format is the height and the frame rate, as in 720p30.
	Format  string `yaml:"video"`
	Kbps    int    `yaml:"kbps"`
	Footage string `yaml:"footage"`
}

// A Protocol is how a stream reaches the network.
type Protocol string

// The protocols.
const (
	RTMP      Protocol = "rtmp"
	SRT       Protocol = "srt"
	Publisher Protocol = "publisher"
	Upload    Protocol = "upload"
)

var protocols = []Protocol{RTMP, SRT, Publisher, Upload}

// Picture returns the clip's size, at 16:9, and its frames a second. All are 0 if the format is not valid.
func (c Clip) Picture() (width, height, fps int) {
	_, err := fmt.Sscanf(c.Format, "%dp%d", &height, &fps)
	if err != nil || c.Format != fmt.Sprint(height, "p", fps) || height < 72 || height > 2160 || height%2 != 0 || fps < 5 || fps > 120 {
		return 0, 0, 0
	}
	return (height*16/9 + 1) &^ 1, height, fps
}

// Name differs between clips, and is fit for a file.
func (c Clip) Name() string {
	name := fmt.Sprintf("%s-%dk", c.Format, c.Kbps)
	if c.Footage != "" {
		name += fmt.Sprintf("-%08x", crc32.ChecksumIEEE([]byte(c.Footage)))
	}
	return name
}

// Clips lists the different clips that channels play.
func (s *Scenario) Clips() (clips []Clip) {
	for _, name := range names(s.Channels) {
		if clip := s.Channels[name].Clip; clip.Format != "" && !slices.Contains(clips, clip) {
			clips = append(clips, clip)
		}
	}
	return clips
}

// RealVideo reports whether channels carry real video.
func (s *Scenario) RealVideo() bool { return len(s.Clips()) > 0 }

// RunsFFmpeg reports whether the network's engine is ffmpeg. If not, workers spend simulated cores.
func (s *Scenario) RunsFFmpeg() bool { return s.RealVideo() && s.Video.Transcode }

func (s *Scenario) checkVideo(need func(ok bool, format string, args ...any)) {
	if !s.RealVideo() {
		return
	}
	need(s.Video.ClipSegments >= 1 && s.Video.ClipSegments <= 60, "video.clip_segments must be from 1 to 60")
	need(s.Video.RemakeShare >= 0 && s.Video.RemakeShare <= 1, "video.remake_share must be from 0 to 1")
	need(s.Video.Transcode || s.Video.RemakeShare == 0 && !s.Video.Reference, "without video.transcode no output can be decoded; set remake_share: 0 and reference: false")
	need(s.Video.Load >= 0, "video.load cannot be negative; 0 leaves the counts of channels as they are")
	period := float64(VideoPeriod.Milliseconds())
	for name, g := range s.Channels {
		if g.Format == "" {
			need(false, "channels.%s has no video, but other groups do; ffmpeg cannot take filler, so give every group a video or none", name)
			continue
		}
		_, height, _ := g.Picture()
		need(height > 0, "channels.%s.video: %q is not a format; write an even height from 72 to 2160, p, and 5 to 120 frames a second, as in 720p30", name, g.Format)
		need(g.Kbps >= 50 && g.Kbps <= 30000, "channels.%s.kbps must be from 50 to 30000", name)
		need(slices.Contains(protocols, g.Protocol), "channels.%s.protocol: %q is not one of %v", name, g.Protocol, protocols)
		need(g.SegmentMs == Dist{set: true, low: period, high: period}, "channels.%s.segment_ms must be %v with video, since that is where gateways cut", name, period)
	}
}
