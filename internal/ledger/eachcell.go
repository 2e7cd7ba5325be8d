package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file has the money group's calls of the playlist groups, in whichever cell those are. No cell's silence holds up a call of another.

const (
	// A list waits for a cell's activities for describeLimit, or for silentCellPatience if the cell has not lately called.
	describeLimit, silentCellPatience = 10 * time.Second, 500 * time.Millisecond
	// describeBatch keeps the names of one call within a request's limit.
	describeBatch = 20_000
	// answerMargin is for an answer's way back to its caller.
	answerMargin = time.Second
)

func (s *service) cellService(cell uint32) api.CellServiceClient { return s.leader.InCell(cell).Cell }

// inEach runs a call in some cells at once, and returns the error of the first that failed.
func inEach(cells []uint32, call func(cell uint32) error) error {
	failures := make([]error, len(cells))
	var calls sync.WaitGroup
	for i, cell := range cells {
		calls.Go(func() { failures[i] = call(cell) })
	}
	calls.Wait()
	return cmp.Or(failures...)
}

// forEachCell keeps a loop running for each cell, from when that is added until it is lost.
func (s *service) forEachCell(ctx context.Context, loop func(ctx context.Context, cell uint32)) {
	running := map[uint32]context.CancelFunc{}
	pace.Repeat(ctx, listPoll, func() {
		cells := s.machine.Cells()
		for cell, stop := range running {
			if !slices.Contains(cells, cell) {
				stop()
				delete(running, cell)
			}
		}
		for _, cell := range cells {
			if running[cell] == nil {
				ctx, stop := context.WithCancel(ctx)
				running[cell] = stop
				go loop(ctx, cell)
			}
		}
	})
}

// awaitControls returns once the playlist groups of these cells enforce all that this node has applied of a channel, or with none of every channel.
func (s *service) awaitControls(ctx context.Context, cells []uint32, channel string) error {
	r := &pb.AwaitControlsRequest{LifeUnixMs: s.machine.Stats().Life, Version: s.machine.SyncVersion(), Channel: channel}
	return inEach(s.machine.WithUnawareCells(cells), func(cell uint32) error {
		if cell == 0 {
			return s.controls.await(ctx, channel)
		}
		return confirmInCell(ctx, cell, s.cellService(cell).AwaitControls, r)
	})
}

// confirmInCell makes a call by which a cell confirms a change. It gives a cell on nodes of its own up while the caller can still be told so.
// That may have spent most of its time on the same silent cell already.
func confirmInCell[Request, Reply any](ctx context.Context, cell uint32, call func(context.Context, Request) (Reply, error), r Request) error {
	if cell != 0 {
		limit := confirmLimit
		if deadline, ok := ctx.Deadline(); ok {
			left := time.Until(deadline)
			limit = min(limit, left-min(answerMargin, left/4))
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	if _, err := call(ctx, r); err != nil {
		return errCellUnconfirmed(cell)
	}
	return nil
}

func errCellUnconfirmed(cell uint32) error {
	name := "the cell"
	if cell != 0 {
		name = fmt.Sprint("cell ", cell)
	}
	return unconfirmedError{"the change is made, but " + name + " has not confirmed it, and its gateways may act on what they knew before", deadlines.MoneyOutage}
}

// describer returns the call that asks a cell what its playlist groups know, and how long to wait for that.
func (s *service) describer(cell uint32, usage bool) (func(context.Context, *pb.DescribeChannelsRequest) (*pb.DescribeChannelsResponse, error), time.Duration) {
	switch {
	case cell == 0:
		return s.DescribeChannels, describeLimit
	case s.cellNews.of(cell) == nil && !usage:
		return s.cellService(cell).DescribeChannels, silentCellPatience
	}
	return s.cellService(cell).DescribeChannels, describeLimit
}

// liveChannels names those that any cell calls live. A cell on nodes of its own that does not answer names none.
func (s *service) liveChannels(ctx context.Context) (map[string]bool, error) {
	var mu sync.Mutex
	live := map[string]bool{}
	return live, inEach(s.machine.Cells(), func(cell uint32) error {
		describe, limit := s.describer(cell, false)
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		described, err := describe(ctx, &pb.DescribeChannelsRequest{NameLive: true})
		if err != nil && cell == 0 {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, name := range described.GetLive() {
			live[name] = true
		}
		return nil
	})
}

// describe asks a cell about some channels.
func (s *service) describe(ctx context.Context, cell uint32, channels []string, usage bool) (activities []*pb.Activity, _ error) {
	describe, limit := s.describer(cell, usage)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for batch := range slices.Chunk(channels, describeBatch) {
		described, err := describe(ctx, &pb.DescribeChannelsRequest{Channels: batch, Usage: usage})
		if err != nil {
			return nil, err
		}
		activities = append(activities, described.Activities...)
	}
	return activities, nil
}

// addActivities completes a list. A cell on nodes of its own that does not answer fails it only if usage is asked for, which a bill may rest on.
func (s *service) addActivities(ctx context.Context, list *pb.ListChannelsResponse, usage bool) error {
	var cells []uint32
	names, places := map[uint32][]string{}, map[uint32][]int{}
	for i, c := range list.Channels {
		if names[c.Cell] == nil {
			cells = append(cells, c.Cell)
		}
		names[c.Cell], places[c.Cell] = append(names[c.Cell], c.Name), append(places[c.Cell], i)
	}
	return inEach(cells, func(cell uint32) error {
		activities, err := s.describe(ctx, cell, names[cell], usage)
		switch {
		case err != nil && cell == 0:
			return err
		case err != nil && usage:
			return fmt.Errorf("cell %d has the usage of some of these channels, and does not answer", cell)
		}
		for i, at := range places[cell] {
			// A restore may have lost the channel that the cell knows by this name, and another account may have taken that.
			if list.Activities[at].CellIsSilent = err != nil; err == nil && (activities[i].Account == "" || activities[i].Account == list.Channels[at].Account) {
				proto.Merge(list.Activities[at], activities[i])
			}
		}
		return nil
	})
}

// A relayedError is a cell's refusal, which goes to the caller as it is.
type relayedError struct{ answer *connect.Error }

func (e relayedError) Error() string { return e.answer.Error() }

func relayed(err error) error {
	if answer, ok := errors.AsType[*connect.Error](err); ok && (client.Refused(err) || answer.Code() == connect.CodeResourceExhausted) {
		return relayedError{connect.NewError(answer.Code(), errors.New(answer.Message()))}
	}
	return err
}
