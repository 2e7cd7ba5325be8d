package scenario

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// Mishaps are what the broadcasters of a group do wrong.
type Mishaps struct {
	StallAtS     Dist    `yaml:"stall_at_s"`
	StallForS    Dist    `yaml:"stall_for_s"`
	StallEveryS  Dist    `yaml:"stall_every_s"`
	Vanish       bool    `yaml:"vanish"`
	ResendShare  float64 `yaml:"resend_share"`
	ResendAfterS Dist    `yaml:"resend_after_s"`
	PoisonShare  float64 `yaml:"poison_share"`
	StopShare    float64 `yaml:"stop_share"`
	MissignShare float64 `yaml:"missign_share"`
}

// A Sending is how a channel of filler pushes its segments.
type Sending string

// Frame by frame, or each segment once it is whole.
const (
	SendFrames Sending = "frames"
	SendWhole  Sending = "whole"
)

// A Span is a stretch of a run.
type Span struct{ From, To time.Duration }

// Stalls returns, in order, when a channel's uplink carries no segment.
func (p *Plan) Stalls(c *Channel) (stalls []Span) {
	m, r := p.Scenario.Channels[c.Group].Mishaps, p.Rand("stalls", c.Index)
	for at := m.StallAtS.drawTime(r, p.Duration); at < p.Duration; {
		to := at + m.StallForS.drawTime(r, 0)
		stalls = append(stalls, Span{at, to})
		at = max(to, at+m.StallEveryS.drawTime(r, p.Duration+p.Warmup))
	}
	return stalls
}

// Poison holds each channel's poison_share. Broadcasters and workers tell from it, alike, which sources no engine can read.
type Poison []float64

// Poison returns that of the scenario's channels.
func (s *Scenario) Poison() (p Poison) {
	for _, name := range names(s.Channels) {
		for range s.Channels[name].Count {
			p = append(p, s.Channels[name].PoisonShare)
		}
	}
	return p
}

// Fails reports whether a source fails on every worker.
func (p Poison) Fails(source *proof.Source) bool {
	i, ok := ChannelIndex(source.Channel)
	return ok && i < len(p) && float64(binary.BigEndian.Uint32(source.Hash[:])) < p[i]*(1<<32)
}

func (s *Scenario) checkMishaps(need func(bool, string, ...any)) {
	for name, g := range s.Channels {
		need(g.StallForS.low >= 0 && g.ResendAfterS.low >= 0, "channels.%s: stall_for_s and resend_after_s must not be below 0", name)
		need(!g.StallEveryS.set || g.StallAtS.set && g.StallEveryS.low > 0, "channels.%s.stall_every_s must be above 0, and needs stall_at_s", name)
		shares := []float64{g.ResendShare, g.PoisonShare, g.StopShare, g.MissignShare}
		need(slices.Min(shares) >= 0 && slices.Max(shares) <= 1, "channels.%s: resend_share, poison_share, stop_share and missign_share must be from 0 to 1", name)
		need(g.Format == "" || !g.StallAtS.set && !g.Vanish && slices.Max(shares) == 0,
			"channels.%s: only channels without video can stall, vanish, resend, stop, missign or send poison", name)
		need(g.Send == SendFrames || g.Format == "" && g.Send == SendWhole,
			"channels.%s.send: %q must be frames or, without video, whole", name, g.Send)
		need(g.StopShare == 0 || g.Send == SendFrames, "channels.%s.stop_share needs send: frames", name)
	}
}
