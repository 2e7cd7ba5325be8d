package manage

import (
	"cmp"
	"context"
	"strings"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/ingest/whip"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/origins"
	"github.com/tombola-live/tombola/internal/thumbnail"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Channel is one as users see it. Its key, and the URLs that hold it, are set only when the key is new.
type Channel struct {
	Name          string   `json:"name"`
	Account       string   `json:"account"`
	State         string   `json:"state" enum:"idle,live,suspended,unknown" doc:"It is unknown only while its cell, on nodes of its own, does not answer."`
	Broadcast     uint64   `json:"broadcast" doc:"The number of its newest broadcast, or 0. It counts them, but leaps after a restore."`
	Ladder        []string `json:"ladder"`
	PublisherOnly bool     `json:"publisher_only"`
	StreamKey     string   `json:"stream_key,omitempty"`
	RTMPS         string   `json:"rtmps_url,omitempty"`
	EncryptedSRT  string   `json:"srt_encrypted_url,omitempty"`
	Push          string   `json:"push_url,omitempty" doc:"It uses HTTPS if a gateway has that."`
	RTMP          string   `json:"rtmp_url,omitempty" doc:"It reveals the stream key to the networks on the way. Prefer rtmps_url."`
	SRT           string   `json:"srt_url,omitempty" doc:"It reveals the stream key to the networks on the way. Prefer srt_encrypted_url."`
	WHIP          string   `json:"whip_url,omitempty" doc:"For WebRTC. Send the stream key as the bearer token."`
	BackupURLs
	Playlist  string   `json:"playlist_url,omitempty"`
	Watch     string   `json:"watch_url,omitempty"`
	Thumbnail string   `json:"thumbnail_url,omitempty" doc:"A recent picture, while it is live. It takes a recorder."`
	Gateways  []string `json:"gateways,omitempty"`

	LowLatency    bool   `json:"low_latency"`
	LowLatencyURL string `json:"low_latency_url,omitempty" doc:"The playlist with parts, if the channel has low_latency."`

	OnDemand         bool   `json:"on_demand"`
	ReconnectWindowS uint32 `json:"reconnect_window_s"`
	Slate            bool   `json:"slate"`
	SlatePicture     string `json:"slate_picture" enum:"default,own"`
	Reconnecting     bool   `json:"reconnecting" doc:"Its encoder has left, and it is live only because of its reconnect window."`

	MetadataTrack bool `json:"metadata_track"`

	PlaybackPolicy PlaybackPolicy `json:"playback_policy" enum:"public,signed"`
	PlaybackID     string         `json:"playback_id" doc:"The sub of its playback tokens. A later channel of the same name has another."`

	CheckPercent    uint32 `json:"check_percent"`
	SourceRendition bool   `json:"source_rendition"`
	AudioRendition  bool   `json:"audio_rendition"`
	Priority        int32  `json:"priority"`
	MaxPixels       uint32 `json:"max_pixels"`
	MaxFrameRate    uint32 `json:"max_frame_rate"`
	MaxKbps         uint32 `json:"max_kbps"`

	Recording RecordingSettings `json:"recording"`

	Cell         uint32  `json:"cell" doc:"The cell whose gateways carry it. Any other gateway passes its requests on."`
	MovingToCell *uint32 `json:"moving_to_cell,omitempty" doc:"Where it moves once it is off air."`

	Viewers           uint32    `json:"viewers" doc:"How many are watching it live."`
	Playback          *Playback `json:"playback,omitempty" doc:"Absent unless our own player has lately reported."`
	AllowedOrigins    []string  `json:"allowed_origins" doc:"If there are none, every site may play it."`
	RevokedTokens     int       `json:"revoked_tokens" doc:"How many revocations of playback tokens it holds."`
	StreamKeyImported bool      `json:"stream_key_imported"`

	StartedAt time.Time `json:"started_at,omitzero" doc:"When it came on air, while it is live. An encoder that takes over from another keeps it."`
	Meta      Meta      `json:"meta" doc:"Your own strings. Viewers are never sent them."`
}

func describeChannel(c *pb.Channel, activity *pb.Activity, gateways addresses) Channel {
	r := Channel{
		Name: c.Name, Account: c.Account, State: stateOf(c, activity), Broadcast: activity.GetBroadcast(), PublisherOnly: len(c.Delegation) == 0,
	}
	r.describeSettings(c.Settings)
	if r.Cell = c.Cell; c.Move != nil && c.Move.GetTo() != c.Cell { // A move that was called off leads back.
		r.MovingToCell = c.Move.To
	}
	r.PlaybackPolicy, r.PlaybackID = policyOf(c.Settings), money.PlaybackID(c)
	r.RevokedTokens, r.StreamKeyImported = len(c.RevokedTokens), len(c.ImportedKeyHash) > 0
	if r.State == "live" {
		r.Reconnecting, r.Viewers, r.Playback = activity.GetReconnecting(), viewersOf(c, activity), DescribePlayback(activity.GetAudience().GetQuality())
		if started := activity.GetStartedUnixMs(); started != 0 {
			r.StartedAt = time.UnixMilli(int64(started)).UTC()
		}
	}
	for _, p := range c.Ladder {
		r.Ladder = append(r.Ladder, Rung{p}.String())
	}
	if r.Gateways = gateways.all; gateways.viewers != "" {
		r.Playlist = gateways.viewers + "/hls/" + c.Name + "/index.m3u8"
		r.Thumbnail = gateways.viewers + "/hls/" + c.Name + "/" + thumbnail.File
		r.Watch = gateways.viewers + "/watch/" + c.Name
		r.LowLatencyURL = r.lowLatencyBeside(r.Playlist)
	}
	return r
}

func stateOf(c *pb.Channel, activity *pb.Activity) string {
	switch {
	case c.Suspended || activity.GetAccountSuspended():
		return "suspended"
	case activity.GetCellIsSilent():
		return "unknown"
	case activity.GetOnAir() || activity.GetReconnecting():
		return "live"
	}
	return "idle"
}

// lowLatencyBeside takes the URL of the channel's index.m3u8. It returns none if the setting is off.
func (r *Channel) lowLatencyBeside(playlistURL string) string {
	if !r.LowLatency {
		return ""
	}
	return strings.TrimSuffix(playlistURL, ".m3u8") + ".ll.m3u8"
}

func (r *Channel) describeSettings(s *pb.ChannelSettings) {
	r.CheckPercent, r.Priority = cmp.Or(s.GetCheckPercent(), money.LeastCheckPercent), s.GetPriority()
	r.SourceRendition, r.AudioRendition, r.LowLatency, r.OnDemand = s.GetSourceRendition(), s.GetAudioRendition(), s.GetLowLatency(), s.GetOnDemand()
	r.MaxPixels, r.MaxFrameRate, r.MaxKbps = s.GetMaxPixels(), s.GetMaxFrameRate(), s.GetMaxKbps()
	if r.ReconnectWindowS, r.Slate, r.SlatePicture = s.GetReconnectWindowS(), s.GetSlate(), "default"; len(s.GetSlatePicture()) > 0 {
		r.SlatePicture = "own"
	}
	r.MetadataTrack = s.GetMetadataTrack()
	r.AllowedOrigins = origins.List(s.GetAllowedOrigins()).All()
	r.Recording, r.Meta = describeRecordingSettings(s.GetRecording()), metaOf(s)
}

// channelsPerRead is the most that one call asks for.
const channelsPerRead = 10_000

// Channels is one page of them.
type Channels struct {
	Channels []Channel `json:"channels"`
	Next     string    `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

// A listedChannel is one row of the ledger's answer, which also has the gateways.
type listedChannel struct {
	record   *pb.Channel
	activity *pb.Activity
	list     *pb.ListChannelsResponse
}

func (l listedChannel) isIn(state string) bool {
	return state == "" || stateOf(l.record, l.activity) == state
}

// firstChannels reads on from a request until it has so many channels that are wanted, or with 0 all.
func (c Client) firstChannels(ctx context.Context, request *pb.ListChannelsRequest, count int, wanted func(listedChannel) bool) (found []listedChannel, _ error) {
	for request.Limit = uint32(min(cmp.Or(count, channelsPerRead), channelsPerRead)); ; request.Limit = min(8*request.Limit, channelsPerRead) {
		list, err := c.ListChannels(ctx, request)
		if err != nil {
			return nil, err
		}
		for i, record := range list.Channels {
			if l := (listedChannel{record, list.Activities[i], list}); wanted(l) {
				if found = append(found, l); len(found) == count {
					return found, nil
				}
			}
		}
		if request.After = list.Next; list.Next == "" {
			return found, nil
		}
	}
}

// needs returns how many rows fill a page and tell whether another follows, or 0 for all.
func (p Page) needs() int {
	if p.Limit == 0 {
		return 0
	}
	return int(p.Limit) + 1
}

// pageOf describes the first of some channels.
func (c Client) pageOf(ctx context.Context, found []listedChannel, page Page, cursor func(listedChannel) string) Channels {
	result := Channels{Channels: []Channel{}}
	if page.Limit > 0 && len(found) > int(page.Limit) {
		found = found[:page.Limit]
		result.Next = cursor(found[len(found)-1])
	}
	byCell := map[uint32]addresses{}
	for _, l := range found {
		if _, known := byCell[l.record.Cell]; !known {
			byCell[l.record.Cell] = c.addresses(ctx, gatewaysOf(l.record.Cell, l.list.Gateways))
		}
		result.Channels = append(result.Channels, describeChannel(l.record, l.activity, byCell[l.record.Cell]))
	}
	return result
}

// Channels lists an account's channels, or with no account all of them. With a state, it lists only those that are in it.
func (c Client) Channels(ctx context.Context, account, state string, page Page) (Channels, error) {
	request := &pb.ListChannelsRequest{Account: account, After: page.After, OnlyLive: state == "live", OnlySuspended: state == "suspended"}
	found, err := c.firstChannels(ctx, request, page.needs(), func(l listedChannel) bool { return l.isIn(state) })
	return c.pageOf(ctx, found, page, func(l listedChannel) string { return l.record.Name }), err
}

// Channel describes one channel. If an account is named, another's channel is not found.
func (c Client) Channel(ctx context.Context, account, name string) (Channel, error) {
	channel, _, err := c.channel(ctx, account, name)
	return channel, err
}

func (c Client) channel(ctx context.Context, account, name string) (Channel, *pb.ListChannelsResponse, error) {
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: name})
	if err != nil {
		return Channel{}, nil, err
	}
	return describeChannel(listed.Channels[0], listed.Activities[0], c.addressesOf(ctx, listed)), listed, nil
}

// changed describes a channel after a change. It cannot fail, because a key that has been set must be shown.
func (c Client) changed(ctx context.Context, record *pb.Channel, key string) Channel {
	r, listed, err := c.channel(ctx, "", record.Name)
	if err != nil {
		r = describeChannel(record, nil, addresses{})
	}
	if r.StreamKey = key; key == "" || len(r.Gateways) == 0 || r.PublisherOnly {
		return r
	}
	at := c.addressesOf(ctx, listed)
	ingests := c.liveness.ingests.sort(ctx, record.Name, listed.Ingests)
	at.preferIngests(ingests)
	r.BackupURLs = backupURLs(at, ingests, record, key)
	if r.Push = at.uploads + "/live/" + key + "/"; at.rtmp != "" {
		r.RTMP = "rtmp://" + at.rtmp + "/live/" + key
	}
	if at.whip != "" {
		r.WHIP = at.whip + whip.Path
	}
	if at.rtmps != "" {
		r.RTMPS = "rtmps://" + at.rtmps + "/live/" + key
	}
	if at.srt != "" {
		r.SRT, r.EncryptedSRT = srt.URL(at.srt, key), srt.EncryptedURL(at.srt, record.Name, record.SrtPassphrase)
	}
	return r
}

func newKey(channel string) (key string, hash []byte) {
	key = ingest.NewStreamKey(channel)
	return key, new(proof.Sum([]byte(key)))[:]
}

// NewChannel creates a channel with a new key. The client's key must own the account.
func (c Client) NewChannel(ctx context.Context, request *pb.CreateChannelRequest, publisherOnly bool) (Channel, error) {
	return c.NewChannelFor(ctx, c, request, publisherOnly)
}

// NewChannelFor creates a channel that its owner delegates. If the client is the admin, its caps, priority and ladder are limits.
func (c Client) NewChannelFor(ctx context.Context, owner Client, request *pb.CreateChannelRequest, publisherOnly bool) (Channel, error) {
	record, key, err := c.create(ctx, owner, request, publisherOnly)
	if err != nil {
		return Channel{}, err
	}
	return c.changed(ctx, record, key), nil
}

func (c Client) create(ctx context.Context, owner Client, request *pb.CreateChannelRequest, publisherOnly bool) (_ *pb.Channel, key string, _ error) {
	if key, request.StreamKeyHash = newKey(request.Name); !publisherOnly {
		delegation := &proof.Delegation{Channel: request.Name}
		owner.ID.Sign(c.Network.Key, delegation)
		request.Delegation = canon.Marshal(delegation)
	}
	record, err := c.CreateChannel(ctx, request)
	return record, key, err
}

// RotateKey gives a channel a new key. A broadcast under the old one is refused from its next segment.
func (c Client) RotateKey(ctx context.Context, name string) (Channel, error) {
	key, hash := newKey(name)
	record, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: name, StreamKeyHash: hash, AsTenant: c.Tenant})
	if err != nil {
		return Channel{}, err
	}
	return c.changed(ctx, record, key), nil
}

// ChangeChannel makes an update, and describes the result.
func (c Client) ChangeChannel(ctx context.Context, request *pb.UpdateChannelRequest) (Channel, error) {
	if client.OnlyStops(request) {
		channel, _, err := c.stop(ctx, request)
		return channel, err
	}
	record, err := c.UpdateChannel(ctx, request)
	if err != nil {
		return Channel{}, err
	}
	return c.changed(ctx, record, ""), nil
}

// DeleteChannel ends its broadcast too. Its usage and its positions are kept.
func (c Client) DeleteChannel(ctx context.Context, account, name string) error {
	if _, err := c.Channel(ctx, account, name); err != nil {
		return err
	}
	_, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: name, Delete: true, AsTenant: c.Tenant})
	return err
}
