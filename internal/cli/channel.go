package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
)

type channelCommands struct {
	Create      channelCreate      `cmd:"" help:"Create a channel, and print its stream key and URLs. Needs the owner's key."`
	List        channelList        `cmd:"" help:"List an account's channels."`
	Show        channelShow        `cmd:"" help:"Show a channel's state and settings."`
	Health      channelHealth      `cmd:"" help:"Show a channel's input, waits and recent troubles. Needs the admin key."`
	Broadcasts  channelBroadcasts  `cmd:"" help:"List a channel's broadcasts of the last 30 days."`
	Usage       channelUsage       `cmd:"" help:"Show the time and the price of what was listed, by channel and hour."`
	RotateKey   channelRotate      `cmd:"" help:"Replace a channel's stream key."`
	Ladder      channelLadder      `cmd:"" help:"Set a channel's renditions, from its next broadcast."`
	Set         channelSet         `cmd:"" help:"Change a channel's settings. Those that are not named stay as they are."`
	Move        channelMove        `cmd:"" help:"Move channels to another cell, each once it is off air."`
	Metadata    channelMetadata    `cmd:"" help:"Add timed metadata to the next segment."`
	AdBreak     channelAdBreak     `cmd:"" help:"Start an ad break with the next segment."`
	Restream    restreamCommands   `cmd:"" help:"Send a channel to other services too."`
	End         channelEnd         `cmd:"" help:"End the broadcast that is on air."`
	Suspend     channelSuspend     `cmd:"" help:"End the broadcast, and refuse new ones. Needs the admin key."`
	Resume      channelResume      `cmd:"" help:"Lift a suspension. Needs the admin key."`
	Moderations channelModerations `cmd:"" help:"List who last suspended and resumed a channel, and why. Needs the admin key."`
	Delete      channelDelete      `cmd:"" help:"End the broadcast, and delete the channel."`
}

// Owned holds the flags of a command on an account's channels.
type Owned struct {
	Account name `help:"The account that owns the channel. In a folder made by 'dev', the default is demo." env:"TOMBOLA_ACCOUNT"`
	Access
}

func (o Owned) account() name {
	if o.Account == "" && cluster.Exists(o.Dir) {
		return "demo"
	}
	return o.Account
}

// as calls with the admin's key if the folder has it, or else with the account's.
func (o Owned) as(ctx context.Context, do func(context.Context, caller) error) error {
	if o.account() == "" {
		return o.asAdmin(ctx, do)
	}
	return o.asAdminOrOwner(ctx, o.account(), do)
}

// show prints the channel that a call returns.
func (o Owned) show(ctx context.Context, w io.Writer, do func(context.Context, caller) (manage.Channel, error)) error {
	return o.as(ctx, func(ctx context.Context, ledger caller) error {
		channel, err := do(ctx, ledger)
		return o.printOrFail(w, channelResult(channel), err)
	})
}

// update changes a channel, and prints it.
func (o Owned) update(ctx context.Context, w io.Writer, request *tombolav1.UpdateChannelRequest) error {
	return o.show(ctx, w, func(ctx context.Context, ledger caller) (manage.Channel, error) {
		return ledger.ChangeChannel(ctx, request)
	})
}

type channelResult manage.Channel

func (r channelResult) Print(w io.Writer) {
	lines(w, "Channel", r.Name, "Account", r.Account, "State", r.State, "Cell", describeCell(r.Cell, r.MovingToCell), "Ladder", strings.Join(r.Ladder, ","))
	if !r.StartedAt.IsZero() {
		lines(w, "Started", r.StartedAt.Format(time.RFC3339))
	}
	printAudience(w, manage.Channel(r))
	printSettings(w, manage.Channel(r))
	securePush, plainPush := r.Push, ""
	if !strings.HasPrefix(r.Push, "https:") {
		securePush, plainPush = "", r.Push
	}
	lines(w, "Stream key", r.StreamKey, "RTMPS", r.RTMPS, "Encrypted SRT", r.EncryptedSRT, "HTTPS upload", securePush, "WHIP", r.WHIP, "Backup WHIP", r.BackupWHIP,
		"Backup RTMPS", r.BackupRTMPS, "Backup encrypted SRT", r.BackupEncryptedSRT,
		"Playlist", r.Playlist, "Low-latency playlist", r.LowLatencyURL, "Watch", r.Watch, "Thumbnail", r.Thumbnail, "Gateways", strings.Join(r.Gateways, ","))
	if r.RTMP+r.SRT+plainPush != "" {
		fmt.Fprintln(w, "\nThese reveal the stream key to the networks on the way, so use them only on one that you trust:")
		lines(w, "RTMP", r.RTMP, "SRT", r.SRT, "HTTP upload", plainPush, "Backup RTMP", r.BackupRTMP, "Backup SRT", r.BackupSRT)
	}
	if r.StreamKey != "" {
		fmt.Fprintln(w, "\nThe stream key is secret, and cannot be shown again.")
	}
}

type channelCreate struct {
	Name          name          `arg:"" help:"The channel."`
	Ladder        []manage.Rung `help:"Renditions, highest first. The default is 720p, 480p, 360p and 240p." placeholder:"NAME:HEIGHT:KBPS[:FPS]"`
	PublisherOnly bool          `help:"Take only what 'publish' signed with the owner's key; gateways may not sign for the channel."`
	Cell          *uint32       `help:"The cell that carries it, best one near its encoder. By default the ledger chooses." placeholder:"CELL"`
	StreamKey     *importedKey  `help:"Import the streamer's key from another service. With -, it is read from standard input. Needs the admin key too." placeholder:"KEY"`
	Settings
	Owned
}

func (c channelCreate) Run(ctx context.Context, w io.Writer) error {
	account := c.account()
	if account == "" {
		return misuse("name the account that will own the channel, with --account")
	}
	return c.asOwner(ctx, account, func(ctx context.Context, ledger caller) error {
		request := &tombolav1.CreateChannelRequest{Name: string(c.Name), Account: string(account), Ladder: manage.Profiles(c.Ladder), Settings: c.record(), Cell: c.Cell}
		admin, err := identity.Load(c.folder().AdminKey())
		if c.StreamKey != nil && err != nil {
			return misuse("only staff may import a stream key; run this in a folder that has admin.key")
		}
		if c.StreamKey == nil && (err != nil || c.Key != "") {
			channel, err := ledger.NewChannel(ctx, request, c.PublisherOnly)
			return c.printOrFail(w, channelResult(channel), err)
		}
		staff := manage.New(ledger.Network, admin)
		defer staff.Close()
		if c.StreamKey != nil {
			channel, err := staff.ImportChannel(ctx, ledger, request, c.PublisherOnly, manage.Secret(*c.StreamKey))
			return c.printOrFail(w, channelResult(channel), err)
		}
		channel, err := staff.NewChannelFor(ctx, ledger, request, c.PublisherOnly)
		return c.printOrFail(w, channelResult(channel), err)
	})
}

type channelLadder struct {
	Name   name          `arg:"" help:"The channel."`
	Ladder []manage.Rung `arg:"" help:"Renditions as NAME:HEIGHT:KBPS[:FPS], highest first. FPS caps the frame rate: 0 is no cap, and the default is 30 up to a height of 480."`
	Owned
}

func (c channelLadder) Run(ctx context.Context, w io.Writer) error {
	return c.update(ctx, w, &tombolav1.UpdateChannelRequest{Name: string(c.Name), Ladder: manage.Profiles(c.Ladder)})
}

// OneChannel holds the flags of a command that only names a channel.
type OneChannel struct {
	Name name `arg:"" help:"The channel."`
	Owned
}

type (
	channelShow   struct{ OneChannel }
	channelRotate struct{ OneChannel }
	channelEnd    struct{ OneChannel }
	channelDelete struct{ OneChannel }
)

func (c channelShow) Run(ctx context.Context, w io.Writer) error {
	return c.show(ctx, w, func(ctx context.Context, ledger caller) (manage.Channel, error) {
		return ledger.Channel(ctx, string(c.Account), string(c.Name))
	})
}

func (c channelRotate) Run(ctx context.Context, w io.Writer) error {
	return c.show(ctx, w, func(ctx context.Context, ledger caller) (manage.Channel, error) {
		return ledger.RotateKey(ctx, string(c.Name))
	})
}

func (c channelEnd) Run(ctx context.Context, w io.Writer) error {
	return c.show(ctx, w, func(ctx context.Context, ledger caller) (manage.Channel, error) {
		return ledger.EndBroadcast(ctx, string(c.Name))
	})
}

type deletedResult struct {
	Deleted string `json:"deleted"`
}

func (r deletedResult) Print(w io.Writer) { fmt.Fprintf(w, "%s is gone.\n", r.Deleted) }

func (c channelDelete) Run(ctx context.Context, w io.Writer) error {
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		err := ledger.DeleteChannel(ctx, string(c.Account), string(c.Name))
		return c.printOrFail(w, deletedResult{string(c.Name)}, err)
	})
}

type channelList struct {
	State string `help:"Only those that are idle, live, suspended or unknown." enum:",idle,live,suspended,unknown" default:"" placeholder:"STATE"`
	Sort  string `help:"By name, or by viewers with the most watched first." enum:"name,viewers" default:"name" placeholder:"ORDER"`
	Paged
	Owned
}

type channelsResult manage.Channels

func (r channelsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "CHANNEL\tLADDER\tPLAYLIST\tVIEWERS\tSTATE")
	for _, c := range r.Channels {
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", c.Name, strings.Join(c.Ladder, ","), c.Playlist, c.Viewers, c.State)
	}
	printNext(w, r.Next)
}

func (c channelList) Run(ctx context.Context, w io.Writer) error {
	c.manyCalls = true
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		list := ledger.Channels
		if c.Sort == "viewers" {
			list = ledger.ChannelsByViewers
		}
		channels, err := list(ctx, string(c.account()), c.State, manage.Page(c.Paged))
		return c.printOrFail(w, channelsResult(channels), err)
	})
}
