package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// ChannelChange holds what can be set on a channel. Whatever is absent stays as it is.
type ChannelChange struct {
	Ladder          []rung  `json:"ladder,omitempty" nullable:"true" minItems:"1" maxItems:"8" doc:"Renditions as NAME:HEIGHT:KBPS[:FPS], highest first, from the next broadcast. HEIGHT is even, from 16 to 2160. KBPS is 1 to 50000, and FPS at most 240."`
	CheckPercent    *uint32 `json:"check_percent,omitempty" maximum:"100" doc:"The share of jobs that run again under another operator, from 5 to 100. 0 takes the default, which is 5, or 100 with low_latency."`
	SourceRendition *bool   `json:"source_rendition,omitempty" doc:"Also list the source itself, from the next broadcast."`
	AudioRendition  *bool   `json:"audio_rendition,omitempty" doc:"Also list the sound alone, from the next broadcast."`
	LowLatency      *bool   `json:"low_latency,omitempty" doc:"Also list each segment in parts while it is made, at low_latency_url. Turning it on sets check_percent to 100, which doubles the price, unless this call names another. Below 100, shown video can be withdrawn. The default is false."`
	OnDemand        *bool   `json:"on_demand,omitempty" doc:"Make a rung only while it is watched or recorded, and the lowest always. A rung's first viewer gets a lower one for some seconds. The default is the account's."`

	ReconnectWindowS *uint32 `json:"reconnect_window_s,omitempty" maximum:"1800" doc:"Keep the playlist open for this many seconds after the encoder has left, however it left. If it returns, there is one broadcast and one recording. The default is 0."`
	Slate            *bool   `json:"slate,omitempty" doc:"Show a still picture during the reconnect window. The default is false."`
	MetadataTrack    *bool   `json:"metadata_track,omitempty" doc:"Declare a track of ID3 in every segment, for players that look for it only at their start. The default is false."`

	Cell *uint32 `json:"cell,omitempty" maximum:"4294967295" doc:"The cell that carries it, best one near its encoder. By default the ledger chooses. A channel that exists moves once it is off air."`

	Recording manage.RecordingChange `json:"recording,omitzero" required:"false"`
	Meta      *manage.Meta           `json:"meta,omitempty" doc:"Your own strings, up to 1,024 bytes as JSON. It replaces all that the channel had, so {} clears it."`

	AllowedOrigins *[]string              `json:"allowed_origins,omitempty" nullable:"false" maxItems:"64" doc:"The only sites whose pages may play or frame it, such as https://example.com or https://*.example.com. With [], every site may."`
	PlaybackPolicy *manage.PlaybackPolicy `json:"playback_policy,omitempty" enum:"public,signed" doc:"Viewers of a signed channel need a playback token. The workers that transcode it still see its video. The default is public."`
	Limits
}

// Limits holds the settings by which staff bind an owner.
type Limits struct {
	Priority     *int32  `json:"priority,omitempty" minimum:"-2147483648" maximum:"2147483647" doc:"When capacity is short, lower priorities step down first. A token for one account cannot raise it past what staff set."`
	MaxPixels    *uint32 `json:"max_pixels,omitempty" maximum:"4294967295" doc:"Refuse a source whose width times height is more. 0 is no cap."`
	MaxFrameRate *uint32 `json:"max_frame_rate,omitempty" maximum:"4294967295" doc:"Refuse a source with more frames a second. 0 is no cap."`
	MaxKbps      *uint32 `json:"max_kbps,omitempty" maximum:"4294967295" doc:"Refuse a source with more kbit/s. 0 is no cap."`
}

func (l Limits) record() *pb.ChannelSettings {
	return &pb.ChannelSettings{Priority: l.Priority, MaxPixels: l.MaxPixels, MaxFrameRate: l.MaxFrameRate, MaxKbps: l.MaxKbps}
}

type rung string

// Schema implements huma.SchemaProvider.
func (rung) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, Pattern: `^\s*[a-z0-9_-]{1,64}(:\d+){2,3}\s*$`, PatternDescription: "NAME:HEIGHT:KBPS or NAME:HEIGHT:KBPS:FPS, such as 720p:720:3000"}
}

func (c ChannelChange) record() ([]*pb.Profile, *pb.ChannelSettings, error) {
	rungs := make([]manage.Rung, len(c.Ladder))
	for i, text := range c.Ladder {
		if err := rungs[i].UnmarshalText([]byte(text)); err != nil {
			return nil, nil, money.Refuse(money.Invalid, "ladder: %v", err)
		}
	}
	settings := c.Limits.record()
	settings.Private, settings.LowLatency, settings.OnDemand = c.PlaybackPolicy.Private(), c.LowLatency, c.OnDemand
	settings.CheckPercent, settings.SourceRendition, settings.AudioRendition = c.CheckPercent, c.SourceRendition, c.AudioRendition
	settings.ReconnectWindowS, settings.Slate, settings.MetadataTrack = c.ReconnectWindowS, c.Slate, c.MetadataTrack
	settings.Recording, settings.Meta = c.Recording.Record(), c.Meta.Record()
	var err error
	settings.AllowedOrigins, err = manage.AllowedOrigins(c.AllowedOrigins)
	return manage.Profiles(rungs), settings, err
}

type newChannel struct {
	Name          name           `json:"name"`
	Account       name           `json:"account" doc:"Its key must be held by this API."`
	PublisherOnly bool           `json:"publisher_only,omitempty" doc:"Take only what a publisher signed with the account's key."`
	StreamKey     *manage.Secret `json:"stream_key,omitempty" nullable:"false" doc:"The streamer's key at another service: 16 to 256 letters, digits, -, _, . or ~. Only staff may give one."`
	ChannelChange
}

type channelQuery struct {
	Account string `query:"account" maxLength:"64"`
	State   string `query:"state" enum:"idle,live,suspended,unknown" doc:"Only the channels in this state."`
	Sort    string `query:"sort" enum:"name,viewers" default:"name" doc:"By viewers, the most watched come first. One whose count changes between two pages may be missed, or be on both."`
	After   string `query:"after" maxLength:"80" doc:"The next of the page before."`
	Limit   uint32 `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}

func (s *Server) routeChannels() {
	route(s, call{"createChannel", "POST /v1/channels", ScopeChannels, "Create a channel, and show its stream key once", http.StatusCreated}, s.createChannel)
	route(s, call{"listChannels", "GET /v1/channels", ScopeRead, "List channels, by name or by viewers", 0},
		func(ctx context.Context, token Token, in *channelQuery) (manage.Channels, error) {
			account, err := token.reach(in.Account)
			if err != nil {
				return manage.Channels{}, err
			}
			page := manage.Page{After: in.After, Limit: in.Limit}
			if in.Sort == "viewers" {
				return s.admin.ChannelsByViewers(ctx, account, in.State, page)
			}
			return s.admin.Channels(ctx, account, in.State, page)
		})
	route(s, call{"getChannel", "GET /v1/channels/{name}", ScopeRead, "Show a channel and its state", 0},
		func(ctx context.Context, token Token, in *Named) (manage.Channel, error) {
			return s.admin.Channel(ctx, token.Account, in.Name)
		})
	route(s, call{"changeChannel", "PATCH /v1/channels/{name}", ScopeChannels, "Change a channel's ladder or settings", 0}, s.changeChannel)
	route(s, call{"rotateKey", "POST /v1/channels/{name}/rotate-key", ScopeChannels, "Replace the stream key, and show the new one once", 0}, s.onChannel(manage.Client.RotateKey))
	route(s, call{"endBroadcast", "POST /v1/channels/{name}/end", ScopeChannels, "End the broadcast that is on air", 0}, s.onChannel(manage.Client.EndBroadcast))
	s.routeAudience()
	s.routeSlatePicture()
	routeDeletion(s, call{"deleteChannel", "DELETE /v1/channels/{name}", ScopeChannels, "End the broadcast, and delete the channel", 0},
		func(ctx context.Context, token Token, in *Named) error {
			return s.actingFor(token).DeleteChannel(ctx, token.Account, in.Name)
		})
}

type channelAction = func(context.Context, Token, *Named) (manage.Channel, error)

func (s *Server) actingFor(token Token) manage.Client {
	client := s.admin
	client.Tenant = token.Account != ""
	return client
}

// onChannel acts on a channel that the token reaches. A name never passes to another account, so the check stays true.
func (s *Server) onChannel(act func(c manage.Client, ctx context.Context, name string) (manage.Channel, error)) channelAction {
	return func(ctx context.Context, token Token, in *Named) (manage.Channel, error) {
		if token.Account != "" { // Staff reach every channel, and can stop one without the money group.
			if channel, err := s.admin.Channel(ctx, token.Account, in.Name); err != nil {
				return channel, err
			}
		}
		return act(s.actingFor(token), ctx, in.Name)
	}
}

func (s *Server) createChannel(ctx context.Context, token Token, in *body[newChannel]) (none manage.Channel, _ error) {
	account, err := token.reach(string(in.Body.Account))
	if err != nil {
		return none, err
	}
	request := &pb.CreateChannelRequest{Name: string(in.Body.Name), Account: account, Cell: in.Body.Cell, AsTenant: token.Account != ""}
	if in.Body.StreamKey != nil && request.AsTenant {
		return none, money.Refuse(money.Denied, "only staff may import a stream key; leave it out to get a new one")
	}
	if request.Ladder, request.Settings, err = in.Body.record(); err != nil {
		return none, err
	}
	owner, err := s.ownerOf(ctx, account)
	if err != nil {
		return none, err
	}
	defer owner.Close()
	if key := in.Body.StreamKey; key != nil {
		return s.admin.ImportChannel(ctx, owner, request, in.Body.PublisherOnly, *key)
	}
	if request.AsTenant {
		return owner.NewChannel(ctx, request, in.Body.PublisherOnly)
	}
	return s.admin.NewChannelFor(ctx, owner, request, in.Body.PublisherOnly)
}

func (s *Server) changeChannel(ctx context.Context, token Token, in *namedBody[ChannelChange]) (none manage.Channel, _ error) {
	_, err := s.admin.Channel(ctx, token.Account, in.Name)
	if err != nil {
		return none, err
	}
	request := &pb.UpdateChannelRequest{Name: in.Name, Cell: in.Body.Cell, AsTenant: token.Account != ""}
	if request.Ladder, request.Settings, err = in.Body.record(); err != nil {
		return none, err
	}
	return s.admin.ChangeChannel(ctx, request)
}
