package slate_test

import (
	"bytes"
	"image"
	"image/color"
	"image/gif"
	"image/jpeg"
	"image/png"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/slate"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

const maxBytes = 24 << 10

// testCard has smooth colours, sharp edges, and a square of noise whose strength varies.
func testCard(width, height int) *image.NRGBA {
	img, noise := image.NewNRGBA(image.Rect(0, 0, width, height)), rand.New(rand.NewPCG(1, 2))
	for i := range width * height {
		x, y := i%width, i/width
		c := color.NRGBA{uint8(255 * x / width), uint8(255 * y / height), uint8(x / 40 % 2 * 200), 255}
		if x < 96 && y < 96 {
			grey := uint8(128 + (noise.IntN(256)-128)*y/96)
			c = color.NRGBA{grey, grey, grey, 255}
		}
		img.SetNRGBA(x, y, c)
	}
	return img
}

func asPNG(t *testing.T, img image.Image) []byte {
	var file bytes.Buffer
	require.NoError(t, png.Encode(&file, img))
	return file.Bytes()
}

func scan(t *testing.T, s slate.Slate, index uint32) mpegts.Info {
	data, err := s.Segment(index)
	require.NoError(t, err)
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	return info
}

func TestSlatesRunOnWithNoHoleInEitherTrack(t *testing.T) {
	mono44100 := []byte{0xff, 0xf1, 0x50, 0x40, 0, 0, 0}
	s, frames := slate.Slate{Picture: slate.DefaultPicture(), Sound: mono44100}, int64(0)
	first := scan(t, s, 0)
	for index := range uint32(50) {
		info := scan(t, s, index)
		require.EqualValues(t, index*slate.DurationMs*mpegts.TicksPerMs, info.Video.Units[0].PTS.Sub(first.Video.Units[0].PTS))
		for _, unit := range info.Audio.Frames() {
			require.Equal(t, frames*aac.BlockSamples*90_000/44_100, unit.PTS.Sub(first.Video.Units[0].PTS))
			header := aac.ReadHeader(unit.Data)
			require.Equal(t, []int{44_100, 1}, []int{header.Format.SampleRate(), int(header.Format.Layout())})
			frames += int64(len(unit.Data) / header.Size)
		}
	}
	require.Zero(t, scan(t, slate.Slate{Sound: mono44100}, 0).Video.Codec)
	require.Zero(t, scan(t, slate.Slate{Picture: s.Picture}, 0).Audio.Codec)
}

func TestAnImageKeepsItsShapeWithinTheLimits(t *testing.T) {
	for size, want := range map[image.Point]image.Point{{321, 181}: {320, 180}, {900, 1600}: {720, 1280}, {1440, 1440}: {720, 720}, {4096, 16}: {1280, 320}, {20, 400}: {100, 400}} {
		keyframe, err := slate.Encode(asPNG(t, testCard(size.X, size.Y)), maxBytes)
		require.NoError(t, err)
		picture := scan(t, slate.Slate{Picture: keyframe}, 0).Picture
		require.Equal(t, want, image.Pt(picture.Width, picture.Height))
		require.LessOrEqual(t, len(keyframe), maxBytes)
	}
}

func TestAPhotoIsTurnedAsItsCameraSays(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, jpeg.Encode(&file, testCard(320, 180), nil))
	const turned = "\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
	keyframe, err := slate.Encode(slices.Insert(file.Bytes(), 2, []byte(turned)...), maxBytes)
	require.NoError(t, err)
	require.Equal(t, 320, scan(t, slate.Slate{Picture: keyframe}, 0).Picture.Height)
}

func TestABadImageIsRefusedByName(t *testing.T) {
	var asGIF bytes.Buffer
	require.NoError(t, gif.Encode(&asGIF, testCard(32, 32), nil))
	for want, file := range map[string][]byte{
		"must be a PNG or a JPEG": asGIF.Bytes(), "a PNG or a JPEG": nil, "is damaged": asPNG(t, testCard(64, 64))[:200],
		"from 16 to 4096": asPNG(t, testCard(4097, 16)), "the most is 8 MiB": make([]byte, slate.MaxImageBytes+1),
	} {
		_, err := slate.Encode(file, maxBytes)
		require.ErrorContains(t, err, want)
	}
}

// Any wrong code or prediction spoils all that follows it, so this covers the encoder at a fine and a coarse quantizer.
func TestFFmpegDecodesTheImage(t *testing.T) {
	tier.System(t)
	for _, bytesAllowed := range []int{100_000, maxBytes, 6000} {
		card := testCard(328, 250)
		keyframe, err := slate.Encode(asPNG(t, card), bytesAllowed)
		require.NoError(t, err)
		segment, err := slate.Slate{Picture: keyframe, Sound: slate.UsualSound}.Segment(3)
		require.NoError(t, err)
		var complaints bytes.Buffer
		ffmpeg := exec.Command("ffmpeg", "-v", "warning", "-i", "-", "-pix_fmt", "rgba", "-f", "rawvideo", "-", "-f", "null", "-")
		ffmpeg.Stdin, ffmpeg.Stderr = bytes.NewReader(segment), &complaints
		frames, err := ffmpeg.Output()
		require.NoError(t, err)
		require.Empty(t, complaints.String())
		require.Len(t, frames, len(card.Pix)*slate.FrameRate*slate.DurationMs/1000)
		var squares float64
		for i, got := range frames[len(frames)-len(card.Pix):] {
			squares += math.Pow(float64(got)-float64(card.Pix[i]), 2)
		}
		require.Less(t, math.Sqrt(squares/float64(len(card.Pix))), 7.0, "in %d bytes", len(keyframe))
	}
}
