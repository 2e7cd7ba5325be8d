package segmenter

import (
	"errors"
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
	// A track that is on air, and that the stream has not declared, is given only undeclaredWait.
	opening, undeclaredWait = 5 * second, 1200 * ms
	// A segment's sound may begin maxSoundLead before its first picture. hls.js cannot start in one where that is over 250 ms.
	maxSoundLead = 200 * ms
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
	// expected says that the stream has declared the track or sent some of it, or that viewers are playing it.
	declared, expected, begun bool
	// stoodIn says that standIn has dealt with it.
	stoodIn bool
	// newest is the time of its last frame, step the interval before that, and otherWas the other's newest when it came.
	newest, step, otherWas ticks
	// lag is how far it has lately come behind the other. absent says that it is no longer waited for beyond that.
	lag    ticks
	absent bool
	// margin is how much later than that it may come. The lag of sound is known only to within one message, and jitter covers a short one.
	margin ticks
	// waited is how much of it has come since its queue was empty, and skipped how far its timestamps have leapt meanwhile.
	waited, skipped ticks
}

type interleaver struct {
	video, audio lane
	// now is the time of the last frame, and age how much of the stream has come.
	now, age ticks
	bytes    int
	mute     mute
	// inherited says that inheritTracks has run.
	inherited bool
	// reached, once set, is where the frames that have been released end.
	reached *ticks
	// afterLoss says that uploads are missing before the next frame.
	afterLoss bool
}

// Expect says which tracks the stream has declared. Its first segment waits for them.
func (s *Segmenter) Expect(video, audio bool) {
	m := &s.interleaver
	m.video.expected, m.audio.expected = video || m.video.expected, audio || m.audio.expected
	m.video.declared, m.audio.declared = video || m.video.declared, audio || m.audio.declared
	if audio {
		s.repairer.ExpectSound()
	}
}

func (s *Segmenter) queueVideo(p picture) error {
	m := &s.interleaver
	at := m.now.Near(p.dts)
	// Players that start without video never add it, so a first picture that is late is shown from the start.
	if early := m.audio.queue; !m.video.begun && !s.running && p.Key && len(early) > 0 && at-early[0].at > validate.LongestStill && at-early[0].at <= skew {
		still, by := p, int64(early[0].at-at)
		still.repeat = true
		still.pts, still.dts, still.Data = p.pts.Add(by), p.dts.Add(by), slices.Clone(h26x.WithoutCaptions(h26x.Codec(p.codec), p.Data))
		m.push(&m.video, queued{at: early[0].at, picture: &still})
	}
	return s.interleave(&m.video, &m.audio, queued{at: at, picture: &p})
}

func (s *Segmenter) queueAudio(f audioFrame) error {
	m := &s.interleaver
	at := m.now.Near(f.pts.Stamp())
	m.audio.margin = max(min(s.audio.run, slack)-jitter, 0)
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
	for l := s.earlier(); l != nil; l = s.earlier() {
		other, waits := s.waits(l)
		if waits {
			return nil
		}
		if other.absent && !other.begun && !other.stoodIn {
			if err := s.standIn(other); err != nil {
				return err
			}
			continue
		}
		if err := s.release(l); err != nil {
			return err
		}
	}
	return nil
}

// waits reports whether a lane's first frame must wait for the other lane. If it has waited enough, the other becomes absent.
func (s *Segmenter) waits(l *lane) (other *lane, _ bool) {
	m, first := &s.interleaver, &l.queue[0]
	pictures, sounds := s.repairer.Held()
	// The frame may pass once the other track has come up to needs.
	other, inDoubt, needs, patience := &m.audio, sounds, max(first.at-videoLead, s.soundBefore(first)), basePatience
	if l == other {
		other, inDoubt, needs, patience = &m.video, pictures, first.at-audioLead, min(patience, s.target-s.video.last+viewerSlack)
		patience += s.repairer.VideoOwes()
	}
	if inDoubt > 0 {
		patience, other.absent = forever, false // It has not paused.
	}
	if len(other.queue) > 0 || !other.expected || other.begun && needs <= other.newest {
		return other, false
	}
	other.absent = other.absent || m.hasWaited(l, other, patience)
	return other, !other.absent || max(first.at, s.soundBefore(first)+jitter) > l.newest-other.lag-other.margin
}

// hasWaited reports whether a lane has got so far ahead of the other that this must have paused.
func (m *interleaver) hasWaited(l, other *lane, patience ticks) bool {
	if !other.begun && !other.declared {
		return l.waited > undeclaredWait
	}
	far := !other.begun || l.newest-l.skipped-other.newest > max(patience, other.lag+second)
	return far && l.waited > leastWait && max(m.age, l.waited) > opening
}

// soundBefore returns how far the sound must have come before a picture passes that may begin a segment. The segment before takes that sound.
// For any other frame, it is long ago.
func (s *Segmenter) soundBefore(q *queued) ticks {
	v := &s.video
	if q.picture != nil && v.unshown() > 0 {
		shown := v.last.Near(q.picture.pts)
		if shown > v.top && (q.picture.Key || shown+v.step() >= s.target) {
			return min(q.at.Near(min(v.end(), shown).Stamp())-maxSoundLead, q.at+audioLead)
		}
	}
	return -forever
}

// earlier returns the lane whose frame is next, or nil.
func (s *Segmenter) earlier() *lane {
	m := &s.interleaver
	switch video, audio := m.video.queue, m.audio.queue; {
	case len(video) > 0 && (len(audio) == 0 || max(video[0].at, s.soundBefore(&video[0])) <= audio[0].at):
		return &m.video
	case len(audio) > 0:
		return &m.audio
	}
	return nil
}

func (s *Segmenter) releaseQueues() error {
	for l := s.earlier(); l != nil; l = s.earlier() {
		if err := s.release(l); err != nil {
			return err
		}
	}
	return nil
}

// releaseAll waits no longer, since the stream or a file of it has ended.
func (s *Segmenter) releaseAll() error {
	if err := s.repairer.ReleaseSound(s.fileEnds); err != nil {
		return err
	}
	// Audio that is only behind will be in the next file.
	m := &s.interleaver
	if len(m.video.queue) > 0 && m.video.newest-m.audio.otherWas >= minLocked {
		m.audio.absent = true
	}
	if !s.fileEnds && m.audio.begun && m.video.newest-m.audio.newest > slack {
		m.audio.absent, m.audio.lag = true, 0 // The stream has ended, so the rest has silence.
	}
	if err := errors.Join(s.standIn(&m.video), s.standIn(&m.audio)); err != nil {
		return err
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
	if m.bytes -= q.bytes(); s.leaps(&q) {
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

// leaps takes the frames of both tracks in the order of their times, and reports whether one ends a pause of all.
// Sound that is taken before its turn may end a mute whose pictures are yet to come.
func (s *Segmenter) leaps(q *queued) bool {
	m, video := &s.interleaver, &s.video
	if m.reached == nil {
		m.reached = new(q.at)
	}
	gap := q.at - min(q.sound.Idle, s.soundLead()) - *m.reached
	*m.reached = max(*m.reached, q.at+q.length)
	if m.afterLoss {
		m.afterLoss = false
		return gap > video.step()+jitter
	}
	if video.begun() && video.steps[1] == 0 {
		return gap > maxLength // Its pace is not known yet.
	}
	// Video may pass that far ahead of sound that has yet to come.
	return outpaces(gap, video.step()) && (gap > videoLead || !m.audio.begun || !m.video.begun)
}

// outpaces reports whether a step between two timestamps is too long to be the stream's own pace.
func outpaces(step, pace ticks) bool { return step > pause+2*max(pace, 0) }
