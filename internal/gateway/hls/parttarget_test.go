package hls

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

// cutAt returns a position's parts as a gateway cuts them, of a picture and of its sound at 48 kHz. Times are whole ms, as by RTMP.
func cutAt(position proof.Position, fps float64, dropped func() bool) (parts []playview.Part) {
	const soundFrame = 1920
	frame, before := 0.0, 0.0
	var videoEnds, audioEnds []uint32
	ticks := func(frame float64) uint32 { return uint32(frame*1000/fps+0.5) * 90 }
	for i := range 6 {
		for boundary := uint32(i+1)*30000 - 180; ticks(frame) < boundary; {
			for before, frame = frame, frame+1; dropped(); {
				frame++
			}
		}
		video, audio := ticks(frame), (ticks(before)/soundFrame+1)*soundFrame
		if i == 5 {
			video, audio = 180_000, 180_000
		}
		videoEnds, audioEnds = append(videoEnds, video), append(audioEnds, audio)
		video, audio = validate.FitEnd(videoEnds, i == 5, uint32(1000*fps), false), validate.FitEnd(audioEnds, i == 5, uint32(1000*fps), true)
		parts = append(parts, playview.Part{Position: position, Index: i, Last: i == 5, DurationMs: 333,
			Renditions: []playview.PartRendition{{Name: "720p", EndTicks: video}, {Name: proof.AudioRendition, EndTicks: audio}}})
	}
	return parts
}

// watchParts reloads both renditions at each of 40 segments' parts, and holds them to RFC 8216bis, 4.4.4.9 and 6.2.1.
func watchParts(t require.TestingT, cut func(proof.Position) []playview.Part) {
	head := regexp.MustCompile(`HOLD-BACK=([\d.]+)\n.*TARGET=([\d.]+)`)
	line := regexp.MustCompile(`PART:DURATION=([\d.]+),URI="\w+/\d+\.(\d)\.ts"(.*)`)
	number := func(text string) float64 { n, _ := strconv.ParseFloat(text, 64); return n }
	view := &playview.View{Ladder: []proof.Profile{proof.DefaultLadder()[0], {Name: proof.AudioRendition}}}
	heads := map[string]string{}
	for position := range proof.Position(40) {
		for _, part := range cut(position) {
			view.Parts = append(view.Parts, part)
			for _, rung := range view.Ladder {
				text := string(renderMedia(view, rung, lowLatency))
				declared := head.FindStringSubmatch(text)
				if heads[rung.Name] == "" {
					heads[rung.Name] = declared[0]
				}
				require.Equal(t, heads[rung.Name], declared[0], "the target changed on air")
				target := number(declared[2])
				require.GreaterOrEqual(t, number(declared[1])+1e-9, 3*target)
				for _, listed := range line.FindAllStringSubmatch(text, -1) {
					require.LessOrEqual(t, number(listed[1]), target)
					if listed[2] != "5" && listed[3] == "" {
						require.GreaterOrEqual(t, number(listed[1]), 0.85*target, "a part is too short for its target: %s", listed[0])
					}
				}
			}
		}
		view.Entries = append(view.Entries, playview.Entry{Position: position, DurationMs: 2000})
		view.Parts = view.Parts[max(0, len(view.Parts)-6*playview.PartsKeptFor):]
	}
}

func never() bool { return false }

func TestThePartTargetHoldsAndPartsFitItThoughFramesAreDropped(t *testing.T) {
	for _, fps := range []float64{12, 15, 20, 24000.0 / 1001, 24, 25, 30000.0 / 1001, 30, 48, 50, 60000.0 / 1001, 60} {
		t.Run(fmt.Sprint(fps), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(fps)))
			watchParts(t, func(p proof.Position) []playview.Part {
				return cutAt(p, fps, func() bool { return fps > 23 && random.IntN(4) == 0 })
			})
		})
	}
}

func TestThePartTargetHoldsWhenAnEncoderReturnsAtAnotherUsualRate(t *testing.T) {
	watchParts(t, func(p proof.Position) []playview.Part { return cutAt(p, []float64{30, 25, 50, 24}[p/10], never) })
}

func TestASteadyStreamsPartsHaveTheirTrueDurations(t *testing.T) {
	for _, fps := range []float64{5, 10, 12.5, 15, 20, 24, 25, 30000.0 / 1001, 30, 50, 60} {
		view := &playview.View{Parts: cutAt(0, fps, never)[:5], Ladder: []proof.Profile{proof.DefaultLadder()[0], {Name: proof.AudioRendition}}}
		for _, rung := range view.Ladder {
			start := uint32(0)
			for i, part := range view.Parts {
				end := part.Find(rung.Name).EndTicks
				require.Contains(t, string(renderMedia(view, rung, lowLatency)), fmt.Sprintf(`=%s,URI="%s/0.%d.ts"`, seconds(end-start), rung.Name, i), fps)
				start = end
			}
		}
	}
}

func TestPartsFitTheirTargetAtTenFramesASecond(t *testing.T) {
	if knownbug.Fails(t, "a part is too short for its target") {
		return
	}
	watchParts(t, func(p proof.Position) []playview.Part { return cutAt(p, 10, never) })
}

func TestAPartsDurationDoesNotDependOnOtherSegments(t *testing.T) {
	rung := proof.DefaultLadder()[0]
	for _, fps := range []float64{5, 30} {
		view := &playview.View{Entries: []playview.Entry{{}}, Parts: append(cutAt(0, fps, never), cutAt(1, 5, never)[0]), Ladder: []proof.Profile{rung}}
		require.Contains(t, string(renderMedia(view, rung, lowLatency)), `DURATION=0.4,URI="720p/1.0.ts"`)
	}
}

func TestThePartTargetHoldsThoughFramesAreDroppedAtFifteenASecond(t *testing.T) {
	frame := 0
	watchParts(t, func(p proof.Position) []playview.Part {
		return cutAt(p, 15, func() bool { frame++; return frame == 35 })
	})
}

func TestThePartTargetHoldsWhicheverFrameIsDropped(t *testing.T) {
	for _, fps := range []float64{5, 8, 10, 12, 12.5, 15, 20, 24, 25, 30, 50, 60} {
		steady := partTarget(&playview.View{Parts: cutAt(0, fps, never)}, "720p")
		for lost := range int(2 * fps) {
			frame := 0
			parts := cutAt(0, fps, func() bool { frame++; return frame == lost })
			for i := range parts {
				require.Equal(t, steady, partTarget(&playview.View{Parts: parts[:i+1]}, "720p"), "at %v a second, without frame %d", fps, lost)
			}
		}
	}
}

func TestThePartTargetHoldsWhenAnEncoderReturnsAtALowRate(t *testing.T) {
	if knownbug.Fails(t, "the target changed on air") {
		return
	}
	watchParts(t, func(p proof.Position) []playview.Part { return cutAt(p, []float64{30, 10}[p/20], never) })
}

func TestThePartTargetHoldsThoughAFrameIsDroppedAtFourASecond(t *testing.T) {
	if knownbug.Fails(t, "the target changed on air") {
		return
	}
	frame := 0
	watchParts(t, func(p proof.Position) []playview.Part {
		return cutAt(p, 4, func() bool { frame++; return frame == 18 })[:1]
	})
}
