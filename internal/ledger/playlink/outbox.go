package playlink

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// An Outbox is one group's notices.
type Outbox struct {
	client *Client
	group  *remote
}

// Outbox returns that of the group with this index.
func (c *Client) Outbox(group int) Outbox { return Outbox{c, c.groups[group]} }

// Collect says what became of the last notices, and returns the next, which may be sent at once.
func (o Outbox) Collect(ctx context.Context, round playlist.Round) (playlist.Result, error) {
	return o.group.call(ctx, &pb.Command{Clock: o.client.clock, Op: &pb.Command_Collect{Collect: round.Proto()}})
}

// Announce asks for the notices of the group's broadcasts that began at a gateway without a webhook.
func (o Outbox) Announce(ctx context.Context) error {
	_, err := o.group.call(ctx, &pb.Command{Op: &pb.Command_Announce{Announce: &pb.Announce{}}})
	return err
}

// Clock returns the group's.
func (o Outbox) Clock(subject string) playlist.Time { return o.client.Clock(subject) }

// Report has a group make a notice about an account or a worker, unless it has made that one.
func (c *Client) Report(ctx context.Context, subject string, report playlist.Report) error {
	_, err := c.call(ctx, &pb.Command{Channel: subject, Op: &pb.Command_Report{Report: report.Proto()}})
	return err
}

// CatchUp gives a restored ledger's groups what the webhook has last taken of each channel. It needs an admin key, and is safe to repeat.
func CatchUp(ctx context.Context, network *identity.Network, admin *identity.Identity, told iter.Seq[playlist.Told], timeout time.Duration) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c := NewClient(network, admin)
	running.Go(func() { _ = c.Run(ctx) })
	calls, calling := errgroup.WithContext(ctx)
	calls.SetLimit(playlist.MaxCommands)
	for t := range told {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(calling, timeout)
			defer cancel()
			for {
				if _, err := c.call(ctx, t.Command()); !errors.Is(err, ErrUnavailable) || !pace.Sleep(ctx, clientTick) {
					return err
				}
			}
		})
	}
	return calls.Wait()
}
