package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxFlights is more than a stream in real time can reach, from a first frame to callTimeout after the last.
	maxFlights = 7
	// A stream that was ahead has slowed down once a segment has been arriving for slowedAfter.
	slowedAfter = 400 * time.Millisecond
	// Input is read and sent on as it comes for the last attentiveFor of a segment. That allows for a reader that is a frame's time late.
	attentiveFor = 90 * time.Millisecond
	// verdictWait is how long after a segment's end the next waits to hear that its position was taken.
	verdictWait = 250 * time.Millisecond
)

var errAbandoned = errors.New("the stream broke off in the middle of the segment")

// A submitter turns the chunks of a broadcast that is on air into flights. Only the goroutine that feeds the broadcast may use it,
// but for its courier, lastCut and ended.
type submitter struct {
	encoder *encoder
	pacer   *pacer
	courier courier
	upload  uploadFeed
	// cut is the memory that whole segments come from.
	cut *budget.Hold

	// A flight takes one of the slots, unless its gateway has made room for it.
	slots   chan struct{}
	flights sync.WaitGroup
	// last is the newest of the launched flights. growing is the same, until its stream ends, and has written bytes.
	last, growing     *Flight
	launched, written int
	// lastBytes is about the size of the largest recent segment.
	lastBytes int

	lastCut atomic.Pointer[cutSegment]
	ended   endedFlights
}

func newSubmitter(e *encoder, p *pacer, cut *budget.Hold, onFatal func(broadcast uint64, cause error)) *submitter {
	return &submitter{encoder: e, pacer: p, cut: cut, slots: make(chan struct{}, maxFlights), courier: courier{encoder: e, onFatal: onFatal}}
}

func (s *submitter) positions() *positions { return &s.courier.positions }

// take submits a chunk.
func (s *submitter) take(c datedChunk) error {
	if c.Header == nil {
		return s.extend(c)
	}
	s.abandon(errAbandoned)
	return s.launch(c)
}

// mayLeaveEarly reports whether a segment may take a position before it is whole.
func (s *submitter) mayLeaveEarly() bool {
	waited, realTime := time.Since(s.pacer.lastCut), s.pacer.realTime
	if s.last == nil || closed(s.last.Done) {
		return realTime || waited >= slowedAfter
	}
	// The position of a segment that is refused is used again, which it cannot be once the next has been taken.
	stage := s.last.stage()
	return realTime && (stage == flightOpened || stage == flightOffered && waited >= verdictWait)
}

// readDelay is Broadcast.ReadDelay, for a segment that has so much left by its timestamps.
func (s *submitter) readDelay(left time.Duration) time.Duration {
	// After a hiccup of the uplink the timestamps are behind, and after a burst the clock is.
	left = min(left, millis(s.growing.nominalMs)-time.Since(s.pacer.lastCut))
	return max(min(left-attentiveFor, time.Duration(max(s.growing.stream.UntilChunkMs(), 1))*time.Millisecond), 0)
}

// room returns a buffer for the next chunk of the segment that is growing, if one is.
func (s *submitter) room() []byte {
	if s.growing == nil {
		return nil
	}
	return s.growing.stream.Room()
}

// launch submits a segment with its first chunk.
func (s *submitter) launch(c datedChunk) error {
	hasRoom := s.last != nil && s.pacer.awaitTurn(&c, s.last.Done)
	freeSlot := func() {}
	if !hasRoom {
		freeSlot = s.takeSlot()
	}
	defer s.pacer.expectMore()
	s.launched++
	f, ctx := newFlight(s.encoder, s.launched, c)
	f.part, f.gapReported = s.upload.newPart(), s.upload.resumed
	if c.Last {
		f.memory = s.cut.Split(len(c.Data))
		s.positions().place(f)
		f.stream = segment.Whole(c.Data, s.trailer(f, c, hasRoom))
		s.seal(f)
	} else {
		if err := s.startStream(f, c); err != nil {
			freeSlot()
			return err
		}
		s.positions().place(f)
	}
	if s.last != nil {
		f.earlier = slices.DeleteFunc(append(slices.Clone(s.last.earlier), s.last.answered), func(c chan struct{}) bool { return closed(c) })
	}
	s.last = f
	s.flights.Go(func() {
		defer freeSlot()
		s.courier.deliver(ctx, f)
	})
	return nil
}

func (s *submitter) takeSlot() (free func()) {
	defer s.pacer.holdBack()()
	s.slots <- struct{}{}
	return func() { <-s.slots }
}

// startStream makes room for a segment a little larger than the last few, so that it is seldom copied as it grows.
func (s *submitter) startStream(f *Flight, c datedChunk) error {
	server, channel := s.encoder.server, s.encoder.channel
	f.memory = server.Memory.Hold(channel)
	size := max(len(c.Data), s.lastBytes*9/8)
	if f.memory.Resize(size) != nil {
		size = len(c.Data)
	}
	if err := f.memory.Resize(size); err != nil {
		return err
	}
	f.memory.Share() // The flight may be over before the stream is.
	f.stream, s.growing = segment.New(f.nominalMs, size), f
	f.stream.LowLatency = server.Pipeline.LowLatency(channel)
	f.stream.Append(c.Data, c.Frames, c.Ms)
	s.written = len(c.Data)
	return nil
}

func (s *submitter) extend(c datedChunk) error {
	f, e := s.growing, s.encoder
	if f == nil {
		return errAbandoned
	}
	if c.Last {
		// The key may have been rotated since the header.
		if _, err := e.server.Pipeline.Authorize(e.ctx, e.request); errors.Is(err, ErrUnauthorized) {
			e.stop(err)
			return err
		}
	}
	// A buffer that is outgrown is replaced by one up to a quarter larger than it must be.
	if s.written += len(c.Data); s.written > f.stream.Memory() {
		if err := f.memory.Resize(s.written*5/4 + PieceBytes); err != nil {
			return err
		}
	}
	if c.Last {
		f.stream.End(c.Data, s.trailer(f, c, false))
	} else if f.stream.Append(c.Data, c.Frames, c.Ms); c.left < attentiveFor {
		f.stream.Show() // What a worker has not done by the trailer is waited for.
	}
	_ = f.memory.Resize(f.stream.Memory()) // It does not grow.
	if c.Last {
		s.stopGrowing()
		s.pacer.expectMore()
	}
	return nil
}

func (s *submitter) trailer(f *Flight, c datedChunk, hasRoom bool) segment.Trailer {
	s.pacer.end(&c, hasRoom)
	name, discontinuity := s.positions().end(f, c)
	endDue := earliest(c.due.Add(c.length()), c.ingested)
	s.lastCut.Store(&cutSegment{name.Broadcast, name.Position, endDue, s.encoder.request.Buffer.early(s.lastCut.Load(), c.length(), endDue)})
	return segment.Trailer{Ingested: c.ingested, Source: proof.Source{DurationMs: c.Ms, Frames: c.Frames, Discontinuity: discontinuity}}
}

// abandon aborts a segment that has begun and cannot be ended, if there is one.
func (s *submitter) abandon(cause error) {
	if s.growing != nil {
		s.growing.stream.Abort(cause)
		s.stopGrowing()
	}
}

func (s *submitter) stopGrowing() {
	f := s.growing
	s.growing = nil
	f.memory.Release()
	s.seal(f)
}

// seal takes a flight whose stream has ended.
func (s *submitter) seal(f *Flight) {
	s.lastBytes = max(len(f.stream.Snapshot().Data), s.lastBytes*15/16)
	s.ended.add(endedFlight{time.Now(), s.positions().of(f), f.giveUp, f.Done})
	giveUp := f.giveUp // The timer must not keep the stream.
	time.AfterFunc(callTimeout, func() { giveUp(context.DeadlineExceeded) })
	s.upload.ended(f, !s.pacer.file.at.IsZero())
}
