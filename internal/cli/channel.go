package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

type channelCommands struct {
	Create    channelCreate `cmd:"" help:"Create a channel, and print its stream key and URLs. Needs the owner's key."`
	List      channelList   `cmd:"" help:"List an account's channels."`
	RotateKey channelRotate `cmd:"" help:"Replace a channel's stream key."`
	Ladder    channelLadder `cmd:"" help:"Set a channel's renditions, from its next broadcast."`
	Set       channelSet    `cmd:"" help:"Change a channel's settings. Those that are not named stay as they are."`
}

// A rung is a rendition as it is typed: NAME:HEIGHT:KBPS, and then :FPS if it sets its own cap on the frame rate.
type rung struct{ profile *tombolav1.Profile }

var rungSyntax = regexp.MustCompile(`^([^:]*):(\d{1,5}):(\d{1,9})(?::(\d{1,5}))?$`)

func (r *rung) UnmarshalText(text []byte) error {
	parts := rungSyntax.FindStringSubmatch(strings.TrimSpace(string(text)))
	if parts == nil {
		return fmt.Errorf("%q is not NAME:HEIGHT:KBPS or NAME:HEIGHT:KBPS:FPS, such as 720p:720:3000", text)
	}
	number := func(digits string) uint32 {
		n, _ := strconv.ParseUint(digits, 10, 32) // Nine digits fit.
		return uint32(n)
	}
	r.profile = &tombolav1.Profile{Name: parts[1], Height: number(parts[2]), Kbps: number(parts[3])}
	if parts[4] != "" {
		r.profile.MaxFrameRate = new(number(parts[4]))
	}
	return nil
}

func (r rung) String() string {
	text := fmt.Sprintf("%s:%d:%d", r.profile.Name, r.profile.Height, r.profile.Kbps)
	if fps := r.profile.MaxFrameRate; fps != nil {
		text += fmt.Sprint(":", *fps)
	}
	return text
}

func profiles(rungs []rung) (ladder []*tombolav1.Profile) {
	for _, r := range rungs {
		ladder = append(ladder, r.profile)
	}
	return ladder
}

// Owned holds the flags of a command on an account's channels.
type Owned struct {
	Account name `help:"The account that owns the channel." default:"demo" env:"TOMBOLA_ACCOUNT"`
	Access
}

type channelResult struct {
	Name          string   `json:"name"`
	Account       string   `json:"account"`
	Ladder        []string `json:"ladder"`
	PublisherOnly bool     `json:"publisher_only"`
	StreamKey     string   `json:"stream_key,omitempty"`
	RTMP          string   `json:"rtmp_url,omitempty"`
	SRT           string   `json:"srt_url,omitempty"`
	Push          string   `json:"push_url,omitempty"`
	Playlist      string   `json:"playlist_url,omitempty"`
	Watch         string   `json:"watch_url,omitempty"`
	Gateways      []string `json:"gateways,omitempty"`
	settingsResult
}

func (r channelResult) Print(w io.Writer) {
	lines(w, "Channel", r.Name, "Account", r.Account, "Ladder", strings.Join(r.Ladder, ","))
	r.settingsResult.Print(w)
	lines(w, "Stream key", r.StreamKey, "RTMP", r.RTMP, "SRT", r.SRT, "HTTP push", r.Push,
		"Playlist", r.Playlist, "Watch", r.Watch, "Gateways", strings.Join(r.Gateways, ","))
	if r.StreamKey != "" {
		fmt.Fprintln(w, "\nThe stream key is secret, and cannot be shown again.")
	}
}

func describeChannel(c *tombolav1.Channel, gateways []*tombolav1.Gateway) channelResult {
	r := channelResult{Name: c.Name, Account: c.Account, PublisherOnly: len(c.Delegation) == 0, settingsResult: describeSettings(c.Settings)}
	for _, p := range c.Ladder {
		r.Ladder = append(r.Ladder, rung{p}.String())
	}
	for _, g := range gateways {
		if !g.Absent {
			r.Gateways = append(r.Gateways, g.Url)
		}
	}
	if len(r.Gateways) > 0 {
		r.Playlist = r.Gateways[0] + "/hls/" + c.Name + "/index.m3u8"
		r.Watch = r.Gateways[0] + "/watch/" + c.Name
	}
	return r
}

// issue gives a channel a new stream key by the given change, and prints where to use it.
func (o Owned) issue(ctx context.Context, w io.Writer, ledger caller, channel name, change func(keyHash []byte) (*tombolav1.Channel, error)) error {
	// This goes first: once the key is set, nothing may keep it from being printed.
	listed, err := ledger.ListChannels(ctx, &tombolav1.ListChannelsRequest{Account: string(o.Account)})
	if err != nil {
		return err
	}
	key := ingest.NewStreamKey(string(channel))
	hash := proof.Sum([]byte(key))
	changed, err := change(hash[:])
	if err != nil {
		return err
	}
	r := describeChannel(changed, listed.Gateways)
	r.StreamKey = key
	if len(r.Gateways) > 0 && !r.PublisherOnly {
		r.Push = r.Gateways[0] + "/live/" + key + "/"
		if address := encoderAddress(listed.Gateways, (*tombolav1.Gateway).GetRtmpPort); address != "" {
			r.RTMP = "rtmp://" + address + "/live/" + key
		}
		if address := encoderAddress(listed.Gateways, (*tombolav1.Gateway).GetSrtPort); address != "" {
			r.SRT = srt.URL(address, key)
		}
	}
	return o.print(w, r)
}

// encoderAddress returns the host:port of the first gateway that has such a port, or nothing.
func encoderAddress(gateways []*tombolav1.Gateway, port func(*tombolav1.Gateway) uint32) string {
	for _, g := range gateways {
		if u, err := url.Parse(g.Url); err == nil && port(g) != 0 {
			return net.JoinHostPort(u.Hostname(), fmt.Sprint(port(g)))
		}
	}
	return ""
}

type channelCreate struct {
	Name          name   `arg:"" help:"The channel."`
	Ladder        []rung `help:"Renditions, highest first. The default is 720p, 480p, 360p and 240p." placeholder:"NAME:HEIGHT:KBPS[:FPS]"`
	PublisherOnly bool   `help:"Take only what 'publish' signed with the owner's key; gateways may not sign for the channel."`
	Settings
	Owned
}

func (c channelCreate) Run(ctx context.Context, w io.Writer) error {
	return c.asOwner(ctx, c.Account, func(ctx context.Context, ledger caller) error {
		return c.issue(ctx, w, ledger, c.Name, func(keyHash []byte) (*tombolav1.Channel, error) {
			request := &tombolav1.CreateChannelRequest{
				Name: string(c.Name), Account: string(c.Account), StreamKeyHash: keyHash, Ladder: profiles(c.Ladder), Settings: c.record(),
			}
			if !c.PublisherOnly {
				delegation := &proof.Delegation{Channel: string(c.Name)}
				ledger.id.Sign(ledger.network.Key, delegation)
				request.Delegation = canon.Marshal(delegation)
			}
			return ledger.CreateChannel(ctx, request)
		})
	})
}

type channelRotate struct {
	Name name `arg:"" help:"The channel."`
	Owned
}

func (c channelRotate) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOwner(ctx, c.Account, func(ctx context.Context, ledger caller) error {
		return c.issue(ctx, w, ledger, c.Name, func(keyHash []byte) (*tombolav1.Channel, error) {
			return ledger.UpdateChannel(ctx, &tombolav1.UpdateChannelRequest{Name: string(c.Name), StreamKeyHash: keyHash})
		})
	})
}

type channelLadder struct {
	Name   name   `arg:"" help:"The channel."`
	Ladder []rung `arg:"" help:"Renditions as NAME:HEIGHT:KBPS[:FPS], highest first. FPS caps the frame rate: 0 is no cap, and the default is 30 up to a height of 480."`
	Owned
}

func (c channelLadder) Run(ctx context.Context, w io.Writer) error {
	return c.update(ctx, w, &tombolav1.UpdateChannelRequest{Name: string(c.Name), Ladder: profiles(c.Ladder)})
}

// update changes a channel, and prints it.
func (o Owned) update(ctx context.Context, w io.Writer, request *tombolav1.UpdateChannelRequest) error {
	return o.asAdminOrOwner(ctx, o.Account, func(ctx context.Context, ledger caller) error {
		channel, err := ledger.UpdateChannel(ctx, request)
		if err != nil {
			return err
		}
		return o.print(w, describeChannel(channel, nil))
	})
}

type channelList struct{ Owned }

type channelsResult struct {
	Channels []channelResult `json:"channels"`
}

func (r channelsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "CHANNEL\tLADDER\tPLAYLIST")
	for _, c := range r.Channels {
		fmt.Fprintf(w, "%s\t%s\t%s\n", c.Name, strings.Join(c.Ladder, ","), c.Playlist)
	}
}

func (c channelList) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOwner(ctx, c.Account, func(ctx context.Context, ledger caller) error {
		listed, err := ledger.ListChannels(ctx, &tombolav1.ListChannelsRequest{Account: string(c.Account)})
		if err != nil {
			return err
		}
		result := channelsResult{Channels: []channelResult{}}
		for _, channel := range listed.Channels {
			result.Channels = append(result.Channels, describeChannel(channel, listed.Gateways))
		}
		return c.print(w, result)
	})
}
