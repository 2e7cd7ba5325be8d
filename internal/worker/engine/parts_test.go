package engine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

var partLadder = []proof.Profile{{Name: "large", Height: 180, Kbps: 300}, {Name: "capped", Height: 120, Kbps: 100, MaxFrameRate: 15}}

// partCases adds moving pictures at odd frame rates to streamCases. Their headers have a keyframe share.
func partCases(t *testing.T) []streamCase {
	tier.System(t)
	cases := streamCases(t)
	for _, c := range []struct {
		name, rate, options string
		frameRate           uint32
	}{
		{"29.97 frames a second", "30000/1001", "-c:v libx264 -bf 0", 29_970},
		{"50 frames a second, with 8 B-frames", "50", "-c:v libx264 -bf 8 -x264-params b-adapt=0", 50_000},
		{"7 frames a second", "7", "-c:v libx264 -bf 0", 7000},
		{"interlaced, across the wrap", "25", "-c:v libx264 -flags +ildct+ilme -output_ts_offset 95441.3", 25_000},
		{"HEVC with sound", "24000/1001", "-c:v libx265 -preset ultrafast -x265-params log-level=none", 23_976},
	} {
		info := scan(t, command(t, nil, "-f lavfi -i testsrc2=s=320x180:r="+c.rate+" -f lavfi -i sine -t 2 -c:a aac -threads 1 -pes_payload_size 0 "+c.options+" -f mpegts -"))
		data := mpegts.Write(info.Video.Codec, info.Video.Frames(), info.Audio.Frames())
		statement := proof.Source{DurationMs: 2000, Frames: uint32(len(info.Video.Units)), FrameRate: c.frameRate, KeyframeShare: 10}
		for kind, engine := range map[string]Engine{Builtin: builtin{}, FFmpeg: installed(t)} {
			source, err := Expect(kind, &statement, data)
			require.NoError(t, err)
			cases = append(cases, streamCase{kind + "/" + c.name, kind, engine, source})
		}
	}
	return cases
}

// earliestParts gives each part of a source the shortest prefix that finishes it.
func earliestParts(t *testing.T, kind string, source *validate.Expectation) (parts []*validate.Part) {
	header, prefixes := source.Source.Header(), enginetest.Prefixes(source)
	outline, err := Begin(kind, &header, prefixes[0].Data)
	require.NoError(t, err)
	for _, p := range prefixes {
		if require.NoError(t, outline.Extend(p)); p.Ms == 0 {
			continue
		}
		mark := header.Mark(len(p.Data), proof.Sum(p.Data), p.Frames, p.Ms)
		soFar, err := outline.ExpectMark(mark)
		require.NoError(t, err)
		for soFar.Finishes(partLadder[0], len(parts)) && soFar.Finishes(partLadder[1], len(parts)) {
			parts = append(parts, &validate.Part{Part: proof.Part{Index: uint8(len(parts)), Mark: mark}, Expect: soFar})
		}
	}
	count := source.CountParts(partLadder)
	require.Less(t, len(parts), count)
	for i := len(parts); i < count; i++ {
		parts = append(parts, &validate.Part{Part: proof.Part{Index: uint8(i), Source: &source.Source, Last: i == count-1}, Expect: source})
	}
	return parts
}

// pausedAfter returns a source that has the frames of a part's mark, and then the others 600 ms later than they were.
func pausedAfter(t *testing.T, c streamCase, part *validate.Part) *validate.Expectation {
	const pause = 600 * mpegts.TicksPerMs
	info := &c.source.Info
	video, audio := info.Video.Frames(), info.Audio.Frames()
	for i := len(part.Expect.Info.Video.Units); i < len(video); i++ {
		video[i].PTS, video[i].DTS = video[i].PTS.Add(pause), video[i].DTS.Add(pause)
	}
	w := mpegts.NewWriter(info.Video.Codec, info.Audio.Codec, info.Descriptors, 0)
	w.Interleave(video, audio[:len(part.Expect.Info.Audio.Units)])
	other, err := Expect(c.kind, &c.source.Source, w.Bytes())
	require.NoError(t, err)
	return other
}

func TestAPartDependsNeitherOnChunksNorOnHowItsSourceGoesOn(t *testing.T) {
	for _, c := range partCases(t) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			parts := earliestParts(t, c.kind, c.source)
			require.NotNil(t, parts[0].Mark)
			replays, err := runAll(t.Context(), c.engine, c.source, partLadder...)
			require.NoError(t, err)
			for i, profile := range partLadder {
				var cutter validate.PartCutter
				for _, part := range parts {
					require.Equal(t, proof.Sum(part.Media(profile, replays[i])), proof.Sum(cutter.Cut(part, profile, replays[i])))
					_, err := cutter.Check(part, profile, replays[i])
					require.NoError(t, err)
				}
			}
			requireSame := func(part *validate.Part, outputs [][]byte, how string) {
				for i, profile := range partLadder {
					end, finished := part.End(profile, outputs[i])
					require.Equal(t, !part.Last, finished, "part %d of %s, %s", part.Index, profile.Name, how)
					_, err := part.Check(profile, outputs[i][:end])
					require.NoError(t, err)
					require.Equal(t, proof.Sum(part.Media(profile, replays[i])), proof.Sum(part.Media(profile, outputs[i])), "part %d of %s, %s", part.Index, profile.Name, how)
				}
			}
			live := start(t.Context(), c.engine, c.source.Source.Header(), partLadder...)
			for _, part := range parts {
				if requireSame(part, replays, "whole"); part.Mark == nil {
					continue
				}
				live.Write(segment.Prefix{Data: part.Expect.Data, Frames: part.Mark.Frames, Ms: part.Mark.DurationMs})
				require.NoError(t, live.await(part.Mark.DurationMs))
				requireSame(part, live.released[len(live.released)-1], "before any more has come")
				other, how := part.Expect, "when the source ends at its mark"
				if part.Index%2 == 1 {
					other, how = pausedAfter(t, c, part), "when the source pauses after its mark"
				}
				outputs, err := runAll(t.Context(), c.engine, other, partLadder...)
				require.NoError(t, err)
				requireSame(part, outputs, how)
			}
			media, err := RunToMark(t.Context(), c.engine, parts[0], partLadder[1])
			require.NoError(t, err)
			require.Equal(t, proof.Sum(parts[0].Media(partLadder[1], replays[1])), proof.Sum(media))

			for i, profile := range partLadder {
				require.Equal(t, proof.Sum(replays[i]), proof.Sum(joined(parts, func(p *validate.Part) []byte { return p.Media(profile, replays[i]) })))
			}
			if c.source.Info.Audio.Codec != 0 {
				require.Equal(t, c.source.Audio(), joined(parts, func(p *validate.Part) []byte { return p.Audio(partLadder[0]) }))
			}
		})
	}
}

// joined puts a rendition together from its parts, each of which must begin with its tables.
func joined(parts []*validate.Part, media func(*validate.Part) []byte) []byte {
	whole := media(parts[0])
	for _, part := range parts[1:] {
		rest, hasTables := bytes.CutPrefix(media(part), whole[:mpegts.TablesBytes])
		if !hasTables {
			return nil
		}
		whole = append(whole, rest...)
	}
	return whole
}

func TestASteadySourceHasSixPartsOfTenPictures(t *testing.T) {
	t.Parallel()
	data := generate(t, "-t 2 -an -c:v libx264 -bf 0")
	source, err := Expect(FFmpeg, &proof.Source{DurationMs: 2000, Frames: 60, FrameRate: 30_000, KeyframeShare: 10}, data)
	require.NoError(t, err)
	output, parts := run(t, installed(t), source, partLadder[0]), earliestParts(t, FFmpeg, source)
	require.Len(t, parts, 6)
	for i, part := range parts {
		end, _ := part.End(partLadder[0], output)
		if requireFrames(t, output[:end], 0, 10*(i+1)); !part.Last {
			require.EqualValues(t, 10*(i+1)+1, part.Mark.Frames, "a part waits for one more frame, and no longer")
		}
	}
}

func TestTheCheckOfAPartRefusesWhatIsNotTheSources(t *testing.T) {
	t.Parallel()
	source, profile := expect(t, FFmpeg, clip.Segment(0), 0, 60), partLadder[0]
	right, part := scan(t, run(t, installed(t), source, profile)), earliestParts(t, FFmpeg, source)[1]
	smaller := scan(t, run(t, installed(t), source, small))
	for _, c := range []struct {
		want  string
		spoil func(video, audio []mpegts.Frame) (_, _ []mpegts.Frame)
	}{
		{"the source shows it at", func(v, a []mpegts.Frame) (_, _ []mpegts.Frame) { return slices.Delete(v, 15, 16), a }},
		{"picture is 214x120", func(_, a []mpegts.Frame) (_, _ []mpegts.Frame) { return smaller.Video.Frames(), a }},
		{"audio is not the source's", func(v, a []mpegts.Frame) (_, _ []mpegts.Frame) { return v, a[:1] }},
		{"the tables differ", func(v, _ []mpegts.Frame) (_, _ []mpegts.Frame) { return v, nil }},
		{"audio frame 1 differs", func(v, a []mpegts.Frame) (_, _ []mpegts.Frame) { a[1].Data[20]++; return v, a }},
	} {
		video, audio := c.spoil(right.Video.Frames(), right.Audio.Frames())
		output := mpegts.Write(mpegts.H264, video, audio)
		end, finished := part.End(profile, output)
		require.True(t, finished)
		_, err := part.Check(profile, output[:end])
		require.ErrorContains(t, err, c.want)
		var cutter validate.PartCutter
		cutter.Cut(part, profile, output)
		_, err = cutter.Check(part, profile, output)
		require.ErrorContains(t, err, c.want)
	}
}
