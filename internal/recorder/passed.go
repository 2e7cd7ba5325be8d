package recorder

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/version"
)

// That a channel's recordings have passed a position does not show that they have its segment: they may have gone on without this recorder.
// So it keeps such a segment until the store shows it, or shows that its recording is deleted. Otherwise it stores it in a late recording.

// pass takes a segment that the recordings have gone beyond.
func (c *channel) pass(seg *segment) {
	if seg.place != inMemory && seg.place != onDisk || seg.written || provesStored(c.tip.Head, seg) {
		seg.release()
	} else if i, found := findIn(c.passed, seg.cursor()); !found {
		c.passed = slices.Insert(c.passed, i, seg)
	}
}

func (c *channel) releasePassed(segments ...*segment) {
	for _, seg := range segments {
		if i, found := findIn(c.passed, seg.cursor()); found {
			c.passed = slices.Delete(c.passed, i, i+1)
			seg.release()
		}
	}
}

func (c *channel) shouldSettle() bool {
	return len(c.passed) > 0 && !c.settling && time.Now().After(c.nextSettle)
}

// settle takes a channel's turn at its passed segments. Like a write, it may hang.
func (r *Recorder) settle(c *channel) {
	more, err := r.settlePassed(r.life, c)
	if err != nil {
		slog.Debug("segments wait until the store shows what has become of them", "channel", c.Name, "error", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c.settling, r.writes = false, r.writes-1
	if !more && !errors.Is(err, recording.ErrExists) {
		c.nextSettle = time.Now().Add(packInterval)
	}
}

// settlePassed releases those that need no keeping, and stores one pack of the rest.
func (r *Recorder) settlePassed(ctx context.Context, c *channel) (more bool, _ error) {
	r.mu.Lock()
	passed := slices.Clone(c.passed)
	r.mu.Unlock()
	reading, cancel := context.WithTimeout(ctx, storeLimit)
	defer cancel()
	known, err := readShelf(reading, r.Store, c.Channel, passed[0].cursor())
	if err != nil {
		return false, err
	}
	var done, late []*segment
	for _, seg := range passed {
		switch found, err := known.fateOf(reading, seg); {
		case err != nil:
			return false, err
		case found == stored, found == erased, found == unstored && seg.entry.Gap() && len(late) == 0 && !known.lateGoesOnWith(seg):
			done = append(done, seg)
		case found == unstored:
			late = append(late, seg)
		}
	}
	r.mu.Lock()
	c.releasePassed(done...)
	mayStore := r.activeVersion >= version.V9 // The release before would neither list a late recording nor erase it.
	r.mu.Unlock()
	if len(late) == 0 || !mayStore {
		return false, nil
	}
	err = r.storeLate(ctx, c, known, late)
	return err == nil, err
}

// storeLate writes the next pack of the newest late recording, or the first of another. Of two recorders that have read the same shelf, one fails.
func (r *Recorder) storeLate(ctx context.Context, c *channel, known *shelf, late []*segment) error {
	reading, cancel := context.WithTimeout(ctx, storeLimit)
	defer cancel()
	now, err := r.Ledger.GetRetention(reading, &v1.GetRetentionRequest{Account: c.Account, Channel: c.Name, CreationId: c.CreationID})
	if err != nil {
		return err
	}
	if now.State == v1.GetRetentionResponse_STATE_DELETED {
		r.mu.Lock()
		defer r.mu.Unlock()
		c.releasePassed(late...)
		return nil
	}
	tip, err := r.lateTip(reading, c, known, late[0])
	if err != nil {
		return err
	}
	r.mu.Lock()
	p := planLate(tip.Head, late, c.packSegments)
	r.mu.Unlock()
	pack, _, err := r.writePack(ctx, r.draft(c, tip), p)
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(err, errSpoolLost) {
		c.releasePassed(p.unread()...)
		return nil
	} else if err != nil {
		if !errors.Is(err, recording.ErrExists) {
			c.packSegments = max(c.packSegments/2, 1)
		}
		return err
	}
	c.releasePassed(late[:len(p.steps)]...)
	storedBytes.Add(float64(p.bytes))
	if pack.Pack == 1 {
		slog.Warn("segments have come after their recording went on without them, and get a recording of their own", "recording", pack.Manifest.ID)
	}
	return nil
}

// lateTip returns that of the late recording which is open, or else begins one for a segment.
func (r *Recorder) lateTip(ctx context.Context, c *channel, known *shelf, first *segment) (recording.Tip, error) {
	ref := recording.Ref{Channel: c.Channel, Number: recording.FirstLate}
	if len(known.late) > 0 {
		newest := known.late[0]
		if !newest.Closed() {
			tip, err := r.Store.Tip(ctx, newest.Ref)
			if err != nil || tip.Pack != newest.Pack {
				return tip, cmp.Or(err, recording.ErrExists)
			}
			return tip, nil
		}
		ref.Number = newest.Ref.Number + 1
	}
	tip := recording.Begin(ref, first.entry.Private)
	tip.Next, tip.LastListed = first.cursor(), first.at
	return tip, r.Store.MarkLive(ctx, ref)
}

// planLate adds the segments that follow a late recording's head with no hole, and ends it if any other comes next.
// Otherwise it stays open for the sweep, since another recorder may have more for it.
func planLate(head *recording.Head, late []*segment, maxSegments int) *plan {
	p := planAfter(head)
	for _, seg := range late {
		if p.ends = seg.cursor() != p.next || !p.goesOnWith(seg); p.ends || p.bytes >= maxPackBytes || p.segments >= maxSegments {
			break
		}
		p.add(seg)
	}
	return p
}

// unread returns the segments whose blobs readBack did not find.
func (p *plan) unread() (lost []*segment) {
	for _, s := range p.steps {
		if s.entry.Gap == 0 && s.blobs == nil {
			lost = append(lost, s.segment)
		}
	}
	return lost
}

// endIdleLate ends a late recording to which no recorder adds any more. One that has more after all begins another.
func (r *Recorder) endIdleLate(ctx context.Context, tip recording.Tip) error {
	r.mu.Lock()
	idle := time.Duration(int64(r.date-tip.Written)) * time.Millisecond
	r.mu.Unlock()
	if idle < sweepEvery {
		return nil
	}
	p := planAfter(tip.Head)
	p.ends = true
	pack, _, err := r.writePack(ctx, tip.Draft(), p)
	if err != nil {
		return err
	}
	return r.announceEnd(ctx, pack.Head)
}
