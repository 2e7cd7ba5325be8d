package manage

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Channel is one as users see it. Its key, and the URLs that hold it, are set only when the key is new.
type Channel struct {
	Name          string   `json:"name"`
	Account       string   `json:"account"`
	State         string   `json:"state" enum:"idle,live,suspended"`
	Broadcast     uint64   `json:"broadcast" doc:"How many broadcasts it has begun."`
	Ladder        []string `json:"ladder"`
	PublisherOnly bool     `json:"publisher_only"`
	StreamKey     string   `json:"stream_key,omitempty"`
	RTMP          string   `json:"rtmp_url,omitempty"`
	RTMPS         string   `json:"rtmps_url,omitempty"`
	SRT           string   `json:"srt_url,omitempty"`
	EncryptedSRT  string   `json:"srt_encrypted_url,omitempty"`
	Push          string   `json:"push_url,omitempty"`
	Playlist      string   `json:"playlist_url,omitempty"`
	Watch         string   `json:"watch_url,omitempty"`
	Gateways      []string `json:"gateways,omitempty"`

	CheckPercent    uint32 `json:"check_percent"`
	SourceRendition bool   `json:"source_rendition"`
	AudioRendition  bool   `json:"audio_rendition"`
	Priority        int32  `json:"priority"`
	MaxPixels       uint32 `json:"max_pixels"`
	MaxFrameRate    uint32 `json:"max_frame_rate"`
	MaxKbps         uint32 `json:"max_kbps"`
}

func describeChannel(c *pb.Channel, activity *pb.Activity, gateways []*pb.Gateway) Channel {
	s := c.Settings
	r := Channel{
		Name: c.Name, Account: c.Account, State: "idle", Broadcast: activity.GetBroadcast(), PublisherOnly: len(c.Delegation) == 0,
		CheckPercent: cmp.Or(s.GetCheckPercent(), money.LeastCheckPercent), Priority: s.GetPriority(),
		SourceRendition: s.GetSourceRendition(), AudioRendition: s.GetAudioRendition(),
		MaxPixels: s.GetMaxPixels(), MaxFrameRate: s.GetMaxFrameRate(), MaxKbps: s.GetMaxKbps(),
	}
	if c.Suspended || activity.GetAccountSuspended() {
		r.State = "suspended"
	} else if activity.GetOnAir() {
		r.State = "live"
	}
	for _, p := range c.Ladder {
		r.Ladder = append(r.Ladder, Rung{p}.String())
	}
	for _, g := range gateways {
		r.Gateways = append(r.Gateways, g.Url)
	}
	if len(r.Gateways) > 0 {
		r.Playlist = r.Gateways[0] + "/hls/" + c.Name + "/index.m3u8"
		r.Watch = r.Gateways[0] + "/watch/" + c.Name
	}
	return r
}

// Channels is one page of them.
type Channels struct {
	Channels []Channel `json:"channels"`
	Next     string    `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

// Channels lists an account's channels, or with no account all of them.
func (c Client) Channels(ctx context.Context, account string, page Page) (Channels, error) {
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, After: page.After, Limit: page.Limit})
	result := Channels{Channels: []Channel{}, Next: listed.GetNext()}
	for i, channel := range listed.GetChannels() {
		result.Channels = append(result.Channels, describeChannel(channel, listed.Activities[i], listed.Gateways))
	}
	return result, err
}

// Channel describes one channel. If an account is named, another's channel is not found.
func (c Client) Channel(ctx context.Context, account, name string) (Channel, error) {
	channel, _, err := c.channel(ctx, account, name)
	return channel, err
}

func (c Client) channel(ctx context.Context, account, name string) (Channel, []*pb.Gateway, error) {
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: name})
	if err != nil {
		return Channel{}, nil, err
	}
	return describeChannel(listed.Channels[0], listed.Activities[0], listed.Gateways), listed.Gateways, nil
}

// changed describes a channel after a change. It cannot fail, because a key that has been set must be shown.
func (c Client) changed(ctx context.Context, record *pb.Channel, key string) Channel {
	r, gateways, err := c.channel(ctx, "", record.Name)
	if err != nil {
		r = describeChannel(record, nil, nil)
	}
	if r.StreamKey = key; key == "" || len(r.Gateways) == 0 || r.PublisherOnly {
		return r
	}
	r.Push = r.Gateways[0] + "/live/" + key + "/"
	if address := encoderAddress(gateways, (*pb.Gateway).GetRtmpPort); address != "" {
		r.RTMP = "rtmp://" + address + "/live/" + key
	}
	if address := encoderAddress(gateways, (*pb.Gateway).GetRtmpsPort); address != "" {
		r.RTMPS = "rtmps://" + address + "/live/" + key
	}
	if address := encoderAddress(gateways, (*pb.Gateway).GetSrtPort); address != "" {
		r.SRT, r.EncryptedSRT = srt.URL(address, key), srt.EncryptedURL(address, key)
	}
	return r
}

// encoderAddress returns the host:port of the first gateway that has such a port, or nothing.
func encoderAddress(gateways []*pb.Gateway, port func(*pb.Gateway) uint32) string {
	for _, g := range gateways {
		if u, err := url.Parse(g.Url); err == nil && port(g) != 0 {
			return net.JoinHostPort(u.Hostname(), fmt.Sprint(port(g)))
		}
	}
	return ""
}

func newKey(channel string) (key string, hash []byte) {
	key = ingest.NewStreamKey(channel)
	return key, new(proof.Sum([]byte(key)))[:]
}

// NewChannel creates a channel with a new key. The client's key must own the account.
func (c Client) NewChannel(ctx context.Context, request *pb.CreateChannelRequest, publisherOnly bool) (Channel, error) {
	var key string
	if key, request.StreamKeyHash = newKey(request.Name); !publisherOnly {
		delegation := &proof.Delegation{Channel: request.Name}
		c.ID.Sign(c.Network.Key, delegation)
		request.Delegation = canon.Marshal(delegation)
	}
	record, err := c.CreateChannel(ctx, request)
	if err != nil {
		return Channel{}, err
	}
	return c.changed(ctx, record, key), nil
}

// RotateKey gives a channel a new key. A broadcast under the old one is refused from its next segment.
func (c Client) RotateKey(ctx context.Context, name string) (Channel, error) {
	key, hash := newKey(name)
	record, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: name, StreamKeyHash: hash})
	if err != nil {
		return Channel{}, err
	}
	return c.changed(ctx, record, key), nil
}

// ChangeChannel makes an update, and describes the result.
func (c Client) ChangeChannel(ctx context.Context, request *pb.UpdateChannelRequest) (Channel, error) {
	record, err := c.UpdateChannel(ctx, request)
	if err != nil {
		return Channel{}, err
	}
	return c.changed(ctx, record, ""), nil
}

// EndBroadcast ends what is on air, and waits a moment for its gateway to do so.
func (c Client) EndBroadcast(ctx context.Context, name string) (Channel, error) {
	const wait, poll = 2 * time.Second, 50 * time.Millisecond
	first, err := c.ChangeChannel(ctx, &pb.UpdateChannelRequest{Name: name, End: true})
	now := first
	for began := time.Now(); err == nil && now.State == "live" && now.Broadcast == first.Broadcast && time.Since(began) < wait && pace.Sleep(ctx, poll); {
		now, err = c.Channel(ctx, "", name)
	}
	return now, err
}

// DeleteChannel ends its broadcast too. Its usage and its positions are kept.
func (c Client) DeleteChannel(ctx context.Context, account, name string) error {
	if _, err := c.Channel(ctx, account, name); err != nil {
		return err
	}
	_, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: name, Delete: true})
	return err
}
