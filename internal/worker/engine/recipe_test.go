package engine

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

func TestARateFarFromTheNominalKeepsTheBitrate(t *testing.T) {
	t.Parallel()
	for _, rate := range []uint32{5, 30, 120} {
		data := command(t, nil, fmt.Sprintf("-f lavfi -i testsrc2=s=320x180:r=%d,noise=alls=30:allf=t -t 2 -c:v libx264 -preset ultrafast -qp 20 -f mpegts -", rate))
		for _, nominal := range []uint32{1, 30, 240} {
			output := run(t, installed(t), atRate(t, expect(t, FFmpeg, data, 0, 2*rate), nominal), proof.Profile{Height: 180, Kbps: 200})
			require.InEpsilon(t, 200, scan(t, output).Video.Bytes*8/2000, 0.25, "%d frames a second, where the header says %d", rate, nominal)
		}
	}
}

// layouts returns an engine that encodes beside its decoder, and one that encodes everything in other processes.
func layouts(t *testing.T) map[string]*ffmpeg {
	tier.System(t)
	beside, apart := installed(t), installed(t)
	beside.layout, apart.layout = oneProcess, overPipes
	apart.layout.lightSource = 0
	return map[string]*ffmpeg{"beside the decoder": beside, "over a pipe": apart}
}

// Many hardware encoders leave it out of the sequence parameter set.
func TestBFramesWhoseDepthIsNotStated(t *testing.T) {
	t.Parallel()
	video := scan(t, generate(t, "-t 1 -an -c:v libx264 -crf 10 -profile:v main -s 320x176 -x264-params bframes=7:b-adapt=0:scenecut=0")).Video.Frames()
	video[0].Data = withoutVUI(t, video[0].Data)
	e := expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, 30)
	require.True(t, e.Info.Coding.Unstated)
	s := start(t.Context(), installed(t), e.Source.Header(), small)
	for _, p := range enginetest.Prefixes(e) {
		s.Write(p)
		require.NoError(t, s.await(p.Ms))
	}
	outputs, err := s.finish(e)
	require.NoError(t, err)
	requireFrames(t, outputs[0], 0, 30)
}

// withoutVUI ends the sequence parameter set at the one bit whose clearing leaves the same picture and no VUI.
func withoutVUI(t *testing.T, frame []byte) []byte {
	var units h264.AnnexB
	require.NoError(t, units.Unmarshal(frame))
	i := slices.IndexFunc(units, func(unit []byte) bool { return unit[0]&31 == 7 })
	var want h264.SPS
	require.NoError(t, want.Unmarshal(units[i]))
	want.VUI = nil
	for bit := 32; bit < 8*len(units[i]); bit++ {
		cut := append(slices.Clone(units[i][:bit/8+1]), 0)
		cut[bit/8] &^= 0xff >> (bit % 8)
		cut[(bit+1)/8] |= 0x80 >> ((bit + 1) % 8) // The stop bit.
		if got := (h264.SPS{}); got.Unmarshal(cut) == nil && reflect.DeepEqual(want, got) {
			units[i] = cut
			break
		}
	}
	frame, err := units.Marshal()
	require.NoError(t, err)
	return frame
}

func TestHeavySourcesAreDecodedOnceAndSpread(t *testing.T) {
	for _, c := range []struct {
		width, height, rate int
		want                [][]int
	}{
		{640, 360, 30, [][]int{{0, 1, 2, 3}}},
		{1280, 720, 30, [][]int{{1, 2, 3}, {0}}},
		{1920, 1080, 60, [][]int{nil, {0}, {1, 2, 3}}},
	} {
		r := recipe{picture: h26x.Picture{Width: c.width, Height: c.height, PixelWidth: 1, PixelHeight: 1}, frameRate: 1000 * c.rate, layout: overPipes}
		r.decimator = func(proof.Profile) (all validate.Decimator) { return all }
		var got [][]int
		for _, s := range r.stages(proof.DefaultLadder()) {
			got = append(got, s.renditions)
		}
		require.Equal(t, c.want, got)
	}
}

// The ladder has renditions above and below the base picture, and more of them than one encoder takes.
func TestSameBytesTogetherAndApartInEachLayout(t *testing.T) {
	data := command(t, nil, "-f lavfi -i testsrc2=s=1440x810:r=60 -frames:v 4 -c:v libx264 -preset ultrafast -f mpegts -")
	e := atRate(t, expect(t, FFmpeg, data, 1, 3), 60)
	ladder := append(proof.DefaultLadder(), proof.Profile{Height: 1080, Kbps: 6000})
	for name, engine := range layouts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outputs, err := runAll(t.Context(), engine, e, ladder...)
			require.NoError(t, err)
			for i, together := range outputs {
				require.Equal(t, proof.Sum(together), proof.Sum(run(t, engine, e, ladder[i])), "rendition %d", i)
			}
		})
	}
}
