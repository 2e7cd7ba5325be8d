package pipeline

import (
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// planJobs leaves the rungs that are worth making of the source. The others are listed with a substitute.
func (t *transcoding) planJobs() {
	t.CheckPercent = t.channel.Settings.GetCheckPercent()
	t.StandsAlone = len(t.channel.Renditions) > len(t.channel.Ladder)
	needless := func(rung proof.Profile) bool { return t.madeAs(rung) != rung }
	if t.Ladder = t.channel.Ladder; slices.ContainsFunc(t.Ladder, needless) {
		t.Ladder = slices.DeleteFunc(slices.Clone(t.Ladder), needless)
	}
}

// madeAs returns the rung whose job makes this one's segment: the lowest that would have the same picture.
// Rungs of one height differ on purpose, and each is made.
func (t *transcoding) madeAs(rung proof.Profile) proof.Profile {
	ladder, frameRate := t.channel.Ladder, t.Header.FrameRate
	if frameRate == 0 {
		return ladder[len(ladder)-1]
	}
	for _, lower := range ladder {
		if lower.Height < rung.Height && t.Outline.SamePicture(frameRate, rung, lower) {
			rung = lower
		}
	}
	return rung
}

// addedBytes bounds the renditions that need no worker.
func (t *transcoding) addedBytes(src *fleet.Source) (bytes int) {
	if t.channel.Adds(proof.SourceRendition) {
		bytes += len(src.Whole.Data)
	}
	if t.channel.Adds(proof.AudioRendition) {
		audio := &src.Expect.Info.Audio
		bytes += audio.Bytes + 2*(1+len(audio.Units))*mpegts.PacketBytes
	}
	return bytes
}
