package mpegts_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func scan(t require.TestingT, data []byte) mpegts.Info {
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	return info
}

func TestTimeWraps(t *testing.T) {
	last := mpegts.Time(1<<33 - 1)
	require.Equal(t, mpegts.Time(9), last.Add(10))
	require.Equal(t, int64(10), mpegts.Time(9).Sub(last))
	require.Equal(t, int64(-10), last.Sub(9))
	require.Equal(t, last, mpegts.Time(0).Add(-1))
}

func TestScanReadsWhatWriteWrote(t *testing.T) {
	info := scan(t, clip.Segment(0))
	picture, sound := info.Video.Frame(0).Data, info.Audio.Frame(0).Data
	rapid.Check(t, func(t *rapid.T) {
		track := func(first []byte, least int) []mpegts.Frame {
			frames := make([]mpegts.Frame, rapid.IntRange(least, 5).Draw(t, "frames"))
			for i := range frames {
				at := mpegts.Time(rapid.Uint64Max(1<<33-1).Draw(t, "dts"))
				size := rapid.OneOf(rapid.IntRange(1, 600), rapid.IntRange(65500, 65600)).Draw(t, "size")
				frames[i] = mpegts.Frame{DTS: at, PTS: at.Add(rapid.Int64Range(0, 3).Draw(t, "delay")), Key: i == 0, Data: bytes.Repeat([]byte{byte(i)}, size)}
			}
			if len(frames) > 0 {
				frames[0].Data = slices.Concat(first, frames[0].Data)
			}
			return frames
		}
		video := track(picture, 0)
		audio := track(sound, 1-min(1, len(video)))
		got := scan(t, mpegts.Stamp(mpegts.Write(mpegts.H264, video, audio), [32]byte{1}))
		require.Equal(t, video, got.Video.Frames())
		require.Equal(t, audio, got.Audio.Frames())
	})
}

func TestClipLoopsWithoutSeam(t *testing.T) {
	var all []byte
	for n := range uint64(9) {
		segment := clip.Segment(n)
		info := scan(t, segment)
		require.Equal(t, "avc1.64001e,mp4a.40.2", info.Codecs())
		require.Equal(t, h26x.Picture{Width: 640, Height: 360, PixelWidth: 1, PixelHeight: 1, Refresh: true}, info.Picture)
		require.Len(t, info.Video.Units, clip.SegmentFrames)
		all = append(all, segment...)
	}
	info := scan(t, all)
	for i, unit := range info.Video.Units {
		require.Equal(t, int64(i)*3000, unit.DTS.Sub(info.Video.Units[0].DTS))
	}
	next := info.Audio.Units[0].PTS
	for _, run := range info.Audio.Frames() {
		require.Equal(t, next, run.PTS)
		for adts := run.Data; len(adts) > 0; adts = adts[int(adts[3]&3)<<11|int(adts[4])<<3|int(adts[5]>>5):] {
			next = next.Add(1920)
		}
	}
}

func TestScanNamesWhatIsWrong(t *testing.T) {
	const packet = mpegts.PacketBytes
	good := clip.Segment(0)
	info := scan(t, good)
	video, audio := info.Video.Frames(), info.Audio.Frames()
	flip := func(at int, bits byte) []byte {
		data := slices.Clone(good)
		data[at] ^= bits
		return data
	}
	sound := mpegts.Write(0, nil, audio)
	for want, data := range map[string][]byte{
		"not a whole number":            good[:1000],
		"no sync byte":                  flip(5*packet, 1),
		"damaged or scrambled":          flip(5*packet+1, 0x80),
		"fails its checksum":            flip(packet+15, 1),
		"no program map":                good[2*packet:],
		"no H.264, HEVC or AAC frames":  good[:2*packet],
		"packets before it were lost":   slices.Concat(good[:5*packet], good[6*packet:]),
		"not as long as its header":     sound[:3*packet],
		"must begin at a keyframe":      mpegts.Write(mpegts.H264, video[1:], nil),
		"MPEG-2 video is not supported": mpegts.Write(0x02, video, nil),
		"ADTS":                          mpegts.Write(0, nil, video),
		"more than 8192 frames":         filler.Fill(0, 16, 16, make([]mpegts.Time, mpegts.MaxUnits+1), 0),
	} {
		_, err := mpegts.Scan(data)
		require.ErrorContains(t, err, want)
	}
}

// FuzzScan also demands that whatever is accepted can be written out and read back.
func FuzzScan(f *testing.F) {
	noise, _ := filler.Source(1, 1, 1000, 2000)
	f.Add(noise)
	info := scan(f, clip.Segment(0))
	video, audio := info.Video.Frames()[:3], info.Audio.Frames()[:1]
	for i := range video {
		video[i].Data = h26x.WithoutUserData(video[i].Data)[:100]
	}
	audio[0].Data = audio[0].Data[:200]
	f.Add(mpegts.Write(mpegts.H264, video, audio))
	video[0].Data = []byte(hevcFrame)
	f.Add(mpegts.Write(mpegts.HEVC, video, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		info, err := mpegts.Scan(data)
		if err != nil {
			return
		}
		_ = mpegts.Match(data, &info, &info.Audio, "") // It must not panic.
		written := mpegts.Write(info.Video.Codec, info.Video.Frames(), info.Audio.Frames())
		again := scan(t, written)
		require.Equal(t, info.Video.Frames(), again.Video.Frames())
		require.Equal(t, info.Audio.Frames(), again.Audio.Frames())
		require.NoError(t, mpegts.Match(written, &again, &info.Audio, ""))
		require.Equal(t, info.Picture, again.Picture)
	})
}

// FuzzPicture spends all its mutations on the parameter sets, which FuzzScan seldom gets past.
func FuzzPicture(f *testing.F) {
	info := scan(f, clip.Segment(0))
	f.Add(false, h26x.WithoutUserData(info.Video.Frame(0).Data)[:60])
	f.Add(true, []byte(hevcFrame))
	f.Fuzz(func(t *testing.T, hevc bool, frame []byte) {
		codec := mpegts.H264
		if hevc {
			codec = mpegts.HEVC
		}
		if info, err := mpegts.Scan(mpegts.Write(codec, []mpegts.Frame{{Data: frame}}, nil)); err == nil {
			p := info.Picture
			require.Positive(t, min(p.Width, p.Height, p.PixelWidth, p.PixelHeight))
			require.Regexp(t, codecName, info.Codecs(), "it goes into playlists")
		}
	})
}

var codecName = regexp.MustCompile(`^(avc1|hvc1)[.0-9A-Za-z]{7,40}$`)

// hevcFrame is the sequence parameter set that x265 writes for 1280x720, and the start of a slice.
const hevcFrame = "\x00\x00\x00\x01\x42\x01\x01\x01\x60\x00\x00\x03\x00\x90\x00\x00\x03\x00\x00\x03\x00\x5d\xa0\x02" +
	"\x80\x80\x2d\x16\x59\x59\x52\x93\x0b\xc0\x5a\x02\x00\x00\x03\x00\x02\x00\x00\x03\x00\x3c\x10\x00\x00\x01\x28\x01\xaf"

func TestHEVCName(t *testing.T) {
	info := scan(t, mpegts.Write(mpegts.HEVC, []mpegts.Frame{{Data: []byte(hevcFrame)}}, nil))
	require.Equal(t, "hvc1.1.6.L93.90", info.Codecs())
	require.Equal(t, h26x.Picture{Width: 1280, Height: 720, PixelWidth: 1, PixelHeight: 1, Refresh: true}, info.Picture)
}

func BenchmarkFillerAndScan(b *testing.B) {
	for _, size := range []int{8 << 10, 1_500_000} {
		data, _ := filler.Source(1, 1, size, 2000)
		b.Run(fmt.Sprint("Filler/", size), func(b *testing.B) {
			for b.Loop() {
				filler.Source(1, 1, size, 2000)
			}
		})
		b.Run(fmt.Sprint("Scan/", size), func(b *testing.B) {
			for b.Loop() {
				if _, err := mpegts.Scan(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
