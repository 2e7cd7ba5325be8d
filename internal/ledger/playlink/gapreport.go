package playlink

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file tells a group of the positions that no gateway has opened, and keeps viewers' reads from overtaking that.

const (
	// gapReportEvery spaces the tries of a gap report, unless its group comes back sooner.
	gapReportEvery = 200 * time.Millisecond
	// A position that a group has not heard of can be overdue from unheardDue after its leader fell silent. One that has lost its followers talks for a second longer.
	unheardDue = deadlines.Gap - time.Second
	// gapReportsTake is how long after this gateway the others need to find a group that is back, and to send it their gap reports.
	gapReportsTake = time.Second
	// A leader whose answers take over slowAnswer is still working through them. Another gateway needs one answer to learn that it is back,
	// and then one for each of a channel's gap reports. That is fewer than answersForGapReports.
	slowAnswer, answersForGapReports = 400 * time.Millisecond, 16
	// A leader whose answers take over behindAnswer never catches up, since a new gap report is sent only that long before its gap is due.
	behindAnswer = time.Second
)

// ReportGap tells the group of a segment that this gateway refuses, so that it becomes a gap 6 s after that end unless another takes it.
func (c *Client) ReportGap(ctx context.Context, h *proof.Header, part *playlist.UploadPart, end time.Time) error {
	// If only this gateway was out of touch, the broadcast has ended by now, and a gap would put it on air again.
	if time.Since(end) >= playview.Silence {
		if view, err := c.Read(ctx, h.Channel, nil); err != nil || view.Ended {
			return err
		}
	}
	cmd, seg := c.aboutNominal(h, part, end)
	cmd.Op = &pb.Command_GapReport{GapReport: &pb.GapReport{Segment: seg}}
	_, err := c.call(ctx, cmd)
	return err
}

// Hears is InTouch for a channel's group.
func (c *Client) Hears(channel string) bool { return c.InTouch()[c.Group(channel)] }

// AwaitReturn returns when a call that was unavailable is worth another try. It reports false once the client has stopped.
func (c *Client) AwaitReturn(channel string) (running bool) {
	c.group(channel).awaitReturn(gapReportEvery)
	return !c.stopped.Load()
}

// A gapReportWait is the time after an outage in which a playlist may lack a gap that is due.
// A gateway that has just started cannot tell whether one has just ended, so it waits too.
// It lasts for as long as the leader is behind. See journal/bugs/ledger/read-overtakes-notes-at-a-busy-ledger.md.
type gapReportWait struct {
	leaderHeard time.Time
	// It holds the reads that began after from, until until. The leader came back at returned.
	from, returned, until time.Time
	// slowAnswers counts those since then, or since the leader was last behind.
	slowAnswers int
}

func (w *gapReportWait) hearLeader(now time.Time) {
	if from, until := w.leaderHeard.Add(unheardDue), now.Add(gapReportsTake); from.Before(until) {
		*w = gapReportWait{from: from, returned: now, until: until}
	}
	w.leaderHeard = now
}

// hearAnswer prolongs the wait for a leader that is slow. One that is only far away, or has a slow disk, ends it by answering often enough.
func (w *gapReportWait) hearAnswer(now, sent time.Time) {
	switch took := min(now.Sub(sent), now.Sub(w.returned)); {
	case !sent.Before(w.until), took <= slowAnswer:
	case took > behindAnswer:
		w.slowAnswers = 0
		w.prolong(now, took)
	case w.slowAnswers < answersForGapReports:
		w.slowAnswers++
		w.prolong(now, took)
	}
}

func (w *gapReportWait) prolong(now time.Time, took time.Duration) {
	w.until = now.Add(max(w.until.Sub(now), took, gapReportsTake))
}

// HoldsFirstReads reports whether some group's viewers wait for other gateways' gap reports, because this one has just started.
func (c *Client) HoldsFirstReads() bool {
	return slices.ContainsFunc(c.groups, func(g *remote) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.gapReportWait.from.Before(c.born) && time.Now().Before(g.gapReportWait.until)
	})
}

// readAfterGapReports is readTo for a viewer.
func (g *remote) readAfterGapReports(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, error) {
	for began := time.Now(); ; {
		view, err := g.readDated(ctx, channel, reach)
		g.mu.Lock()
		// An answer that is still to come may prolong the wait. A command can have proven this read ahead of that.
		wait, asked := g.gapReportWait, cmp.Or(g.readIndexSent, time.Now())
		g.mu.Unlock()
		if err != nil || began.Before(wait.from) || !asked.Before(wait.until) {
			return view, err
		}
		if !pace.Sleep(ctx, time.Until(wait.until)) {
			return nil, ctx.Err()
		}
	}
}

// readDated waits while a restarted group has only wall clocks to say whether a gap is due. It soon hears from that position's gateway, or makes the gap.
func (g *remote) readDated(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, error) {
	for {
		view, err := g.readTo(ctx, channel, reach)
		if err != nil || view.Next() >= view.Undated {
			return view, err
		} else if !pace.Sleep(ctx, gapReportEvery) {
			return nil, ctx.Err()
		}
	}
}
