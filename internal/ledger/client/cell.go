package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// This file has the calls that go to the cell as well as to the money group.

const (
	// RevokedHeadStart leaves the cell the time to answer within OutagePatience.
	RevokedHeadStart = 100 * time.Millisecond
	// stopHeadStart outlasts most elections.
	stopHeadStart = time.Second
	// fileTimeout is for a verdict's way to the cell. Its ban must hold in 10 s.
	fileTimeout = 5 * time.Second
)

// Convict also files the verdict with every cell, in the background. A gateway may have its lease from that alone, and the worker may have moved.
func (c *Client) Convict(ctx context.Context, r *pb.ConvictRequest) (*pb.Conviction, error) {
	for _, cell := range c.network.CellNumbers() {
		go func(r *pb.ConvictRequest) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fileTimeout)
			defer cancel()
			_, _ = c.InCell(cell).Cell.FileVerdict(ctx, r) // The caller repeats its call until the money group answers, and that tells the cell too.
		}(proto.CloneOf(r))
	}
	return c.LedgerServiceClient.Convict(ctx, r)
}

// ListRevoked asks the cell if the money group is silent.
func (c *Client) ListRevoked(ctx context.Context, r *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	return MoneyOrCell(ctx, RevokedHeadStart,
		func(ctx context.Context) (*pb.ListRevokedResponse, error) {
			return c.LedgerServiceClient.ListRevoked(ctx, r)
		},
		func(ctx context.Context) (*pb.ListRevokedResponse, error) { return c.Cell.ListRevokedInCell(ctx, r) })
}

// A Stopped is a channel that has been ended or suspended.
type Stopped struct {
	Channel *pb.Channel
	// InCell is set if the cell took the order. It is what ListChannels would say, which needs the money group.
	InCell *pb.ListChannelsResponse
}

// Stop is UpdateChannel for an end or a suspension. If the money group is silent and the request OnlyStops, the channel's cell takes it.
func (c *Client) Stop(ctx context.Context, r *pb.UpdateChannelRequest) (Stopped, error) {
	r = proto.CloneOf(r)
	r.RequestId = cmp.Or(r.RequestId, rand.Text()) // Both may take it, and it counts once.
	return MoneyOrCell(ctx, stopHeadStart, func(ctx context.Context) (Stopped, error) {
		channel, err := c.UpdateChannel(ctx, r)
		return Stopped{Channel: channel}, err
	}, func(ctx context.Context) (Stopped, error) {
		listed, err := c.stopInCell(ctx, r)
		if err != nil {
			return Stopped{}, err
		}
		return Stopped{listed.Channels[0], listed}, nil
	})
}

// stopInCell asks every cell, since only the money group could say which has the channel.
func (c *Client) stopInCell(ctx context.Context, r *pb.UpdateChannelRequest) (listed *pb.ListChannelsResponse, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cells := c.network.CellNumbers()
	answers := make(chan func() (*pb.ListChannelsResponse, error), len(cells))
	for _, cell := range cells {
		go func() {
			listed, err := c.InCell(cell).Cell.StopChannel(ctx, r)
			answers <- func() (*pb.ListChannelsResponse, error) { return listed, err }
		}()
	}
	for range cells {
		if listed, err = (<-answers)(); err == nil {
			break
		}
	}
	return listed, err
}

// CellNode is Node, for the cell's API.
func (c *Client) CellNode(address string) tombolav1connect.CellServiceClient {
	return tombolav1connect.NewCellServiceClient(&http.Client{Transport: c.cellNodes.transport}, "https://"+address, options()...)
}

// ReportNode is CellNode, for the API that the money group has for cells.
func (c *Client) ReportNode(address string) tombolav1connect.ReportServiceClient {
	return tombolav1connect.NewReportServiceClient(&http.Client{Transport: c.cellNodes.transport}, "https://"+address, options()...)
}

// OnlyStops reports whether a request is staff's, and ends or suspends a channel and does nothing else. The cell can take those.
func OnlyStops(r *pb.UpdateChannelRequest) bool {
	stop := &pb.UpdateChannelRequest{RequestId: r.RequestId, Name: r.Name, End: r.End}
	if r.GetSuspended() {
		stop.Suspended, stop.Moderation = r.Suspended, r.Moderation
	}
	return (r.End || r.GetSuspended()) && proto.Equal(r, stop)
}

// MoneyOrCell calls the money group, and the cell too if that has failed or had its head start. It returns the first reply.
// If there is none, or the money group has refused, the error is the money group's.
func MoneyOrCell[T any](ctx context.Context, headStart time.Duration, money, cell func(context.Context) (T, error)) (none T, _ error) {
	type answer struct {
		reply T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ask := func(call func(context.Context) (T, error)) chan answer {
		answered := make(chan answer, 1)
		go func() {
			reply, err := call(ctx)
			answered <- answer{reply, err}
		}()
		return answered
	}
	var fromCell chan answer
	var moneyErr error
	fromMoney, cellsTurn := ask(money), time.NewTimer(headStart)
	defer cellsTurn.Stop()
	for asked := false; fromMoney != nil || fromCell != nil || !asked; {
		select {
		case <-cellsTurn.C:
			if !asked {
				fromCell, asked = ask(cell), true
			}
		case a := <-fromMoney:
			if a.err == nil || Refused(a.err) {
				return a.reply, a.err
			}
			fromMoney, moneyErr = nil, a.err
			cellsTurn.Reset(0)
		case a := <-fromCell:
			if fromCell = nil; a.err == nil {
				return a.reply, nil
			}
		}
	}
	return none, moneyErr
}
