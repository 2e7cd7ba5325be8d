package engine_test

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// marked returns a segment whose top left corner is orange in its first frame alone.
func marked(t testing.TB, size, filters, flags string) []byte {
	tier.System(t)
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	source := "testsrc2=s=" + size + ",drawbox=w=iw/4:h=ih/4:c=0xf08020:t=fill:enable=not(n)" + filters
	args := strings.Fields("-f lavfi -i " + source + " -frames:v 3 -c:v libx264 -preset veryfast " + flags + " -f mpegts -")
	segment, err := exec.CommandContext(t.Context(), "ffmpeg", args...).Output()
	require.NoError(t, err)
	return segment
}

func TestAThumbnailHasTheShapeAndColourOfTheFirstFrame(t *testing.T) {
	var thumbnailer engine.Thumbnailer
	for name, c := range map[string]struct {
		size, filters, flags string
		want, orange         image.Point
	}{
		"small":          {"160x90", "", "", image.Pt(320, 180), image.Pt(40, 20)},
		"untagged HD":    {"1280x720", ",scale=in_color_matrix=bt601:out_color_matrix=bt709,setparams=colorspace=unknown", "", image.Pt(320, 180), image.Pt(40, 20)},
		"full range":     {"640x360", ",format=yuv420p,scale=in_range=tv:out_range=pc,format=yuvj420p", "", image.Pt(320, 180), image.Pt(40, 20)},
		"wide pixels":    {"720x576", ",setsar=64/45", "-flags +ildct", image.Pt(320, 180), image.Pt(40, 20)},
		"HEVC, 10 bits":  {"640x360", ",format=yuv420p10le", "-c:v libx265", image.Pt(320, 180), image.Pt(40, 20)},
		"on its side":    {"640x360", "", "-bsf:v h264_metadata=display_orientation=insert:rotate=90", image.Pt(320, 569), image.Pt(20, 540)},
		"a narrow strip": {"64x512", "", "", image.Pt(80, 640), image.Pt(8, 40)},
	} {
		t.Run(name, func(t *testing.T) {
			data, err := thumbnailer.JPEG(t.Context(), marked(t, c.size, c.filters, c.flags), 320)
			require.NoError(t, err)
			picture, err := jpeg.Decode(bytes.NewReader(data))
			require.NoError(t, err)
			require.Equal(t, c.want, picture.Bounds().Size())
			got := color.RGBAModel.Convert(picture.At(c.orange.X, c.orange.Y)).(color.RGBA)
			require.InDeltaSlice(t, []uint8{0xf0, 0x80, 0x20}, []uint8{got.R, got.G, got.B}, 6)
		})
	}
}

func TestAThumbnailNeedsVideoAndFFmpeg(t *testing.T) {
	segment := marked(t, "64x64", "", "")
	_, err := new(engine.Thumbnailer).JPEG(t.Context(), segment[:3*188], 320)
	require.ErrorIs(t, err, engine.ErrBadSource)
	t.Setenv("PATH", t.TempDir())
	_, err = new(engine.Thumbnailer).JPEG(t.Context(), segment, 320)
	require.ErrorIs(t, err, engine.ErrNoFFmpeg)
}

// BenchmarkThumbnail reports the CPU of ffmpeg and of this process together.
func BenchmarkThumbnail(b *testing.B) {
	spent := func() (sum time.Duration) {
		for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
			var usage syscall.Rusage
			require.NoError(b, syscall.Getrusage(who, &usage))
			sum += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		}
		return sum
	}
	var thumbnailer engine.Thumbnailer
	_, err := thumbnailer.JPEG(b.Context(), marked(b, "64x64", "", ""), 64)
	require.NoError(b, err)
	for _, c := range []struct {
		size  string
		width int
	}{{"426x240", 320}, {"640x360", 640}, {"1280x720", 1280}, {"1920x1080", 320}, {"3840x2160", 320}} {
		segment := marked(b, c.size, ",noise=alls=8", "")
		b.Run(fmt.Sprint(c.size, "/", c.width), func(b *testing.B) {
			before := spent()
			for b.Loop() {
				_, err := thumbnailer.JPEG(b.Context(), segment, c.width)
				require.NoError(b, err)
			}
			b.ReportMetric((spent()-before).Seconds()*1000/float64(b.N), "cpu-ms")
		})
	}
}
