package validate

import (
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// EndTicks returns the decoding time from a rendition's first frame to the first frame after this part. The last part ends with its segment.
// Some players place a part by the playlist, and drop it if its timestamps are a millisecond from there.
func (p *Part) EndTicks(profile proof.Profile) uint32 {
	if p.Last {
		return p.Expect.Source.DurationMs * mpegts.TicksPerMs
	}
	e := p.Expect
	frames := e.timeline(profile)
	count := frames.through(int(p.Index))
	if frames.reordered {
		// The frame that is decoded next may be shown much later, so a mark does not yet count it as kept.
		kept := e.KeptUnits()
		return ticksBetween(e.Info.Video.Units, kept[0], kept[count-1]+1)
	}
	return ticksBetween(frames.units, 0, count)
}

// AudioEndTicks is EndTicks for what Audio returns.
func (p *Part) AudioEndTicks(profile proof.Profile) uint32 {
	if p.Last {
		return p.Expect.Source.DurationMs * mpegts.TicksPerMs
	}
	return ticksBetween(p.Expect.Info.Audio.Units, 0, p.Expect.audioThrough(p.Expect.timeline(profile), int(p.Index)))
}

func ticksBetween(units []mpegts.AccessUnit, from, to int) uint32 {
	if to >= len(units) {
		return 0
	}
	return uint32(max(units[to].DTS.Sub(units[from].DTS), 0))
}
