package repair

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file follows one track's pace, and measures how far a frame is from it.

const (
	// Wobble is how far sound may be from its pace without doubt. For a picture, that is one frame.
	Wobble = 30 * ms
	// MaxDelay is how many frames after its decoding a picture is usually shown, at most.
	MaxDelay = 10
	// slowest is the longest interval that can be a track's pace.
	slowest = 2500 * ms
	// A track has paused if leastPause more of the other came than its own pace explains.
	leastPause = 500 * ms
)

// A clock is one of the sender's, from one break to the next. Its offset takes its timestamps to the timeline.
type clock struct {
	number int
	offset ticks
}

type track struct {
	other *track
	// expected says that the stream has declared the track.
	isAudio, expected, begun bool
	clock
	// last is where on the timeline the last frame was decoded.
	last ticks
	// intervals has the latest few between pictures, or the length of the last sound.
	intervals []ticks
	// held are the frames that are in doubt, and those behind them.
	held []heldFrame
	// idle is how much of the other track has come since this one's newest frame, which had the timestamp newest.
	idle   ticks
	newest mpegts.Time
	hole   hole
	// guessed says that the last frame was taken for a stray without proof.
	guessed bool
	behind  lag

	// For sound: how long its latest message lasts, and where the silence ends that has followed its last frame, if any.
	message ticks
	silence *mpegts.Time
	// late is how much of its offset it was given for coming after such silence, and the video has yet to follow.
	late ticks

	// For video.
	display display
}

type heldFrame struct {
	Frame
	// shuffle is how many frames out of place a picture may rightly be stamped.
	shuffle ticks
	// guessed is as for a track.
	guessed bool
}

// hold takes a frame, and counts it as time for which the other track has been idle.
func (t *track) hold(f heldFrame) {
	if t.idle == 0 {
		t.other.idle += min(max(ticks(f.DTS.Sub(t.newest)), 0), 2*t.pace())
	}
	f.Idle, t.idle, t.other.idle = t.idle, 0, max(t.other.idle, 1)
	t.held, t.newest, t.expected = append(t.held, f), f.DTS, true
}

// pass takes out the first held frame, with its times on the timeline.
func (t *track) pass() Frame {
	f, at := t.held[0], t.at(0)
	t.held = slices.Delete(t.held, 0, 1)
	var delay ticks
	if t.isAudio {
		t.intervals, t.silence = append(t.intervals[:0], f.Length), nil
	} else {
		delay = t.notePicture(&f, at-t.last)
	}
	t.last, t.guessed = at, f.guessed
	f.DTS, f.PTS, f.Offset, f.Clock = at.Stamp(), (at + delay).Stamp(), t.offset, t.number
	return f.Frame
}

// notePicture takes a picture that is decoded an interval after the last, and returns how long after that it is shown.
func (t *track) notePicture(f *heldFrame, interval ticks) (delay ticks) {
	pace, paceKnown := t.pace(), len(t.intervals) > 0 && f.shuffle == 0
	delay = t.display.note(&f.Frame, interval, pace, paceKnown)
	f.AfterHole = f.Jumped || paceKnown && interval > pace*3/2
	f.Shaken = f.Shaken || f.AfterHole || paceKnown && interval < pace/2
	if interval >= ms {
		t.intervals = append(t.intervals[max(0, len(t.intervals)-2):], min(interval, 2*second))
	}
	return delay
}

// pace is how long a frame lasts. One odd interval does not change it.
func (t *track) pace() ticks {
	if len(t.intervals) == 0 {
		return second / 30
	}
	var room [3]ticks
	sorted := append(room[:0], t.intervals...)
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

// lasts returns how long a held frame does, if pictures come at a pace. Sound has a length of its own.
func (t *track) lasts(i int, pace ticks) ticks {
	if t.isAudio {
		return t.held[i].Length
	}
	return pace
}

// at returns where the track's offset puts a held frame on the timeline.
func (t *track) at(i int) ticks { return t.last.Near(t.held[i].DTS.Add(int64(t.offset))) }

// due is when the next frame is expected.
func (t *track) due() ticks { return t.last + t.pace() }

// reached is how far the track would have come, had the held frames kept its pace.
func (t *track) reached() ticks { return t.last + ticks(len(t.held))*t.pace() }

// pause returns for how long the track had paused before its first held frame, or 0.
func (t *track) pause() ticks {
	if len(t.held) == 0 || t.held[0].Idle <= leastPause+t.pace() {
		return 0
	}
	return t.held[0].Idle
}

// lapse returns how much of the other track came alone before the first held frame. The time that a message takes to fill does not count.
func (t *track) lapse() ticks { return max(t.held[0].Idle-t.message, 0) }

// step returns how far the first held frame is from when it was due, or 0 if that raises no doubt.
func (t *track) step() ticks {
	if len(t.held) == 0 || !t.begun {
		return 0
	}
	interval, pace := t.at(0)-t.last, t.pace()
	var usual bool
	switch shuffle := t.held[0].shuffle; {
	case t.isAudio:
		usual = interval > 0 && apart(interval, pace) <= Wobble
	case len(t.intervals) == 0 && interval >= 0:
		usual = interval < slowest
	case shuffle > 0:
		usual = apart(interval, 0) <= second+(2+shuffle)*pace
	default:
		usual = interval > 0 && interval <= 2*pace+ms
	}
	if usual {
		return 0
	}
	return interval - pace
}

// nextMessage returns the index of the first held frame after i that has a timestamp of its own. If there is none, it is len(t.held).
func (t *track) nextMessage(i int) int {
	for i++; i < len(t.held) && t.held[i].Untimed; {
		i++
	}
	return i
}
