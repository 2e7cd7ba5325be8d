package manage

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

// KeptSources are those of a recording's segments that were never listed.
type KeptSources struct {
	Recording string           `json:"recording"`
	Sources   []KeptSource     `json:"sources" doc:"In the order in which they were broadcast."`
	Dropped   []KeptSource     `json:"dropped" doc:"Those that the recorders had no room for. They have no files."`
	Missing   []proof.Position `json:"missing" doc:"The positions of the gaps whose sources reached no recorder."`
	Index     string           `json:"index_file,omitempty" doc:"The signed form of these lists. In one folder with the sources' files, it lets tombola verify check them."`
	Waiting   int              `json:"waiting" doc:"How many more are still on the recorders' disks. Ask again later."`
	Silent    []string         `json:"silent_recorders,omitempty" doc:"The recorders that did not say what they have."`
}

// A KeptSource is one segment as it was broadcast.
type KeptSource struct {
	Broadcast uint64         `json:"broadcast"`
	Position  proof.Position `json:"position"`
	Time      time.Time      `json:"captured_at"`
	Seconds   float64        `json:"duration_seconds"`
	Bytes     uint32         `json:"bytes"`
	File      string         `json:"file,omitempty" doc:"Its MPEG-TS."`
	Statement string         `json:"statement_file,omitempty" doc:"Its signed statements."`
}

func describeSources(entries []proof.KeptEntry, withFiles bool) []KeptSource {
	all := make([]KeptSource, len(entries))
	for i, e := range entries {
		captured := time.UnixMilli(int64(min(e.Time, uint64(lastTime.UnixMilli())))).UTC() // A publisher can sign any.
		all[i] = KeptSource{Broadcast: e.Broadcast, Position: e.Position, Time: captured, Seconds: float64(e.DurationMs) / 1000, Bytes: e.Bytes}
		if withFiles {
			all[i].File, all[i].Statement = library.SourceFiles(e)
		}
	}
	return all
}

// KeptSources lists a recording's, once the recorders have stored all that they can. If an account is named, another's is not found.
func (c Client) KeptSources(ctx context.Context, account, id string) (KeptSources, error) {
	result := KeptSources{Recording: id, Sources: []KeptSource{}, Dropped: []KeptSource{}, Missing: []proof.Position{}}
	name, err := c.recordingWithSources(ctx, account, id)
	if err != nil {
		return result, err
	}
	backlog := c.flushSources(ctx, name)
	result.Waiting, result.Silent = backlog.Waiting, backlog.Silent
	signed, err := c.sourceFile(ctx, name, library.SourcesIndexFile)
	if err != nil {
		return result, err
	}
	index, err := proof.ReadKeptIndex(c.Network.Key, signed)
	if err != nil {
		return result, err
	}
	result.Sources, result.Dropped = describeSources(index.Kept, true), describeSources(index.Dropped, false)
	result.Missing, result.Index = append(result.Missing, index.Missing...), library.SourcesIndexFile
	return result, nil
}

// KeptSourceFile reads one of the files that KeptSources names.
func (c Client) KeptSourceFile(ctx context.Context, account, id, file string) ([]byte, error) {
	name, err := c.recordingWithSources(ctx, account, id)
	if err != nil {
		return nil, err
	}
	return c.sourceFile(ctx, name, file)
}

func (c Client) sourceFile(ctx context.Context, name library.Recording, file string) ([]byte, error) {
	data, err := c.Recorded.SourceFile(ctx, library.FileRequest{Recording: name, Name: file})
	if errors.Is(err, recording.ErrNotFound) {
		err = refuse(connect.CodeNotFound, "recording %s has no kept source %.100q", name.ID, file)
	}
	return data, err
}

// recordingWithSources refuses a suspended channel's to its account, as gateways refuse its recordings. Staff can still export them.
func (c Client) recordingWithSources(ctx context.Context, account, id string) (library.Recording, error) {
	if recording.IsClip(id) {
		return library.Recording{}, refuse(connect.CodeNotFound, "a clip has no kept sources; ask for those of its recording")
	}
	_, name, err := c.Recording(ctx, account, id)
	if err != nil || account == "" {
		return name, err
	}
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: name.Channel.Name})
	if err != nil {
		return name, err
	}
	owner, err := c.GetAccount(ctx, &pb.GetAccountRequest{Account: account})
	if err == nil && (listed.Channels[0].Suspended || owner.GetSuspended()) {
		err = refuse(connect.CodePermissionDenied, "the channel is suspended, so its video is not available now; ask the network's staff")
	}
	return name, err
}
