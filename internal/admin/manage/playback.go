package manage

import (
	"context"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
	"github.com/tombola-live/tombola/internal/thumbnail"
)

// A PlaybackPolicy says who may watch a channel.
type PlaybackPolicy string

// The policies.
const (
	Public PlaybackPolicy = "public"
	Signed PlaybackPolicy = "signed"
)

func policyOf(s *pb.ChannelSettings) PlaybackPolicy {
	if s.GetPrivate() {
		return Signed
	}
	return Public
}

// Private returns the setting, or nil for a policy that was not given.
func (p *PlaybackPolicy) Private() *bool {
	if p == nil {
		return nil
	}
	return new(*p == Signed)
}

// A SigningKey signs playback tokens for one account's channels.
type SigningKey struct {
	ID      string    `json:"id" doc:"A token's kid."`
	Name    string    `json:"name"`
	Created time.Time `json:"created"`
	BuiltIn bool      `json:"built_in" doc:"The network signs the tokens that it makes with this one. If it is revoked, the next token has a new one."`
	Secret  string    `json:"secret,omitempty" doc:"The key for HS256, as text. It is shown only once."`
}

func describeKey(k *pb.SigningKey) SigningKey {
	return SigningKey{k.GetId(), k.GetName(), time.UnixMilli(k.GetCreatedUnixMs()).UTC(), k.GetBuiltIn(), k.GetSecret()}
}

// SigningKeys has those of an account that are not revoked, oldest first.
type SigningKeys struct {
	Keys []SigningKey `json:"signing_keys"`
}

// NewSigningKey returns it with its secret.
func (c Client) NewSigningKey(ctx context.Context, account, name string) (SigningKey, error) {
	key, err := c.CreateSigningKey(ctx, &pb.CreateSigningKeyRequest{Account: account, Name: name, AsTenant: c.Tenant})
	return describeKey(key), err
}

// SigningKeys lists an account's, without their secrets.
func (c Client) SigningKeys(ctx context.Context, account string) (SigningKeys, error) {
	a, err := c.GetAccount(ctx, &pb.GetAccountRequest{Account: account})
	list := SigningKeys{Keys: []SigningKey{}}
	for _, key := range a.GetSigningKeys() {
		list.Keys = append(list.Keys, describeKey(key))
	}
	return list, err
}

// A PlaybackToken comes with the URLs that hold it.
type PlaybackToken struct {
	Token     string    `json:"token"`
	ID        string    `json:"id,omitempty" doc:"Its jti, by which it can be revoked."`
	Playlist  string    `json:"playlist_url,omitempty"`
	Watch     string    `json:"watch_url,omitempty"`
	Thumbnail string    `json:"thumbnail_url,omitempty"`
	Expires   time.Time `json:"expires"`

	LowLatencyURL string `json:"low_latency_url,omitempty" doc:"The playlist with parts, if the channel has low_latency."`
}

// NewPlaybackToken has the ledger sign one. If an account is named, another's channel is not found.
func (c Client) NewPlaybackToken(ctx context.Context, account string, request *pb.CreatePlaybackTokenRequest) (PlaybackToken, error) {
	channel, listed, err := c.channel(ctx, account, request.Channel)
	if err != nil {
		return PlaybackToken{}, err
	}
	signed, err := c.CreatePlaybackToken(ctx, request)
	if err != nil {
		return PlaybackToken{}, err
	}
	t := PlaybackToken{Token: signed.Token, Expires: time.UnixMilli(signed.ExpiresUnixMs).UTC()}
	if grant, _, err := playtoken.Read(t.Token); err == nil {
		t.ID = grant.ID
	}
	route, name := "/hls/", request.Channel
	if request.Recording != "" {
		route, name = "/vod/", request.Recording
	}
	if base := c.addressesOf(ctx, listed).viewers; base != "" {
		folder := base + "/t/" + t.Token + route + name + "/"
		t.Playlist, t.Thumbnail, t.Watch = folder+"index.m3u8", folder+thumbnail.File, base+"/watch/"+name+"?token="+t.Token
		if request.Recording == "" {
			t.LowLatencyURL = channel.lowLatencyBeside(t.Playlist)
		}
	}
	return t, nil
}
