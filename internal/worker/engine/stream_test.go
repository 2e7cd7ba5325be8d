package engine

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// A session is a Transcoder and all that it has said.
type session struct {
	Transcoder
	moved chan struct{}
	done  sync.WaitGroup

	mu       sync.Mutex
	ms       uint32
	released [][][]byte
	outputs  [][]byte
	err      error
}

func start(ctx context.Context, engine Engine, header proof.Header, profiles ...proof.Profile) *session {
	s := &session{moved: make(chan struct{}, 1), outputs: make([][]byte, len(profiles))}
	note := func(change func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		change()
		select {
		case s.moved <- struct{}{}:
		default:
		}
	}
	renditions := make([]Rendition, len(profiles))
	s.done.Add(len(profiles))
	for i, profile := range profiles {
		renditions[i] = Rendition{Ctx: ctx, Profile: profile, Done: func(output []byte, err error) {
			note(func() { s.outputs[i], s.err = output, cmp.Or(s.err, err) })
			s.done.Done()
		}}
	}
	s.Transcoder = engine.Start(&header, renditions, func(ms uint32, outputs [][]byte) {
		note(func() { s.ms, s.released = ms, append(s.released, outputs) })
	})
	return s
}

// await returns once the source is finished up to ms, or the engine has failed. An engine that waits for more input times out.
func (s *session) await(ms uint32) error {
	for ; ; <-s.moved {
		s.mu.Lock()
		reached, err := s.ms, s.err
		s.mu.Unlock()
		if reached >= ms || err != nil {
			return err
		}
	}
}

func (s *session) finish(source *validate.Expectation) ([][]byte, error) {
	s.Close(source)
	s.done.Wait()
	return s.outputs, s.err
}

func atRate(t testing.TB, e *validate.Expectation, perSecond uint32) *validate.Expectation {
	src := e.Source
	src.FrameRate = 1000 * perSecond
	again, err := Expect(FFmpeg, &src, e.Data)
	require.NoError(t, err)
	return again
}

type streamCase struct {
	name, kind string
	engine     Engine
	source     *validate.Expectation
}

func streamCases(t *testing.T) (cases []streamCase) {
	tier.System(t)
	add := func(name string, data []byte, preRoll, frames uint32) {
		cases = append(cases, streamCase{"builtin/" + name, Builtin, builtin{cost: 2}, expect(t, Builtin, data, preRoll, frames)},
			streamCase{"ffmpeg/" + name, FFmpeg, installed(t), expect(t, FFmpeg, data, preRoll, frames)})
	}
	add("B-frames, cut at both ends", clip.Segment(1), 7, 42)
	add("audio only", mpegts.Write(0, nil, scan(t, clip.Segment(0)).Audio.Frames()), 0, 0)
	video := scan(t, generate(t, "-t 2 -an -c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=20:bframes=3:b-adapt=0:scenecut=0:repeat-headers=1")).Video.Frames()
	video = video[1+slices.IndexFunc(video[1:], func(f mpegts.Frame) bool { return f.Key }):]
	add("HEVC in open groups", mpegts.Write(mpegts.HEVC, video, nil), 5, 30)
	add("video that pauses twice", generate(t, `-t 2 -c:v libx264 -bf 0 -vf trim=end=2,select=lt(n\,4)+between(n\,25\,30) -fps_mode passthrough`), 1, 9)
	noise, frames := filler.Source(1, 1, 200_000, 2000)
	return append(cases,
		streamCase{"builtin/filler", Builtin, builtin{}, expect(t, Builtin, noise, 0, frames)},
		streamCase{"ffmpeg/over several processes", FFmpeg, layouts(t)["over a pipe"], expect(t, FFmpeg, clip.Segment(0), 3, 20)})
}

func TestAnyChunkingGivesTheBytesOfAWholeReplay(t *testing.T) {
	ladder := []proof.Profile{{Name: "large", Height: 360, Kbps: 700}, {Name: "slow", Height: 120, Kbps: 200, MaxFrameRate: 12}}
	for _, c := range streamCases(t) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			replays := [][]byte{run(t, c.engine, c.source, ladder[0]), run(t, c.engine, c.source, ladder[1])}
			prefixes, header := enginetest.Prefixes(c.source), c.source.Source.Header()
			outline, err := Begin(c.kind, &header, prefixes[0].Data)
			require.NoError(t, err)
			property := func(t *rapid.T) {
				header.NominalMs = rapid.Uint32Range(1, proof.MaxDurationMs).Draw(t, "nominal")
				s, longest := start(t.Context(), c.engine, header, ladder...), rapid.IntRange(1, len(prefixes)).Draw(t, "longest")
				// A sender may say late that frames are kept, and may send the next chunk before the last is finished.
				lag := rapid.IntRange(0, 10).Draw(t, "lag")
				for i := rapid.IntRange(0, longest).Draw(t, "first"); i < len(prefixes); i += rapid.IntRange(1, longest).Draw(t, "step") {
					p := prefixes[max(i-lag, 0)]
					p.Data = prefixes[i].Data
					if s.Write(p); rapid.Bool().Draw(t, "wait") {
						require.NoError(t, s.await(p.Ms))
						s.mu.Lock()
						for k, output := range slices.Concat(s.released[max(len(s.released)-1, 0):]...) {
							assert.LessOrEqual(t, len(output), outline.MaxBytes(ladder[k], p))
						}
						s.mu.Unlock()
					}
				}
				outputs, err := s.finish(c.source)
				require.NoError(t, err)
				for k, replay := range replays {
					require.Equal(t, proof.Sum(replay), proof.Sum(outputs[k]))
					for _, released := range s.released {
						require.True(t, bytes.HasPrefix(replay, released[k]))
					}
				}
			}
			if c.kind == Builtin {
				rapid.Check(t, property)
				return
			}
			// Each case starts processes, so there are few.
			chunkings := rapid.Custom(func(t *rapid.T) bool { property(t); return true })
			for range 4 {
				seed := rand.Int()
				t.Log("seed", seed)
				chunkings.Example(seed)
			}
		})
	}
}

func TestEachFrameIsReleasedWithoutWaitingForMore(t *testing.T) {
	for _, c := range streamCases(t) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			large := proof.Profile{Height: 360, Kbps: 700}
			s, prefixes := start(t.Context(), c.engine, c.source.Source.Header(), large), enginetest.Prefixes(c.source)
			for _, p := range prefixes {
				s.Write(p)
				require.NoError(t, s.await(p.Ms))
			}
			outputs, err := s.finish(c.source)
			require.NoError(t, err)
			all, early := scan(t, outputs[0]), scan(t, s.released[len(s.released)-1][0])
			if len(all.Video.Units) == 0 {
				require.Len(t, early.Audio.Units, len(all.Audio.Units)-1)
				return
			}
			// The last frame has not been sent, and the decoder and the encoder hold three. Video also waits for the next run of audio.
			held := 4
			if len(all.Audio.Units) > 0 {
				held += 10
			}
			require.GreaterOrEqual(t, len(early.Video.Units), len(all.Video.Units)-held)
			require.Positive(t, s.Used())
		})
	}
}

func TestAnEngineThatHasStoppedShowsNoProgress(t *testing.T) {
	// The one frame that the first chunk keeps is held back, but the pre-roll before it is work.
	for frames, preRoll := range map[uint32]uint32{30: 0, 1: 24} {
		e, stuck := expect(t, FFmpeg, clip.Segment(0), preRoll, 30), installed(t)
		stuck.path, stuck.timeout = script(t, "exec sleep 600"), 300*time.Millisecond
		s, prefixes := start(t.Context(), stuck, e.Source.Header(), small), enginetest.Prefixes(e)
		p := prefixes[slices.IndexFunc(prefixes, func(p segment.Prefix) bool { return p.Frames >= frames })]
		p.Frames, p.Ms = frames, 33*frames
		s.Write(p)
		require.ErrorContains(t, s.await(1), "took more than")
	}
}

// Each of these would otherwise let a sender make an honest worker sign what no referee would make.
func TestChunksThatMisleadGetNoOutput(t *testing.T) {
	video := scan(t, clip.Segment(0)).Video.Frames()
	data := mpegts.Write(mpegts.H264, video, nil)
	for kind, engine := range map[string]Engine{Builtin: builtin{}, FFmpeg: installed(t)} {
		e := expect(t, kind, data, 0, 30)
		prefixes := enginetest.Prefixes(e)
		// One that ends with a frame which is shown after some that have not come.
		gap := prefixes[slices.IndexFunc(prefixes, func(p segment.Prefix) bool { return len(scan(t, p.Data).Video.Units) > int(p.Frames) })]
		last := prefixes[len(prefixes)-1]
		for _, c := range []struct {
			want string
			p    segment.Prefix
		}{
			{"ends inside a frame", segment.Prefix{Data: prefixes[0].Data[:len(prefixes[0].Data)-mpegts.PacketBytes], Frames: 1, Ms: 1}},
			{"took back", segment.Prefix{Data: gap.Data, Frames: gap.Frames + 1, Ms: 1}},
			{"took back", segment.Prefix{Data: last.Data, Frames: 31, Ms: 2000}},
			{"took back", segment.Prefix{Data: last.Data, Frames: 30, Ms: 2001}},
			{"too few", segment.Prefix{Data: gap.Data, Frames: 30, Ms: 1}},
			{"not the one", segment.Prefix{Data: mpegts.Write(mpegts.H264, scan(t, clip.Segment(1)).Video.Frames(), nil), Frames: 1, Ms: 1}},
		} {
			s := start(t.Context(), engine, e.Source.Header(), small)
			s.Write(c.p)
			_ = s.await(1)
			outputs, err := s.finish(e)
			require.ErrorIs(t, err, ErrBadSource, "%s: %s", kind, c.want)
			require.ErrorContains(t, err, c.want)
			require.Nil(t, outputs[0])
		}
	}
}

func TestBeginRefusesWhatCannotEndWell(t *testing.T) {
	h := proof.Header{FrameRate: 30_000, NominalMs: 2000}
	first := enginetest.Prefixes(expect(t, FFmpeg, clip.Segment(0), 0, 60))[0].Data
	outline, err := Begin(FFmpeg, &h, first)
	require.NoError(t, err)
	require.Equal(t, [2]int{640, 360}, [2]int{outline.Width, outline.Height})
	for want, data := range map[string][]byte{
		"not MPEG-TS":              first[:200],
		"needs the builtin engine": filler.Fill(0, 16, 16, []mpegts.Time{0}, 0),
		"must begin at a keyframe": mpegts.Write(mpegts.H264, scan(t, clip.Segment(0)).Video.Frames()[1:2], nil),
	} {
		_, err := Begin(FFmpeg, &h, data)
		require.ErrorContains(t, err, want)
	}
	_, err = Begin(Builtin, &h, filler.Fill(0, 7680, 4320, []mpegts.Time{0}, 0))
	require.ErrorContains(t, err, "7680x4320")
}
