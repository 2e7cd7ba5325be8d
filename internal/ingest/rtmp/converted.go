package rtmp

import (
	"errors"

	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// convertedCodecs has the audio that is converted to AAC, by its name in plain or in Enhanced RTMP.
var convertedCodecs = map[string]mpegts.Codec{"MP3": mpegts.MPEGAudio, ".mp3": mpegts.MPEGAudio, "ac-3": mpegts.AC3, "Opus": mpegts.Opus}

// converted reads a tag of such audio.
func (r *tagReader) converted(t tag, msg *rawmessage.Message) (codec mpegts.Codec, f mpegts.Frame, _ error) {
	const opusChannelsAt = 9
	switch codec = convertedCodecs[t.codec]; {
	case !t.enhanced:
		f.PTS, f.Data = r.stamp(msg), msg.Body[1:] // Plain RTMP gives MP3 no packet type.
	case t.packet == packetFrame:
		f.PTS, f.Data = r.stamp(msg), t.payload
	case t.packet == packetConfig && codec == mpegts.Opus && len(t.payload) > opusChannelsAt && t.payload[opusChannelsAt] > 2:
		return 0, f, errors.New("surround sound in Opus is not supported; send mono or stereo, or AAC")
	}
	if len(f.Data) > 0 {
		r.audioTrack = t.track
	}
	return codec, f, nil
}
