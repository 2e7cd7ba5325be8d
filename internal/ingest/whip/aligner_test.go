package whip

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// requireInSync wants all the sound that was heard from a time on to be beside the picture of that moment. It returns how long that sound lasts.
func (b *browser) requireInSync(from time.Duration) (total time.Duration) {
	last := b.pictures[len(b.pictures)-1]
	zero := last.PTS.Add(-3600 * int64(numberOf(last)))
	for i, f := range b.sounds[1:] {
		require.Positive(b.t, f.PTS.Sub(b.sounds[i].PTS), "the sound never steps back")
		if len(f.Data) != 5 || bytes.Equal(f.Data, b.sounds[i].Data) {
			continue
		}
		if heard := int64(binary.BigEndian.Uint32(f.Data[1:])); heard >= from.Milliseconds() {
			require.InDelta(b.t, heard, f.PTS.Sub(zero)/mpegts.TicksPerMs, 20)
			total += 20 * time.Millisecond
		}
	}
	return total
}

func (b *browser) during(from, length time.Duration) bool {
	return b.now >= from && b.now < from+length
}

// onlyIf returns the time, or 0.
func onlyIf(holds bool, d time.Duration) time.Duration {
	if holds {
		return d
	}
	return 0
}

// runaway dates reports as GStreamer 1.22 does those of a file: no two agree.
func (b *browser) runaway(video bool) time.Duration {
	return onlyIf(video, 300*time.Millisecond) - b.now/2
}

func TestSoundIsInSyncFromTheEndOfAMute(t *testing.T) {
	t.Parallel()
	for _, mute := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 1600 * time.Millisecond, 30 * time.Second} {
		for _, reportsAreWrong := range []bool{false, true} {
			b := &browser{t: t, delay: 30 * time.Millisecond}
			b.muted = func() bool { return b.during(5*time.Second, mute) || b.during(40*time.Second, mute) }
			if reportsAreWrong {
				b.reportOff = b.runaway
			}
			b.send(80)
			b.requireNothingDamaged()
			require.Equal(t, 77*time.Second-2*mute, b.requireInSync(3*time.Second))
		}
	}
}

func TestAMuteTooShortToSeeIsMendedByTheReports(t *testing.T) {
	t.Parallel()
	b := &browser{t: t}
	b.muted = func() bool { return b.during(5*time.Second, 60*time.Millisecond) }
	b.send(10)
	b.requireInSync(8 * time.Second)
}

func TestTracksThatBeginInABurstAreInSyncFromTheStart(t *testing.T) {
	t.Parallel()
	b := &browser{t: t}
	// The first picture is that of second 2, and all until 2.4 s comes at once.
	b.loses = func(video bool) bool {
		b.wantsKey = b.wantsKey || b.now < 2*time.Second
		return video && b.now < 2*time.Second
	}
	b.heldUp = func(bool) time.Duration { return max(2400*time.Millisecond-b.now, 0) }
	b.send(10)
	require.Equal(t, 10*time.Second-20*time.Millisecond, b.requireInSync(0))
	require.Empty(t, b.dropped)
}

func TestATrackThatAlwaysComesLateIsPlacedByTwoReports(t *testing.T) {
	t.Parallel()
	for _, lateVideo := range []bool{false, true} {
		b := &browser{t: t}
		b.heldUp = func(video bool) time.Duration { return onlyIf(video == lateVideo, 1300*time.Millisecond) }
		b.send(10)
		require.Greater(t, b.requireInSync(4*time.Second), 5*time.Second)
		require.Empty(t, b.dropped)
	}
}

func TestNeitherTheLinkNorAWrongReportMovesTheSound(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]func(b *browser){
		"the link stalls": func(b *browser) {
			b.heldUp = func(bool) time.Duration { return onlyIf(b.during(5*time.Second, 2*time.Second), 7*time.Second-b.now) }
		},
		"the link stalls, and is slow to catch up": func(b *browser) {
			b.heldUp = func(bool) time.Duration {
				return onlyIf(b.during(5*time.Second, 8*time.Second), (13*time.Second-b.now)/8)
			}
		},
		"the sound comes in clumps": func(b *browser) {
			b.heldUp = func(video bool) time.Duration {
				return onlyIf(!video, 380*time.Millisecond-b.now%(400*time.Millisecond))
			}
		},
		"one report is wrong": func(b *browser) {
			b.reportOff = func(video bool) time.Duration {
				return onlyIf(video && b.during(5*time.Second, time.Second), time.Second/2)
			}
		},
		"the wall clock is set between two reports": func(b *browser) {
			b.reportOff = func(video bool) time.Duration {
				return onlyIf(b.now > 6*time.Second-onlyIf(video, time.Second), time.Second/2)
			}
		},
		"each track has its own wall clock": func(b *browser) {
			b.reportOff = func(video bool) time.Duration { return onlyIf(video, time.Hour) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := &browser{t: t}
			set(b)
			b.send(20)
			b.requireNothingDamaged()
			require.Equal(t, 19*time.Second, b.requireInSync(time.Second))
		})
	}
}

func TestSoundThatIsOftenHeldUpAloneDoesNotDriftAway(t *testing.T) {
	t.Parallel()
	b, random := &browser{t: t}, rand.New(rand.NewPCG(1, 2))
	var until time.Duration
	b.reportOff = b.runaway
	b.heldUp = func(video bool) time.Duration {
		if !video && b.now > until+time.Second && b.now < 100*time.Second && random.IntN(20) == 0 {
			until = b.now + time.Second
		}
		return onlyIf(!video, max(until-b.now, 0)/4)
	}
	b.send(110)
	require.Equal(t, 5*time.Second, b.requireInSync(105*time.Second))
	require.NotZero(t, b.dropped[ingest.DroppedAudio], "what was taken for mutes is given back")
}

// Each track is read by a goroutine of its own, so after a pause of the process one's backlog can come before the other's.
func TestABacklogIsPassedOnInTheOrderOfItsTimes(t *testing.T) {
	t.Parallel()
	for _, videoFirst := range []bool{false, true} {
		b := &browser{t: t}
		b.heldUp = func(video bool) time.Duration {
			return onlyIf(b.during(5*time.Second, 3020*time.Millisecond), 8020*time.Millisecond-onlyIf(video == videoFirst, 10*time.Millisecond)-b.now)
		}
		b.send(10)
		b.requireNothingDamaged()
		require.Equal(t, 9*time.Second, b.requireInSync(time.Second))
		require.Less(t, b.mostApart, 200*ms)
	}
}
