package engine

import (
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// An output is a rendition being written. Its packets are in the order that mpegts.Write gives them,
// so a frame waits until the other track has shown what comes before it.
type output struct {
	Rendition
	writer *mpegts.Writer
	// video holds frames that wait, and audio counts the source's frames that have been written.
	video []mpegts.Frame
	audio int
	// stamp, if set, ends the output.
	stamp *proof.Hash
}

func (o *output) bytes() []byte {
	if o.writer == nil {
		return nil
	}
	return slices.Clip(o.writer.Bytes())
}

// open writes the tables, once the source has shown which tracks there are.
func (o *output) open(source *arrival) bool {
	if o.writer != nil {
		return true
	}
	info := &source.info
	if source.whole == nil && (source.prefix.Frames == 0 && source.header.FrameRate > 0 || info.ListsAudio && info.Audio.Codec == 0) {
		return false
	}
	var video mpegts.Codec
	if source.prefix.Frames > 0 {
		if video = mpegts.H264; source.form.Copied {
			video = info.Video.Codec
		}
	}
	o.writer = mpegts.NewWriter(video, info.Audio.Codec, source.form.Descriptors, o.likelyBytes(source))
	return true
}

// likelyBytes guesses the final size, which spares most of the copying as the output grows.
func (o *output) likelyBytes(source *arrival) int {
	const slack = 4 * mpegts.PacketBytes
	size := len(source.prefix.Data)
	if source.whole == nil {
		// The first frame is larger than the rest, so a short start says little.
		size = size * int(source.header.NominalMs) / int(max(source.prefix.Ms, 250))
	}
	if source.form.Copied {
		return min(size, proof.MaxOutputBytes) + slack
	}
	return fillerBytes(o.Profile, validate.Extent{Bytes: size}) + slack
}

// flush writes all that can be. videoEnded says that no more video will be added.
func (o *output) flush(source *arrival, videoEnded bool) {
	if !o.open(source) {
		return
	}
	track := &source.info.Audio
	videoEnded = videoEnded || source.header.FrameRate == 0
	audioEnded := source.whole != nil || !source.info.ListsAudio
	for {
		hasVideo, hasAudio := len(o.video) > 0, o.audio < len(track.Units)
		switch {
		case hasVideo && (hasAudio && mpegts.VideoFirst(o.video[0].DTS, track.Units[o.audio].DTS) || !hasAudio && audioEnded):
			o.writer.Video(o.video[0])
			o.video[0], o.video = mpegts.Frame{}, o.video[1:]
		case hasAudio && (hasVideo || videoEnded):
			o.writer.Audio(track.Frame(o.audio))
			o.audio++
		default:
			return
		}
	}
}

// finish returns the whole output, checked.
func (o *output) finish(source *arrival) ([]byte, error) {
	o.flush(source, true)
	data := o.writer.Bytes()
	if o.stamp != nil {
		data = mpegts.Stamp(data, *o.stamp)
	}
	if _, err := source.whole.Check(o.Profile, data); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadSource, err)
	}
	return data, nil
}
