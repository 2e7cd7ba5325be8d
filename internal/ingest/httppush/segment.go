package httppush

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// clockError covers how far a publisher's reading of this gateway's clock is behind on an idle link.
const clockError = 50 * time.Millisecond

func (s *server) pushSegment(w http.ResponseWriter, r *http.Request) {
	progress := s.startProgress(w, r)
	defer progress.stop()
	result, err := s.takeSegment(w, r, progress)
	progress.stop()
	s.showClockFor(w, err)
	if err != nil {
		s.refuse(w, err)
		return
	}
	w.Header()[push.HeaderOutcome] = []string{string(result.Outcome())}
	if result.Cause != "" {
		w.Header().Set(push.HeaderCause, result.Cause)
	}
	if result.NoPicture {
		w.Header().Set(push.HeaderNoPicture, "1")
	}
	if result.Elsewhere != "" {
		w.Header().Set(push.HeaderElsewhere, result.Elsewhere)
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *server) takeSegment(w http.ResponseWriter, r *http.Request, progress *progress) (ingest.Result, error) {
	from, err := s.authorizePush(w, r)
	if err != nil {
		return ingest.Result{}, err
	}
	result, err := s.submitBody(r, from, progress)
	defer s.showSettings(w, progress, from, err)
	switch {
	case s.delegated():
		err = s.explain(r.Context(), from, err)
	case err != nil && r.Context().Err() == nil: // A publisher that hung up has gone to another gateway.
		s.Report(from.Channel, err)
	default:
		s.ReportResult(from.Channel, result)
	}
	return result, err
}

// showSettings ends the signs of life, which share the reply's headers.
func (s *server) showSettings(w http.ResponseWriter, progress *progress, from sender, refusal error) {
	if progress.stop(); s.Pipeline.LowLatency(from.Channel) {
		w.Header().Set(push.HeaderLowLatency, "1")
	}
	s.showKeepTerms(w, from, refusal)
}

func (s *server) submitBody(r *http.Request, from sender, progress *progress) (result ingest.Result, err error) {
	channel := from.Channel
	b := &body{server: s, records: push.Reader{Body: progress}, mayGoOn: func() error { return s.recheck(r.Context(), from) }}
	trailer, mediaBytes, err := b.begin()
	if err != nil {
		return ingest.Result{}, err
	}
	overdue, err := strconv.ParseUint(cmp.Or(r.Header.Get(push.HeaderOverdue), "0"), 10, 64)
	switch {
	case err != nil || proof.Position(overdue) > b.header.Position:
		return ingest.Result{}, fmt.Errorf("%w request: %s must be a position, no later than the segment's own", ingest.ErrMalformed, push.HeaderOverdue)
	case b.header.Channel != channel:
		return ingest.Result{}, fmt.Errorf("%w: the stream key is not for channel %q", ingest.ErrUnauthorized, b.header.Channel)
	}
	if !s.delegated() {
		broadcast := b.header.Broadcast
		defer func() { s.ReportRefused(channel, broadcast, err) }()
	}
	if err := s.gateway.CheckRoom(&b.header.Header); err != nil {
		b.reportOverdue(trailer, proof.Position(overdue))
		return ingest.Result{}, err
	}
	if err := s.Limits.Acquire(channel); err != nil {
		return ingest.Result{}, err
	}
	defer s.Limits.Release(channel)
	b.memory, b.stream = s.Memory.Hold(channel), segment.New(b.header.NominalMs, 0)
	defer b.memory.Release()
	b.stream.LowLatency = s.Pipeline.LowLatency(channel)

	if trailer != nil {
		err = b.addTrailer(trailer, mediaBytes)
	}
	if trailer == nil {
		err = b.next()
	}
	if err != nil {
		return ingest.Result{}, err
	}
	seg := ingest.Segment{
		Header: b.header.Header, Stream: b.stream, Memory: b.memory, Overdue: proof.Position(overdue), Opened: progress.open,
		Sole: func() bool { return b.sole }, Delegated: s.delegated(), Local: from.local, Encoder: from.Request,
	}
	if !b.whole {
		if err := b.date(r, &seg); err != nil {
			return ingest.Result{}, err
		}
	}
	result, err = b.submit(r.Context(), progress, seg)
	if err == nil && b.whole {
		s.Reserve(channel, len(b.data), 0)
	}
	return result, err
}

// begin reads the segment's header. It returns a trailer that came in its place, with the length of its media.
func (b *body) begin() (*push.Trailer, uint32, error) {
	record, mediaBytes, err := b.records.Next()
	if err != nil {
		return nil, 0, readFailure(err)
	}
	switch record := record.(type) {
	case *push.Header:
		b.header = *record
		return nil, 0, nil
	case *push.Trailer:
		b.header.Header = record.Source.Header()
		return record, mediaBytes, nil
	}
	return nil, 0, malformed("it begins with a chunk; send its header first")
}

// reportOverdue passes on the sender's word from a segment whose media is not read. A trailer that came in place of the header has its signature.
func (b *body) reportOverdue(trailer *push.Trailer, overdue proof.Position) {
	stream := segment.New(b.header.NominalMs, 0)
	if trailer != nil {
		stream = segment.Whole(nil, segment.Trailer{Source: trailer.Source})
	}
	b.gateway.ReportOverdue(&ingest.Segment{Header: b.header.Header, Stream: stream, Overdue: overdue, Delegated: b.delegated()})
}

// submit reads the rest of the body while the pipeline has the segment.
func (b *body) submit(ctx context.Context, progress *progress, seg ingest.Segment) (ingest.Result, error) {
	if b.whole {
		progress.submitted(b.header.Channel, 0)
		b.readEnd()
		return b.Pipeline.Submit(ctx, seg)
	}
	nominalMs := min(b.header.NominalMs, proof.MaxDurationMs)
	toCome := time.Duration(max(nominalMs, b.last.Ms+1)-b.last.Ms) * time.Millisecond
	// Its publisher expects a sign at its own end of the segment, however long the header was held up.
	toCome = max(min(toCome, time.Until(seg.Began.Add(time.Duration(nominalMs)*time.Millisecond))+clockError), time.Millisecond)
	progress.submitted(b.header.Channel, toCome)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read := make(chan struct{})
	go func() {
		defer close(read)
		for !b.whole {
			if err := b.next(); err != nil {
				b.stream.Abort(err)
				cancel()
				return
			}
		}
		progress.trailerCame()
		b.readEnd()
	}()
	result, err := b.Pipeline.Submit(ctx, seg)
	if broke := b.stream.Snapshot().Err; broke != nil && err != nil {
		err = broke
	}
	progress.stop()
	<-read
	return result, err
}

// readEnd reads to the body's end, after which net/http notices a publisher that hangs up.
func (b *body) readEnd() { _, _ = io.ReadFull(b.records.Body, make([]byte, 1)) }
