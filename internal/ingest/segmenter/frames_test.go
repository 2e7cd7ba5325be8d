package segmenter_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

const startCode = "\x00\x00\x01"

// beforeSlice puts a unit before a frame's only slice, which is its last unit.
func beforeSlice(frame []byte, unit string) []byte {
	return slices.Insert(slices.Clone(frame), bytes.LastIndex(frame, []byte(startCode)), []byte(startCode+unit)...)
}

func TestAParameterSetOutlivesTheFrameThatBroughtIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		arguments, header string
		damaged           bool
	}{
		"it leads an open GOP": {x264 + "keyint=60:bframes=2:b-pyramid=none:open-gop=1", "\x68", false},
		"it is damaged HEVC":   {x265 + "keyint=60:bframes=2:open-gop=0", "\x44\x01", true},
	} {
		// Keyframes have one set, and the frame after each brings another with the same id.
		inputs := shoot(t, 30, c.arguments).frames
		_, usual, _ := strings.Cut(string(inputs[0].Data), startCode+c.header)
		usual, _, _ = strings.Cut(usual, startCode)
		other := c.header + strings.TrimRight(usual, "\x00") + "other"
		for i := 1; i < len(inputs); i++ {
			if inputs[i-1].Key {
				inputs[i].Data, inputs[i].Damaged = beforeSlice(inputs[i].Data, other), c.damaged
			}
		}
		for _, seg := range cutLive(t, inputs, always).segments {
			info, _ := mpegts.Scan(seg.Data)
			var inForce string
			for _, f := range info.Video.Frames() {
				if at := bytes.LastIndex(f.Data, []byte(startCode+c.header)); at >= 0 {
					inForce = string(f.Data[at+len(startCode):])
				}
				require.Equal(t, !f.Key, strings.HasPrefix(inForce, other), "the set of picture %d, when %s", numberOf(f), name)
			}
		}
	}
}

func TestAPictureThatIsHeldShowsItsCaptionsOnce(t *testing.T) {
	t.Parallel()
	const otherMessage = "\x05\x11sixteen-byte-name"
	film := shoot(t, 30, x264+"keyint=60:bframes=0")
	for name, still := range map[string][2]int{"a pause": {100, 300}, "a late start": {0, 120}} {
		var want, got []string
		inputs := slices.DeleteFunc(film.withSound(1, 0), func(in input) bool {
			return in.codec != mpegts.AAC && numberOf(in.Frame) >= still[0] && numberOf(in.Frame) < still[1]
		})
		for i, in := range inputs {
			if in.codec != mpegts.AAC {
				want = append(want, fmt.Sprintf("%s%04d", samples.CaptionMark, numberOf(in.Frame)))
				inputs[i].Data = beforeSlice(in.Data, "\x06\x04\x0c\xb5\x00\x31"+want[len(want)-1]+otherMessage+"\x80")
			}
		}
		for _, seg := range cutDeclared(t, inputs, always).segments {
			info, _ := mpegts.Scan(seg.Data)
			for _, i := range validate.DisplayOrder(info.Video.Units)[seg.LeadIn:][:seg.Frames] {
				data := string(info.Video.Frame(i).Data)
				require.Contains(t, data, otherMessage)
				got = append(got, regexp.MustCompile(samples.CaptionMark+"....").FindAllString(data, -1)...)
			}
		}
		require.Equal(t, want, got, name)
	}
}

func TestNegativeOffsetsChangeNoDisplayTime(t *testing.T) {
	t.Parallel()
	for _, film := range films(t) {
		delay := film.frames[0].PTS.Sub(film.frames[0].DTS)
		for _, later := range []int64{film.step, delay, delay + second/10} {
			r := film.trial(1, 0)
			for i, in := range r.inputs {
				if in.codec != mpegts.AAC {
					r.inputs[i].DTS = in.DTS.Add(later)
				}
			}
			pictures, _ := r.play(t, always).played()
			for n := range len(film.frames) {
				require.InDelta(t, filmStart+int64(n)*film.step, int64(pictures[n][0].at), milli, "picture %d of %s, decoded %d ms later", n, film.name, later/milli)
			}
		}
	}
}
