package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/verify"
)

type recordingCommands struct {
	List    recordingList    `cmd:"" help:"List a channel's recordings, newest first."`
	Show    recordingShow    `cmd:"" help:"Show a recording and its URLs."`
	Sources recordingSources `cmd:"" help:"List the kept sources of a recording's segments that were never listed."`
	Export  recordingExport  `cmd:"" help:"Copy a recording, its proofs and its kept sources to a folder, which plays and verifies offline."`
	Delete  recordingDelete  `cmd:"" help:"Delete a recording. If it is live, a new one begins."`
	Usage   recordingUsage   `cmd:"" help:"Sum up an account's recordings."`

	Orphans recordingOrphans `cmd:"" help:"List the recordings of channels whose creation a restore has lost."`
	Adopt   recordingAdopt   `cmd:"" help:"Give such recordings to the channel that now has the name, as private ones."`
}

type recordingList struct {
	Channel name   `arg:"" help:"The channel."`
	After   string `help:"Only those that are older than this one." placeholder:"ID"`
	Limit   uint32 `help:"At most this many. The default is all." placeholder:"N"`
	Access
}

type recordingsResult manage.Recordings

func (r recordingsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "ID\tSTATE\tSTARTED\tLENGTH\tSIZE\tPLAYLIST")
	for _, each := range r.Recordings {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", each.ID, each.State, each.StartedAt.Format(time.RFC3339), length(each.Seconds), megabytes(each.Bytes), each.Playlist)
	}
	if r.Unreadable > 0 {
		fmt.Fprintf(w, "Left out, because they are archived or damaged: %d.\n", r.Unreadable)
	}
	printNext(w, r.Next)
}

func length(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

func megabytes(bytes uint64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }

func (c recordingList) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		recordings, err := admin.Recordings(ctx, "", string(c.Channel), manage.Page{After: c.After, Limit: c.Limit})
		return c.printOrFail(w, recordingsResult(recordings), err)
	})
}

// OneRecording holds the flags of a command that names a recording.
type OneRecording struct {
	ID string `arg:"" help:"Its ID."`
	Access
}

type (
	recordingShow   struct{ OneRecording }
	recordingDelete struct{ OneRecording }
	recordingResult manage.Recording
)

func (r recordingResult) Print(w io.Writer) {
	lines(w, "ID", r.ID, "Channel", r.Channel, "Account", r.Account, "State", r.State, "Started", r.StartedAt.Format(time.RFC3339))
	if !r.EndedAt.IsZero() {
		lines(w, "Ended", r.EndedAt.Format(time.RFC3339))
	}
	lines(w, "Length", length(r.Seconds), "Size", megabytes(r.Bytes), "Renditions", strings.Join(r.Renditions, ","),
		"Segments", r.Segments, "Gaps", r.Gaps, "Lost segments", r.LostSegments, "Private", r.Private,
		"Playlist", r.Playlist, "Watch", r.Watch, "Thumbnail", r.Thumbnail, "MP4", r.MP4)
}

func (c recordingShow) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		described, _, err := admin.Recording(ctx, "", c.ID)
		return c.printOrFail(w, recordingResult(described), err)
	})
}

func (c recordingDelete) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		deletion, err := admin.DeleteRecording(ctx, "", c.ID)
		return c.printOrFail(w, deletedRecording{deletedResult{c.ID}, deletion}, err)
	})
}

type deletedRecording struct {
	deletedResult
	library.Deletion
}

func (r deletedRecording) Print(w io.Writer) {
	if r.Erasing {
		fmt.Fprintf(w, "%s is no longer served, and is being erased. Run this again to see whether that has ended.\n", r.Deleted)
	} else {
		r.deletedResult.Print(w)
	}
}

type recordingExport struct {
	OneRecording
	Folder string `arg:"" help:"A new or empty folder, or one that an interrupted export of this recording left."`
}

// Run reads from the recorders, so it also exports what gateways would not serve, such as a suspended channel's recording.
func (c recordingExport) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(lookup context.Context, admin caller) error {
		_, name, err := admin.Recording(lookup, "", c.ID)
		if err != nil {
			return err
		}
		read := func(ctx context.Context, r library.FileRequest) ([]byte, error) {
			got, err := admin.Recorded.File(ctx, r, library.AnySize)
			return got.Body, err
		}
		result := exportResult{Folder: c.Folder}
		result.RecordingReport, err = verify.Export(ctx, admin.Network.Key, c.ID, c.filesOf(name, read), c.Folder)
		if onlySomeFilesFailed := errors.Is(err, recording.ErrDamaged) && result.ID != ""; err == nil || onlySomeFilesFailed {
			err = errors.Join(err, c.exportSources(ctx, admin, name, &result))
		}
		return c.printOrFail(w, result, err)
	})
}

func (c recordingExport) filesOf(name library.Recording, read func(context.Context, library.FileRequest) ([]byte, error)) verify.Files {
	return func(ctx context.Context, file string, _ int64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		data, err := read(ctx, library.FileRequest{Recording: name, Name: file})
		if errors.Is(err, recording.ErrNotFound) {
			err = fs.ErrNotExist
		}
		return data, err
	}
}

type exportResult struct {
	Folder string `json:"folder"`
	verify.RecordingReport
	// These are as in manage.KeptSources.
	Waiting int      `json:"sources_waiting,omitempty"`
	Silent  []string `json:"silent_recorders,omitempty"`
}

func (r exportResult) Print(w io.Writer) {
	fmt.Fprint(w, r.RecordingReport)
	printBacklog(w, r.Waiting, r.Silent)
	fmt.Fprintf(w, "Exported recording %s to %s.\n", r.ID, r.Folder)
}

type recordingUsage struct {
	Account name `arg:"" help:"The account."`
	Access
}

type storageResult library.Storage

func (r storageResult) Print(w io.Writer) {
	lines(w, "Account", r.Account, "Recordings", r.Recordings, "Clips", r.Clips, "Length", length(r.Seconds), "Size", megabytes(r.Bytes), "Counted", r.CountedAt.Format(time.RFC3339))
	if r.Unreadable > 0 {
		lines(w, "Unreadable", r.Unreadable)
	}
}

func (c recordingUsage) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		storage, err := admin.Storage(ctx, string(c.Account))
		return c.printOrFail(w, storageResult(storage), err)
	})
}
