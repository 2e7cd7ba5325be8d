package engine

import (
	"bytes"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

func doubtOf(t *testing.T, codec mpegts.Codec, video []mpegts.Frame) error {
	return Doubt(t.Context(), installed(t), expect(t, FFmpeg, mpegts.Write(codec, video, nil), 0, uint32(len(video))))
}

// Each picture fades from black, which in grey and RGB looks like a hole. Its lowest third stays black.
func TestOnlyASourceWithAHoleIsInDoubt(t *testing.T) {
	requireOnlyHolesInDoubt(t, "")
}

// The lowest third of each picture is zero in every plane, as a hole is.
func TestASoundSourceWithPixelsOfZeroIsNotInDoubt(t *testing.T) {
	const zero = "if(lt(Y,H*0.6),p(X,Y),0)"
	requireOnlyHolesInDoubt(t, ",format=%s,geq='"+zero+"':'"+zero+"':'"+zero+"'")
}

func requireOnlyHolesInDoubt(t *testing.T, filters string) {
	const (
		picture    = "-f lavfi -i testsrc2=s=192x122:r=30,fade=in:2:6,pad=192:188%s -frames 20 -threads 1 "
		x264, x265 = " -x264-params slices=3:keyint=10", " -c:v libx265 -preset ultrafast -x265-params log-level=none:slices=3:keyint=10:bframes=2:b-adapt=0:scenecut=0:repeat-headers=1"
	)
	for name, options := range map[string]string{
		"H.264":                 "-c:v libx264" + x264,
		"H.264 in full range":   "-pix_fmt yuvj420p -c:v libx264" + x264,
		"H.264 in grey":         "-pix_fmt gray -c:v libx264" + x264,
		"H.264 in RGB":          "-c:v libx264rgb" + x264,
		"H.264 in 10-bit 4:2:2": "-pix_fmt yuv422p10le -c:v libx264" + x264,
		"H.264, interlaced":     "-flags +ildct+ilme -c:v libx264" + x264,
		"H.264 in open groups":  "-c:v libx264" + x264 + ":open-gop=1:b-adapt=0:scenecut=0",
		"H.264, in order":       "-bf 0 -c:v libx264" + x264,
		"H.264 in 4:4:4":        "-pix_fmt yuv444p -c:v libx264" + x264,
		"HEVC in 10 bits":       "-pix_fmt yuv420p10le" + x265,
		"HEVC in 12-bit 4:2:2":  "-pix_fmt yuv422p12le" + x265,
		"HEVC":                  x265,
		"HEVC in full range":    "-pix_fmt yuvj420p" + x265,
		"HEVC in grey":          "-pix_fmt gray" + x265,
		"HEVC in 10-bit grey":   "-pix_fmt gray10le" + x265,
		"HEVC in RGB":           "-pix_fmt gbrp" + x265,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			format := "yuv420p"
			if named := regexp.MustCompile(`-pix_fmt (yuv\w+)`).FindStringSubmatch(options); named != nil {
				format = named[1]
			}
			track := scan(t, command(t, nil, fmt.Sprintf(picture, strings.Replace(filters, "%s", format, 1))+options+" -f mpegts -")).Video
			require.NoError(t, doubtOf(t, track.Codec, track.Frames()))
			require.NoError(t, doubtOf(t, track.Codec, fromSecondKeyframe(track.Frames())), "from its second keyframe")

			// The buffer would have held the same black, so only dye shows this hole.
			video := track.Frames()
			if track.Codec == mpegts.H264 {
				video[15].Data = withHole(video[15].Data)
			} else {
				video[15].Data = video[15].Data[:bytes.LastIndex(video[15].Data, []byte{0, 0, 1})]
			}
			require.ErrorIs(t, doubtOf(t, track.Codec, video), ErrDamaged)
		})
	}
}

// A referee convicts nobody on a source that is in doubt. See journal/bugs/checks/sound-sources-convict-nobody.md.
func TestASoundOpenGroupOfH264WithPixelsOfZeroIsNotInDoubt(t *testing.T) {
	t.Parallel()
	track := scan(t, command(t, nil, "-f lavfi -i testsrc2=s=192x188:r=30,lutyuv=y=0:u=0:v=0 -frames 20 -threads 1 -pix_fmt yuv420p "+
		"-c:v libx264 -x264-params keyint=10:open-gop=1:b-adapt=0:scenecut=0 -f mpegts -")).Video
	require.NoError(t, doubtOf(t, track.Codec, fromSecondKeyframe(track.Frames())))
}

// fromSecondKeyframe leaves out the frames that lead it too.
func fromSecondKeyframe(video []mpegts.Frame) []mpegts.Frame {
	video = video[1+slices.IndexFunc(video[1:], func(f mpegts.Frame) bool { return f.Key }):]
	first := video[0].PTS
	return slices.DeleteFunc(video, func(f mpegts.Frame) bool { return f.PTS < first })
}

// A fieldWriter writes H.264 whose fields are pictures of their own, which x264 cannot. Its macroblocks are not compressed.
type fieldWriter struct {
	data []byte
	used int
}

func (w *fieldWriter) bits(count, value int) {
	for count--; count >= 0; count-- {
		if w.used%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[len(w.data)-1] |= byte(value>>count&1) << (7 - w.used%8)
		w.used++
	}
}

func (w *fieldWriter) golombs(values ...int) {
	for _, v := range values {
		w.bits(2*bits.Len(uint(v+1))-1, v+1)
	}
}

func (w *fieldWriter) unit(header byte, body func()) {
	w.data, w.used = append(w.data, 0, 0, 0, 1, header), 0
	body()
	w.bits(1, 1)
}

// inFields returns frames of two macroblocks a field, each a slice of its own. That frame's bottom field lacks its second.
func inFields(frames, lacking int) []mpegts.Frame {
	return inFieldsOf(frames, lacking, false, func(frame int) []byte {
		return slices.Concat(bytes.Repeat([]byte{byte(20 + 3*frame)}, 256), bytes.Repeat([]byte{128}, 128))
	})
}

// With offsets, each slice corrects its order count, which is the one way of counting that x264 never uses.
func inFieldsOf(frames, lacking int, offsets bool, macroblock func(frame int) []byte) (video []mpegts.Frame) {
	const intra, uncompressed = 7, 25
	for frame := range frames {
		var w fieldWriter
		if frame == 0 {
			w.unit(0x67, func() {
				w.bits(24, 77<<16|10)
				if w.golombs(0, 4); offsets {
					w.golombs(1)
					w.bits(1, 0)
					w.golombs(0, 1, 1, 3) // A bottom field counts 1 more, and a frame 2.
				} else {
					w.golombs(2)
				}
				w.golombs(1)
				w.bits(1, 0)
				w.golombs(1, 0)
				w.bits(5, 0b00100)
			})
			w.unit(0x68, func() {
				for _, flags := range []int{2, 3, 3} {
					w.golombs(make([]int, flags)...)
					w.bits(flags, 0)
				}
			})
		}
		for slice := range 4 {
			bottom, header := slice/2, byte(0x61)
			if frame == lacking && slice == 3 {
				break
			} else if frame+bottom == 0 {
				header = 0x65
			}
			w.unit(header, func() {
				w.golombs(slice%2, intra, 0)
				w.bits(8, frame)
				if w.bits(2, 2+bottom); header == 0x65 {
					w.golombs(0)
				}
				if offsets {
					w.golombs(0)
				}
				if header == 0x65 {
					w.bits(1, 0)
				}
				w.bits(1, 0)
				w.golombs(0, uncompressed)
				w.data, w.used = append(w.data, macroblock(frame)...), 0
			})
		}
		at := mpegts.Time(0).Add(int64(3000 * frame))
		video = append(video, mpegts.Frame{PTS: at, DTS: at, Key: frame == 0, Data: w.data})
	}
	return video
}

func TestAFieldThatLacksASliceIsInDoubt(t *testing.T) {
	t.Parallel()
	require.NoError(t, doubtOf(t, mpegts.H264, inFields(40, -1)))
	for _, lacking := range []int{0, 30} {
		video := inFields(40, lacking)
		e := expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, 40)
		require.False(t, validate.Concealed(run(t, installed(t), e, small)), "the decoder says nothing of it")
		require.ErrorIs(t, doubtOf(t, mpegts.H264, video), ErrDamaged)
	}
}

func TestFieldsOfZerosAreInDoubtOnlyWithAHole(t *testing.T) {
	t.Parallel()
	zeros := func(int) []byte { return append(bytes.Repeat([]byte{0, 0, 3}, 191), 0, 0) } // Each 3 keeps them from being a start code.
	for _, offsets := range []bool{false, true} {
		require.NoError(t, doubtOf(t, mpegts.H264, inFieldsOf(10, -1, offsets, zeros)))
		require.ErrorIs(t, doubtOf(t, mpegts.H264, inFieldsOf(10, 1, offsets, zeros)), ErrDamaged)
	}
}

func TestAPictureThatIsNeverShownIsInDoubt(t *testing.T) {
	t.Parallel()
	video := scan(t, generate(t, "-frames:v 10 -an -c:v libx264 -bf 0")).Video.Frames()
	video[4].Data = append(video[4].Data, video[5].Data...)
	require.ErrorContains(t, doubtOf(t, mpegts.H264, slices.Delete(video, 5, 6)), "second picture")
}

func TestALongPreRollIsSearched(t *testing.T) {
	t.Parallel()
	data := generate(t, "-t 10 -g 300 -sc_threshold 0 -c:v libx264")
	e, err := Expect(FFmpeg, &proof.Source{DurationMs: 2000, LeadIn: 230, Frames: 60}, data)
	require.NoError(t, err)
	require.NoError(t, Doubt(t.Context(), installed(t), e))
}

// A decoder makes grey pictures for the references that an open group's keyframe names, and never shows them.
// A hole in a picture that inherits one of their buffers is grey, and not zero.
func TestAHoleSoonAfterAnOpenGroupsKeyframeIsInDoubt(t *testing.T) {
	t.Parallel()
	track := scan(t, command(t, nil, "-f lavfi -i testsrc2=s=192x192:r=30 -frames 30 -threads 1 -c:v libx265 -preset ultrafast -x265-params "+
		"log-level=none:slices=3:keyint=20:bframes=2:ref=3:b-adapt=0:scenecut=0:repeat-headers=1 -f mpegts -")).Video
	for holed := 1; holed < 6; holed++ {
		video := fromSecondKeyframe(track.Frames())
		video[holed].Data = video[holed].Data[:bytes.LastIndex(video[holed].Data, []byte{0, 0, 1})]
		require.ErrorIs(t, doubtOf(t, track.Codec, video), ErrDamaged, "in frame %d", holed)
	}
}

func TestASearchThatRunsOutOfTimeFindsNoDamage(t *testing.T) {
	t.Parallel()
	video, engine := inFields(40, -1), installed(t)
	engine.timeout = 1
	err := Doubt(t.Context(), engine, expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, uint32(len(video))))
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrDamaged)
}

// Only dye shows these holes, since the pictures are zero anyway. So every frame's buffer must have been dyed.
func TestAHoleInAnyFrameOfZerosIsInDoubt(t *testing.T) {
	t.Parallel()
	track := scan(t, command(t, nil, "-f lavfi -i testsrc2=s=192x192:r=30,lutyuv=y=0:u=0:v=0 -frames 12 -threads 1 -pix_fmt yuv420p -c:v libx265 -preset ultrafast -x265-params "+
		"log-level=none:slices=3:keyint=6:bframes=2:ref=3:b-adapt=0:scenecut=0:repeat-headers=1 -f mpegts -")).Video
	require.NoError(t, doubtOf(t, track.Codec, track.Frames()))
	for holed := range track.Units {
		video := track.Frames()
		video[holed].Data = video[holed].Data[:bytes.LastIndex(video[holed].Data, []byte{0, 0, 1})]
		require.ErrorIs(t, doubtOf(t, track.Codec, video), ErrDamaged, "in frame %d", holed)
	}
}

// withHole gives an H.264 frame its last slice but one twice, in place of its last. That keeps the decoder's count of macroblocks right.
func withHole(frame []byte) []byte {
	frame = frame[:bytes.LastIndex(frame, []byte{0, 0, 1})]
	return slices.Concat(frame, frame[bytes.LastIndex(frame, []byte{0, 0, 1}):])
}

// The keyframes' numbers and order counts go all the way round. Each group has a hole in another frame.
func TestAnyOpenGroupOfH264IsInDoubtOnlyWithAHole(t *testing.T) {
	t.Parallel()
	const group = 7
	for _, params := range []string{"bframes=3", "bframes=2:b-pyramid=none:interlaced=1"} {
		track := scan(t, command(t, nil, "-f lavfi -i testsrc2=s=192x192:r=30,lutyuv=y=0:u=0:v=0 -frames 70 -threads 1 -pix_fmt yuv420p "+
			"-c:v libx264 -x264-params slices=3:keyint=7:open-gop=1:b-adapt=0:scenecut=0:"+params+" -f mpegts -")).Video
		rest := track.Frames()
		for holed := range group + 1 {
			rest = fromSecondKeyframe(rest)
			video := slices.Clone(rest[:group+1])
			require.NoError(t, doubtOf(t, track.Codec, video), "%s, group %d", params, holed)
			video[holed].Data = withHole(video[holed].Data)
			require.ErrorIs(t, doubtOf(t, track.Codec, video), ErrDamaged, "%s, group %d", params, holed)
		}
	}
}
