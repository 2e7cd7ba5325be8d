package ingest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/process/pause"
	"github.com/tombola-live/tombola/proof"
)

// This file reports all of a process's streams to the ledger in one call, and gives each standby its answer.

// questionTimeout allows for a new connection over a slow link.
const questionTimeout = 4 * time.Second

// ErrEndedByOrder stops the encoders of a channel that was ended or suspended.
var ErrEndedByOrder = Reword(playview.ErrFenced, "the broadcast was ended by the channel's owner or the network's staff")

var errKeyRefused = fmt.Errorf("%w: the stream key has been replaced, or the channel is suspended", ErrUnauthorized)

// A reporter runs for as long as it has encoders.
type reporter struct {
	mu       sync.Mutex
	encoders map[string][]*reported // by channel
	running  bool
}

// A reported is an encoder as the reporter sees it.
type reported struct {
	broadcast *Broadcast
	// request is a copy that never changes.
	request Request
	id      uint64
	// ends counts the channel's ends by order when the encoder came. A publisher learns that from its first status.
	ends atomic.Pointer[uint64]

	// The reporter's lock guards the rest.
	sequence, lastBroadcast uint64
	unreported              time.Duration
	flow                    standby.Flow
	// frequent says that a publisher has heard of a standby.
	frequent bool
	// newcomer says that it had yet to get a role when it was last due for a report.
	newcomer bool
	watch    standby.Watch
}

// A cutSegment has ended on air. endDue is when its last frame was due from the encoder.
type cutSegment struct {
	broadcast uint64
	position  proof.Position
	endDue    time.Time
	// early is how much later that would have been, had its latency buffer not been emptied.
	early time.Duration
}

// startReports returns nil if the broadcast cannot be reported, and so cannot be a standby.
func (s *Server) startReports(b *Broadcast) *reported {
	if s.ReportEncoders == nil || b.request.Capabilities().SendsFiles {
		return nil
	}
	r, e := &s.reporter, &reported{broadcast: b, request: b.request, id: rand.Uint64() | 1}
	if !s.Publisher {
		e.ends.Store(&e.request.Ends)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.running {
		r.running, r.encoders = true, map[string][]*reported{}
		go s.runReports()
	}
	r.encoders[b.channel] = append(r.encoders[b.channel], e)
	return e
}

// reportGone ends an encoder's reports. If the last is lost, the lack of more says the same.
func (s *Server) reportGone(e *reported, wasStandby, moving bool) {
	last := s.stopReports(e)
	if last.Moving = moving; last.Broadcast != 0 || last.Newcomer || wasStandby {
		_, _ = s.report(context.Background(), standby.Pause, last)
	}
}

// ReportRefused tells a channel's standbys that its sender is still there, if a segment was refused for the network's or the account's sake.
// It is for senders that nothing else reports. An upload's broadcast is 0.
func (s *Server) ReportRefused(channel string, broadcast uint64, refusal error) {
	if s.ReportEncoders != nil && (Curable(refusal) || OutOfMemory(refusal)) {
		go func() {
			_, _ = s.report(context.Background(), standby.Pause, &pb.EncoderReport{Channel: channel, Broadcast: broadcast, Refused: true})
		}()
	}
}

// stopReports returns the encoder's last report.
func (s *Server) stopReports(e *reported) *pb.EncoderReport {
	r, channel := &s.reporter, e.request.Channel
	r.mu.Lock()
	defer r.mu.Unlock()
	r.encoders[channel] = slices.DeleteFunc(r.encoders[channel], func(other *reported) bool { return other == e })
	if len(r.encoders[channel]) == 0 {
		delete(r.encoders, channel)
	}
	last := e.report()
	last.Gone = true
	return last
}

func (s *Server) runReports() {
	ticker := time.NewTicker(standby.ReportEvery)
	defer ticker.Stop()
	clock := pause.NewClock(standby.Pause)
	clock.Tick(time.Now())
	for range ticker.C {
		reports, running := s.reporter.tick(clock.Tick(time.Now()).Paused(), s.Publisher)
		if !running {
			return
		}
		if len(reports) > 0 {
			// A frozen gateway must not hold up the next report, which goes through another.
			go s.sendReports(reports)
		}
	}
}

func (s *Server) sendReports(reports []*pb.EncoderReport) {
	statuses, err := s.report(context.Background(), standby.Pause, reports...)
	r := &s.reporter
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, status := range statuses {
		for _, e := range r.encoders[status.Channel] {
			e.observe(status)
		}
	}
	// A publisher's reports carry its stream key. Any other failure shows as a lack of answers.
	if s.Publisher && errors.Is(err, ErrUnauthorized) {
		for _, e := range r.encoders[reports[0].Channel] {
			if e.broadcast.role.isStandby() {
				e.broadcast.stop(errKeyRefused)
			}
		}
	}
}

// tick returns the reports that are due. paused says that this process has not run since the last.
func (r *reporter) tick(paused, publisher bool) (reports []*pb.EncoderReport, running bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, encoders := range r.encoders {
		for _, e := range encoders {
			e.measure(paused)
			if e.due(publisher) {
				reports = append(reports, e.report())
				if publisher && e.lastBroadcast != 0 {
					reports = append(reports, &pb.EncoderReport{Channel: e.request.Channel}) // It asks whether there is a standby.
				}
			}
		}
	}
	r.running = len(r.encoders) > 0
	return reports, r.running
}

// measure counts in ticks, so a pause of this process is no silence of the encoder.
func (e *reported) measure(paused bool) {
	input := e.broadcast.input
	gotFrame := input.gotFrame.Swap(false)
	e.flow.TimedBreak = time.Duration(input.lastBreak.Load())
	e.flow.Tick(gotFrame, input.reading.Load(), paused)
	e.unreported += standby.ReportEvery
	if e.broadcast.Number() != 0 {
		e.watch = standby.Watch{}
	}
}

func (e *reported) due(publisher bool) bool {
	// A newcomer is reported so that slates stop when its video begins, and not when its broadcast does.
	if e.newcomer = e.broadcast.role.state() == roleNewcomer; e.broadcast.Number() == 0 {
		return e.newcomer || e.broadcast.role.isStandby()
	}
	return !publisher || e.frequent || e.flow.Silent > standby.Pause || e.lastBroadcast != e.broadcast.Number() || e.unreported >= standby.PublisherReportEvery
}

// ended reports whether the channel has been ended or suspended since the encoder came.
func (e *reported) ended(status *pb.AirStatus) bool {
	e.ends.CompareAndSwap(nil, &status.Ends)
	return status.Ends > *e.ends.Load()
}

func (e *reported) report() *pb.EncoderReport {
	e.sequence, e.lastBroadcast, e.unreported = e.sequence+1, e.broadcast.Number(), 0
	report := &pb.EncoderReport{
		Channel: e.request.Channel, Id: e.id, Sequence: e.sequence, Broadcast: e.lastBroadcast, SilentMs: uint32(e.flow.Silent.Milliseconds()),
		Backup: e.request.Backup, Protocol: e.request.Protocol, Remote: e.request.Remote, Frequent: e.frequent, Newcomer: e.newcomer && e.lastBroadcast == 0,
		EndedBefore: uint64(e.broadcast.submitter.ended.before()), BurstMs: uint32(e.flow.Burst.Milliseconds()),
	}
	if cut := e.broadcast.submitter.lastCut.Load(); cut != nil && cut.broadcast == report.Broadcast {
		report.CutBefore, report.SinceCutDueMs = uint64(cut.position+1), uint32(max(time.Since(cut.endDue), 0).Milliseconds())
		report.CutEarlyMs = uint32(cut.early.Milliseconds())
	}
	return report
}

func (e *reported) observe(status *pb.AirStatus) {
	b, now := e.broadcast, time.Now()
	switch {
	case !b.role.isStandby():
		// A status with no encoders answers a standby in this very process.
		e.frequent = b.server.Publisher && (len(status.Encoders) != 1 || status.Incomplete)
	case e.ended(status):
		b.stop(ErrEndedByOrder)
	case e.watch.Surplus(now, e.id, status):
		b.stop(errTooManyStandbys)
	default:
		cue := e.watch.Observe(now, standby.Encoder{Backup: e.request.Backup, Latency: e.request.Buffer.latency(), Flow: e.flow}, status)
		// Any other standby waits for a frame, which shows that it is alive. By this one's next, its spares would be too old.
		if b.role.cue.Store(&datedCue{cue, now}); cue != nil && e.flow.BetweenBursts() {
			go b.role.changeBetweenBursts()
		}
	}
}

// report returns no answer that took longer than the timeout, as one may after a pause.
func (s *Server) report(ctx context.Context, timeout time.Duration, reports ...*pb.EncoderReport) ([]*pb.AirStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sent := time.Now()
	answer, err := s.ReportEncoders(ctx, &pb.EncoderReports{Reports: reports})
	if time.Since(sent) >= timeout {
		return nil, context.DeadlineExceeded
	}
	return answer.GetStatuses(), err
}

// askStatus returns a channel's status, with its encoders, once those reports have been noted.
func (s *Server) askStatus(ctx context.Context, channel string, reports ...*pb.EncoderReport) (*pb.AirStatus, error) {
	switch statuses, err := s.report(ctx, questionTimeout, append(reports, &pb.EncoderReport{Channel: channel})...); {
	case errors.Is(err, ErrUnauthorized):
		return nil, errKeyRefused
	case err != nil || len(statuses) == 0:
		return nil, fmt.Errorf("%w: the ledger did not say which encoder is on air", ErrUnavailable)
	default:
		return statuses[len(statuses)-1], nil
	}
}

// awaitStatus is askStatus, again and again for so long while there is no answer.
func (s *Server) awaitStatus(ctx context.Context, patience time.Duration, channel string, reports ...*pb.EncoderReport) (*pb.AirStatus, error) {
	for began := s.present(); ; {
		status, err := s.askStatus(ctx, channel, reports...)
		if !errors.Is(err, ErrUnavailable) || s.awakeSince(began) >= patience || !pace.Sleep(ctx, retryPause) {
			return status, err
		}
	}
}
