package standby_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/standby"
)

// These tests pause the senders' processes, and lose the answers to their calls.

var streamKinds = []kind{stream, published, piped, relay(2 * time.Second)}

// While a process is paused, its input lies unread and its calls wait. Unlike a real one's, its timers still fire.
type pauses struct {
	mu           sync.Mutex
	earlier      time.Duration
	began, until time.Time
}

// pause returns once it is over.
func (p *pauses) pause(d time.Duration) {
	p.mu.Lock()
	p.earlier, p.began, p.until = p.earlier+p.until.Sub(p.began), time.Now(), time.Now().Add(d)
	p.mu.Unlock()
	time.Sleep(d)
}

func (p *pauses) left() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(time.Until(p.until), 0)
}

// holdUp passes input on while the process runs.
func (p *pauses) holdUp(ctx context.Context, sent <-chan []byte) <-chan []byte {
	read := make(chan []byte, cap(sent))
	go func() {
		for piece := range sent {
			time.Sleep(p.left())
			select {
			case read <- piece:
			case <-ctx.Done():
			}
		}
		close(read)
	}()
	return read
}

func (p *pauses) slept() (total, lately time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := min(p.until.Sub(p.began), time.Since(p.began))
	if time.Since(p.until) < time.Second {
		lately = last
	}
	return p.earlier + last, lately
}

// requireTimely checks the deadline and the date of every listed segment.
func (s *story) requireTimely() {
	s.t.Helper()
	const twoFrames = 200 * time.Millisecond // They show where a segment ends.
	listed, _ := s.history()
	for _, l := range listed {
		captured, unsent := l.sender.capturedAt(l.from), l.sender.burst
		require.Less(s.t, l.at.Sub(captured)-l.length, unsent+deadlines.Gap+twoFrames, "a segment of the %s was listed late", l.encoder)
		require.WithinDuration(s.t, captured, l.date, unsent+time.Second, l.encoder)
	}
}

func TestAPrimaryWhoseProcessPausesIsReplacedAndReturns(t *testing.T) {
	withPairs(t, streamKinds, func(s *story) {
		s.primary.pauses.pause(15*time.Second + s.upTo(15*time.Second))
		s.requireOnAir(s.backup)
		time.Sleep(standby.SteadyAfter + 25*time.Second)
		s.requireOnAir(s.primary)
		s.requireTimely()
		require.True(s.t, s.backup.connected())
	})
}

func TestAStandbyWhoseProcessPausesFencesNobody(t *testing.T) {
	withEveryPair(t, func(s *story) {
		s.backup.pauses.pause(s.upTo(30 * time.Second))
		time.Sleep(15 * time.Second)
		s.requireStarts("primary")
		require.True(s.t, s.backup.connected())
	})
}

func TestAStandbyThatIsPausedAtAFinishGoesOnWithNothingOverdue(t *testing.T) {
	withEveryPair(t, func(s *story) {
		time.AfterFunc(s.upTo(2*time.Second), func() { s.primary.end(ingest.ErrFinished) })
		s.backup.pauses.pause(2*time.Second + s.upTo(7*time.Second))
		time.Sleep(30 * time.Second)
		s.requireOnAir(s.backup)
		s.requireTimely()
	})
}

func TestLostAnswersAtAFinishCloseNoPlaylistAndRepeatNoStart(t *testing.T) {
	withEveryPair(t, func(s *story) {
		s.backup.beforeStart.Store(new(func() {
			s.backup.losesAnswers.Store(true)
			time.AfterFunc(2*time.Second, func() { s.backup.losesAnswers.Store(false) })
		}))
		s.primary.end(ingest.ErrFinished)
		lasting(s.upTo(5*time.Second), s.primary.losesAnswers.Store)
		time.Sleep(30 * time.Second)
		s.requireOnAir(s.backup)
		s.requireTimely()
	})
}

func TestAPublisherOnACongestedUplinkStandsByAndReturns(t *testing.T) {
	for _, k := range []kind{published, piped} {
		withPair(t, k, stream, 0, func(s *story) {
			s.primary.congested.Store(true)
			lasting(8*time.Second, s.primary.cutOff.Store)
			lasting(10*time.Second, s.primary.congested.Store) // Its segments are fenced, and it cannot ask why.
			s.requireOnAir(s.backup)
			time.Sleep(standby.SteadyAfter + 10*time.Second)
			s.requireOnAir(s.primary)
		})
	}
}
