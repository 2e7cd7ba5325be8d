package engine

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

var small = proof.Profile{Name: "small", Height: 120, Kbps: 200}

func expect(t testing.TB, engine string, data []byte, preRoll, frames uint32) *validate.Expectation {
	t.Helper()
	e, err := Expect(engine, &proof.Source{Hash: proof.Sum(data), DurationMs: 2000, LeadIn: preRoll, Frames: frames}, data)
	require.NoError(t, err)
	return e
}

func run(t testing.TB, engine Engine, e *validate.Expectation, profile proof.Profile) []byte {
	t.Helper()
	output, err := Run(t.Context(), engine, e, profile)
	require.NoError(t, err)
	return output
}

func scan(t testing.TB, data []byte) *mpegts.Info {
	t.Helper()
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	return &info
}

func TestExpectHoldsTheStatementAgainstTheBytes(t *testing.T) {
	data := clip.Segment(0)
	for want, src := range map[string]proof.Source{
		"too few to skip 1 and keep 60": {DurationMs: 2000, LeadIn: 1, Frames: 60},
		"too few to skip 4294967295":    {DurationMs: 2000, LeadIn: 1<<32 - 1, Frames: 2},
		"the limit is 600":              {DurationMs: 2000, Frames: 601},
		"says that it lasts 100":        {DurationMs: 100, Frames: 60},
		"lasts 0 ms":                    {Frames: 60},
		"lasts 2500 ms":                 {DurationMs: 2500, Frames: 60},
	} {
		_, err := Expect(FFmpeg, &src, data)
		require.ErrorContains(t, err, want)
	}
	one, noise := &proof.Source{DurationMs: 2000, Frames: 1}, filler.Fill(0, 16, 16, []mpegts.Time{0}, 0)
	_, err := Expect(FFmpeg, one, noise)
	require.ErrorContains(t, err, "needs the builtin engine")
	_, err = Expect("x", one, noise)
	require.ErrorContains(t, err, `unknown engine "x"`)
	_, err = Expect(Builtin, &proof.Source{DurationMs: 2000}, noise)
	require.ErrorContains(t, err, "keeps no video frame")
	_, err = Expect(Builtin, one, filler.Fill(0, 7680, 4320, []mpegts.Time{0}, 0))
	require.ErrorContains(t, err, "7680x4320")
}

func TestCheckRefusesWrongStructure(t *testing.T) {
	e := expect(t, FFmpeg, clip.Segment(1), 0, 60)
	good := run(t, installed(t), e, small)
	shape, err := e.Check(small, good)
	require.NoError(t, err)
	require.Equal(t, validate.Shape{Width: 214, Height: 120, Codecs: "avc1.64000c,mp4a.40.2", FrameRate: 30_000, Transfer: 1}, shape)

	info := scan(t, good)
	edit := func(change func(video, audio []mpegts.Frame)) []byte {
		video, audio := info.Video.Frames(), info.Audio.Frames()
		change(video, audio)
		return mpegts.Write(mpegts.H264, video, audio)
	}
	video, audio := info.Video.Frames(), info.Audio.Frames()
	for _, c := range []struct {
		want   string
		output []byte
	}{
		{"malformed", nil},
		{"malformed", bytes.Repeat([]byte{7}, 1880)},
		{"the limit is", bytes.Repeat(good, 10)},
		{"59 video frames", mpegts.Write(mpegts.H264, video[:59], audio)},
		{"0 video frames", mpegts.Write(0, nil, audio)},
		{"audio is not", mpegts.Write(mpegts.H264, video, nil)},
		{"audio is not", edit(func(_, audio []mpegts.Frame) { audio[1].Data[20]++ })},
		{"audio is not", edit(func(_, audio []mpegts.Frame) { audio[1].PTS++ })},
		{"frame 30", edit(func(video, _ []mpegts.Frame) { video[30].PTS++ })},
		{"frame 31", edit(func(video, _ []mpegts.Frame) { video[31].DTS-- })},
		{"keyframe", edit(func(video, _ []mpegts.Frame) {
			video[0].Data = h26x.WithParameters(h26x.H264, video[1].Data, video[0].Data)
		})},
		{"picture is 178x100", run(t, installed(t), e, proof.Profile{Height: 100, Kbps: 100})},
		{"frame 0", run(t, installed(t), expect(t, FFmpeg, clip.Segment(5), 0, 60), small)},
		{"source's kind", filler.Fill(0, 214, 120, e.Times, 0)},
	} {
		_, err := e.Check(small, c.output)
		require.ErrorContains(t, err, c.want)
	}
}

func TestBuiltinScalesFiller(t *testing.T) {
	data, frames := filler.Source(1, 47721, 1_500_000, 2000) // Its timestamps wrap.
	e, total := expect(t, Builtin, data, 0, frames), 0
	for _, profile := range proof.DefaultLadder() {
		output := run(t, builtin{}, e, profile)
		shape, err := e.Check(profile, output)
		require.NoError(t, err)
		require.Equal(t, profile.Height, shape.Height)
		require.InEpsilon(t, 1_400_000*int(profile.Kbps)/5500, len(output), 0.01)
		total += len(output)
	}
	require.InEpsilon(t, 1_400_000, total, 0.001)
}

func TestBuiltinDependsOnAllItIsGiven(t *testing.T) {
	noise, fillerFrames := filler.Source(1, 1, 8192, 2000)
	for frames, data := range map[uint32][]byte{fillerFrames: noise, 60: mpegts.Stamp(clip.Segment(0), [32]byte{})} {
		e := expect(t, Builtin, data, 0, frames)
		changed := slices.Clone(data)
		changed[len(changed)-1] ^= 1
		output := run(t, builtin{}, e, small)
		require.Equal(t, output, run(t, builtin{}, e, small))
		require.NotEqual(t, output, run(t, builtin{}, expect(t, Builtin, changed, 0, frames), small))
		require.NotEqual(t, output, run(t, builtin{}, e, proof.Profile{Name: "other", Height: 120, Kbps: 200}))
		require.NotEqual(t, output, run(t, builtin{cost: 3}, e, small))
	}
}

func TestBuiltinStopsWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	done := make(chan error)
	StartWhole(builtin{cost: 1 << 31}, expect(t, Builtin, clip.Segment(0), 0, 60), []Rendition{{Ctx: ctx, Profile: small, Done: func(_ []byte, err error) { done <- err }}})
	require.ErrorIs(t, <-done, context.Canceled)
}

func TestBuiltinKeepsVideoPlayable(t *testing.T) {
	data := generate(t, "-t 2 -c:v libx264 -bf 0 -g 60 -an")
	first := run(t, builtin{}, expect(t, Builtin, data, 0, 25), small)
	second := run(t, builtin{}, expect(t, Builtin, data, 25, 35), small)
	requireFrames(t, slices.Concat(first, second), 0, 60)
}

// FuzzCheck demands that a source that Expect takes has a builtin output, and that no output breaks Check.
func FuzzCheck(f *testing.F) {
	noise, _ := filler.Source(1, 1, 1000, 2000)
	f.Add(noise, uint8(0), uint8(1), run(f, builtin{}, expect(f, Builtin, noise, 0, 1), small))
	info := scan(f, clip.Segment(0))
	video, audio := info.Video.Frames()[:4], info.Audio.Frames()[:1]
	for i := range video {
		video[i].Data = h26x.WithoutUserData(video[i].Data)[:100]
	}
	audio[0].Data = audio[0].Data[:100]
	data := mpegts.Write(mpegts.H264, video, audio)
	f.Add(data, uint8(1), uint8(2), run(f, builtin{}, expect(f, Builtin, data, 1, 2), small))
	f.Fuzz(func(t *testing.T, source []byte, preRoll, frames uint8, output []byte) {
		for _, engine := range []string{Builtin, FFmpeg} {
			e, err := Expect(engine, &proof.Source{DurationMs: 2000, LeadIn: uint32(preRoll), Frames: uint32(frames)}, source)
			if err != nil {
				continue
			}
			if _, err := e.Check(small, output); err == nil {
				require.Len(t, scan(t, output).Video.Units, int(frames))
			}
			if engine == Builtin {
				if _, err := Run(t.Context(), builtin{}, e, small); err != nil {
					require.ErrorIs(t, err, ErrBadSource)
					require.Positive(t, e.KeptUnits()[0], "only a first frame that Expect has not read can be at fault")
				}
			}
		}
	})
}

func BenchmarkBuiltinJob(b *testing.B) {
	data, frames := filler.Source(1, 1, 8192, 2000)
	src, profile := &proof.Source{DurationMs: 2000, Frames: frames}, proof.DefaultLadder()[1]
	for b.Loop() {
		e, err := Expect(Builtin, src, data)
		if err == nil {
			_, err = Run(b.Context(), builtin{}, e, profile)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

// An encoder begins every keyframe with the same headers, and the clip loops.
func TestBuiltinWorkCannotBeKeptForAnotherSegment(t *testing.T) {
	for _, frames := range []uint32{0, 60} {
		var marks [][]byte
		for _, n := range []uint64{0, 4} {
			e := expect(t, Builtin, clip.Segment(n), 0, frames)
			e.Source.Hash = proof.Hash{} // It is only the last link of the chain.
			output := run(t, builtin{cost: 3}, e, small)
			marks = append(marks, output[len(output)-len(proof.Hash{}):])
		}
		require.NotEqual(t, marks[0], marks[1])
	}
}
