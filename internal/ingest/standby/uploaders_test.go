package standby_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// These tests have an uploader whose keyframe is late. Until its next file comes, it looks just like a dead one.

// withLateUploader plays a story from when the backup has replaced it, and its files come again.
func withLateUploader(t *testing.T, play func(*story)) {
	for _, first := range []kind{uploader(segmentLength), uploader(2 * segmentLength)} {
		for _, second := range []kind{stream, published, relay(segmentLength)} {
			for seed := range max(*seeds/5, 1) {
				withPair(t, first, second, seed, func(s *story) {
					lasting(8*time.Second, s.primary.awaitsKeyframe.Store)
					time.Sleep(5 * time.Second)
					s.requireOnAir(s.backup)
					play(s)
				})
			}
		}
	}
}

func TestAnUploaderWhoseKeyframeIsLateLosesNoVideoAndReturns(t *testing.T) {
	withLateUploader(t, func(s *story) {
		time.Sleep(standby.SteadyAfter + 5*time.Second)
		s.requireOnAir(s.primary)
		s.requireSeamless()
		s.requireTimely()
		require.True(s.t, s.backup.connected())
	})
}

func TestAReplacedUploaderGoesOnFromABackupThatFinishes(t *testing.T) {
	withLateUploader(t, func(s *story) {
		s.backup.end(ingest.ErrFinished)
		time.Sleep(8 * time.Second)
		s.requireOnAir(s.primary)
	})
}

func TestAnEndHoldsForAReplacedUploader(t *testing.T) {
	withLateUploader(t, func(s *story) {
		s.control(false)
		time.Sleep(time.Minute)
		s.requireStarts(s.want...)
	})
}

func TestNoStandbyFencesAnUploaderWhoseKeyframesHaveBeenLateBefore(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		uneven := n.connectAs(uploader(segmentLength), "primary", primary)
		time.Sleep(3 * time.Second)
		n.connectAs(stream, "backup", backup)
		for range 3 {
			lasting(8*time.Second, uneven.awaitsKeyframe.Store)
			time.Sleep(30 * time.Second)
		}
		n.requireStarts("primary")
	})
}

func TestNoStandbyFencesAnUploaderThatSendsShortFilesInBatches(t *testing.T) {
	batches := uploader(segmentLength)
	batches.batch = 4 * segmentLength
	simulate(t, func(_ *testing.T, n *network) {
		n.connectAs(batches, "primary", primary)
		time.Sleep(batches.batch + time.Second)
		n.connectAs(stream, "backup", backup)
		time.Sleep(time.Minute)
		n.requireStarts("primary")
	})
}

// No node can tell this from TestAFailoverFromADeadUploaderLosesNoVideo until the backup's video is past its deadline.
func TestNoStandbyFencesAnUploaderWhoseKeyframeIsLate(t *testing.T) {
	if knownbug.Fails(t, `[]string{"primary", "backup"}`) {
		return
	}
	withPair(t, uploader(segmentLength), stream, 0, func(s *story) {
		lasting(8*time.Second, s.primary.silent.Store)
		time.Sleep(15 * time.Second)
		s.requireStarts("primary")
	})
}

func TestAReplacedUploaderLosesNoVideoIfItsBackupFallsSilent(t *testing.T) {
	withPair(t, uploader(segmentLength), stream, 0, func(s *story) {
		lasting(8*time.Second, s.primary.awaitsKeyframe.Store)
		time.Sleep(5 * time.Second)
		s.backup.cutOff.Store(true)
		time.Sleep(20 * time.Second)
		require.Zero(s.t, s.lostVideo(), videoWasLost)
	})
}

func TestAReplacedUploaderGoesOnFromEveryBackupThatFails(t *testing.T) {
	for name, fail := range map[string]func(*encoder){"crashes": crash, "falls silent": fallSilent, "loses its process": func(e *encoder) { e.cutOff.Store(true) }} {
		t.Run(name, func(t *testing.T) {
			withLateUploader(t, func(s *story) {
				time.Sleep(s.upTo(8 * time.Second))
				fail(s.backup)
				time.Sleep(20 * time.Second)
				s.requireOnAir(s.primary)
				s.requireSeamless()
				s.requireTimely()
			})
		})
	}
}

func TestAReplacedUploaderThatWaitsForItsAnswersKeepsUp(t *testing.T) {
	for _, file := range []time.Duration{segmentLength, 2 * segmentLength} {
		serial := uploader(file)
		serial.awaitsAnswers = true
		for seed := range max(*seeds/5, 1) {
			withPair(t, serial, stream, seed, func(s *story) {
				lasting(8*time.Second, s.primary.awaitsKeyframe.Store)
				time.Sleep(5 * time.Second)
				s.requireOnAir(s.backup)
				time.Sleep(standby.SteadyAfter + 10*time.Second)
				s.requireOnAir(s.primary)
				s.requireSeamless()
				s.requireTimely()
			})
		}
	}
}

func TestAReplacedUploaderThatWaitsForItsAnswersClearsItsBacklog(t *testing.T) {
	serial := uploader(segmentLength)
	serial.awaitsAnswers = true
	for _, fail := range []func(*encoder){func(*encoder) {}, crash, fallSilent} {
		for seed := range max(*seeds/5, 1) {
			withPair(t, serial, stream, seed, func(s *story) {
				lasting(8*time.Second, s.primary.stalled.Store)
				time.Sleep(5 * time.Second)
				s.requireOnAir(s.backup)
				fail(s.backup)
				time.Sleep(standby.SteadyAfter + 10*time.Second)
				s.requireOnAir(s.primary)
				s.requireSeamless()
			})
		}
	}
}

// afterASilence plays a story from when an uploader has made no video for 20 s, so that it has no backlog.
func afterASilence(t *testing.T, omitsTables bool, play func(*story)) {
	for _, file := range []time.Duration{2 * time.Second, time.Second, 400 * time.Millisecond} {
		for _, awaitsAnswers := range []bool{true, false} {
			short := uploader(file)
			short.awaitsAnswers, short.omitsTables = awaitsAnswers, omitsTables
			for seed := range uint64(10) {
				withPair(t, short, stream, seed, func(s *story) {
					lasting(20*time.Second, s.primary.silent.Store)
					s.requireOnAir(s.backup)
					play(s)
				})
			}
		}
	}
}

func TestAnUploaderWithNoBacklogReturns(t *testing.T) {
	for _, omitsTables := range []bool{false, true} {
		afterASilence(t, omitsTables, func(s *story) {
			time.Sleep(2*standby.SteadyAfter + 10*time.Second)
			s.requireOnAir(s.primary)
		})
	}
}

func TestAnUploaderWithNoBacklogGoesOnFromABackupThatCrashes(t *testing.T) {
	afterASilence(t, false, func(s *story) {
		time.Sleep(8 * time.Second)
		crash(s.backup)
		time.Sleep(8 * time.Second)
		s.requireOnAir(s.primary)
	})
}
