package segmenter_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

const (
	milli = second / 1000
	// A film's first picture is shown at filmStart.
	filmStart, filmLength = 100 * second, 30 * second
)

// A film is a real encoder's video, so its frames have order counts. Each ends with its number in display order.
type film struct {
	name   string
	step   int64
	frames []input
}

func (f film) GoString() string { return f.name }

// shot has a function for each film that has been asked for. It encodes the film once, for all tests.
var shot sync.Map

// shoot returns a film whose list of frames is the caller's own.
func shoot(t *testing.T, rate int, arguments string) film {
	tier.System(t)
	once, _ := shot.LoadOrStore(fmt.Sprint(rate, " ", arguments), sync.OnceValue(func() film { return encode(t, rate, arguments) }))
	f := once.(func() film)()
	f.frames = slices.Clone(f.frames)
	return f
}

func encode(t *testing.T, rate int, arguments string) film {
	data, err := os.ReadFile(samples.Encode(t, "film.ts", fmt.Sprintf("-f lavfi -i testsrc2=s=64x64:r=%d -t %d %s", rate, filmLength/second, arguments)))
	require.NoError(t, err)
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	f := film{name: fmt.Sprint(rate, " ", arguments), step: second / int64(rate)}
	for _, frame := range info.Video.Frames() {
		first := info.Video.Units[0].PTS
		pts, dts := frame.PTS.Sub(first), frame.DTS.Sub(first)
		frame.PTS, frame.DTS, frame.Data = mpegts.Time(filmStart+pts), mpegts.Time(filmStart+dts), slices.Clip(fmt.Appendf(slices.Clip(frame.Data), "%08d", pts/f.step))
		f.frames = append(f.frames, input{info.Video.Codec, frame, filmStart + dts})
	}
	return f
}

const (
	x264 = "-c:v libx264 -preset veryfast -sc_threshold 0 -x264-params b-adapt=0:"
	x265 = "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1:scenecut=0:b-adapt=0:"
)

const pyramid = x264 + "keyint=60:bframes=3"

func films(t *testing.T) []film {
	return []film{
		shoot(t, 30, pyramid),
		shoot(t, 25, x264+"keyint=33:bframes=2:b-pyramid=none"),
		shoot(t, 60, x264+"keyint=170:bframes=7"),
		shoot(t, 30, x264+"keyint=48:bframes=3:open-gop=1"),
		shoot(t, 30, x264+"keyint=45:bframes=0"),
		shoot(t, 30, x265+"keyint=50:bframes=4:open-gop=0"),
	}
}

func closedFilms(t *testing.T) []film {
	return slices.DeleteFunc(films(t), func(f film) bool { return strings.HasSuffix(f.name, "open-gop=1") })
}

func drawTrial(t *rapid.T, films []film) *trial {
	film, bundle := rapid.SampledFrom(films).Draw(t, "film"), rapid.SampledFrom([]int{1, 1, 4, 16}).Draw(t, "sounds in a message")
	return film.trial(bundle, rapid.Int64Range(-300, 500).Draw(t, "audio lag")*milli)
}

// withSound returns the film with messages of so many frames of sound, each sent a lag after its last.
func (f film) withSound(bundle int, lag int64) []input {
	inputs := slices.Clone(f.frames)
	for n := 0; int64(n+bundle)*audioStep <= filmLength; n += bundle {
		inputs = append(inputs, message(n, bundle, lag))
	}
	return inSendingOrder(inputs)
}

// message returns so many frames of a film's sound, from the nth.
func message(n, bundle int, lag int64) input {
	in := sound(n, 2, filmStart+int64(n)*audioStep)
	for i := 1; i < bundle; i++ {
		in.Data = append(in.Data, sound(n+i, 2, 0).Data...)
	}
	in.DTS, in.sent = in.PTS, in.sent+int64(bundle-1)*audioStep+lag
	return in
}

func inSendingOrder(inputs []input) []input {
	bySending(inputs)
	return inputs
}

func (in *input) move(by int64) { in.PTS, in.DTS = in.PTS.Add(by), in.DTS.Add(by) }

// A showing is when a frame is played, on the timeline that follows so many discontinuities.
type showing struct {
	timeline int
	at       mpegts.Time
}

// played returns each showing of each picture and sound, by number. Like a worker, it takes the pictures
// as a decoder gives them, whatever their timestamps say, and counts off the pre-roll.
func (v *viewer) played() (pictures, sounds map[int][]showing) {
	pictures, sounds = map[int][]showing{}, map[int][]showing{}
	timeline, last := 0, -1
	for _, seg := range v.segments {
		if seg.Discontinuity {
			timeline++
		}
		info, _ := mpegts.Scan(seg.Data)
		decoded, times := info.Video.Frames(), validate.DisplayOrder(info.Video.Units)
		// A keyframe that ends a source is shown last, though it may be a copy of an earlier one.
		reordered := decoded
		if last := len(decoded) - 1; last > 0 && decoded[last].Key {
			reordered = decoded[:last]
		}
		slices.SortFunc(reordered, func(a, b mpegts.Frame) int { return numberOf(a) - numberOf(b) })
		for i := seg.LeadIn; i < seg.LeadIn+seg.Frames; i++ {
			n, at := numberOf(decoded[i]), info.Video.Units[times[i]].PTS
			if held := i == seg.LeadIn && n == last && (seg.Frames == 1 || info.Video.Units[times[i+1]].PTS.Sub(at) > validate.LongestStill); !held {
				pictures[n], last = append(pictures[n], showing{timeline, at}), n
			}
		}
		for _, f := range slices.DeleteFunc(info.Audio.Frames(), isSilence) {
			sounds[numberOf(f)] = append(sounds[numberOf(f)], showing{timeline, f.PTS})
		}
	}
	return pictures, sounds
}

// A fault spoils what is sent from one time to another, by the stream's true clock.
type fault struct {
	kind     string
	from, to int64
	by       int64
	audio    bool
	// byArrival says that it strikes both tracks as they are sent, and not where they have the same timestamp.
	byArrival bool
}

func drawFault(t *rapid.T, from int64, kinds ...string) fault {
	f := fault{kind: rapid.SampledFrom(kinds).Draw(t, "kind"), from: from, to: from}
	f.by = rapid.OneOf(rapid.Int64Range(1, 300), rapid.Int64Range(300, 1500), rapid.Int64Range(1500, 12_000), rapid.Just[int64](3_600_000)).Draw(t, "ms") * milli
	if f.audio, f.byArrival = rapid.Bool().Draw(t, "audio"), rapid.Bool().Draw(t, "by arrival"); rapid.Bool().Draw(t, "back") {
		f.by = -f.by
	}
	if f.kind != "jump" && f.kind != "stray" {
		f.to += rapid.Int64Range(50, 4000).Draw(t, "length") * milli
	}
	t.Logf("FAULT %+v", f)
	return f
}

// strike spoils the inputs, and returns the true time of the last frame that it has touched. Those that it mutes get no data.
func (f fault) strike(inputs, clean []input) (until int64) {
	until = f.to
	for i := range inputs {
		in, at := &inputs[i], int64(clean[i].DTS)
		if f.byArrival || f.kind == "stall" {
			at = in.sent
		}
		end := int64(clean[i].PTS)
		if in.codec == mpegts.AAC {
			end += int64(len(clean[i].Data)/soundBytes) * audioStep
		}
		audio, during := in.codec == mpegts.AAC, at >= f.from && at < f.to
		switch {
		case f.kind == "jump" && at >= f.from:
			if in.move(f.by); at > f.from+second/2 {
				continue
			}
		case f.kind == "stray" && at >= f.from && audio == f.audio:
			in.move(f.by)
			return max(until, end)
		case f.kind == "detour" && during && audio == f.audio:
			in.move(f.by)
		case f.kind == "stall" && during:
			in.move(f.to - at) // A relay stamps the backlog as it comes.
		case f.kind == "mute" && during && audio:
			in.Data = nil
		default:
			continue
		}
		until = max(until, end)
	}
	return until
}

// A trial is a film with sound, and what faults have made of it.
type trial struct {
	film
	bundle        int
	clean, inputs []input
	// within is how far out of sync the sound may be.
	within int64
}

func (f film) trial(bundle int, lag int64) *trial {
	clean := f.withSound(bundle, lag)
	return &trial{f, bundle, clean, slices.Clone(clean), 40 * milli}
}

// keyAfter returns when the first keyframe that is sent after a time is shown.
func (f film) keyAfter(at int64) int64 {
	if i := slices.IndexFunc(f.frames, func(in input) bool { return in.Key && in.sent > at }); i >= 0 {
		return int64(f.frames[i].PTS)
	}
	return filmStart + filmLength
}

// play demands that each picture is shown once, with its sound, unless its true time is in a span that is excused.
func (r *trial) play(t require.TestingT, live func(int) bool, excused ...[2]int64) *viewer {
	inputs, sent := slices.DeleteFunc(r.inputs, func(in input) bool { return in.Data == nil }), map[int]bool{}
	for _, in := range inputs {
		for i := 0; in.codec == mpegts.AAC && i < r.bundle; i++ {
			sent[numberOf(in.Frame)-i] = true
		}
	}
	v := cutDeclared(t, inputs, live)
	pictures, sounds := v.played()
	for n := range len(r.frames) {
		at := int64(n) * r.step
		if slices.ContainsFunc(excused, func(s [2]int64) bool { return filmStart+at >= s[0] && filmStart+at < s[1] }) {
			continue
		}
		require.Len(t, pictures[n], 1, "the showings of picture %d, at %d ms", n, at/milli)
		if m := int((at + audioStep - 1) / audioStep); sent[m] {
			require.Len(t, sounds[m], 1, "the sound of picture %d, at %d ms", n, at/milli)
			if seen, heard := pictures[n][0], sounds[m][0]; seen.timeline == heard.timeline {
				require.InDelta(t, int64(m)*audioStep-at, heard.at.Sub(seen.at), float64(r.within), "the sound of picture %d, at %d ms", n, at/milli)
			}
		}
	}
	return v
}

// spoil strikes the trial with faults, in the order of their times, and returns the spans that they may cost.
func (r *trial) spoil(faults ...fault) (spoilt [][2]int64) {
	settled, owed, alone := int64(filmStart+second), int64(0), true
	for _, f := range faults {
		until := f.strike(r.inputs, r.clean)
		if f.kind == "detour" && f.audio && f.by > 0 && f.by <= 6*second {
			until += f.by // Sound that has claimed a time up to 5 s ahead of the video, which it may lag, is given it.
		} else if f.kind == "detour" && !f.audio {
			until += 600 * milli // Sound that leads has passed by the time that the video's return is certain.
		}
		// A fault in a track's first frames, or one that meets a detour or a stall, can look like a step of one track alone.
		// The other track is then given time to follow, and sound that has run ahead must be caught up with.
		if f.from >= settled {
			owed, alone = 0, false
		}
		meets := owed > 0 || alone
		owed, alone = owed+min(max(f.by, -f.by, f.to-f.from), 8*second), alone || f.kind == "detour" || f.kind == "stall"
		if meets && alone {
			until = max(until, settled) + 2*owed + second
		}
		settled = max(settled, until+2*second)
		spoilt = append(spoilt, [2]int64{f.from - second, r.keyAfter(until)})
	}
	return spoilt
}

func TestFromTheKeyframeAfterAnyFaultOfTheClockAllPlaysOnceAndInSync(t *testing.T) {
	t.Parallel()
	all := films(t)
	rapid.Check(t, func(t *rapid.T) {
		r := drawTrial(t, all)
		var faults []fault
		for _, ms := range slices.Sorted(slices.Values(rapid.SliceOfN(rapid.Int64Range(0, 18_000), 1, 3).Draw(t, "times"))) {
			faults = append(faults, drawFault(t, filmStart+ms*milli, "jump", "stray", "detour", "stall", "mute"))
		}
		r.play(t, drawPace(t), r.spoil(faults...)...)
	})
}

func TestSoundInLongMessagesThatTakesBackItsOwnHoleIsInSyncAtOnce(t *testing.T) {
	t.Parallel()
	all := films(t)
	ms := func(kind string, from, to, by int64, byArrival bool) fault {
		return fault{kind, filmStart + from*milli, filmStart + to*milli, by * milli, true, byArrival}
	}
	for name, c := range map[string]struct {
		film   int
		lag    int64
		faults []fault
	}{
		"the hole is not much longer than a message": {3, 0, []fault{ms("detour", 1705, 5441, 481, true)}},
		"the first message after a leap strays":      {1, 66, []fault{ms("jump", 5461, 5461, 1465, false), ms("stray", 5829, 5829, 486, true)}},
		"the sound comes late":                       {5, 410, []fault{ms("detour", 1289, 5098, 1332, false)}},
		"the first message after a mute strays":      {5, -38, []fault{ms("mute", 1455, 4231, 0, true), ms("stray", 4106, 4106, 1255, true)}},
	} {
		t.Run(name, func(t *testing.T) {
			r := all[c.film].trial(16, c.lag*milli)
			r.play(t, always, r.spoil(c.faults...)...)
		})
	}
}

func TestVideoThatTakesBackItsOwnHoleDoesNotWaitForTheSound(t *testing.T) {
	t.Parallel()
	r := films(t)[1].trial(1, 0)
	r.play(t, always, r.spoil(fault{kind: "detour", from: filmStart + 1641*milli, to: filmStart + 5641*milli, by: 755 * milli, byArrival: true})...)
}

// One fault in mid-stream needs no keyframe to recover from.
func TestAStrayOrAStallCostsNothingAndAJumpOneDiscontinuity(t *testing.T) {
	t.Parallel()
	all := closedFilms(t)
	rapid.Check(t, func(t *rapid.T) {
		r := drawTrial(t, all)
		f := drawFault(t, filmStart+rapid.Int64Range(2000, 18_000).Draw(t, "time")*milli, "jump", "stray", "stall")
		until := f.strike(r.inputs, r.clean)
		if f.kind != "jump" {
			r.within = 100 * milli // Each track may be a frame off without doubt.
			require.Zero(t, r.play(t, drawPace(t)).discontinuities)
			return
		}
		v := r.play(t, drawPace(t), [2]int64{f.from - second, until + second/2})
		pictures, _ := v.played()
		for n := range len(r.frames) {
			require.Len(t, pictures[n], 1, "the showings of picture %d", n)
		}
		switch {
		case f.by < -250*milli, f.by > 2*second:
			require.Equal(t, 1, v.discontinuities)
		case f.by > -150*milli && f.by < 900*milli:
			require.Zero(t, v.discontinuities)
		}
	})
}

func TestASwitchBetweenKeyframesToAFeedOnAnotherClockEndsInSync(t *testing.T) {
	t.Parallel()
	film := shoot(t, 30, pyramid)
	rapid.Check(t, func(t *rapid.T) {
		// The backup is further on in the same film, and its sound need not lag as the first feed's did.
		first, backup := film.trial(1, 0), film.trial(rapid.SampledFrom([]int{1, 16}).Draw(t, "sounds in a message"), rapid.Int64Range(-300, 500).Draw(t, "audio lag")*milli)
		leaves, joins := filmStart+rapid.Int64Range(3000, 6000).Draw(t, "leaves")*milli, filmStart+rapid.Int64Range(10_000, 14_000).Draw(t, "joins")*milli
		step := rapid.SampledFrom([]int64{-3600 * second, -5 * second, -2 * second, 3 * second, 3600 * second}).Draw(t, "step")
		backup.inputs = slices.DeleteFunc(backup.inputs, func(in input) bool { return in.sent < joins })
		for i := range backup.inputs {
			backup.inputs[i].move(leaves - joins + step)
		}
		backup.inputs = append(slices.DeleteFunc(first.inputs, func(in input) bool { return in.sent >= leaves }), backup.inputs...)
		require.Equal(t, 1, backup.play(t, drawPace(t), [2]int64{0, film.keyAfter(joins)}).discontinuities)
	})
}

func TestAStepBackOfOneTrackAloneIsBelievedUnlessItLeavesTheOthersClock(t *testing.T) {
	t.Parallel()
	film := shoot(t, 30, pyramid)
	for _, audio := range []bool{false, true} {
		for by, wantLate := range map[int64]int64{-second / 2: -second / 2, -3 * second: 0, 3600 * second: 0} {
			r := film.trial(1, 0)
			fault{kind: "detour", from: filmStart + 5*second, to: filmStart + 2*filmLength, by: by, audio: audio}.strike(r.inputs, r.clean)
			if !audio {
				wantLate = -wantLate
			}
			pictures, sounds := cutDeclared(t, r.inputs, always).played()
			require.Len(t, pictures, len(film.frames))
			require.InDelta(t, wantLate, sounds[375][0].at.Sub(pictures[240][0].at), milli, "at 8 s, after a step of %d ms in the audio (%t)", by/milli, audio)
		}
	}
}

// An encoder that counts its frames has timestamps that leave out the time for which a track has stopped.
func TestATrackThatGoesOnFarBehindIsMovedToTheOther(t *testing.T) {
	t.Parallel()
	film := shoot(t, 30, pyramid)
	for _, audio := range []bool{false, true} {
		r := film.trial(1, 0)
		for i, in := range r.inputs {
			if (in.codec == mpegts.AAC) == audio && in.sent >= filmStart+4*second-2*film.step {
				if r.inputs[i].move(-10 * second); in.sent < filmStart+14*second-2*film.step {
					r.inputs[i].Data = nil
				}
			}
		}
		r.within = second / 4 // Nothing but arrival says where it belongs.
		r.play(t, always, [2]int64{filmStart + 3*second, filmStart + 18*second})
	}
}

func TestAPictureWithOneOfItsTwoTimesAstrayCostsNoneAndNoDiscontinuity(t *testing.T) {
	t.Parallel()
	all := films(t)
	rapid.Check(t, func(t *rapid.T) {
		r, by := drawTrial(t, all), rapid.SampledFrom([]int64{-3600_000, -3000, -500, 500, 3000, 3600_000}).Draw(t, "ms")*milli
		n := rapid.IntRange(30, 300).Draw(t, "picture")
		in := &r.inputs[slices.IndexFunc(r.inputs, func(in input) bool { return in.codec != mpegts.AAC && numberOf(in.Frame) == n })]
		if rapid.Bool().Draw(t, "display") {
			in.PTS = in.PTS.Add(by)
		} else {
			in.DTS = in.DTS.Add(by)
		}
		at := filmStart + int64(n)*r.step
		v := r.play(t, drawPace(t), [2]int64{at - second/2, at + second/2})
		pictures, _ := v.played()
		require.Len(t, pictures, len(r.frames))
		require.Zero(t, v.discontinuities)
	})
}
