package restreamer

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A segment that begins more than allowedLag after its listing is sent faster, at up to twice real time.
	allowedLag = 500 * time.Millisecond
	// Services buffer little, so that stops once a connection is mostAhead of real time, unless it is farBehind the playlist.
	// A service that has put it so far behind is too slow.
	mostAhead, farBehind = 2 * time.Second, 6 * time.Second
	// slowProbation is how long a service that was too slow must keep up, to count as live again.
	slowProbation = 4 * farBehind
	// Frames that are due within writeEvery leave together, which halves the wake-ups.
	writeEvery = 50 * time.Millisecond
	// writeLimit is how long a service may take nothing.
	writeLimit = 5 * time.Second
	// The pause after a failure doubles, until a connection has lasted for steadyAfter.
	firstPause, lastPause, steadyAfter = time.Second, 8 * time.Second, 10 * time.Second
	// A service that hangs up after starvedAfter without video has not failed.
	starvedAfter = 3 * time.Second
	// A restream is live once its service has kept the connection for acceptedAfter. Many refuse a key by hanging up.
	acceptedAfter = time.Second
	// A service that refuses a new holder within handOverTakes has not failed. The last may still be hanging up.
	handOverTakes, handOverRetry = 3 * time.Second, 500 * time.Millisecond
)

var (
	sentBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "tombola_restream_bytes_total", Help: "Video and sound that this gateway has sent to other services."})
	connected = promauto.NewGauge(prometheus.GaugeOpts{Name: "tombola_restream_connections", Help: "This gateway's open connections to other services."})
	failures  = promauto.NewCounterVec(prometheus.CounterOpts{Name: "tombola_restream_failures_total", Help: "Failed tries of restreams."}, []string{"cause"})
	leftOut   = promauto.NewCounter(prometheus.CounterOpts{Name: "tombola_restream_missing_sources_total", Help: "Listed segments that a restream left out, because no gateway gave it their source."})
)

// A connection is to one service. Only abort may be called by another goroutine.
type connection interface {
	// write may keep a frame until flush.
	write(frame) error
	flush() error
	// lost reports whether the service has hung up.
	lost() bool
	// finish closes it once the service has had all that was written.
	finish()
	abort()
}

// A sender sends one restream, for as long as this gateway has the lease and the channel has video.
type sender struct {
	*Restreamer
	job    *job
	target restream.Target

	// conn is nil between connections.
	conn     connection
	tracks   tracks
	timeline timeline
	// opened is when conn was, and fed when its last segment had been written.
	opened, fed time.Time
	// blocked is how long those writes took. heldBack is how far conn's service has put the stream behind, and has not made up.
	blocked, heldBack time.Duration
	// pause is the next one after a failure.
	pause time.Duration
	// probation is how long the service must keep up, to count as live again.
	probation time.Duration
	// skipping says that the next connection begins at the newest segment.
	skipping bool
	// tookOver is when it began, if the restream was live then.
	tookOver time.Time
}

func (r *Restreamer) send(ctx context.Context, j *job, first proof.Position) {
	defer func() { j.senderReturned(context.Cause(ctx)) }()
	defer r.Registry.Want(j.channel)()
	target, err := restream.Parse(j.url)
	if err != nil {
		slog.Error("the ledger has a restream that this gateway cannot read", "channel", j.channel, "restream", j.id, "error", err)
		return
	}
	// Segments may be listed in another order than they were ready in. And the next broadcast may begin while the last is still being sent.
	if view := r.read(ctx, j.channel, nil); view != nil {
		first = min(first, view.Next())
	}
	for again := true; again; {
		s := &sender{Restreamer: r, job: j, target: target}
		first = s.sendFrom(ctx, first)
		view := r.read(ctx, j.channel, nil)
		again = view != nil && len(listingsFrom(view, first)) > 0
	}
}

// sendFrom returns once the restream is idle or stopped, with the position that is next.
func (s *sender) sendFrom(ctx context.Context, next proof.Position) proof.Position {
	if s.report(status{state: restream.Connecting}); s.job.isLive() {
		s.tookOver = time.Now()
	}
	listings := make(chan listing, queuedSegments)
	go s.follow(ctx, s.job.channel, next, listings)
	for l := range listings {
		s.deliver(ctx, &l, func() bool { return len(listings) == 0 })
		if l.unpin(); ctx.Err() == nil {
			next = l.Position + 1 // Sent or not, it is not for the next holder.
			s.job.setNext(new(uint64(next)))
		}
	}
	if s.awaitLease(ctx) && s.conn != nil {
		keep := context.AfterFunc(ctx, s.conn.abort)
		s.conn.finish()
		keep()
	}
	s.disconnect()
	if s.awaitLease(ctx) || errors.Is(context.Cause(ctx), errRemoved) { // Otherwise the next holder takes its state over.
		s.report(status{state: restream.Idle})
	}
	return next
}

// awaitLease waits until this gateway may send. It reports false if the job is stopped first.
func (s *sender) awaitLease(ctx context.Context) bool {
	for ctx.Err() == nil && (!s.job.hasLease() || !s.Registry.Covers(s.job.channel)) {
		pace.Sleep(ctx, retryEvery)
	}
	return ctx.Err() == nil
}

// deliver sends a segment, however long it has waited. Only a service that has failed misses any.
func (s *sender) deliver(ctx context.Context, l *listing, isNewest func() bool) {
	for s.awaitLease(ctx) && (!s.skipping || isNewest() && time.Since(l.at) < starvedAfter) {
		s.job.setNext(new(uint64(l.Position)))
		cause, failed := errors.AsType[restream.Cause](s.try(ctx, l))
		if !failed || !s.awaitLease(ctx) { // A service may hang up on the last holder when the next one calls.
			return
		}
		s.fail(ctx, cause)
	}
}

func (s *sender) fail(ctx context.Context, cause restream.Cause) {
	if cause == restream.Refused && time.Since(s.tookOver) < handOverTakes {
		s.disconnect()
		pace.Sleep(ctx, handOverRetry)
		return
	}
	if s.conn != nil && time.Since(s.opened) > steadyAfter && cause != restream.TooSlow {
		s.pause = 0
	}
	if s.probation = 0; cause == restream.TooSlow {
		s.probation = slowProbation
	}
	s.disconnect()
	failures.WithLabelValues(string(cause)).Inc()
	s.report(status{restream.Failed, cause})
	pace.Sleep(ctx, s.pause)
	s.pause = min(max(2*s.pause, firstPause), lastPause)
	s.skipping = s.pause > firstPause || cause == restream.TooSlow
}

// try returns a restream.Cause if the service is at fault. After any other error the segment is left out.
func (s *sender) try(ctx context.Context, l *listing) error {
	if s.conn != nil && s.heldBack > farBehind {
		return restream.TooSlow
	}
	ctx, cut := context.WithCancel(ctx)
	defer cut()
	src, done, err := s.borrowSource(ctx, s.job.channel, l, cut)
	if err != nil {
		if ctx.Err() == nil {
			leftOut.Inc()
			slog.Warn("a restream leaves out a segment whose source no gateway gave it", "channel", s.job.channel, "restream", s.job.id, "position", l.Position, "error", err)
		}
		return err
	}
	defer done()
	if err := s.connectFor(ctx, src); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, s.conn.abort)()
	err = crash.Contain(func() error { return s.play(ctx, src, l) })
	switch s.fed = time.Now(); {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, restream.TooSlow), ctx.Err() != nil: // The store has wanted its bytes back.
		return restream.TooSlow
	case time.Since(s.opened) < acceptedAfter:
		return restream.Refused
	}
	return restream.Disconnected
}

// connectFor leaves a connection that can carry the source.
func (s *sender) connectFor(ctx context.Context, src *source) (err error) {
	if s.conn != nil && s.conn.lost() && time.Since(s.fed) > starvedAfter {
		s.disconnect()
	} else if s.conn != nil && !s.tracks.covers(src.tracks()) {
		s.conn.finish()
		s.disconnect()
	}
	if s.conn != nil {
		return nil
	}
	if !s.awaitLease(ctx) { // A fetch, or the last connection's end, may have outlasted it.
		return ctx.Err()
	}
	conn, err := s.connect(ctx, s.target, src.tracks())
	if err != nil {
		return err
	}
	if srt, ok := conn.(*srtConnection); ok { // What RTMP has yet to deliver is in the kernel.
		srt.link.memory = s.Memory.Hold("/restreams/" + s.job.channel)
	}
	connected.Inc()
	s.conn, s.tracks, s.timeline, s.opened = conn, src.tracks(), timeline{}, time.Now()
	s.heldBack, s.skipping = 0, false
	return nil
}

func (s *sender) disconnect() {
	if s.conn != nil {
		s.conn.abort()
		s.conn = nil
		connected.Dec()
	}
}

// play writes a source's frames, each at its time. Those that are only there to decode the rest leave at once.
func (s *sender) play(ctx context.Context, src *source, l *listing) error {
	length := time.Duration(src.DurationMs) * time.Millisecond
	began, frames := time.Now(), s.timeline.place(src, mpegts.Ticks(time.Since(s.opened).Milliseconds())*mpegts.Millisecond)
	end := frames.end()
	takes := min(s.leastTime(length, began.Sub(l.at), duration(end)), length)
	s.blocked = 0
	for f := range frames.frames() {
		left := float64(duration(end-f.dts)) / float64(max(length, 1))
		if due := began.Add(time.Duration((1 - left) * float64(takes))); time.Until(due) > writeEvery {
			if err := s.flush(); err != nil {
				return err
			}
			pace.Sleep(ctx, time.Until(due))
		}
		if !s.awaitLease(ctx) {
			return ctx.Err()
		}
		wrote := time.Now()
		if err := s.conn.write(f); err != nil {
			return err
		}
		s.blocked += time.Since(wrote)
		sentBytes.Add(float64(len(f.data)))
	}
	if err := s.flush(); err != nil {
		return err
	}
	s.heldBack = max(s.heldBack+max(s.blocked, takes)-length, 0)
	pace.Sleep(ctx, time.Until(began.Add(takes))) // Its last frames may have left early.
	return nil
}

// leastTime returns how quickly to send a segment that is so far behind its listing, and that ends so far into the connection's stream.
func (s *sender) leastTime(length, behind, end time.Duration) time.Duration {
	takes := max(length-(behind-allowedLag), length/2)
	if behind > farBehind {
		return takes
	}
	return max(takes, end-mostAhead-time.Since(s.opened))
}

func (s *sender) flush() error {
	began := time.Now()
	err := s.conn.flush()
	switch s.blocked += time.Since(began); {
	case err != nil:
		return err
	case s.conn.lost():
		return restream.Disconnected
	case time.Since(s.opened) > max(acceptedAfter, s.probation):
		s.report(status{state: restream.Live})
	}
	return nil
}

func (s *sender) report(now status) {
	if s.job.setStatus(now) {
		slog.Info("a restream has changed its state", "channel", s.job.channel, "restream", s.job.id, "state", now.state, "cause", string(now.cause))
		s.Announce(s.job.channel, s.job.creation, s.job.id, now.state, now.cause)
	}
}

func duration(t mpegts.Ticks) time.Duration {
	return time.Duration(t/mpegts.Second)*time.Second + time.Duration(t%mpegts.Second)*time.Second/time.Duration(mpegts.Second)
}
