package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/proof"
)

func TestColorSurvivesAndIsAlwaysTagged(t *testing.T) {
	const x264, x265 = " -c:v libx264 -preset ultrafast", " -c:v libx265 -preset ultrafast -x265-params log-level=none"
	in := func(matrix, levels, format, tags string) string {
		return fmt.Sprintf("-vf scale=out_color_matrix=%s:out_range=%s,format=%s,setparams=%s", matrix, levels, format, tags)
	}
	orange, grey := []byte{200, 60, 40}, []byte{60, 60, 60}
	for name, c := range map[string]struct {
		size, options string
		rgb           []byte
		want          [3]uint8
	}{
		"untagged SD":        {"320x180", in("bt601", "tv", "yuv420p", "colorspace=2") + x264, orange, [3]uint8{1, 1, 6}},
		"untagged HD":        {"1280x720", in("bt709", "tv", "yuv420p", "colorspace=2") + x264, orange, [3]uint8{1, 1, 1}},
		"untagged upright":   {"720x1280", in("bt709", "tv", "yuv420p", "colorspace=2") + x264, orange, [3]uint8{1, 1, 1}},
		"BT.601 in HD":       {"1280x720", in("bt601", "tv", "yuv420p", "colorspace=6") + x264, orange, [3]uint8{1, 1, 6}},
		"full range":         {"320x180", in("bt601", "pc", "yuvj420p", "colorspace=5") + x264, orange, [3]uint8{1, 1, 5}},
		"full range, 10 bit": {"320x180", in("bt709", "pc", "yuv420p10le", "range=pc:colorspace=1") + " -color_range pc" + x265, orange, [3]uint8{1, 1, 1}},
		"BT.709":             {"320x180", in("bt709", "tv", "yuv420p", "color_primaries=1:color_trc=1:colorspace=1") + x264, orange, [3]uint8{1, 1, 1}},
		"HDR10":              {"320x180", in("bt2020", "tv", "yuv420p10le", "color_primaries=9:color_trc=16:colorspace=9") + x265, orange, [3]uint8{9, 16, 9}},
		"HLG":                {"320x180", in("bt2020", "tv", "yuv420p10le", "color_primaries=9:color_trc=18:colorspace=9") + x265, orange, [3]uint8{9, 18, 9}},
		"RGB":                {"320x180", "-c:v libx264rgb", orange, [3]uint8{1, 1, 1}},
		"RGB by mistake":     {"320x180", "-pix_fmt yuv420p -bsf:v h264_metadata=matrix_coefficients=0" + x264, orange, [3]uint8{1, 1, 6}},
		"reserved tags":      {"320x180", "-pix_fmt yuv420p -bsf:v h264_metadata=matrix_coefficients=3:colour_primaries=0:transfer_characteristics=0" + x264, orange, [3]uint8{1, 1, 6}},
		"grey":               {"320x180", "-pix_fmt gray -color_range pc" + x265, grey, [3]uint8{1, 1, 6}},
		"grey, limited":      {"320x180", "-vf format=gray,geq=68 -bsf:v hevc_metadata=video_full_range_flag=0" + x265, grey, [3]uint8{1, 1, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := command(t, nil, fmt.Sprintf("-f lavfi -i color=0x%x:s=%s:r=30,format=rgb24 -t 0.1 %s -f mpegts -", c.rgb, c.size, c.options))
			for where, engine := range layouts(t) {
				output := run(t, engine, expect(t, FFmpeg, source, 0, 3), small)
				coding := scan(t, output).Coding
				require.Equal(t, h26x.Color{Primaries: c.want[0], Transfer: c.want[1], Matrix: c.want[2]}, coding.Color, where)
				require.False(t, coding.FullRange, where)
				pixel := command(t, output, "-f mpegts -i - -frames:v 1 -vf format=yuv444p,format=rgb24,crop=1:1 -f rawvideo -")
				require.InDeltaSlice(t, c.rgb, pixel, 4, where)
			}
		})
	}
}

// The picture is a bar that moves sideways, so the lines of a clean frame are all alike.
func TestInterlacedVideoHasNoCombing(t *testing.T) {
	const width, height, frames = 160, 96, 12
	for _, order := range []string{"tff", "bff"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			source := command(t, nil, fmt.Sprintf(`-f lavfi -i color=s=%dx%d:r=60,format=yuv420p,geq=lum=if(between(X\,5*N\,5*N+20)\,220\,30):cb=128:cr=128,`+
				`interlace=scan=%[3]s:lowpass=0 -vf setfield=%[3]s -frames %d -c:v libx264 -crf 8 -flags +ildct+ilme -x264-params %[3]s=1 -f mpegts -`, width, height, order, frames))
			e, profile := expect(t, FFmpeg, source, 2, frames-2), proof.Profile{Height: height, Kbps: 2000}
			output := run(t, installed(t), e, profile)
			pictures := command(t, output, "-f mpegts -i - -fps_mode passthrough -vf extractplanes=y -f rawvideo -")
			require.Len(t, pictures, (frames-2)*width*height)
			for n := range frames - 2 {
				lines := pictures[n*width*height+height/2*width:]
				require.InDeltaSlice(t, lines[:width], lines[width:2*width], 60, "frame %d", n)
				require.Greater(t, lines[10*(n+2)+2], byte(180), "frame %d shows its first field", n)
			}

			plain := installed(t)
			plain.path = script(t, "exec "+plain.path+` -cpuflags 0 "$@"`)
			require.Equal(t, proof.Sum(output), proof.Sum(run(t, plain, e, profile)), "without vector instructions")
		})
	}
}
