package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// This file puts the tracks in the order of their timestamps, however they arrive. A track that is ahead waits for the other.
// Only once that wait has run out is the other taken to have paused, so lateness costs time and no frames.

const (
	// Each track passes at once while it is no further ahead than this. Muxers gather audio, so video often leads by some.
	audioLead, videoLead = pauseMargin, second + jitter
	// A track may get basePatience ahead, or a second more than it has lately been, and must have waited leastWait.
	basePatience, leastWait = 2500 * ms, second + jitter/4
	// Video that has been punctual is awaited for no longer than viewerSlack past its segment's end. A player at the live edge has about 1.5 s in hand.
	viewerSlack = 1200 * ms
	// No wait runs out in a stream's opening, when an encoder's lookahead fills and nobody watches yet.
	opening = 5 * second
	// maxVideoLag bounds what is learnt of the video. The frames that a lookahead has kept through a pause can be any age.
	maxVideoLag = 4 * second
	// A lag is forgotten by one part in lagMemory of the time that passes.
	lagMemory = 64
)

// A queued frame is a picture or a block of sound, with its decoding time on the interleaver's clock.
type queued struct {
	at, length ticks
	picture    *picture
	sound      audioFrame
}

func (q *queued) bytes() int {
	if q.picture != nil {
		return len(q.picture.Data) + frameOverhead
	}
	return len(q.sound.data) + frameOverhead
}

// A lane is one track's way in.
type lane struct {
	queue []queued
	// expected says that the stream has declared the track, or sent some of it.
	expected, begun bool
	// newest is the time of its last frame, step the interval before that, and otherWas the other's newest when it came.
	newest, step, otherWas ticks
	// lag is how far it has lately come behind the other. absent says that it is no longer waited for beyond that.
	lag    ticks
	absent bool
	// waited is how much of it has come since its queue was empty, and skipped how far its timestamps have leapt meanwhile.
	waited, skipped ticks
}

type interleaver struct {
	video, audio lane
	// now is the time of the last frame, and age how much of the stream has come.
	now, age ticks
	bytes    int
	mute     mute
}

// Expect says which tracks the stream has declared. Its first segment waits for them.
func (s *Segmenter) Expect(video, audio bool) {
	m := &s.interleaver
	m.video.expected, m.audio.expected = video || m.video.expected, audio || m.audio.expected
	s.clock.audio.expected = m.audio.expected
}

func (s *Segmenter) queueVideo(p picture) error {
	m := &s.interleaver
	at := m.now.near(p.dts)
	// Players that start without video never add it, so a first picture that is late is shown from the start.
	if early := m.audio.queue; !m.video.begun && !s.running && p.Key && len(early) > 0 && at-early[0].at > validate.LongestStill && at-early[0].at <= skew {
		still, by := p, int64(early[0].at-at)
		still.pts, still.dts, still.Data = p.pts.Add(by), p.dts.Add(by), slices.Clone(h26x.WithoutCaptions(h26x.Codec(p.codec), p.Data))
		m.push(&m.video, queued{at: early[0].at, picture: &still})
	}
	return s.interleave(&m.video, &m.audio, queued{at: at, picture: &p})
}

func (s *Segmenter) queueAudio(f audioFrame) error {
	m := &s.interleaver
	at := m.now.near(f.pts.stamp())
	if early := m.video.queue; !m.audio.begun && len(early) > 0 && !s.running {
		m.mute.next, m.mute.like = min(at, early[0].at), f
	}
	return s.interleave(&m.audio, &m.video, queued{at: at, length: f.duration, sound: f})
}

func (m *interleaver) push(l *lane, q queued) {
	l.queue, m.bytes = append(l.queue, q), m.bytes+q.bytes()
}

func (s *Segmenter) interleave(own, other *lane, q queued) error {
	m := &s.interleaver
	step := q.at - own.newest
	if !own.begun {
		step = 0
	}
	if other.begun && other.newest-q.at <= skew {
		own.learn(q.at, step, other.newest)
		m.video.lag = min(m.video.lag, maxVideoLag)
	}
	if len(own.queue) == 0 {
		own.waited, own.skipped = 0, 0
	}
	if outpaces(step, own.step) {
		own.skipped += step
	} else if step > 0 {
		own.waited += step
		if own == &m.video || !m.video.begun || m.video.absent {
			m.age += step
		}
	}
	own.expected, own.begun, own.newest, own.step, own.otherWas, m.now = true, true, q.at, step, other.newest, q.at
	if !other.begun {
		own.otherWas = q.at
	}
	if m.push(own, q); len(own.queue) > maxFrames {
		return s.releaseQueues()
	}
	return s.releaseReady()
}

// learn notes how late a frame has come. One that trickles in, with the other track running on, teaches nothing.
func (l *lane) learn(at, step, other ticks) {
	switch behind := max(other-at, 0); {
	case !l.begun, step > validate.LongestStill && l.otherWas-l.newest >= step*3/4:
		l.lag, l.absent = behind, false // The frames before the hole had been kept through it.
	case step > validate.LongestStill:
		l.lag, l.absent = max(l.lag, behind), false
	case other-l.otherWas <= step+jitter:
		l.lag, l.absent = max(l.lag-step/lagMemory, behind), false
	}
}

// releaseReady passes on every frame that has nothing to wait for.
func (s *Segmenter) releaseReady() error {
	m := &s.interleaver
	for l := m.earlier(); l != nil; l = m.earlier() {
		other, pacer, lead, patience := &m.audio, &s.clock.audio, videoLead, basePatience
		if l == other {
			other, pacer, lead, patience = &m.video, &s.clock.video, audioLead, min(patience, s.target-s.video.last+viewerSlack)
		}
		if len(pacer.held) > 0 {
			patience, other.absent = forever, false // It has not paused: its frames are in doubt.
		}
		if len(other.queue) == 0 && m.waits(l, other, lead, patience) {
			return nil
		}
		if err := s.release(l); err != nil {
			return err
		}
	}
	return nil
}

// waits reports whether a lane's first frame must wait for the other lane, which is empty.
func (m *interleaver) waits(l, other *lane, lead, patience ticks) bool {
	at := l.queue[0].at
	if !other.expected || other.begun && at <= other.newest+lead {
		return false
	}
	far := !other.begun || l.newest-l.skipped-other.newest > max(patience, other.lag+second)
	other.absent = other.absent || far && l.waited > leastWait && max(m.age, l.waited) > opening
	return !other.absent || at > l.newest-other.lag
}

// earlier returns the lane whose frame is next, or nil.
func (m *interleaver) earlier() *lane {
	switch video, audio := m.video.queue, m.audio.queue; {
	case len(video) > 0 && (len(audio) == 0 || video[0].at <= audio[0].at):
		return &m.video
	case len(audio) > 0:
		return &m.audio
	}
	return nil
}

func (s *Segmenter) releaseQueues() error {
	m := &s.interleaver
	for l := m.earlier(); l != nil; l = m.earlier() {
		if err := s.release(l); err != nil {
			return err
		}
	}
	return nil
}

// releaseAll waits no longer, since the stream or a file of it has ended.
func (s *Segmenter) releaseAll() error {
	if err := s.judgeAll(); err != nil {
		return err
	}
	// Audio that is only behind will be in the next file.
	m := &s.interleaver
	if len(m.video.queue) > 0 && m.video.newest-m.audio.otherWas >= minLocked {
		m.audio.absent = true
	}
	if err := s.releaseQueues(); err != nil || !m.audio.absent {
		return err
	}
	return s.fill(min(m.mute.last, m.video.newest-m.behind(&m.audio)))
}

// behind returns how far before the other track's newest frame a lane's next may yet be. A lag is known only to within a picture.
func (m *interleaver) behind(l *lane) ticks { return l.lag + max(min(l.lag, m.video.step, slack), 0) }

func (s *Segmenter) release(l *lane) error {
	m := &s.interleaver
	q := l.queue[0]
	if len(l.queue) == 1 {
		l.queue = slices.Delete(l.queue, 0, 1) // It keeps its room.
	} else {
		l.queue[0], l.queue = queued{}, l.queue[1:]
	}
	if m.bytes -= q.bytes(); s.clock.leaps(&q, &s.video, s.soundLead()) {
		m.mute.first, m.mute.last, m.mute.filling = q.at, q.at, false
		if err := s.skipTo(q.at); err != nil {
			return err
		}
	}
	if q.picture == nil {
		return s.passAudio(q)
	}
	return s.passVideo(q)
}
