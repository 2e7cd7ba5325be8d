package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/recording"
)

type clipCommands struct {
	Create clipCreate      `cmd:"" help:"Copy up to five minutes of a recording, as a playlist and an MP4."`
	List   clipList        `cmd:"" help:"List a channel's clips, newest first."`
	Show   recordingShow   `cmd:"" help:"Show a clip and its URLs."`
	Export recordingExport `cmd:"" help:"Copy a clip and its proofs to a folder, which plays and verifies offline."`
	Delete clipDelete      `cmd:"" help:"Delete a clip."`
}

type clipCreate struct {
	Source    string         `arg:"" help:"A recording's ID, or a channel that is being recorded."`
	Start     time.Duration  `required:"" help:"The time from the recording's start, such as 1m30s. --start=-30s counts back from its end."`
	End       *time.Duration `help:"As --start. The default is the recording's end."`
	Reference string         `help:"Your own name for the request. For an hour, a repeat with the same one gets the same clip."`
	Access
}

func (c clipCreate) Run(ctx context.Context, w io.Writer) error {
	request := manage.NewClip{Channel: c.Source, Start: c.Start.Seconds(), Reference: c.Reference}
	if isID := strings.Contains(c.Source, "."); isID {
		request.Channel, request.Recording = "", c.Source
	}
	if c.End != nil {
		request.End = new(c.End.Seconds())
	}
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		clip, err := admin.NewClip(ctx, "", request)
		return c.printOrFail(w, recordingResult(clip), err)
	})
}

type clipList recordingList

type clipsResult manage.Clips

func (r clipsResult) Print(w io.Writer) {
	recordingsResult{Recordings: r.Clips, PageEnd: r.PageEnd}.Print(w)
}

func (c clipList) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		clips, err := admin.Clips(ctx, "", string(c.Channel), manage.Page{After: c.After, Limit: c.Limit})
		return c.printOrFail(w, clipsResult(clips), err)
	})
}

type clipDelete recordingDelete

func (c clipDelete) Run(ctx context.Context, w io.Writer) error {
	if !recording.IsClip(c.ID) {
		return misuse("%q is not a clip's ID; `tombola recording delete` deletes a recording", c.ID)
	}
	return recordingDelete(c).Run(ctx, w)
}
