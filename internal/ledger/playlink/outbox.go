package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// An Outbox is one group's notices.
type Outbox struct {
	client *Client
	group  *remote
}

// Outbox returns that of the group with this index.
func (c *Client) Outbox(group int) Outbox { return Outbox{c, c.groups[group]} }

// Collect says what became of the last notices, and returns the next, which may be sent at once.
func (o Outbox) Collect(ctx context.Context, round outbox.Round) (playlist.Result, error) {
	return o.group.call(ctx, &pb.Command{Clock: o.client.clock, Op: &pb.Command_Collect{Collect: round.Proto()}})
}

// Announce asks for the notices of the group's broadcasts that began at a gateway without a webhook.
func (o Outbox) Announce(ctx context.Context) error {
	_, err := o.group.call(ctx, &pb.Command{Op: &pb.Command_Announce{Announce: &pb.Announce{}}})
	return err
}

// Clock returns the group's.
func (o Outbox) Clock(subject string) playview.Time { return o.client.Clock(subject) }

// Report has a group make a notice about an account or a worker, unless it has made that one.
func (c *Client) Report(ctx context.Context, subject string, report outbox.Report) error {
	_, err := c.call(ctx, &pb.Command{Channel: subject, Op: &pb.Command_Report{Report: report.Proto()}})
	return err
}
