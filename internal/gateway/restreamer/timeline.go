package restreamer

import (
	"iter"
	"math"
	"slices"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file joins sources into one stream. See journal/decisions/gateways/restreamed-frames.md.

const (
	// maxLeap is the longest hole in the timestamps that is believed. Gaps in the playlist make such holes.
	maxLeap = 10 * mpegts.Second
	// longestStep bounds the time that the last picture before a discontinuity is given.
	longestStep = 100 * mpegts.Millisecond
	// mostBehindClock is how far behind real time a connection's timestamps may go on after a discontinuity. Services' recorders go by both.
	mostBehindClock = mpegts.Second
	longAgo         = mpegts.Ticks(math.MinInt64 / 2)
)

// A timeline gives one connection each frame once, with timestamps that never go back.
type timeline struct {
	begun     bool
	broadcast uint64
	// The timestamp origin is at the connection's time originAt.
	origin   mpegts.Time
	originAt mpegts.Ticks
	// last has the pictures of the last source with any.
	last []picture
	// decoded and heard are the times of the last frames that were sent. The picture ends at pictureEnd, and the sound at soundEnd.
	decoded, heard, pictureEnd, soundEnd mpegts.Ticks
	// step is how long a picture of the last source lasts.
	step mpegts.Ticks
}

// A stretch is the frames of a source that are new to a connection, each track in decoding order.
type stretch struct {
	*source
	// pictures have no data until they are sent. They are the source's from the had-th on, as known has them.
	pictures, sounds []frame
	known            []picture
	had              int
}

// place fits a source in. clock is how long the connection has been open. All of the stretch must be sent before the next is placed.
func (t *timeline) place(s *source, clock mpegts.Ticks) *stretch {
	n, origin := newStretch(s, t.last)
	if len(n.pictures)+len(n.sounds) == 0 {
		return n
	}
	at := t.originAt + mpegts.Ticks(origin.Sub(t.origin))
	switch {
	case !t.begun:
		at, t.decoded, t.heard, t.pictureEnd, t.soundEnd = -n.start(), longAgo, longAgo, longAgo, longAgo
	case s.Discontinuity || s.Broadcast != t.broadcast || !t.goesOnWith(n, at):
		n.squeezeLeadIn()
		at = t.join(n, clock)
	}
	t.begun, t.broadcast, t.origin, t.originAt = true, s.Broadcast, origin, at
	n.shift(at)
	t.note(n)
	return n
}

// newStretch returns one whose times count from origin.
func newStretch(s *source, last []picture) (n *stretch, origin mpegts.Time) {
	n = &stretch{source: s, known: s.pictures()}
	n.had = s.overlap(n.known, last)
	sounds := s.Audio.Sounds()
	if len(sounds) > 0 {
		origin = sounds[0].PTS
	} else if n.had < len(n.known) {
		origin = n.known[n.had].DTS
	}
	since := func(stamp mpegts.Time) mpegts.Ticks { return mpegts.Ticks(stamp.Sub(origin)) }
	for _, p := range n.known[n.had:] {
		n.pictures = append(n.pictures, frame{video: true, key: p.Key, pts: since(p.PTS), dts: since(p.DTS), frameRate: s.FrameRate})
	}
	for _, sound := range sounds {
		n.sounds = append(n.sounds, frame{pts: since(sound.PTS), dts: since(sound.PTS), data: sound.Data})
	}
	return n, origin
}

// goesOnWith reports whether a stretch follows all that was sent, if it keeps its own timestamps.
func (t *timeline) goesOnWith(n *stretch, at mpegts.Ticks) bool {
	return (len(n.pictures) == 0 || at+n.pictures[0].dts > t.decoded) && (len(n.sounds) == 0 || at+n.sounds[0].dts > t.heard) &&
		at+n.start() <= max(t.pictureEnd, t.soundEnd)+maxLeap
}

// join returns the least shift by which each track of a stretch follows what was sent, in sync.
func (t *timeline) join(n *stretch, clock mpegts.Ticks) mpegts.Ticks {
	at, bothBegun, from := longAgo, longAgo, clock-mostBehindClock
	if len(n.sounds) > 0 {
		at, bothBegun = t.soundEnd-n.sounds[0].dts, n.sounds[0].dts
	}
	if len(n.pictures) > 0 {
		first := slices.MinFunc(n.pictures, func(a, b frame) int { return int(a.pts - b.pts) }).pts
		at, bothBegun = max(at, t.decoded+t.step-n.pictures[0].dts), max(bothBegun, first)
		if n.had == 0 { // Otherwise some may rightly be shown before one that was sent.
			at = max(at, t.pictureEnd-first)
		}
	}
	if n.had == 0 {
		from = max(from, t.pictureEnd, t.soundEnd)
	}
	return max(at, from-bothBegun)
}

func (t *timeline) note(n *stretch) {
	if len(n.known) > 0 {
		t.last, t.step = n.known, min(1000*mpegts.Second/mpegts.Ticks(max(n.FrameRate, 1)), longestStep)
	}
	for _, f := range n.pictures {
		t.decoded, t.pictureEnd = f.dts, max(t.pictureEnd, f.pts+t.step)
	}
	if len(n.sounds) > 0 {
		last := n.sounds[len(n.sounds)-1]
		header := aac.ReadHeader(last.data)
		t.heard, t.soundEnd = last.dts, last.dts+mpegts.Ticks(header.Blocks*aac.BlockSamples)*mpegts.Second/mpegts.Ticks(header.Format.SampleRate())
	}
}

// squeezeLeadIn gives a millisecond to each picture that is only there to decode the rest. A decoder needs them, and cannot be told to hide them.
func (n *stretch) squeezeLeadIn() {
	count := slices.IndexFunc(n.known[n.had:], func(p picture) bool { return p.role != leadIn })
	if count <= 0 {
		return
	}
	end, earlier := n.pictures[count].dts, []mpegts.Ticks{}
	for _, f := range n.pictures[:count] {
		earlier = append(earlier, f.dts, min(f.pts, end))
	}
	slices.Sort(earlier)
	earlier = slices.Compact(append(earlier, end))
	squeeze := func(at mpegts.Ticks) mpegts.Ticks {
		if place, _ := slices.BinarySearch(earlier, at); at < end {
			return end - mpegts.Ticks(len(earlier)-1-place)*mpegts.Millisecond
		}
		return at
	}
	for i := range n.pictures[:count] {
		f := &n.pictures[i]
		f.pts, f.dts = squeeze(f.pts), squeeze(f.dts)
	}
}

func (n *stretch) shift(by mpegts.Ticks) {
	for _, track := range [][]frame{n.pictures, n.sounds} {
		for i := range track {
			track[i].pts, track[i].dts = track[i].pts+by, track[i].dts+by
		}
	}
}

// start is when its first frame is decoded.
func (n *stretch) start() mpegts.Ticks {
	start := -longAgo
	for _, track := range [][]frame{n.pictures, n.sounds} {
		if len(track) > 0 {
			start = min(start, track[0].dts)
		}
	}
	return start
}

// end is when its last frame is decoded.
func (n *stretch) end() (end mpegts.Ticks) {
	for _, track := range [][]frame{n.pictures, n.sounds} {
		if len(track) > 0 {
			end = max(end, track[len(track)-1].dts)
		}
	}
	return end
}

// frames yields both tracks in decoding order.
func (n *stretch) frames() iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for i, sounds := 0, n.sounds; i < len(n.pictures) || len(sounds) > 0; {
			var f frame
			if i == len(n.pictures) || len(sounds) > 0 && sounds[0].dts < n.pictures[i].dts {
				f, sounds = sounds[0], sounds[1:]
			} else {
				f = n.pictures[i]
				f.data = n.Video.Frame(n.had + i).Data
				n.known[n.had+i].sum = sumOf(n.Video.Codec, f.data)
				i++
			}
			if !yield(f) {
				return
			}
		}
	}
}
