package api

import (
	"context"
	"net/http"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// ChannelChange holds what can be set on a channel. Whatever is absent stays as it is.
type ChannelChange struct {
	Ladder          []string `json:"ladder,omitempty" minItems:"1" doc:"Renditions as NAME:HEIGHT:KBPS[:FPS], highest first, from the next broadcast."`
	CheckPercent    *uint32  `json:"check_percent,omitempty" doc:"The share of jobs that run again under another operator, from 5 to 100."`
	SourceRendition *bool    `json:"source_rendition,omitempty" doc:"Also list the source itself, from the next broadcast."`
	AudioRendition  *bool    `json:"audio_rendition,omitempty" doc:"Also list the sound alone, from the next broadcast."`
	Priority        *int32   `json:"priority,omitempty" doc:"When capacity is short, lower priorities step down first. To set it above 0, change the channel with a token for all accounts."`
	MaxPixels       *uint32  `json:"max_pixels,omitempty" doc:"Refuse a source whose width times height is more. 0 is no cap."`
	MaxFrameRate    *uint32  `json:"max_frame_rate,omitempty" doc:"Refuse a source with more frames a second. 0 is no cap."`
	MaxKbps         *uint32  `json:"max_kbps,omitempty" doc:"Refuse a source with more kbit/s. 0 is no cap."`
}

func (c ChannelChange) record() ([]*pb.Profile, *pb.ChannelSettings, error) {
	rungs := make([]manage.Rung, len(c.Ladder))
	for i, text := range c.Ladder {
		if err := rungs[i].UnmarshalText([]byte(text)); err != nil {
			return nil, nil, money.Refuse(money.Invalid, "ladder: %v", err)
		}
	}
	return manage.Profiles(rungs), &pb.ChannelSettings{
		CheckPercent: c.CheckPercent, SourceRendition: c.SourceRendition, AudioRendition: c.AudioRendition,
		Priority: c.Priority, MaxPixels: c.MaxPixels, MaxFrameRate: c.MaxFrameRate, MaxKbps: c.MaxKbps,
	}, nil
}

type newChannel struct {
	Name          string `json:"name" maxLength:"64" doc:"Lower-case letters, digits, '-' and '_'."`
	Account       string `json:"account" maxLength:"64" doc:"Its key must be held by this API."`
	PublisherOnly bool   `json:"publisher_only,omitempty" doc:"Take only what a publisher signed with the account's key."`
	ChannelChange
}

type channelQuery struct {
	Account string `query:"account" maxLength:"64"`
	Paged
}

type channelPatch struct {
	Named
	Body ChannelChange
}

func (s *Server) routeChannels() {
	route(s, call{"createChannel", "POST /v1/channels", ScopeChannels, "Create a channel, and show its stream key once", http.StatusCreated}, s.createChannel)
	route(s, call{"listChannels", "GET /v1/channels", ScopeRead, "List channels by name", 0},
		func(ctx context.Context, token Token, in *channelQuery) (manage.Channels, error) {
			account, err := token.reach(in.Account)
			if err != nil {
				return manage.Channels{}, err
			}
			return s.admin.Channels(ctx, account, manage.Page(in.Paged))
		})
	route(s, call{"getChannel", "GET /v1/channels/{name}", ScopeRead, "Show a channel and its state", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Channel, error) {
			return s.admin.Channel(ctx, token.Account, in.Name)
		})
	route(s, call{"changeChannel", "PATCH /v1/channels/{name}", ScopeChannels, "Change a channel's ladder or settings", 0}, s.changeChannel)
	route(s, call{"rotateKey", "POST /v1/channels/{name}/rotate-key", ScopeChannels, "Replace the stream key, and show the new one once", 0}, s.onChannel(s.admin.RotateKey))
	route(s, call{"endBroadcast", "POST /v1/channels/{name}/end", ScopeChannels, "End the broadcast that is on air", 0}, s.onChannel(s.admin.EndBroadcast))
	route(s, call{"suspendChannel", "POST /v1/channels/{name}/suspend", ScopeModerate, "End the broadcast, and refuse new ones", 0}, s.suspendChannel(true))
	route(s, call{"resumeChannel", "POST /v1/channels/{name}/resume", ScopeModerate, "Lift a channel's suspension", 0}, s.suspendChannel(false))
	routeDeletion(s, call{"deleteChannel", "DELETE /v1/channels/{name}", ScopeChannels, "End the broadcast, and delete the channel", 0},
		func(ctx context.Context, token Token, in *Named) error {
			return s.admin.DeleteChannel(ctx, token.Account, in.Name)
		})
}

type channelAction = func(context.Context, Token, *Named) (manage.Channel, error)

// onChannel acts on a channel that the token reaches. A name never passes to another account, so the check stays true.
func (s *Server) onChannel(act func(ctx context.Context, name string) (manage.Channel, error)) channelAction {
	return func(ctx context.Context, token Token, in *Named) (manage.Channel, error) {
		if channel, err := s.admin.Channel(ctx, token.Account, in.Name); err != nil {
			return channel, err
		}
		return act(ctx, in.Name)
	}
}

func (s *Server) suspendChannel(suspended bool) channelAction {
	return func(ctx context.Context, _ Token, in *Named) (manage.Channel, error) {
		return s.admin.ChangeChannel(ctx, &pb.UpdateChannelRequest{Name: in.Name, Suspended: new(suspended)})
	}
}

func (s *Server) createChannel(ctx context.Context, token Token, in *body[newChannel]) (none manage.Channel, _ error) {
	account, err := token.reach(in.Body.Account)
	if err != nil {
		return none, err
	}
	request := &pb.CreateChannelRequest{Name: in.Body.Name, Account: account}
	if request.Ladder, request.Settings, err = in.Body.record(); err != nil {
		return none, err
	}
	owner, err := s.ownerOf(ctx, account)
	if err != nil {
		return none, err
	}
	defer owner.Close()
	return owner.NewChannel(ctx, request, in.Body.PublisherOnly)
}

func (s *Server) changeChannel(ctx context.Context, token Token, in *channelPatch) (none manage.Channel, _ error) {
	old, err := s.admin.Channel(ctx, token.Account, in.Name)
	if err != nil {
		return none, err
	}
	request := &pb.UpdateChannelRequest{Name: in.Name}
	if request.Ladder, request.Settings, err = in.Body.record(); err != nil {
		return none, err
	}
	if token.Account != "" && request.Settings.GetPriority() > max(old.Priority, 0) {
		return none, money.Refuse(money.Denied, "a token for one account may not raise a priority above 0")
	}
	return s.admin.ChangeChannel(ctx, request)
}
