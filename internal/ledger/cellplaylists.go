package ledger

import (
	"context"
	"fmt"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file answers the money group's calls of a cell's playlist groups.

func (s *service) AwaitControls(ctx context.Context, r *pb.AwaitControlsRequest) (*pb.AwaitControlsResponse, error) {
	if err := s.awaitMirror(ctx, r.LifeUnixMs, r.Version); err != nil {
		return nil, err
	}
	if err := s.awaitResets(ctx); err != nil {
		return nil, err
	}
	return &pb.AwaitControlsResponse{}, s.controls.await(ctx, r.Channel)
}

func (s *service) DescribeChannels(_ context.Context, r *pb.DescribeChannelsRequest) (*pb.DescribeChannelsResponse, error) {
	reply := new(pb.DescribeChannelsResponse)
	if r.NameLive {
		var err error
		if reply.Live, err = s.playlists.Live(); err != nil {
			return nil, err
		}
	}
	for _, name := range r.Channels {
		summary, usage, err := s.playlists.Describe(name)
		if err != nil {
			return nil, err
		}
		a := &pb.Activity{
			Broadcast: summary.Broadcast, OnAir: summary.OnAir, NextPosition: uint64(summary.Next), Gaps: summary.Gaps,
			StartedUnixMs: summary.StartedUnixMs, Reconnecting: summary.Reconnecting, Account: usage.Account,
		}
		if epoch, released := s.playlists.HasReleased(name); released {
			a.ReleasedEpoch = epoch
		}
		if u := usage.Latest(); u.Ms > 0 {
			a.Latest = &pb.Activity_Usage{Hour: u.Hour, Ms: u.Ms, Price: u.Price}
		}
		if reply.Activities = append(reply.Activities, a); !r.Usage {
			continue
		}
		for _, u := range usage.ByHour() {
			a.Usage = append(a.Usage, &pb.Activity_Usage{Hour: u.Hour, Ms: u.Ms, Price: u.Price})
		}
	}
	return reply, nil
}

func (s *service) ReleaseChannel(ctx context.Context, r *pb.ReleaseChannelRequest) (*pb.ReleaseChannelResponse, error) {
	if err := money.CheckName("channel", r.Channel); err != nil {
		return nil, err
	}
	if s.mayStillBeRecording(r.Channel) {
		return nil, money.Refuse(money.Unmet, "the last recording of channel %.80q is not finished", r.Channel)
	}
	handover, released, err := s.playlists.Release(ctx, r.Channel, r.Epoch)
	if err == nil && !released {
		err = money.Refuse(money.Unmet, "channel %.80q has been on air too lately to move", r.Channel)
	}
	return &pb.ReleaseChannelResponse{Handover: handover}, err
}

func (s *service) AdoptChannel(ctx context.Context, r *pb.AdoptChannelRequest) (*pb.AdoptChannelResponse, error) {
	if err := money.CheckName("channel", r.Channel); err != nil {
		return nil, err
	}
	lost := playlist.Restored{Epoch: r.LostUnixMs, Founded: r.FoundedUnixMs}
	return &pb.AdoptChannelResponse{}, s.playlists.Adopt(ctx, r.Channel, &playlistv1.Adopt{Epoch: r.Epoch, Handover: r.Handover, Lost: lost.Proto()})
}

// hasChannel reports whether this cell orders a channel's segments. Its playlist group learns of a move before its catalog does.
func (s *service) hasChannel(c *pb.Channel) bool {
	epoch, released := s.playlists.HasReleased(c.Name)
	return !released && (c.Cell == s.network.Cell() || epoch > 0 && epoch >= c.Move.GetEpoch())
}

// isElsewhere is the opposite of hasChannel. A name that the catalog lacks is cell 0's.
func (s *service) isElsewhere(name string) bool {
	c := s.machine.ChannelRecord(name)
	return c == nil && s.isOwnCell() || c != nil && !s.hasChannel(c)
}

// mayStillBeRecording reports whether this cell's recorders may have more to store of a channel.
func (s *service) mayStillBeRecording(name string) bool {
	_, released := s.playlists.HasReleased(name)
	return !released && !s.roster.MayLeave(name, s.machine, s.playlists)
}

// A movedError says that a channel is in another cell.
type movedError struct{ cell uint32 }

func (e movedError) Error() string { return fmt.Sprintf("the channel has moved to cell %d", e.cell) }

// checkNotMoved returns a movedError, or another while the catalog has yet to name the cell.
func (s *service) checkNotMoved(name string) error {
	switch c := s.machine.ChannelRecord(name); {
	case c == nil || c.Deleted || s.hasChannel(c):
		return nil
	case c.Cell == s.network.Cell():
		return playview.ErrMoved
	default:
		return movedError{c.Cell}
	}
}
