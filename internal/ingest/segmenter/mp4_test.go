package segmenter_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/mp4"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A quirkyEncoder sends one film again and again, each time with other faults, and is cut off anywhere.
type quirkyEncoder struct {
	*rand.Rand
	film                       film
	mono, checksums, manyUnits bool
}

func (e quirkyEncoder) broadcast(t *testing.T, returns bool) *viewer {
	m := mixture{bundle: []int{1, 4, 16}[e.IntN(3)], lag: e.Int64N(700) - 200}
	fault := spans{{2000 + e.Int64N(4000), 300 + e.Int64N(4000)}}
	*[]*spans{&m.pauses, &m.mutes, &m.jumps, new(spans)}[e.IntN(4)] = fault
	inputs, _ := m.inputs(e.film)
	end, soundless := filmStart+3*second+e.Int64N(9*second), returns && e.IntN(3) == 0
	inputs = slices.DeleteFunc(inputs, func(in input) bool { return in.sent > end || soundless && in.codec == mpegts.AAC })
	origin := []int64{0, 1<<33 - filmStart - 2*second}[e.IntN(2)]
	for i := range inputs {
		in := &inputs[i]
		if in.move(origin); in.codec == mpegts.AAC {
			in.Data = e.respell(in.Data)
		}
		for n := 0; e.manyUnits && in.codec == mpegts.H264 && n < 60; n++ {
			in.Data = beforeSlice(in.Data, "\x06\x04\x01\xb5\x80")
		}
	}
	if soundless {
		return returning(t, inputs, false, false)
	}
	return cutDeclared(t, inputs, always)
}

func (e quirkyEncoder) respell(message []byte) (out []byte) {
	for frame := range slices.Chunk(slices.Clone(message), 15) {
		if e.mono {
			frame[3] = 1 << 6
		}
		if e.checksums {
			frame[1], frame[4], frame[5] = 0xf0, 17>>3, 17&7<<5
			frame = slices.Insert(frame, 7, 0xab, 0xcd)
		}
		out = append(out, frame...)
	}
	return out
}

// A cue is a frame, by the number that ends it, and when it is played on a timeline.
type cue struct {
	number, timeline int
	at               int64
}

// playMP4 returns the file's cues as a browser has them, which plays frames of sound back to back whatever their durations say.
func playMP4(t *testing.T, data []byte) (pictures, sounds []cue) {
	var file pmp4.Presentation
	require.NoError(t, file.Unmarshal(bytes.NewReader(data)))
	edits := bytes.Split(data, []byte("elst"))[1:]
	for i, track := range file.Tracks {
		at := int64(0)
		if edit := edits[i]; edit[7] == 2 {
			at = (int64(edit[9])<<16 | int64(edit[10])<<8 | int64(edit[11])) * milli // The track begins after a pause.
		}
		for _, sample := range track.Samples {
			payload, err := sample.GetPayload()
			require.NoError(t, err)
			if track.Codec.IsVideo() {
				require.True(t, sample.Duration > 0 && sample.PTSOffset >= 0)
				pictures, at = append(pictures, cue{numberOf(mpegts.Frame{Data: payload}), 0, at + int64(sample.PTSOffset)}), at+int64(sample.Duration)
				continue
			}
			if len(payload) >= 8 {
				require.Len(t, payload, 8, "a sound's header was not all taken off")
				sounds = append(sounds, cue{numberOf(mpegts.Frame{Data: payload}), 0, at})
			}
			at += audioStep
		}
	}
	return pictures, sounds
}

// listed returns what a gateway lists as the source rendition: the segment itself, or else a worker's output.
func listed(t *testing.T, seg segment) []byte {
	source, err := engine.Expect(engine.Builtin, &proof.Source{DurationMs: seg.DurationMs, LeadIn: seg.LeadIn, Frames: seg.Frames}, seg.Data)
	require.NoError(t, err)
	if _, obstacle := source.Passthrough(); obstacle == "" {
		return seg.Data
	}
	builtin, err := engine.New(&identity.Network{Engine: engine.Builtin})
	require.NoError(t, err)
	output, err := engine.Run(t.Context(), builtin, source, proof.DefaultLadder()[0])
	require.NoError(t, err)
	return output
}

func TestWhateverIsCutMakesAnMP4WithEveryFrameOnTime(t *testing.T) {
	t.Parallel()
	all := films(t)
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			e := quirkyEncoder{random, all[random.IntN(len(all))], random.IntN(2) == 0, random.IntN(4) == 0, random.IntN(8) == 0}
			var file mp4.File
			var pictures, sounds []cue
			var recorded recordedFilm
			timeline := 0
			for n := range 4 {
				for i, seg := range e.broadcast(t, n > 0).segments {
					data, afterBreak := listed(t, seg), i == 0 || seg.Discontinuity
					if require.NoError(t, file.Add(data, afterBreak)); afterBreak {
						timeline++
					}
					recorded.add(data, afterBreak)
					info, _ := mpegts.Scan(data)
					for _, f := range info.Video.Frames() {
						pictures = append(pictures, cue{numberOf(f), timeline, f.PTS.Sub(0)})
					}
					for _, f := range slices.DeleteFunc(info.Audio.Frames(), isSilence) {
						sounds = append(sounds, cue{numberOf(f), timeline, f.PTS.Sub(0)})
					}
				}
			}
			pieces, err := file.Finish()
			require.NoError(t, err)
			require.True(t, bytes.Equal(slices.Concat(pieces...), recorded.clip(t)), "a clip of its recording has another MP4")
			shown, heard := playMP4(t, slices.Concat(pieces...))
			offsets := map[int]int64{}
			requireOnTime(t, "picture", pictures, shown, offsets, 0)
			requireOnTime(t, "sound", sounds, heard, offsets, audioStep/2+2*milli)
		})
	}
}

// requireOnTime demands the same frames, and one offset for all those of a timeline.
func requireOnTime(t *testing.T, kind string, want, got []cue, offsets map[int]int64, within int64) {
	require.Equal(t, len(want), len(got), "%ss", kind)
	for i, w := range want {
		if _, ok := offsets[w.timeline]; !ok {
			offsets[w.timeline] = got[i].at - w.at
		}
		if off := got[i].at - w.at - offsets[w.timeline]; got[i].number != w.number || max(off, -off) > within {
			require.Failf(t, "a frame is not on time", "%s %+v is %+v, %d ticks off", kind, w, got[i], off)
		}
	}
}
