package segmenter_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// delayFrom returns the stream with every picture from that one on shown and sent later, as if the encoder had been given no frame for so long.
func delayFrom(inputs []input, number int, by int64) []input {
	var pictures, audio []input
	for _, in := range inputs {
		if in.codec == mpegts.AAC {
			audio = append(audio, in)
			continue
		}
		if numberOf(in.Frame) >= number {
			in.PTS = in.PTS.Add(by)
		}
		if len(pictures) >= number {
			in.DTS, in.sent = in.DTS.Add(by), in.sent+by
		}
		pictures = append(pictures, in)
	}
	return bySending(append(pictures, audio...))
}

// inWholeMilliseconds rounds the timestamps as RTMP does.
func inWholeMilliseconds(inputs []input) []input {
	round := func(t mpegts.Time) mpegts.Time { return mpegts.Time(0).Add((t.Sub(0) + milli/2) / milli * milli) }
	for i := range inputs {
		inputs[i].PTS, inputs[i].DTS = round(inputs[i].PTS), round(inputs[i].DTS)
	}
	return inputs
}

func requireEachBeginsAtAKeyframe(t require.TestingT, v *viewer) {
	for i, seg := range v.segments {
		require.Zero(t, seg.LeadIn, "the lead-in of segment %d", i)
	}
}

// Most encoders count frames to the next keyframe, so each dropped frame makes one GOP longer.
func TestSegmentsFollowKeyframesThatDroppedFramesHaveDelayed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		step := rapid.SampledFrom([]int64{1500, 3000, 3003, 3600}).Draw(t, "step")
		perSecond := int((second + step/2) / step)
		e := encoder{origin: second, step: step, frames: 20 * perSecond, audio: rapid.Bool().Draw(t, "audio")}
		e.gop, e.bFrames = perSecond*rapid.IntRange(1, 2).Draw(t, "GOP in seconds"), rapid.IntRange(0, 2).Draw(t, "B-frames")
		inputs := e.inputs()
		for _, segment := range rapid.SliceOfNDistinct(rapid.IntRange(0, 8), 1, 4, rapid.ID).Draw(t, "segments with a drop") {
			at := 2*perSecond*segment + rapid.IntRange(3, 2*perSecond).Draw(t, "frame")
			inputs = delayFrom(inputs, at, step*rapid.Int64Range(1, 4).Draw(t, "frames dropped"))
		}
		if rapid.Bool().Draw(t, "RTMP") {
			inputs = inWholeMilliseconds(inputs)
		}
		v := cutLive(t, inputs, drawPace(t))
		require.Equal(t, upTo(e.frames), v.pictures)
		requireEachBeginsAtAKeyframe(t, v)
	})
}

// A file's audio is a little longer than its video, so each loop starts a fraction of a frame late.
func TestSegmentsFollowTheKeyframesOfALoopedFile(t *testing.T) {
	for lateMs := range int64(40) {
		t.Run(fmt.Sprint(lateMs, " ms"), func(t *testing.T) {
			inputs := encoder{origin: second, step: 1500, frames: 1800, gop: 120, bFrames: 2, audio: true}.inputs()
			inputs = inWholeMilliseconds(delayFrom(delayFrom(inputs, 600, lateMs*milli), 1200, lateMs*milli))
			requireEachBeginsAtAKeyframe(t, cutLive(t, inputs, func(int) bool { return true }))
		})
	}
}

// An encoder that places keyframes by the clock has a GOP of 59 frames now and then, at 29.97 a second.
func TestSegmentsFollowAKeyframeThatComesAFrameEarly(t *testing.T) {
	var inputs []input
	for n := range 600 {
		var key []byte
		if n < 239 && n%60 == 0 || n >= 239 && n%60 == 59 {
			key = wide
		}
		inputs = append(inputs, picture(n, key, int64(n)*3003, int64(n)*3003))
	}
	requireEachBeginsAtAKeyframe(t, cutLive(t, inputs, func(int) bool { return true }))
}

// A browser is asked for a keyframe every 2 s, which comes a frame sooner or later. It makes others at a change of scene, here every 4 s or so.
func TestSegmentsFollowKeyframesThatAreAskedForAmongOthers(t *testing.T) {
	t.Parallel()
	for _, scene := range []int{121, 97, 200} {
		var inputs []input
		random, asked, sounds := rand.New(rand.NewPCG(1, 2)), 0, 0
		for n := range 18000 {
			var key []byte
			if n == asked || n%scene == 0 {
				key = wide
			}
			if n == asked {
				asked = (n+30)/60*60 + 59 + random.IntN(3)
			}
			for ; sounds*1920 < n*3000; sounds++ {
				inputs = append(inputs, sound(sounds, 2, int64(sounds)*1920))
			}
			inputs = append(inputs, picture(n, key, int64(n)*3000, int64(n)*3000))
		}
		v := &viewer{t: t}
		s := segmenter.New(joined(t, v.take))
		s.ExpectAskedKeyframes()
		// Such a sender's segment may end early only once a keyframe has begun.
		v.watch(s, inputs, func(i int) bool {
			return i+1 < len(inputs) && (inputs[i+1].codec == mpegts.AAC || bytes.HasPrefix(inputs[i+1].Data, wide))
		})
		repeating, frames := 0, 0
		for _, seg := range v.segments {
			repeating, frames = repeating+int(min(seg.LeadIn, 1)), frames+int(seg.LeadIn)
		}
		t.Logf("a scene of %d frames: %d of %d segments repeat %d frames", scene, repeating, len(v.segments), frames)
		assert.LessOrEqual(t, repeating, len(v.segments)/100)
	}
}
