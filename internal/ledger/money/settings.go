package money

import (
	"cmp"
	"encoding/json"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/origins"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// LeastCheckPercent is the share of jobs that every channel has checked. The size of a bond rests on it.
const LeastCheckPercent = 5

const maxMetaBytes = 1024

func checkSettings(s *pb.ChannelSettings) error {
	if p := s.GetCheckPercent(); p != 0 && (p < LeastCheckPercent || p > 100) {
		return Refuse(Invalid, "the check rate is %d%%; it must be from %d to 100", p, LeastCheckPercent)
	}
	if window, most := s.GetReconnectWindowS(), uint32(playview.MaxReconnectWindow.Seconds()); window > most {
		return Refuse(Invalid, "the reconnect window is %d s; it must be from 0 to %d", window, most)
	}
	return cmp.Or(checkMeta(s.GetMeta()), checkAllowedOrigins(origins.List(s.GetAllowedOrigins())))
}

// checkAllForLowLatency has every job checked once a call turns low latency on, unless that call names a rate.
// A part is shown before its segment is done, so with a sample it could fail a check afterwards.
// before is nil for a new channel. See journal/decisions/checks/low-latency-checks-every-job.md.
func (s *catalog) checkAllForLowLatency(before, asked, after *pb.ChannelSettings) {
	if !s.since(version.V9) || !after.GetLowLatency() || asked.GetCheckPercent() != 0 {
		return
	}
	if asksForDefault := asked != nil && asked.CheckPercent != nil; asksForDefault || !before.GetLowLatency() {
		after.CheckPercent = new(uint32(100))
	}
}

func checkMeta(meta string) error {
	if len(meta) > maxMetaBytes {
		return Refuse(Invalid, "meta is %d bytes as JSON; the most is %d", len(meta), maxMetaBytes)
	}
	if meta != "" && json.Unmarshal([]byte(meta), new(map[string]string)) != nil {
		return Refuse(Invalid, "meta must be a JSON object of strings")
	}
	return nil
}

// permitSettings refuses those that the network's version does not have yet.
func (s *catalog) permitSettings(asked *pb.ChannelSettings) error {
	if asked != nil && asked.LowLatency != nil && s.format < version6 {
		return Refuse(Unmet, "low latency needs version %d; finalize the network's upgrade first", version6)
	}
	if asked != nil && asked.Meta != nil && s.format < version6 {
		return Refuse(Unmet, "meta needs version %d; finalize the network's upgrade first", version6)
	}
	return s.permitRecording(asked)
}

// Renditions returns all that a channel's next broadcast lists, highest first: its ladder, and those that its settings add.
func Renditions(c *pb.Channel) []proof.Profile {
	all := Ladder(c.Ladder)
	if c.Settings.GetSourceRendition() {
		all = slices.Insert(all, 0, proof.Profile{Name: proof.SourceRendition})
	}
	if c.Settings.GetAudioRendition() {
		all = append(all, proof.Profile{Name: proof.AudioRendition})
	}
	return all
}

func checkAddedRenditions(c *pb.Channel) error {
	all := Renditions(c)
	if len(all) > proof.MaxRenditions {
		return Refuse(Invalid, "with the source and audio renditions the channel has %d; the most is %d, so shorten its ladder", len(all), proof.MaxRenditions)
	}
	for _, added := range all {
		if !added.Transcoded() && slices.ContainsFunc(c.Ladder, func(p *pb.Profile) bool { return p.Name == added.Name }) {
			return Refuse(Invalid, "the ladder has a rendition named %q, which is the name of the %[1]s rendition; rename it", added.Name)
		}
	}
	return nil
}
