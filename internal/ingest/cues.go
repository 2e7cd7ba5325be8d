package ingest

import "github.com/tombola-live/tombola/internal/media/mpegts"

// AddCue takes a tag of ID3 or a section of SCTE-35. One that cannot be carried is counted in the channel's health. Call it inside Feed.
func (b *Broadcast) AddCue(codec mpegts.Codec, frame mpegts.Frame) {
	if err := b.cutter.segmenter.AddCue(codec, frame); err != nil {
		b.cutter.noteDroppedCue(err)
	}
}

func (c *cutter) noteDroppedCue(cause error) {
	if !c.out.isStandby() {
		c.encoder.server.Troubles.Frames.Drop(c.encoder.channel, DroppedData, cause.Error()+" is not carried", 1)
	}
}
