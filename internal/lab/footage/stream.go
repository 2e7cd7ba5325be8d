package footage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// SampleRate is that of every clip's AAC, which is stereo.
const SampleRate = 48000

const (
	ticksPerSecond = 1000 * mpegts.TicksPerMs
	segmentTicks   = int64(scenario.VideoPeriod/time.Second) * ticksPerSecond
	audioTicks     = mpeg4audio.SamplesPerAccessUnit * ticksPerSecond / SampleRate
)

// A Frame is one picture or one AAC frame.
type Frame struct {
	// PTS and DTS count at 90 kHz.
	PTS, DTS int64
	// NALs is nil for audio, and AAC for video. Neither has any framing.
	NALs [][]byte
	AAC  []byte
}

// Duration converts a timestamp, or the difference of two.
func Duration(ticks int64) time.Duration {
	return time.Duration(ticks) * (time.Millisecond / 10) / (mpegts.TicksPerMs / 10)
}

// A Clip is encoded video that has been taken apart.
type Clip struct {
	// groups has the pictures of each segment in decoding order, timed from its keyframe's PTS.
	groups [][]Frame
	audio  [][]byte
}

// Load reads the clips that Make put into a run's folder.
func Load(dir string, s *scenario.Scenario) (map[scenario.Clip]*Clip, error) {
	clips := map[scenario.Clip]*Clip{}
	for _, name := range s.Clips() {
		data, err := os.ReadFile(File(dir, name))
		if err == nil {
			_, _, fps := name.Picture()
			clips[name], err = parse(data, fps*int(scenario.VideoPeriod.Seconds()))
		}
		if err != nil {
			return nil, fmt.Errorf("the %s clip: %w", name.Format, err)
		}
	}
	return clips, nil
}

func parse(data []byte, groupFrames int) (*Clip, error) {
	video, audio, err := demux(data)
	if err != nil {
		return nil, err
	}
	c := new(Clip)
	for group := range slices.Chunk(video, groupFrames) {
		if len(group) != groupFrames || !h264.IsRandomAccess(group[0].NALs) {
			return nil, fmt.Errorf("it does not have a keyframe every %d frames", groupFrames)
		}
		for i, start := 0, group[0].PTS; i < len(group); i++ {
			group[i].PTS, group[i].DTS = group[i].PTS-start, group[i].DTS-start
		}
		c.groups = append(c.groups, group)
	}
	for _, f := range audio {
		c.audio = append(c.audio, f.AAC)
	}
	if len(c.groups) == 0 || len(c.audio) == 0 {
		return nil, errors.New("it lacks video or audio")
	}
	return c, nil
}

func demux(data []byte) (video, audio []Frame, err error) {
	info, err := mpegts.Scan(data)
	if err != nil {
		return nil, nil, err
	}
	for _, f := range info.Video.Frames() {
		var nals h264.AnnexB
		if err := nals.Unmarshal(f.Data); err != nil {
			return nil, nil, err
		}
		video = append(video, Frame{PTS: int64(f.PTS), DTS: int64(f.DTS), NALs: nals})
	}
	for _, f := range info.Audio.Frames() {
		var packets mpeg4audio.ADTSPackets
		if err := packets.Unmarshal(f.Data); err != nil {
			return nil, nil, err
		}
		for i, p := range packets {
			at := int64(f.PTS) + int64(i)*audioTicks
			audio = append(audio, Frame{PTS: at, DTS: at, AAC: p.AU})
		}
	}
	return video, audio, nil
}

// Parameters returns the clip's SPS and PPS.
func (c *Clip) Parameters() (sps, pps []byte) {
	for _, nal := range c.groups[0][0].NALs {
		if kindOf(nal) == h264.NALUTypeSPS {
			sps = nal
		} else if kindOf(nal) == h264.NALUTypePPS {
			pps = nal
		}
	}
	return sps, pps
}

func kindOf(nal []byte) h264.NALUType { return h264.NALUType(nal[0] & 31) }

// A Stream is a clip as one channel plays it. No two segments of a run have the same bytes or give the same outputs.
type Stream struct {
	*Clip
	Channel int
}

// start is the PTS of a segment's keyframe. Channels are a millisecond apart, which RTMP can express.
func (s Stream) start(index uint64) int64 {
	return int64(index+1)*segmentTicks + int64(s.Channel)*mpegts.TicksPerMs
}

func (s Stream) video(index uint64) []Frame {
	frames := slices.Clone(s.groups[(index+uint64(s.Channel))%uint64(len(s.groups))])
	for i := range frames {
		frames[i].PTS += s.start(index)
		frames[i].DTS += s.start(index)
	}
	// An SEI message of user data: 16 bytes that name its kind, and then any.
	text := fmt.Sprintf("tombola-lab-mark channel %d segment %d", s.Channel, index)
	mark := append(append([]byte{byte(h264.NALUTypeSEI), 5, byte(len(text))}, text...), 0x80)
	key := frames[0].NALs
	slice := slices.IndexFunc(key, func(nal []byte) bool { return kindOf(nal) == h264.NALUTypeIDR })
	frames[0].NALs = slices.Concat(key[:slice], [][]byte{mark}, key[slice:])
	return frames
}

// sound returns the channel's nth AAC frame.
func (s Stream) sound(n int64) Frame {
	at := s.start(0) + n*audioTicks
	return Frame{PTS: at, DTS: at, AAC: s.audio[(n+int64(s.Channel))%int64(len(s.audio))]}
}

// Segment returns the frames of a segment in the order in which they are sent, which is by DTS. The last is a picture:
// audio that is captured after it leaves with the next segment.
func (s Stream) Segment(index uint64) []Frame {
	frames := s.video(index)
	end := frames[len(frames)-1].DTS - s.start(0)
	for n := max(0, end-segmentTicks+audioTicks-1) / audioTicks; n*audioTicks < end; n++ {
		frames = append(frames, s.sound(n))
	}
	slices.SortStableFunc(frames, func(a, b Frame) int { return int(a.DTS - b.DTS) })
	return frames
}

// Mux returns a segment's frames as MPEG-TS, cut into the packets of each frame.
func Mux(frames []Frame) (pieces [][]byte) {
	var video, audio []mpegts.Frame
	for _, f := range frames {
		out := mpegts.Frame{PTS: mpegts.Time(f.PTS), DTS: mpegts.Time(f.DTS), Key: h264.IsRandomAccess(f.NALs)}
		if f.AAC == nil {
			out.Data, _ = h264.AnnexB(f.NALs).Marshal() // It cannot fail.
			video = append(video, out)
			continue
		}
		out.Data, _ = mpeg4audio.ADTSPackets{{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: SampleRate, ChannelConfig: 2, AU: f.AAC}}.Marshal() // The format is valid.
		audio = append(audio, out)
	}
	data, from, frameSeen := mpegts.Write(mpegts.H264, video, audio), 0, false
	for at := 0; at < len(data); at += mpegts.PacketBytes {
		// The PAT and the PMT go with the first frame.
		const unitStart, firstStreamPID = 0x40, 0x100
		if pid := int(data[at+1]&31)<<8 | int(data[at+2]); data[at+1]&unitStart != 0 && pid&^1 == firstStreamPID {
			if frameSeen {
				pieces, from = append(pieces, data[from:at]), at
			}
			frameSeen = true
		}
	}
	return append(pieces, data[from:])
}

// Whole returns a segment as one piece of MPEG-TS.
func Whole(frames []Frame) []byte { return bytes.Join(Mux(frames), nil) }

// Loop returns the whole clip as MPEG-TS, and how many segments that is.
func (s Stream) Loop() (data []byte, segments int) {
	for i := range s.groups {
		data = append(data, Whole(s.Segment(uint64(i)))...)
	}
	return data, len(s.groups)
}
