package playlink

import (
	"context"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// An Outbox is one group's notices.
type Outbox struct {
	client *Client
	group  *remote
}

// Outbox returns that of the group with this index.
func (c *Client) Outbox(group int) Outbox { return Outbox{c, c.groups[group]} }

// Collect says what became of the last notices, and returns the next, which may be sent at once.
// It also returns how many the group has dropped that no gateway has counted.
func (o Outbox) Collect(ctx context.Context, round playlist.Round) (notices []playlist.Notice, dropped uint64, err error) {
	result, err := o.group.call(ctx, &playlist.Command{Op: playlist.OpCollect, Round: &round, Ingested: playlist.Reading{Clock: o.client.clock}})
	return result.Notices, result.Dropped, err
}

// Clock returns the group's.
func (o Outbox) Clock(subject string) playlist.Time { return o.client.Clock(subject) }

// Report has a group make a notice about an account or a worker, unless it has made that one.
func (c *Client) Report(ctx context.Context, subject string, report playlist.Report) error {
	_, err := c.call(ctx, playlist.Command{Op: playlist.OpReport, Channel: subject, Report: &report})
	return err
}
