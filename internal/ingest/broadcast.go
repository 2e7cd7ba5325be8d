package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// IdleTimeout allows for an encoder that starts just after a keyframe, with 10 s to the next.
	IdleTimeout = 20 * time.Second
	// callTimeout bounds each call of the pipeline, which decides any segment within 6 s of its end.
	callTimeout = deadlines.Answer
	// retryPause separates two calls of a pipeline that is unavailable.
	retryPause = 200 * time.Millisecond
)

var (
	errIdle = fmt.Errorf("no playable video or audio came for %s", IdleTimeout)
	// ErrFinished is the cause with which a broadcast stops when its encoder says that it is over.
	ErrFinished = errors.New("the encoder finished")

	broadcasts = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tombola_ingest_broadcasts", Help: "Broadcasts that this process is cutting into segments.",
	}, []string{"protocol"})
)

// A Broadcast cuts one encoder's stream and submits the segments. One goroutine at a time
// feeds it, and must call Finish. Anyone may stop it.
type Broadcast struct {
	server  *Server
	request Request
	channel string
	log     *slog.Logger

	// ctx ends when no more input is wanted. Segments in flight outlive it.
	ctx  context.Context
	stop context.CancelCauseFunc
	idle *idleTimer
	// cutter blocks while the encoder is ahead of the network.
	cutter *segmenter.Segmenter
	// held is the cutter's memory. A whole segment takes its part along when it leaves.
	held *budget.Hold

	// pace limits the speed. A segment that left before its end is counted with the next, as unpacedMs, since only then is its length known.
	pace           *rate.Limiter
	unpacedMs      int
	burstAllowance burstAllowance
	slots          chan struct{}
	flights        sync.WaitGroup
	// last is the newest of the launched flights. growing is the same, until its stream ends, and has written bytes.
	last, growing     *Flight
	launched, written int
	// lastBytes is about the size of the largest recent segment.
	lastBytes int
	clock     captureClock
	uncut     uncutVideo
	stall     stallWatch
	backlog   backlog
	// droppedDates has those of the last segments that could not begin the broadcast.
	droppedDates []uint64
	// onAir says that the broadcast has started, and rivalled that another was on air when its encoder came.
	onAir, rivalled bool
	// startRefused, if set, is why it never will, and dropped why its last segment did not.
	startRefused, dropped error
	// nonce, if not zero, is that of a start that failed, but may have taken effect. Under a new one, the connection would look like a replay.
	nonce [16]byte
	// gathered has the chunks so far of a first segment that must be whole to start it.
	gathered *datedChunk
	// A whole segment leaves when the last is done, or when it would be due in real time.
	due time.Time
	// realTime says that the segment which ended at lastCut took about its own duration to arrive.
	realTime bool
	lastCut  time.Time
	upload   uploadFeed
	// trouble is the newest cause that the encoder has not been told of.
	trouble atomic.Pointer[error]
	listed  atomic.Bool

	// reported is nil unless the ledger is told of its encoder.
	reported *reported
	activity activity
	standby  standbyState

	unanswered Unanswered
	restarting sync.Mutex

	mu      sync.Mutex
	current playview.Broadcast
	// endedFlights is oldest first, and may still have some that are over.
	endedFlights []endedFlight
	// placed is the number of the last segment that was given a position in current.
	placed int
	// kept has the positions that a restart has kept for segments in flight, by their numbers.
	kept map[int]proof.Position
	// broken says that a segment with a discontinuity was lost, or that its position is used again.
	broken  bool
	refused bool
}

// Begin authorizes an encoder. Its broadcast takes the place of any other on the channel with its first segment.
func (s *Server) Begin(ctx context.Context, r Request) (*Broadcast, error) {
	return s.begin(ctx, r, func(b *Broadcast) error {
		if r.Protocol != ProtocolHTTP {
			return nil
		}
		return b.goOnAir(Start{Unread: s.Unread(r.Came)}) // An upload has been read already.
	})
}

// begin makes a broadcast, which prepare may put on air.
func (s *Server) begin(ctx context.Context, r Request, prepare func(*Broadcast) error) (*Broadcast, error) {
	channel, err := s.Pipeline.Authorize(ctx, r)
	if err != nil {
		return nil, err
	}
	if r.Channel = channel; r.Came.At.IsZero() {
		r.Came = s.present()
	}
	b := &Broadcast{
		server: s, request: r, channel: channel,
		log:  slog.With("channel", channel, "protocol", r.Protocol, "remote", r.Remote),
		pace: rate.NewLimiter(maxSpeedMs, maxLeadMs), slots: make(chan struct{}, maxFlights), backlog: backlog{cut: r.Came},
		stall: stallWatch{mu: make(Lock, 1)},
	}
	b.held = s.Memory.Hold(channel)
	if err := b.held.Resize(broadcastBytes); err != nil {
		return nil, err
	}
	b.ctx, b.stop = context.WithCancelCause(ctx)
	b.burstAllowance.slept = r.Came.slept
	if err := prepare(b); err != nil {
		b.stop(err)
		b.held.Release()
		return nil, err
	}
	b.idle = s.newIdleTimer(func() {
		// Nobody reconnects a pipe, and nothing is gained by closing one.
		if r.Protocol != ProtocolPipe {
			b.stop(errIdle)
		}
	})
	b.cutter, b.lastCut, b.activity.lastFrame = b.newCutter(), time.Now(), time.Now()
	b.reported = s.startReports(b)
	if r.Backup && b.reported != nil {
		b.standBy()
	} else {
		b.rivalled = !b.onAir && b.hasRival()
	}
	return b, nil
}

// Number returns that of the broadcast, or 0 until it is on air.
func (b *Broadcast) Number() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.current.Number
}

// HasListed reports whether any of its segments was.
func (b *Broadcast) HasListed() bool { return b.listed.Load() }

// Context ends when no more input is wanted.
func (b *Broadcast) Context() context.Context { return b.ctx }

// Stop ends the input. Only the first cause counts.
func (b *Broadcast) Stop(cause error) { b.stop(cause) }

// TakeTrouble returns the newest cause of a gap or refusal that the encoder has not been told of, if any.
func (b *Broadcast) TakeTrouble() error {
	if trouble := b.trouble.Swap(nil); trouble != nil {
		return *trouble
	}
	return nil
}

// Add takes the stream's next frame. Call it inside Feed.
func (b *Broadcast) Add(codec mpegts.Codec, frame mpegts.Frame) error {
	b.activity.noteFrame(time.Now())
	if err := b.cutter.Add(codec, frame); err != nil {
		return err
	}
	b.uncut.grow(time.Now(), millis(b.cutter.RemainderMs()))
	return b.changeRole(false)
}

// Expect says which tracks the stream has declared so far. Call it inside Feed, before Add.
func (b *Broadcast) Expect(video, audio bool) { b.cutter.Expect(video, audio) }

// Feed runs read, which hands frames to the cutter, and stops the broadcast for any cause that it returns.
// Its panic stops only the broadcast, so it must do nothing but parse.
func (b *Broadcast) Feed(read func() error) {
	err := Parse(read)
	if errors.Is(err, crash.ErrParser) {
		b.dropCutter()
	}
	if err != nil {
		b.stop(err)
	}
}

// newCutter returns a segmenter whose segments leave the parser, and with it the place where a panic is contained.
func (b *Broadcast) newCutter() *segmenter.Segmenter {
	cutter := segmenter.New(func(c segmenter.Chunk) error {
		defer crash.OnPanic()
		return b.emit(c)
	})
	// Rounding keeps the hold still for most frames.
	cutter.Charge = func(bytes int) error { return b.held.Resize(broadcastBytes + bytes/PieceBytes*PieceBytes + PieceBytes) }
	cutter.Room = func() []byte {
		if b.growing == nil {
			return nil
		}
		return b.growing.stream.Room()
	}
	// The channel's health describes what its viewers get, so a standby's stream is left out.
	report := func(cause error) {
		if !b.standby.active.Load() {
			b.server.Report(b.channel, cause)
		}
	}
	cutter.OnDamage = func() { report(ErrDamage) }
	cutter.OnLate = func(audio bool) { report(lateTrack(audio)) }
	cutter.OnTally = func(t segmenter.Tally) {
		if !b.standby.active.Load() {
			b.server.Troubles.Frames.add(b.channel, t)
		}
	}
	cutter.TracksOnAir = b.tracksOnAir
	return cutter
}

// dropCutter gives up the frames that are in no segment.
func (b *Broadcast) dropCutter() {
	b.cutter.Abandon()
	b.cutter = b.newCutter()
}

// Malformed blames the stream for an error, unless that is a lack of memory.
func Malformed(err error) error {
	if err == nil || errors.Is(err, ErrMalformed) || OutOfMemory(err) {
		return err
	}
	return fmt.Errorf("%w stream: %w", ErrMalformed, err)
}

// Finish submits what is left of a stopped broadcast, waits for it, and returns why it stopped.
// Only an encoder that finished closes the playlist, unless a standby goes on. Any other may be back.
func (b *Broadcast) Finish() error {
	cause := context.Cause(b.ctx)
	var unflushed error
	finished := errors.Is(cause, ErrFinished)
	b.stepDownIfDisplaced()
	if !b.onAir && !b.standby.active.Load() {
		b.request.Gone = !finished && !errors.Is(cause, ErrUnavailable)
	}
	switch {
	case !finished && b.stall.waited >= deadlines.Gap: // What is left is too old to list, and would only bring the broadcast back on air.
	case errors.Is(cause, ErrUnauthorized): // It would be refused too.
	case !b.onAir && (errors.Is(cause, ErrMalformed) || OutOfMemory(cause)): // It must not take the channel over with the little that came before.
	default:
		b.Feed(func() error { unflushed = Malformed(b.cutter.End()); return unflushed })
	}
	undecodable := Malformed(b.cutter.Undecodable())
	b.abandon(errAbandoned)
	b.dropCutter()
	b.held.Release()
	b.activity.reading.Store(true) // Its silence goes on.
	b.flights.Wait()
	b.idle.Stop()

	s := b.server
	wasOnAir := b.onAir
	b.leaveAir()
	b.reportGone()
	b.endStandby()

	switch {
	case !wasOnAir && finished:
		cause = cmp.Or(b.startRefused, unflushed, undecodable, b.dropped)
	case finished:
		cause = cmp.Or(s.End(context.WithoutCancel(b.ctx), b.channel, b.current), undecodable)
	}
	if errors.Is(cause, ErrReleased) {
		cause = nil
	}
	if !wasOnAir && cause != nil {
		s.TurnAway(b.request, cause)
		return cause
	}
	if cause == nil {
		b.log.Info("broadcast ended")
		return nil
	}
	if errors.Is(cause, ErrMalformed) || OutOfMemory(cause) {
		countRefusal(cause)
	}
	if LostPosition(cause) {
		b.log.Warn("broadcast broke off", "cause", cause) // The status is now its successor's.
	} else {
		s.Troubles.note(b.channel, cause, "broadcast broke off", "protocol", b.request.Protocol, "remote", b.request.Remote)
	}
	return cause
}

// Persist makes a call that is safe to repeat, again and again while the pipeline is unavailable.
// Its last try may run on, unless the one before failed at the auth webhook.
func Persist(ctx context.Context, call func(context.Context) error) error {
	until := time.Now().Add(AdmitWithin)
	patient, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	punctual, cancelPunctual := context.WithDeadline(ctx, until)
	defer cancelPunctual()
	ctx = patient
	for before := error(nil); ; pace.Sleep(ctx, retryPause) {
		last := !time.Now().Before(until)
		err := call(ctx)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
			return cmp.Or(before, err) // A try that was cut short has less to say.
		}
		if ctx = patient; errors.Is(err, ErrAuthWebhook) {
			ctx = punctual
		}
		if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrSentAway) || last || ctx.Err() != nil {
			return err
		}
		before = err
	}
}
