package rtmp

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// Packet types. Plain RTMP has the first two, and Enhanced RTMP all.
const (
	packetConfig          = 0
	packetFrame           = 1
	packetFrameNoOffset   = 3
	packetAudioMultitrack = 5
	packetVideoMultitrack = 6
	packetModifier        = 7
)

// Plain RTMP numbers its codecs. Those that we read get the four letters that Enhanced RTMP has for them.
var (
	videoCodecs = [16]string{2: "Sorenson H.263", 3: "Screen Video", 4: "VP6", 5: "VP6", 6: "Screen Video 2", 7: "avc1", 8: "H.263", 9: "MPEG-4 part 2 video", 12: "hvc1"}
	audioCodecs = [16]string{"PCM", "ADPCM", "MP3", "PCM", "Nellymoser", "Nellymoser", "Nellymoser", "G.711", "G.711", 10: "mp4a", 11: "Speex", 14: "MP3"}
	codecNames  = map[string]string{"av01": "AV1", "vp08": "VP8", "vp09": "VP9", "vvc1": "VVC", "ac-3": "AC-3", "ec-3": "E-AC-3", ".mp3": "MP3", "fLaC": "FLAC", "": "an unknown codec"}
)

var errShortTag = errors.New("an audio or video message is cut short")

func unsupported(codec string) error {
	if name, ok := codecNames[codec]; ok {
		codec = name
	}
	return fmt.Errorf("%+q is not supported; send H.264 or HEVC, and AAC", codec)
}

// A tagReader turns the payloads of audio and video messages into frames.
type tagReader struct {
	lengthBytes int
	// startCodes says that the video's configuration came in Annex B.
	startCodes bool
	aac        *mpeg4audio.AudioSpecificConfig
	// unconfigured counts the AAC frames that came before any configuration.
	unconfigured int
	begun        bool
	nowMs        int64
	// The lowest ids so far of tracks that we can read. Enhanced RTMP only recommends that there be a track 0.
	videoTrack, audioTrack byte
	// onSkip is told of each message that is not carried.
	onSkip func(stream string)
	// cues has the cue points, as ID3, that the reader of frames has yet to take.
	cues []mpegts.Frame
}

const (
	noTrack = math.MaxUint8
	// maxUnconfigured is about 2 s.
	maxUnconfigured = 100
)

func newTagReader() tagReader {
	return tagReader{videoTrack: noTrack, audioTrack: noTrack, onSkip: func(string) {}}
}

// A tag is one track's part of a message, with the two ways to head it made one.
type tag struct {
	codec   string
	packet  byte
	payload []byte
	track   byte
	// enhanced says that packet is known, whatever the codec.
	enhanced bool
}

func (t tag) readable() bool { return t.codec == "avc1" || t.codec == "hvc1" || t.codec == "mp4a" }

// read returns a frame without data for a message that has none.
func (r *tagReader) read(msg *rawmessage.Message) (mpegts.Codec, mpegts.Frame, error) {
	var t tag
	var err error
	body := msg.Body
	switch kind := message.Type(msg.Type); {
	case len(body) < 2:
		return 0, mpegts.Frame{}, nil
	case kind == message.TypeDataAMF0, kind == message.TypeDataAMF3:
		r.readData(msg)
		return 0, mpegts.Frame{}, nil
	case kind == message.TypeAudio && body[0]>>4 == 9:
		t, err = enhanced(body, packetAudioMultitrack)
	case kind == message.TypeAudio:
		t = tag{codec: audioCodecs[body[0]>>4], packet: body[1], payload: body[2:]}
	case kind != message.TypeVideo, body[0]>>4&7 == 5: // The second is a command, or metadata.
		return 0, mpegts.Frame{}, nil
	case body[0]&0x80 != 0:
		t, err = enhanced(body, packetVideoMultitrack)
	default:
		if t = (tag{codec: videoCodecs[body[0]&15], packet: body[1], payload: body[2:]}); t.packet == packetConfig {
			t.payload = t.payload[min(3, len(t.payload)):] // It has a time offset that Enhanced RTMP leaves out.
		}
	}
	lowest := &r.videoTrack
	if message.Type(msg.Type) == message.TypeAudio {
		lowest = &r.audioTrack
	}
	if err != nil || t.payload == nil {
		return 0, mpegts.Frame{}, err
	}
	if t.track > *lowest {
		r.onSkip("a further track in Enhanced RTMP")
		return 0, mpegts.Frame{}, nil
	}
	// A track that we cannot read is refused at its first frame, unless another of its kind has been configured that we can.
	if !t.readable() {
		hasOther := *lowest != noTrack && *lowest != t.track
		if lowest == &r.audioTrack && convertedCodecs[t.codec] != 0 && !hasOther {
			return r.converted(t, msg)
		} else if t.enhanced && t.packet == packetConfig || hasOther {
			return 0, mpegts.Frame{}, nil
		}
		return 0, mpegts.Frame{}, unsupported(t.codec)
	}
	*lowest = t.track
	switch t.codec {
	case "avc1":
		return r.video(mpegts.H264, t, msg)
	case "hvc1":
		return r.video(mpegts.HEVC, t, msg)
	}
	frame, err := r.audio(t, msg)
	return mpegts.AAC, frame, err
}

// describesStream reports whether a data message is one that encoders send to describe their settings. Nothing is lost with it.
func describesStream(body []byte) bool {
	const nameBytes = 40
	name := body[:min(len(body), nameBytes)]
	return bytes.Contains(name, []byte("onMetaData")) || bytes.Contains(name, []byte("RtmpSampleAccess"))
}

// number reads a big-endian number of up to four bytes.
func number(b []byte) (n int) {
	for _, digit := range b {
		n = n<<8 | int(digit)
	}
	return n
}

// stamp follows the timestamps across their wrap, which encoders put at 24, 31 or 32 bits.
func (r *tagReader) stamp(msg *rawmessage.Message) mpegts.Time {
	ms := msg.Timestamp.Milliseconds()
	if !r.begun {
		r.begun, r.nowMs = true, ms
	}
	const longestStepMs = 60_000
	if step := (ms - r.nowMs) << 40 >> 40; max(step, -step) <= longestStepMs {
		ms = r.nowMs + step
	}
	r.nowMs = ms
	return mpegts.Time(0).Add(ms * mpegts.TicksPerMs)
}

func (r *tagReader) audio(t tag, msg *rawmessage.Message) (f mpegts.Frame, err error) {
	switch {
	case len(t.payload) == 0:
	case t.packet == packetConfig:
		r.aac = new(mpeg4audio.AudioSpecificConfig)
		if err := r.aac.Unmarshal(t.payload); err != nil {
			return f, fmt.Errorf("this kind of AAC is not supported; send AAC-LC or HE-AAC: %w", err)
		}
		if r.aac.FrameLengthFlag {
			return f, errors.New("AAC with frames of 960 samples does not fit MPEG-TS; send frames of 1,024")
		}
	case t.packet != packetFrame:
	case len(t.payload) > 1 && t.payload[0] == 0xff && t.payload[1]&0xf6 == 0xf0: // Some encoders leave the ADTS header on.
		f.PTS, f.Data = r.stamp(msg), t.payload
	case r.aac == nil:
		if r.unconfigured++; r.unconfigured > maxUnconfigured {
			return f, errors.New("the AAC has no sequence header, so it cannot be decoded; have the encoder send one first")
		}
	default:
		f.PTS = r.stamp(msg)
		// ADTS names the core of HE-AAC, which is AAC-LC. Decoders find the rest by themselves.
		f.Data, err = mpeg4audio.ADTSPackets{{
			Type: mpeg4audio.ObjectTypeAACLC, SampleRate: r.aac.SampleRate, ChannelConfig: r.aac.ChannelConfig, AU: t.payload,
		}}.Marshal()
	}
	return f, err
}
