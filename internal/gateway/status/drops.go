package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file tells what became of a channel's frames, and why its source is not listed, if it is not.

// keyframes follows a broadcast's keyframes from one segment to the next.
type keyframes struct {
	broadcast uint64
	position  proof.Position
	// last is when the latest is shown. interval is 0 until two have come.
	last     *mpegts.Time
	interval time.Duration
}

func (k *keyframes) note(source *proof.Source, video []mpegts.AccessUnit) {
	switch {
	case source.Broadcast != k.broadcast:
		*k = keyframes{broadcast: source.Broadcast}
	case source.Position < k.position:
		return
	case source.Discontinuity, source.Position > k.position+1:
		k.last = nil
	}
	k.position = source.Position
	for _, unit := range video {
		if !unit.Key {
			continue
		}
		// A segment that begins between keyframes brings the last one again.
		if k.last != nil && unit.PTS.Sub(*k.last) > 0 {
			k.interval = time.Duration(unit.PTS.Sub(*k.last)) * time.Millisecond / mpegts.TicksPerMs
		}
		k.last = new(unit.PTS)
	}
}

// noteSource counts a segment whose source rendition is a stand-in.
func (c *Channels) noteSource(d *Decision, keyframeInterval time.Duration) {
	wanted := slices.ContainsFunc(d.Result.Renditions, func(o ingest.Output) bool { return o.Name == proof.SourceRendition })
	if !wanted {
		return
	}
	_, obstacle := d.Source.Expect.Passthrough()
	if obstacle == "" {
		return
	}
	cause := "the top rendition is listed in place of `source`, since " + obstacle
	if keyframeInterval > 0 {
		cause += fmt.Sprintf(" (its keyframes are %.1f s apart)", keyframeInterval.Seconds())
	}
	c.Troubles.Frames.Drop(d.Source.Source.Channel, ingest.DroppedRendition, cause, 1)
}

func (c *Channels) frames(name string, now time.Time) (frames *vitals.Frames, drops []vitals.Drop) {
	count, found := c.Troubles.Frames.Of(name)
	for _, d := range count.Drops {
		drops = append(drops, vitals.Drop{What: d.What, Cause: d.Cause, Count: d.Count, AgeMs: now.Sub(d.At).Milliseconds()})
	}
	if found && count.In.Pictures+count.In.Sounds > 0 {
		frames = &vitals.Frames{VideoIn: count.In.Pictures, VideoOut: count.Out.Pictures, AudioIn: count.In.Sounds, AudioOut: count.Out.Sounds}
	}
	return frames, drops
}
