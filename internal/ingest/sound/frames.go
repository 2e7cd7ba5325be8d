package sound

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file reads the headers of frames. It decodes nothing.

// headerBytes is enough to read any header.
const headerBytes = 8

// A format is what a process is started for. A change takes a new one.
type format struct {
	// codec is its name in Matroska.
	codec          string
	rate, channels int
}

type header struct {
	format
	// size is 0 for what is no frame.
	size   int
	length time.Duration
}

func newHeader(f format, size, samples int) header {
	if f.rate <= 0 || samples <= 0 {
		return header{}
	}
	return header{f, size, time.Duration(samples) * time.Second / time.Duration(f.rate)}
}

// readHeader reads that of the frame at the start of data. Data in Opus is one whole packet.
func readHeader(codec mpegts.Codec, data []byte) header {
	switch codec {
	case mpegts.Opus:
		const longest = 120 * 48
		if samples := opus.PacketDuration2(data); samples <= longest {
			return newHeader(format{opusCodec, 48000, 2}, len(data), int(samples))
		}
	case mpegts.AC3:
		return readAC3(data)
	case mpegts.MPEGAudio:
		return readMPEGAudio(data)
	}
	return header{}
}

func readAC3(data []byte) header {
	var sync ac3.SyncInfo
	var info ac3.BSI
	if sync.Unmarshal(data) != nil || info.Unmarshal(data[5:]) != nil {
		return header{}
	}
	return newHeader(format{"A_AC3", sync.SampleRate(), info.ChannelCount()}, sync.FrameSize(), ac3.SamplesPerFrame)
}

func readMPEGAudio(data []byte) header {
	var h mpeg1audio.FrameHeader
	// The library does not know MPEG-2.5, which is MPEG-2 at half the sample rate with this bit clear.
	const notHalved = 0x10
	if len(data) < headerBytes {
		return header{}
	}
	start := [headerBytes]byte(data)
	halved := start[1]&notHalved == 0
	if start[1] |= notHalved; h.Unmarshal(start[:]) != nil || halved && !h.MPEG2 {
		return header{}
	}
	if halved {
		h.SampleRate /= 2
	}
	f := format{"A_MPEG/L3", h.SampleRate, 2}
	if h.Layer == 2 {
		f.codec = "A_MPEG/L2"
	}
	if h.ChannelMode == mpeg1audio.ChannelModeMono {
		f.channels = 1
	}
	size := h.SampleCount() / 8 * h.Bitrate / h.SampleRate
	if h.Padding {
		size++
	}
	return newHeader(f, size, h.SampleCount())
}
