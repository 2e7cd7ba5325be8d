package segmenter_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// requireSoundBeginsWithThePicture demands what hls.js needs to start in a segment, which it dates by its sound.
func (v *viewer) requireSoundBeginsWithThePicture() {
	for i, seg := range v.segments[:len(v.segments)-1] {
		info, _ := mpegts.Scan(seg.Data)
		require.True(v.t, seg.Frames > 0 && len(info.Audio.Units) > 0, "the tracks of segment %d", i)
		require.Less(v.t, sortedTimes(info)[seg.LeadIn].Sub(info.Audio.Units[0].PTS), int64(250*milli), "the lead of the sound in segment %d", i)
	}
}

func TestSoundThatIsGatheredLateOrMutedNeverLeadsItsSegment(t *testing.T) {
	t.Parallel()
	all := films(t)
	rapid.Check(t, func(t *rapid.T) {
		m := mixture{bundle: rapid.SampledFrom([]int{1, 4, 16, 32}).Draw(t, "sounds in a message"), lag: rapid.Int64Range(-300, 900).Draw(t, "lag")}
		if rapid.Bool().Draw(t, "muted") {
			m.mutes = spans{{rapid.Int64Range(6000, 8000).Draw(t, "from"), rapid.Int64Range(3000, 9000).Draw(t, "length")}}
		}
		inputs, _ := m.inputs(rapid.SampledFrom(all).Draw(t, "film"))
		cutDeclared(t, inputs, drawPace(t)).requireSoundBeginsWithThePicture()
	})
}

// returning cuts a stream on a channel whose viewers are playing both tracks.
func returning(t *testing.T, inputs []input, declared, uploaded bool) *viewer {
	v := &viewer{t: t}
	s := segmenter.New(joined(t, v.take))
	s.TracksOnAir = func() (video, audio bool) { return true, true }
	s.Expect(declared || inputs[0].codec != mpegts.AAC, declared || inputs[0].codec == mpegts.AAC)
	if uploaded {
		return v.upload(s, inputs)
	}
	return v.watch(s, inputs, always)
}

func TestAnEncoderThatReturnsWithoutATrackGetsAStandIn(t *testing.T) {
	t.Parallel()
	whole := shoot(t, 30, pyramid).withSound(4, 0)
	for _, lacksSound := range []bool{true, false} {
		inputs := slices.DeleteFunc(slices.Clone(whole), func(in input) bool { return (in.codec == mpegts.AAC) == lacksSound })
		for _, way := range []struct{ declared, uploaded bool }{{false, false}, {true, false}, {false, true}} {
			v := returning(t, inputs, way.declared, way.uploaded)
			v.requireSoundBeginsWithThePicture()
			require.Zero(t, v.discontinuities, "%+v", way)
			require.Empty(t, v.books.causes)
			require.InDelta(t, filmLength/milli, v.durationMs, 100)
		}
	}
}

func TestAnEncoderThatReturnsWithItsSoundALittleLateGetsNoStandIn(t *testing.T) {
	t.Parallel()
	inputs := shoot(t, 30, pyramid).withSound(1, 900*milli)
	v := returning(t, inputs, false, false)
	requireAllOnce(t, v, inputs, "late sound")
	_, sounds := v.played()
	require.EqualValues(t, filmStart, sounds[0][0].at)
}

func TestThePictureThatStandsInIsBlack(t *testing.T) {
	t.Parallel()
	var inputs []input
	for n := range 100 {
		inputs = append(inputs, sound(n, 2, int64(n)*audioStep))
	}
	path := filepath.Join(t.TempDir(), "black.ts")
	require.NoError(t, os.WriteFile(path, returning(t, inputs, false, false).segments[0].Data, 0o600))
	const luma = 512 * 288
	picture := samples.FFmpeg(t, "-xerror", "-err_detect", "explode", "-i", path, "-an", "-frames:v", "1", "-f", "rawvideo", "-")
	require.True(t, bytes.Equal(append(bytes.Repeat([]byte{16}, luma), bytes.Repeat([]byte{128}, luma/2)...), picture))
}
