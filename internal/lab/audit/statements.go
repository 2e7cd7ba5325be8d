package audit

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// senderSilence is how long a sender may say nothing before it loses its workers.
	senderSilence = 3 * time.Second
	// arrival is the longest from a header until a gateway has ended its source, with a trailer or a statement of its own.
	arrival = proof.MaxDurationMs*time.Millisecond + senderSilence
	// longestFrame is more than any frame of the lab lasts. An encoder sends a frame at its start.
	longestFrame = 50 * time.Millisecond
)

// A source ends with the broadcaster's statement, or else a gateway closes it with one of its own. These are different jobs.

// ended is when the attempt's worker read the end of its source, or Never.
func (r *attempt) ended() record.Time {
	if r.trailer == nil {
		return record.Never
	}
	return r.trailer.At
}

// split returns the slot with only the attempts that were for a broadcaster's source, and then one for each source that
// a gateway closed. An attempt that never got an end belongs to the next source that its gateway closed, if any.
func (c *channel) split(s *slot) (own *slot, closed []*slot) {
	isClosed := func(r *attempt) bool {
		return r.trailer != nil && len(s.segments) > 0 &&
			!slices.ContainsFunc(s.segments, func(e *record.Segment) bool { return e.Source.Hash == r.trailer.Source })
	}
	if !slices.ContainsFunc(s.attempts, isClosed) {
		return s, nil
	}
	part := func() *slot {
		p := *s
		p.attempts = nil
		return &p
	}
	own, parts := part(), map[proof.Hash]*slot{}
	for _, r := range s.attempts {
		i := slices.IndexFunc(s.attempts, func(o *attempt) bool {
			return isClosed(o) && (o == r || r.trailer == nil && c.sameIncarnation(o, r) && r.At < o.ended())
		})
		if r.closed = i >= 0; !r.closed {
			own.attempts = append(own.attempts, r)
			continue
		}
		source := s.attempts[i].trailer.Source
		if parts[source] == nil {
			parts[source] = part()
			closed = append(closed, parts[source])
		}
		parts[source].attempts = append(parts[source].attempts, r)
	}
	return own, closed
}

// mishap returns the first of these that a broadcaster did to a segment, or nil.
func (c *channel) mishap(e *record.Segment, kinds ...record.MishapKind) *record.Mishap {
	for _, m := range c.mishaps[segmentKey{e.Channel, e.Index}] {
		if slices.Contains(kinds, m.Kind) {
			return m
		}
	}
	return nil
}

// unsigned reports whether a segment never had a trailer for its bytes.
func (c *channel) unsigned(e *record.Segment) bool {
	return c.mishap(e, record.Stopped, record.Missigned) != nil
}

// checkTrailer judges a listed rendition of a slot whose attempts are those for the broadcaster's source.
func (c *channel) checkTrailer(s *slot, seen *sighting) {
	if len(s.segments) == 0 {
		return
	}
	signed := slices.ContainsFunc(s.segments, func(e *record.Segment) bool {
		return (s.listed == nil || s.listed == e) && !c.unsigned(e) && !c.before(seen.read.Received, e.Sent)
	})
	if c.breaks(trailerFirst, !signed) {
		c.report(trailerFirst, "%s, but the broadcaster had not sent a trailer for those bytes", c.describeEntry(seen))
	}
}

// checkPrice judges the tickets that were in force when an attempt gave its result.
func (c *channel) checkPrice(s *slot, r *attempt) {
	rate, known := c.ledger.rates[c.run.Workers[r.Worker].Key]
	if !known || r.trailer == nil || !r.delivered() {
		return
	}
	length := r.trailer.DurationMs
	picture, stated := c.run.Channels[r.Channel], &proof.Source{DurationMs: length, FrameRate: r.trailer.FrameRate, Frames: r.trailer.Frames, LeadIn: r.trailer.PreRoll}
	// Too few jobs would make each pay for too much of the decoding. A shorter ladder has lost its highest rungs.
	jobs := max(int(r.Jobs), c.jobsFrom(r.Rendition))
	if c.run.OnDemand {
		jobs = max(int(r.Jobs), s.triedFrom(r))
	}
	price := work.Final(stated, picture.Width, picture.Height, jobs).Price(rate, c.run.Ladder[r.Rendition])
	// A gateway must void what the first ticket has beyond the price, and add exactly what it lacks.
	if r.Slice.Size > price {
		r.excess = new(*r.Task)
		r.excess.Slice, r.Slice.Size = ticket.Slice{Offset: r.Slice.Offset + price, Size: r.Slice.Size - price}, price
	}
	paid := r.Slice.Size
	if r.extra != nil {
		paid += r.extra.Slice.Size
	}
	if r.again != nil && paid == price {
		paid = r.again.Slice.Size
	}
	sent := len(s.segments) == 0 || slices.ContainsFunc(s.segments, func(e *record.Segment) bool {
		if e.Source.Hash == r.trailer.Source {
			return e.Source.DurationMs == length
		}
		return !c.before(c.sentBy(e, r.ended())+longestFrame, milliseconds(length))
	})
	if m := c.vanishedIn(s, r); m != nil && len(s.segments) > 0 {
		sent = !c.before(m.At-m.Due+milliseconds(s.segments[0].Source.DurationMs)+longestFrame, milliseconds(length))
	}
	if c.breaks(rightPrice, paid != price || !sent) {
		worker, gateway := c.ends(r)
		c.report(rightPrice, "%s gave %s a ticket of %d for %s, with a trailer of %d ms, whose price is %d (that much was sent: %t)",
			gateway, worker, paid, c.job(r.Position, r.Rendition), length, price, sent)
	}
}

// vanishedIn returns the mishap of a sender that vanished in the segment that an attempt was for. A later broadcast may have the same position.
func (c *channel) vanishedIn(s *slot, r *attempt) *record.Mishap {
	for _, m := range c.vanished[r.Channel] {
		if m.Position == s.position && r.At < m.Due {
			return m
		}
	}
	return nil
}

// sentBy is the most of a segment that can have left its sender by a time.
func (c *channel) sentBy(e *record.Segment, t record.Time) time.Duration {
	if m := c.mishap(e, record.Stopped); m != nil {
		t = min(t, m.At)
	}
	return min(t, e.Due) - (e.Due - milliseconds(e.Source.DurationMs))
}

// checkCause judges a source that a gateway closed. The broadcaster pays for it and nobody sees it, so its sender must be at fault.
func (c *channel) checkCause(s *slot) {
	r := slices.MinFunc(s.attempts, func(x, y *attempt) int { return int(x.ended() - y.ended()) })
	bySender := slices.ContainsFunc(s.segments, func(e *record.Segment) bool {
		return c.unsigned(e) || silenceOf(e) >= senderSilence
	})
	if !c.breaks(closedForCause, !bySender && c.vanishedIn(s, r) == nil) {
		return
	}
	switch {
	case c.endedByStaff(s):
		c.excuse(closedSuspended)
	case c.mayHaveFailed(s, r, r.ended()) || c.sluggish(r.Gateway, s.firstBegan(), r.ended()):
		c.excuse(closedAfterFault)
	default:
		c.report(closedForCause, "%s closed %s position %d at %s, after %d ms, though its sender had kept up%s",
			c.run.Gateways[r.Gateway], c.Name, s.position, at(r.ended()), r.trailer.DurationMs, c.course(s))
	}
}

// silenceOf is the longest that a segment's sender can have gone without handing over a frame.
func silenceOf(e *record.Segment) time.Duration {
	return e.Lag + milliseconds(e.Source.DurationMs/max(1, e.Source.Frames))
}

// checkClosed judges a segment that had no good trailer. Its workers can only be paid if the gateway closes it.
func (c *channel) checkClosed(s *slot) {
	if len(s.segments) != 1 || !c.unsigned(s.segments[0]) {
		return
	}
	i := slices.IndexFunc(s.attempts, func(r *attempt) bool {
		declined, by := r.reply != nil && r.reply.Quality == record.Declined, r.At+arrival+transit
		return c.run.Workers[r.Worker].Honest() && !declined && !c.heldUp(r, r.At, by) && c.before(by, c.linkEnd(r))
	})
	if i < 0 {
		return
	}
	r := s.attempts[i]
	if c.breaks(closedForPay, !slices.ContainsFunc(s.attempts, func(o *attempt) bool { return o.Gateway == r.Gateway && o.trailer != nil })) {
		worker, gateway := c.ends(r)
		c.report(closedForPay, "%s gave %s to %s at %s, and never closed its source", gateway, c.job(r.Position, r.Rendition), worker, at(r.At))
	}
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }
