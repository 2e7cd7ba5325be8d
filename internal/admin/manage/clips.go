package manage

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// Clips is one page of them.
type Clips struct {
	Clips []Recording `json:"clips"`
	Next  string      `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

// Clips lists a channel's, newest first.
func (c Client) Clips(ctx context.Context, account, channel string, page Page) (Clips, error) {
	listed, err := c.listRecordings(ctx, account, channel, page, true)
	return Clips{listed.Recordings, listed.Next}, err
}

// A NewClip names a recording or a channel, and a part of it.
type NewClip struct {
	Recording string   `json:"recording,omitempty" maxLength:"100" doc:"The ID of a recording, or of another clip."`
	Channel   string   `json:"channel,omitempty" maxLength:"64" doc:"In place of recording, a channel whose live recording is meant."`
	Start     float64  `json:"start" doc:"Seconds from the recording's start. Negative ones count back from its end."`
	End       *float64 `json:"end,omitempty" doc:"As start, and at most 300 s later. The default is the recording's end."`
}

// NewClip copies the segments that a range touches. If an account is named, another's recording is not found.
func (c Client) NewClip(ctx context.Context, account string, r NewClip) (Recording, error) {
	id, err := c.clipSource(ctx, account, r)
	if err != nil {
		return Recording{}, err
	}
	source, name, err := c.Recording(ctx, account, id)
	if err != nil {
		return Recording{}, err
	}
	clip, err := c.Recorded.NewClip(ctx, library.ClipRequest{Recording: name, Start: r.Start, End: r.End})
	if errors.Is(err, recording.ErrNotFound) {
		err = refuse(connect.CodeNotFound, "recording %q was deleted meanwhile", id)
	}
	return describeRecording(clip, source.gateways), err
}

func (c Client) clipSource(ctx context.Context, account string, r NewClip) (id string, _ error) {
	if (r.Recording == "") == (r.Channel == "") {
		return "", refuse(connect.CodeInvalidArgument, "a clip needs either a recording or a channel")
	}
	if r.Recording != "" {
		return r.Recording, nil
	}
	newest, err := c.Recordings(ctx, account, r.Channel, Page{Limit: 1})
	if err != nil {
		return "", err
	}
	if len(newest.Recordings) == 0 || !newest.Recordings[0].Live() {
		return "", refuse(connect.CodeFailedPrecondition, "channel %q is not being recorded now; name one of its recordings, or turn its recording on", r.Channel)
	}
	return newest.Recordings[0].ID, nil
}
