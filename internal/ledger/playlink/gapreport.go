package playlink

import (
	"context"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file tells a group of the positions that no gateway has opened.

// gapReportEvery spaces the tries of a gap report, unless its group comes back sooner.
const gapReportEvery = 200 * time.Millisecond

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
