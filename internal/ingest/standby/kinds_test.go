package standby_test

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/standby"
)

// These tests hold every kind of sender to the same rules, on air and as a standby.

var (
	primaryKinds = []kind{stream, published, piped, pushed, relay(2 * time.Second), uploader(2 * time.Second), uploader(14 * time.Second)}
	backupKinds  = []kind{stream, published, relay(2 * time.Second), relay(10 * time.Second)}
)

// withPair plays a story from when its primary is on air, and its backup stands by.
func withPair(t *testing.T, first, second kind, seed uint64, play func(*story)) {
	t.Run(fmt.Sprint(first.label, ",", second.label, ",", seed), func(t *testing.T) {
		t.Parallel()
		simulate(t, func(_ *testing.T, n *network) {
			s := &story{network: n, random: rand.New(rand.NewPCG(seed, uint64(len(t.Name())))), want: []string{"primary"}}
			s.primary = n.connectAs(first, "primary", primary)
			time.Sleep(first.burst + 3*time.Second + s.upTo(2*time.Second))
			s.backup = n.connectAs(second, "backup", backup)
			time.Sleep(15*time.Second + s.upTo(14*time.Second))
			s.requireStarts(s.want...)
			play(s)
		})
	})
}

func withEveryPair(t *testing.T, play func(*story)) { withPairs(t, primaryKinds, play) }

func withPairs(t *testing.T, primaries []kind, play func(*story)) {
	for _, first := range primaries {
		for _, second := range backupKinds {
			for seed := range max(*seeds/5, 1) {
				withPair(t, first, second, seed, play)
			}
		}
	}
}

// requireOnAir checks that the channel has gone to this encoder, with its playlist open all along.
func (s *story) requireOnAir(e *encoder) {
	s.t.Helper()
	s.want = append(s.want, e.name)
	s.requireStarts(s.want...)
	listed, closings := s.history()
	require.Zero(s.t, closings, "the playlist was closed")
	require.Equal(s.t, e.name, listed[len(listed)-1].encoder)
	require.Less(s.t, time.Since(listed[len(listed)-1].at), e.burst+3*time.Second)
}

// lostVideo returns the longest stretch that no listed segment shows. No encoder may have been silent and gone on.
func (s *story) lostVideo() (lost time.Duration) {
	listed, _ := s.history()
	slices.SortFunc(listed, func(a, b listing) int { return a.sender.capturedAt(a.from).Compare(b.sender.capturedAt(b.from)) })
	shown := listed[0].sender.capturedAt(listed[0].from)
	for _, l := range listed {
		from := l.sender.capturedAt(l.from)
		if lost = max(lost, from.Sub(shown)); from.Add(l.length).After(shown) {
			shown = from.Add(l.length)
		}
	}
	return lost
}

// repeatedVideo returns the furthest that the playlist goes back in the video.
func (s *story) repeatedVideo() (repeated time.Duration) {
	listed, _ := s.history()
	slices.SortFunc(listed, func(a, b listing) int { return cmp.Compare(a.position, b.position) })
	for i, l := range listed[1:] {
		repeated = max(repeated, listed[i].sender.capturedAt(listed[i].from).Add(listed[i].length).Sub(l.sender.capturedAt(l.from)))
	}
	return repeated
}

func (s *story) requireSeamless() {
	s.t.Helper()
	require.Zero(s.t, s.lostVideo(), videoWasLost)
	require.LessOrEqual(s.t, s.repeatedVideo(), 2*time.Second, "too much was shown twice")
	if s.backup != nil && s.backup.burst > deadlines.Gap {
		return // The primary's last position may be a gap before the next burst.
	}
	listed, _ := s.history()
	require.EqualValues(s.t, len(listed)-1, slices.MaxFunc(listed, func(a, b listing) int { return cmp.Compare(a.position, b.position) }).position, "there is a gap")
}

// outage ends with a new leader, which the backup's process is the last to find.
func (s *story) outage(longest time.Duration) {
	lasting(s.upTo(longest), s.down.Store)
	s.elect()
	lasting(s.upTo(2*time.Second), s.backup.cutOff.Store)
}

func TestAStandbyGoesOnFromEverySenderThatFinishes(t *testing.T) {
	withEveryPair(t, func(s *story) {
		s.primary.end(ingest.ErrFinished)
		time.Sleep(30 * time.Second)
		s.requireOnAir(s.backup)
		s.requireSeamless()
		require.False(s.t, s.primary.connected())
		require.NoError(s.t, s.primary.cause)

		s.backup.end(ingest.ErrFinished)
		time.Sleep(3 * time.Second)
		_, closings := s.history()
		require.Equal(s.t, 1, closings)
	})
}

func TestAFinishDuringAnElectionLeavesThePlaylistToTheStandby(t *testing.T) {
	withEveryPair(t, func(s *story) {
		time.AfterFunc(s.upTo(3*time.Second), func() { s.primary.end(ingest.ErrFinished) })
		s.outage(12 * time.Second)
		time.Sleep(45 * time.Second)
		s.requireOnAir(s.backup)
	})
}

func TestAFinishDuringAnElectionClosesAPlaylistWithNoStandby(t *testing.T) {
	for _, k := range primaryKinds {
		withPair(t, k, stream, 0, func(s *story) {
			s.backup.end(ingest.ErrFinished)
			time.AfterFunc(time.Second, func() { s.primary.end(ingest.ErrFinished) })
			lasting(3*time.Second, s.down.Store)
			s.elect()
			time.Sleep(5 * time.Second)
			_, closings := s.history()
			require.Equal(s.t, 1, closings)
		})
	}
}

func TestAFinishBesideAStandbyThatCannotStartIsNotAnnouncedAsLost(t *testing.T) {
	for _, k := range primaryKinds {
		withPair(t, k, published, 0, func(s *story) {
			s.backup.beforeStart.Store(new(func() { time.Sleep(30 * time.Second) }))
			s.primary.end(ingest.ErrFinished)
			for closings := 0; closings == 0; _, closings = s.history() {
				s.mu.Lock()
				summary, _ := s.machine.Describe(channel)
				s.mu.Unlock()
				require.Equal(s.t, summary.Live, summary.OnAir, "it was lost before it was ended")
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
}

func TestAStandbyGoesOnFromEverySenderThatFails(t *testing.T) {
	for name, fail := range map[string]func(*encoder){
		"crashes":           func(e *encoder) { e.end(io.ErrUnexpectedEOF) },
		"falls silent":      func(e *encoder) { e.silent.Store(true) },
		"loses its process": func(e *encoder) { e.cutOff.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			withEveryPair(t, func(s *story) {
				fail(s.primary)
				time.Sleep(50 * time.Second)
				s.requireOnAir(s.backup)
				if s.requireTimely(); s.primary.burst > deadlines.Gap { // See bounds_test.go.
					require.Less(s.t, s.lostVideo(), 2*s.primary.burst+5*time.Second)
				} else {
					s.requireSeamless()
				}
			})
		})
	}
}

func TestAPrimaryReturnsFromEveryBackup(t *testing.T) {
	withPairs(t, []kind{stream, published, relay(2 * time.Second)}, func(s *story) {
		s.primary.end(ingest.ErrFinished)
		time.Sleep(15*time.Second + s.upTo(10*time.Second))
		s.requireOnAir(s.backup)
		s.primary = s.connectAs(s.primary.kind, "primary", primary)
		time.Sleep(standby.SteadyAfter + 25*time.Second)
		s.requireOnAir(s.primary)
		s.requireSeamless()
		require.True(s.t, s.backup.connected())
	})
}

func TestASwitchFromASenderWithMoreLatencyLosesNoVideo(t *testing.T) {
	delayed := stream
	delayed.label, delayed.latency = "delayed", 600*time.Millisecond
	for seed := range *seeds {
		for _, pair := range [][2]kind{{delayed, stream}, {stream, delayed}} {
			withPair(t, pair[0], pair[1], seed, func(s *story) {
				lasting(10*time.Second, s.primary.silent.Store)
				s.primary.end(io.ErrUnexpectedEOF)
				s.requireOnAir(s.backup)
				time.Sleep(s.upTo(segmentLength))
				s.primary = s.connectAs(s.primary.kind, "primary", primary)
				time.Sleep(standby.SteadyAfter + 10*time.Second)
				s.requireOnAir(s.primary)
				s.requireSeamless()
			})
		}
	}
}

func TestNoStandbyFencesASendingPrimary(t *testing.T) {
	withEveryPair(t, func(s *story) {
		disturbances := []func(){
			s.elect,
			func() { s.outage(time.Minute) },
			func() { lasting(30*time.Second+s.upTo(30*time.Second), s.broke.Store) },
			func() { lasting(s.upTo(8*time.Second), s.backup.silent.Store) },
			func() { lasting(s.upTo(30*time.Second), s.backup.cutOff.Store) },
		}
		for _, i := range s.random.Perm(len(disturbances)) {
			s.t.Log("disturbance", i)
			disturbances[i]()
			time.Sleep(20 * time.Second)
			s.requireStarts(s.want...)
		}
		require.True(s.t, s.primary.connected() && s.backup.connected())
	})
}

func TestEveryStreamReturnsWithTrueDates(t *testing.T) {
	for _, k := range streamKinds {
		withPair(t, k, stream, 0, func(s *story) {
			lasting(15*time.Second, s.primary.silent.Store)
			s.requireOnAir(s.backup)
			before, _ := s.history()
			time.Sleep(standby.SteadyAfter + 10*time.Second)
			s.requireOnAir(s.primary)
			listed, _ := s.history()
			for _, l := range listed[len(before):] {
				require.WithinDuration(s.t, l.sender.capturedAt(l.from), l.date, k.burst+time.Second)
			}
		})
	}
}

func TestASpareIsNotListedAfterItsDeadline(t *testing.T) {
	for _, k := range []kind{stream, published} {
		withPair(t, stream, k, 0, func(s *story) {
			s.backup.beforeStart.Store(new(func() { time.Sleep(9 * time.Second) }))
			s.primary.end(io.ErrUnexpectedEOF)
			time.Sleep(30 * time.Second)
			s.requireOnAir(s.backup)
			listed, _ := s.history()
			for _, l := range listed {
				const twoFrames = 200 * time.Millisecond // They show where a segment ends.
				require.Less(s.t, l.at.Sub(l.sender.capturedAt(l.from))-l.length, deadlines.Gap+twoFrames)
			}
		})
	}
}

func TestAStandbyThatMissedAnAnswerStillGoesOnAir(t *testing.T) {
	for _, k := range []kind{stream, published} {
		withPair(t, stream, k, 0, func(s *story) {
			s.backup.losesNextAnswer.Store(true)
			s.primary.end(io.ErrUnexpectedEOF)
			time.Sleep(10 * time.Second)
			s.primary = s.connectAs(stream, "primary", primary)
			time.Sleep(10 * time.Second)
			s.backup.cutOff.Store(false)
			time.Sleep(15 * time.Second)
			s.want = append(s.want, "backup")
			s.requireOnAir(s.primary)

			s.primary.end(io.ErrUnexpectedEOF)
			time.Sleep(5 * time.Second)
			s.requireOnAir(s.backup)
		})
	}
}

func TestAnOrderHoldsForAStandbyThatIsStarting(t *testing.T) {
	for _, k := range backupKinds {
		withPair(t, stream, k, 0, func(s *story) {
			s.backup.beforeStart.Store(new(func() { s.control(false) }))
			s.primary.end(io.ErrUnexpectedEOF)
			time.Sleep(15 * time.Second)
			s.requireStarts("primary")
			require.False(s.t, s.backup.connected())
		})
	}
}

func TestTheLimitOnSpeedHoldsInEitherRole(t *testing.T) {
	for _, role := range []bool{primary, backup} {
		simulate(t, func(t *testing.T, n *network) {
			n.connect("first", primary)
			time.Sleep(5 * time.Second)
			fast := stream
			fast.rushes = true
			e := n.connectAs(fast, "fast", role)
			time.Sleep(100 * time.Second)
			n.mu.Lock()
			defer n.mu.Unlock()
			assert.InDelta(t, 60+110, 2*len(e.captured), 6, "seconds read")
			assert.True(t, e.connected())
		})
	}
}

func TestFourOfManyStandbysStay(t *testing.T) {
	for _, k := range backupKinds {
		withPair(t, stream, k, 0, func(s *story) {
			for range 24 {
				s.connectAs(k, "late", backup)
			}
			time.Sleep(10 * time.Second)
			left := slices.DeleteFunc(slices.Clone(s.encoders), func(e *encoder) bool { return !e.connected() })
			require.Equal(s.t, 1+4, len(left)) //nolint:testifylint // Len would print the whole network.
			require.True(s.t, s.backup.connected())
		})
	}
}

func TestAStandbyThatCouldNotGoOnAirIsDroppedThoughItsFirstPreviewPassed(t *testing.T) {
	withPair(t, stream, stream, 0, func(s *story) {
		s.backup.overLimit.Store(true)
		lasting(70*time.Second, s.down.Store)
		time.Sleep(3 * time.Second)
		require.False(s.t, s.backup.connected())
		require.ErrorIs(s.t, s.backup.cause, ingest.ErrOverLimit)
	})
}

func TestAnOutageCostsAnEncoderThatIsShortOfMemoryOnlySegments(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		tight := stream
		tight.memory = 2 << 20
		e := n.connectAs(tight, "primary", primary)
		time.Sleep(20 * time.Second)
		require.True(t, e.connected(), "it fits in calm")
		lasting(20*time.Second, n.down.Store)
		time.Sleep(5 * time.Second)
		require.True(t, e.connected())
		longest, _ := n.watch(10 * time.Second)
		assert.Less(t, longest, 3*time.Second)
	})
}

func TestANewStandbyTakesNoBreakBetweenBurstsForAFailure(t *testing.T) {
	var watch standby.Watch
	status := &pb.AirStatus{Broadcast: 1, Reports: true, SilentMs: 4000}
	require.Nil(t, watch.Observe(time.Now(), standby.Encoder{Backup: true}, status))
}
