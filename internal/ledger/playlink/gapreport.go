package playlink

import (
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
	// A leader whose answers take over slowAnswer is still working through them. Reads wait for that until longestGapReportWait after its return.
	slowAnswer, longestGapReportWait = 400 * time.Millisecond, 10 * time.Second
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
type gapReportWait struct{ leaderHeard, from, until, latest time.Time }

func (w *gapReportWait) hearLeader(now time.Time) {
	if from, until := w.leaderHeard.Add(unheardDue), now.Add(gapReportsTake); from.Before(until) {
		if w.from, w.until = from, until; !w.leaderHeard.IsZero() {
			w.latest = now.Add(longestGapReportWait)
		}
	}
	w.leaderHeard = now
}

// hearAnswer prolongs the wait for a leader that is slow. Another gateway needs an answer to know that it is back, and then one for each of a channel's gap reports.
func (w *gapReportWait) hearAnswer(now, sent time.Time) {
	sinceReturn := longestGapReportWait - w.latest.Sub(now)
	if took := min(now.Sub(sent), sinceReturn); took > slowAnswer && sent.Before(w.until) && now.Before(w.latest) {
		w.until = now.Add(max(w.until.Sub(now), min(max(took, gapReportsTake), w.latest.Sub(now))))
	}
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
		wait := g.gapReportWait
		g.mu.Unlock()
		if err != nil || began.Before(wait.from) || !time.Now().Before(wait.until) {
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
