package ledger

import (
	"context"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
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
	for _, name := range r.Channels {
		summary, usage, err := s.playlists.Describe(name)
		if err != nil {
			return nil, err
		}
		a := &pb.Activity{
			Broadcast: summary.Broadcast, OnAir: summary.OnAir, NextPosition: uint64(summary.Next), Gaps: summary.Gaps,
			StartedUnixMs: summary.StartedUnixMs, Reconnecting: summary.Reconnecting,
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
