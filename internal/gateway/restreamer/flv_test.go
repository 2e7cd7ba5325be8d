package restreamer

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/slate"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

type flvTag struct {
	kind message.Type
	at   mpegts.Ticks
	body []byte
}

func tagsOf(t *testing.T, codec mpegts.Codec, frames ...frame) (tags []flvTag) {
	w := flvWriter{tracks: tracks{codec, aac.ReadHeader(aac.SilenceLike(slate.UsualSound)).Format}, send: func(kind message.Type, at mpegts.Ticks, body []byte) error {
		tags = append(tags, flvTag{kind, at, slices.Clone(body)})
		return nil
	}}
	for _, f := range frames {
		require.NoError(t, w.write(f))
	}
	return tags
}

func keyframeAt(at mpegts.Ticks, data []byte) frame {
	return frame{video: true, key: true, pts: at, dts: at, data: data}
}

// withShortSPS returns a keyframe whose SPS ends a byte early, as some cameras' do.
func withShortSPS(keyframe []byte) []byte {
	_, sps, _ := h26x.FirstSets(h26x.H264, keyframe)
	return bytes.Replace(keyframe, sps, sps[:len(sps)-1], 1)
}

func TestNewParameterSetsAreDeclaredAtTheirKeyframesTime(t *testing.T) {
	sound := func(at mpegts.Ticks) frame { return frame{pts: at, dts: at, data: aac.SilenceLike(slate.UsualSound)} }
	black := h26x.BlackKeyframe()
	var kinds []message.Type
	var times []mpegts.Ticks
	for _, tag := range tagsOf(t, mpegts.H264, sound(0), keyframeAt(90, black), keyframeAt(900, black), sound(1920), keyframeAt(9000, withShortSPS(black))) {
		kinds, times = append(kinds, tag.kind), append(times, tag.at)
	}
	const data, video, audio = message.TypeDataAMF0, message.TypeVideo, message.TypeAudio
	require.Equal(t, []message.Type{data, video, audio, audio, video, video, audio, video, video}, kinds)
	require.Equal(t, []mpegts.Ticks{0, 0, 0, 0, 90, 900, 1920, 9000, 9000}, times)
}

func TestFFmpegDecodesTheTags(t *testing.T) {
	t.Parallel()
	f := shoot(t, encoders["B-frames"], 0)
	var frames []frame
	for _, p := range f.pictures {
		if p.Key {
			p.Data = withShortSPS(p.Data)
		}
		frames = append(frames, frame{video: true, key: p.Key, pts: mpegts.Second.Near(p.PTS) + mpegts.Second, dts: mpegts.Second.Near(p.DTS) + mpegts.Second, data: p.Data})
	}
	file := []byte("FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00")
	for _, tag := range tagsOf(t, f.codec, frames...) {
		file = binary.BigEndian.AppendUint32(file, uint32(tag.kind)<<24|uint32(len(tag.body)))
		file = binary.BigEndian.AppendUint32(file, uint32(tag.at/mpegts.Millisecond)<<8)
		file = binary.BigEndian.AppendUint32(append(append(file, 0, 0, 0), tag.body...), uint32(11+len(tag.body)))
	}
	path := filepath.Join(t.TempDir(), "tags.flv")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	video, _ := samples.Decode(t, path)
	require.Len(t, video, filmPictures)
	for i, picture := range video {
		require.InDelta(t, 1+0.04*float64(i), float64(picture.Time), 0.001)
	}
}

func TestHEVCIsDeclaredAsFFmpegDeclaresIt(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i testsrc2=s=64x64 -frames 1 -pix_fmt yuv422p10le -c:v libx265 -x265-params info=0:pools=none:log-level=none"
	stream, err := os.ReadFile(samples.Encode(t, "one.hevc", source))
	require.NoError(t, err)
	mp4, err := os.ReadFile(samples.Encode(t, "one.mp4", source))
	require.NoError(t, err)
	tags := tagsOf(t, mpegts.HEVC, keyframeAt(0, stream))
	config, found := bytes.CutPrefix(tags[1].body, []byte("\x90hvc1"))
	require.True(t, found)
	_, theirs, _ := bytes.Cut(mp4, []byte("hvcC"))
	require.Equal(t, theirs[:len(config)], config)
	require.Equal(t, "\x91hvc1\x00\x00\x00", string(tags[3].body[:8]))
}
