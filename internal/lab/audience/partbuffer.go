package audience

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// These are the rules of web/player for parts, and a test holds them to its source.
const (
	partLength = time.Second / 3
	// It keeps partsInHand just after a part that came on time, by the median of its last rememberedParts.
	partsInHand     = time.Second
	rememberedParts = 7
	// It changes its speed when it is partTolerance off, and jumps when it is partJumpAfter further back.
	partTolerance, partJumpAfter = 100 * time.Millisecond, 2 * time.Second
	slowDownRate                 = 0.95
	// A stall ends when resumeWith is in hand. One that is shorter than noticedStall changes nothing.
	resumeWith, noticedStall = 400 * time.Millisecond, 150 * time.Millisecond
	// After the last of addedAfterStalls, a viewer gets whole segments for withoutPartsFor.
	withoutPartsFor = 10 * time.Minute
)

// addedAfterStalls is added to partsInHand, by the number of stalls that were less than calmAfter apart.
var addedAfterStalls = []time.Duration{0, 0, 500 * time.Millisecond, time.Second}

// A partBuffer is the buffer of a player that takes parts. It reads no clock.
type partBuffer struct {
	playing bool
	// dry is when the playhead will reach its end, or did. waiting is what has come since that, or before the start.
	dry     record.Time
	waiting time.Duration
	// due has when the newest media should have come, by each of the last arrivals.
	due      []record.Time
	steering bool

	stalls               int
	stalledAt, partsFrom record.Time
}

func newPartBuffer() partBuffer { return partBuffer{partsFrom: -record.Never} }

func (b *partBuffer) takesParts(now record.Time) bool { return now >= b.partsFrom }

// add appends media, and returns the length of the stall that this ends, if any.
func (b *partBuffer) add(now record.Time, media time.Duration, inParts bool) (stalled time.Duration) {
	for i := range b.due {
		b.due[i] += media
	}
	b.due = append(b.due[max(len(b.due)+1-rememberedParts, 0):], now)
	if b.playing && now <= b.dry {
		b.dry += media
		b.steer(now, media, inParts)
		return 0
	}
	if b.waiting += media; b.waiting < resumeWith || !b.playing && b.waiting < partsInHand-partTolerance {
		return 0
	}
	if b.playing {
		stalled = now - b.dry
	}
	if stalled >= noticedStall && inParts {
		b.countStall(now)
	}
	b.playing, b.dry, b.waiting = true, now+b.waiting, 0
	return stalled
}

func (b *partBuffer) recentStalls(now record.Time) int {
	if now-b.stalledAt > calmAfter {
		return 0
	}
	return b.stalls
}

func (b *partBuffer) countStall(now record.Time) {
	b.stalls, b.stalledAt = b.recentStalls(now)+1, now
	if b.stalls >= len(addedAfterStalls) {
		b.stalls, b.partsFrom = 0, now+withoutPartsFor
	}
}

// steer has the media that was just added played at the speed that brings the buffer to its target.
func (b *partBuffer) steer(now record.Time, media time.Duration, inParts bool) {
	target := liveSync
	if inParts {
		target = partsInHand + addedAfterStalls[b.recentStalls(now)]
	}
	due := min(slices.Sorted(slices.Values(b.due))[(len(b.due)-1)/2], now+partLength)
	excess := b.dry - due - target
	change := min(max(excess, time.Duration(float64(media)*(1-1/slowDownRate))), time.Duration(float64(media)*(1-1/catchUpRate)))
	switch {
	case excess > partJumpAfter:
		b.dry -= excess
	case b.steering || excess.Abs() > partTolerance:
		b.dry, b.steering = b.dry-change, change != excess
	}
}
