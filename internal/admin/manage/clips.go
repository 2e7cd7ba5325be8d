package manage

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// Clips is one page of them.
type Clips struct {
	Clips []Recording `json:"clips"`
	PageEnd
}

// Clips lists a channel's, newest first.
func (c Client) Clips(ctx context.Context, account, channel string, page Page) (Clips, error) {
	listed, err := c.listRecordings(ctx, account, channel, page, true)
	return Clips{listed.Recordings, listed.PageEnd}, err
}

// A NewClip names a recording or a channel, and a part of it.
type NewClip struct {
	Recording string   `json:"recording,omitempty" maxLength:"100" doc:"The ID of a recording, or of another clip."`
	Channel   string   `json:"channel,omitempty" maxLength:"64" doc:"In place of recording, a channel whose live recording is meant."`
	Start     float64  `json:"start" doc:"Seconds from the recording's start. Negative ones count back from its end."`
	End       *float64 `json:"end,omitempty" doc:"As start, and at most 300 s later. The default is the recording's end."`
	Reference string   `json:"reference,omitempty" maxLength:"128" doc:"Your own name for the request. For an hour, a repeat with the same one gets the same clip."`
}

// NewClip copies the segments that a range touches. If an account is named, another's recording is not found.
func (c Client) NewClip(ctx context.Context, account string, r NewClip) (Recording, error) {
	if (r.Recording == "") == (r.Channel == "") {
		return Recording{}, refuse(connect.CodeInvalidArgument, "a clip needs either a recording or a channel")
	}
	request := library.ClipRequest{Start: r.Start, End: r.End, Reference: r.Reference, OfChannel: r.Channel != ""}
	source, name, err := c.clipSource(ctx, account, r)
	if err != nil {
		return c.earlierClip(ctx, account, r, request, err)
	}
	request.Recording = name
	clip, err := c.Recorded.NewClip(ctx, request)
	if errors.Is(err, recording.ErrNotFound) {
		err = refuse(connect.CodeNotFound, "recording %q, or the clip, was deleted meanwhile", name.ID)
	}
	return describeRecording(clip, source.gateways), err
}

// earlierClip answers a repeat whose source has since ended, or been deleted. Any other request gets the refusal.
func (c Client) earlierClip(ctx context.Context, account string, r NewClip, request library.ClipRequest, refusal error) (Recording, error) {
	channel, _, _ := recording.ParseID(r.Recording)
	if channel = cmp.Or(channel, r.Channel); r.Reference == "" || channel == "" {
		return Recording{}, refusal
	}
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: channel})
	if err != nil || !money.WasEverRecorded(listed.Channels[0].Settings) {
		return Recording{}, refusal
	}
	request.Recording = library.Recording{Channel: inStore(listed.Channels[0]), ID: r.Recording, Adopted: listed.Channels[0].AdoptedCreations}
	clip, err := c.Recorded.NewClip(ctx, request)
	if errors.Is(err, recording.ErrNotFound) {
		return Recording{}, refusal
	} else if err != nil {
		return Recording{}, err
	}
	described, _, err := c.Recording(ctx, account, clip.ID)
	return described, err
}

func (c Client) clipSource(ctx context.Context, account string, r NewClip) (Recording, library.Recording, error) {
	if r.Recording != "" {
		return c.Recording(ctx, account, r.Recording)
	}
	live, err := c.liveRecording(ctx, account, r.Channel)
	if errors.Is(err, recording.ErrNotFound) {
		err = refuse(connect.CodeFailedPrecondition, "channel %q is not being recorded now; name one of its recordings, or turn its recording on", r.Channel)
	}
	if err != nil {
		return Recording{}, library.Recording{}, err
	}
	return c.Recording(ctx, account, live.ID)
}

func (c Client) liveRecording(ctx context.Context, account, channel string) (library.Summary, error) {
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: channel})
	if err != nil {
		return library.Summary{}, err
	}
	if !money.WasEverRecorded(listed.Channels[0].Settings) {
		return library.Summary{}, recording.ErrNotFound
	}
	return c.Recorded.Current(ctx, inStore(listed.Channels[0]))
}
