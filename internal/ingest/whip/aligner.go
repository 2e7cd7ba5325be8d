package whip

import (
	"math"
	"time"

	"github.com/pion/rtcp"

	"github.com/tombola-live/tombola/internal/ingest/repair"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file keeps the sound in sync with the picture. The sender's reports say best how they belong together, but are seconds apart.
// Until they do, the packets' arrival says it. journal/decisions/ingest/whip-sync.md has what real senders do.

const (
	// timelineStart leaves room for a track that begins with a burst, or that the reports move earlier.
	timelineStart = 20 * mpegts.Second
	// A track's packets are held for watchFor at its start, and the sound's after a mute. A backlog has come by then.
	watchFor = 150 * time.Millisecond
	// Sound may have been muted with its clock standing still, if it comes leastMute later than it did.
	leastMute = 60 * ms
	// Both tracks are held if one comes leastStall later than it did. The segmenter would not wait for one's backlog behind all of the other's.
	leastStall = 500 * ms
)

// An alignedTrack has all that says where a track belongs.
type alignedTrack struct {
	clock   *trackClock
	arrival arrivalClock
	wall    wallClock
	// placed is false until its first packets have been watched. watched says that its packets are held.
	placed, watched bool
	held            []arrival
	// report waits for the end of that. fresh says that the last one was believed, and has yet to be followed.
	report *rtcp.SenderReport
	fresh  bool
}

// An aligner sets the start of each track's clock, and then passes its packets on.
type aligner struct {
	video, audio alignedTrack
	pass         func(arrival) error

	began time.Time
	// until is when the packets that are held pass, or zero. stalled says that those of both tracks are.
	until   time.Time
	stalled bool
	// soundWas and videoWas are the tracks' starts by arrival, as of the last sound that was not watched.
	soundWas, videoWas ticks
	// videoIs is the video's while the sound is watched, or nil if none has come.
	videoIs *ticks
	// unreported is where the sound starts if the reports say nothing.
	unreported ticks
	// skipped is how much mute the sound has been moved by since the reports were last followed, and beforeSkip what soundWas until then.
	skipped, beforeSkip ticks
}

func (s *aligner) take(a arrival) error {
	t := &s.audio
	if a.video {
		t = &s.video
	}
	if err := s.tick(a.at); err != nil {
		return err
	}
	switch {
	case a.report != nil:
		t.report = a.report
		s.readReport(t)
		return nil
	case len(a.packet.Payload) > 0:
		s.noteArrival(t, a)
	}
	if !t.watched && !s.stalled {
		return s.pass(a)
	}
	if t.held = append(t.held, a); s.packetsHeld() >= maxHeld {
		return s.release(a.at)
	}
	return nil
}

func (s *aligner) packetsHeld() int { return len(s.video.held) + len(s.audio.held) }

func (s *aligner) noteArrival(t *alignedTrack, a arrival) {
	if s.began.IsZero() {
		s.began = a.at
	}
	t.clock.begin(a.packet.Timestamp)
	came := timelineStart + ticksOf(a.at.Sub(s.began))
	start := came - t.clock.sinceFirst(a.packet.Timestamp)
	if t.placed && min(came-t.arrival.newest, start-t.arrival.start()) > leastStall {
		s.stalled, s.until = true, a.at.Add(watchFor)
	}
	muted := !a.video && min(came-t.arrival.newest, start-s.soundWas) > leastMute
	if !t.watched && (!t.placed || muted) {
		t.watched, s.until = true, a.at.Add(watchFor)
		t.arrival.restart(came, start)
	}
	t.arrival.note(came, start)
	switch {
	case !a.video && !t.watched:
		s.soundWas, s.videoWas = t.arrival.start(), s.video.arrival.start()
		// Sound that catches up was only held up.
		s.moveSound(min(max(s.soundWas-s.beforeSkip, 0)-s.skipped, 0))
	case a.video && s.audio.watched && (s.videoIs == nil || start < *s.videoIs):
		s.videoIs = &start
	}
}

// tick ends a watch that is over.
func (s *aligner) tick(now time.Time) error {
	if s.until.IsZero() || now.Before(s.until) {
		return nil
	}
	return s.release(now)
}

// release places the tracks that were watched, and passes on their packets.
func (s *aligner) release(now time.Time) error {
	if s.audio.watched && s.audio.placed {
		s.skipMute()
	}
	for _, t := range []*alignedTrack{&s.video, &s.audio} {
		if t.watched && !t.placed {
			if t.placed, t.clock.start = true, t.arrival.start(); t == &s.audio {
				s.unreported = t.clock.start
			}
		}
		t.watched = false
		s.readReport(t)
	}
	s.until, s.stalled, s.videoIs = time.Time{}, false, nil
	s.soundWas, s.videoWas = s.audio.arrival.start(), s.video.arrival.start()
	for s.packetsHeld() > 0 {
		t := &s.audio
		if s.video.nextHeld() < t.nextHeld() {
			t = &s.video
		}
		a := t.held[0]
		t.held, a.at = t.held[1:], now // What is missing among them has not been asked for yet.
		if err := s.pass(a); err != nil {
			return err
		}
	}
	s.video.held, s.audio.held = nil, nil
	return nil
}

// nextHeld returns the time of the first packet that is held. Padding has none, and need not wait.
func (t *alignedTrack) nextHeld() ticks {
	switch {
	case len(t.held) == 0:
		return math.MaxInt64
	case len(t.held[0].packet.Payload) == 0:
		return math.MinInt64
	}
	return t.clock.start + t.clock.sinceFirst(t.held[0].packet.Timestamp)
}

// skipMute moves the sound by as much as it now comes later, unless the video does too. Chromium's clock stands still while a sender has no track.
func (s *aligner) skipMute() {
	sound := &s.audio
	mute := sound.arrival.start() - s.soundWas
	if s.videoIs != nil && s.video.placed {
		mute -= max(*s.videoIs-s.videoWas, 0)
	}
	if mute <= leastMute {
		return
	}
	if sound.fresh = false; s.skipped == 0 {
		s.beforeSkip = s.soundWas
	}
	s.moveSound(mute)
}

func (s *aligner) moveSound(by ticks) {
	s.audio.clock.start, s.unreported, s.skipped = s.audio.clock.start+by, s.unreported+by, s.skipped+by
}

// readReport follows the reports in pairs, so that a step of the sender's wall clock, which both tracks have, moves nothing.
func (s *aligner) readReport(t *alignedTrack) {
	if t.report == nil || !t.placed || t.watched {
		return
	}
	other, expected, was := &s.audio, ticks(0), t.wall
	if t == other {
		other, expected = &s.video, s.skipped
	}
	t.fresh, t.report = t.wall.report(t.report.NTPTime, t.clock.sinceFirst(t.report.RTPTime), expected), nil
	switch leapt := was.reported && mpegts.Apart(t.wall.start, was.start) > reportsWithin; {
	case !t.fresh && !t.wall.confirmed && s.audio.placed:
		s.audio.clock.start, other.fresh = s.unreported, false
	case !t.fresh, leapt:
		other.fresh = false
	case other.fresh:
		s.followReports()
		t.fresh, other.fresh = false, false
	}
}

func (s *aligner) followReports() {
	video, sound := &s.video, &s.audio
	start := video.clock.start + sound.wall.start - video.wall.start
	// The tracks' reports may be by different wall clocks.
	believable := repair.Skew
	if !video.wall.confirmed || !sound.wall.confirmed {
		believable = longestFilled
	}
	switch early := sound.clock.start - start; {
	case mpegts.Apart(start-sound.arrival.start(), video.clock.start-video.arrival.start()) > believable:
		return
	case early >= longestFilled*3/4: // The picture is held, so that no more sound than that is left out.
		video.clock.start, s.unreported = video.clock.start+early, s.unreported+early
	default:
		sound.clock.start = start
	}
	s.skipped = 0
}
