package ledger

import (
	"context"
	"iter"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/audience"
	"github.com/tombola-live/tombola/internal/ledger/history"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

// maxBroadcastsListed is for one page.
const maxBroadcastsListed = 1000

// audienceService has what a node of the money group knows of viewers and past broadcasts. None of that is in a log.
type audienceService struct {
	node    *service
	totals  audience.Totals
	history *history.Store
	sender  history.Sender
}

// newAudienceService must come before the playlist groups replay their logs.
func newAudienceService(node *service) *audienceService {
	a := &audienceService{node: node, history: history.NewStore(historyFile(node.dir))}
	a.history.Added = a.archiveNews
	a.sender.Resume(filepath.Join(node.dir, "broadcasts.unsent.v1"))
	node.playlists.Chronicle(a.sender.Add, a.keepUnsent)
	return a
}

func historyFile(dir string) string { return filepath.Join(dir, "broadcasts.v1") }

// isFinalized is false while the last release may come back, and would find files that it does not know.
func (a *audienceService) isFinalized() bool { return a.node.machine.ActiveVersion() >= version.V9 }

// keepUnsent only logs a failure, since the history must never stop a ledger node.
func (a *audienceService) keepUnsent() {
	if !a.isFinalized() {
		return
	}
	if err := a.sender.Keep(); err != nil {
		slog.Warn("news of broadcasts cannot be written, and would be lost in a crash", "error", err)
	}
}

func (a *audienceService) archiveNews(records []*pb.BroadcastRecord) {
	if a.isFinalized() {
		a.node.archive.AppendNews(&moneyv1.Batch{Broadcasts: records})
	}
}

// archiveAll waits for a restore's release, since until then the archive may have more than the node was restored from.
func (a *audienceService) archiveAll(pages iter.Seq2[[]*pb.BroadcastRecord, error]) bool {
	if !a.isFinalized() || a.node.machine.WithdrawalsHeld() {
		return false
	}
	if err := a.node.archive.KeepBroadcasts(pages); err != nil {
		slog.Error("could not copy the history of broadcasts to the archive", "error", err)
	}
	return true // A disk that is full is not tried again at once.
}

func (a *audienceService) date() time.Time { return time.UnixMilli(a.node.playlists.Date()) }

// run returns once ctx has ended, and the history is written. A cell's own node only sends what its playlist groups see.
func (a *audienceService) run(ctx context.Context) {
	go a.sender.Run(ctx, a.node.moneyGroup)
	if a.node.isOwnCell() {
		return
	}
	upkeep := history.Upkeep{
		Date: a.date, Channel: a.node.machine.ChannelRecord, Nodes: a.node.moneyGroup,
		Peers: func() ([]string, bool) {
			if !a.node.node.Status(moneyGroup).Serving {
				return nil, false
			}
			return a.node.peers(), true
		},
	}
	var loops sync.WaitGroup
	loops.Go(func() { a.history.Run(ctx, upkeep) })
	loops.Go(func() { a.history.Copy(ctx, upkeep) })
	loops.Go(func() { runOnArchiveDisk(ctx, func(ctx context.Context) { a.history.KeepArchived(ctx, a.archiveAll) }) })
	pace.Repeat(ctx, audience.ReportEvery, a.notePeaks)
	loops.Wait()
	if err := a.history.Close(); err != nil {
		slog.Warn("the history of broadcasts cannot be written", "error", err)
	}
}

// notePeaks tells every node, since one that is away hears no gateway's counts.
func (a *audienceService) notePeaks() {
	peaks := a.totals.Peaks(time.Now())
	a.history.Merge(peaks, a.date())
	for _, r := range peaks {
		a.sender.Add(r)
	}
}

// endLost tells every node's history that these channels' broadcasts were lost with their cell.
func (a *audienceService) endLost(channels []*pb.Channel) {
	for _, c := range channels {
		if end, _ := a.history.LostEnd(c.Name); end != nil { // If the file cannot be read, the broadcast is ended once it has had no news for long.
			a.sender.Add(end)
		}
	}
}

func (a *audienceService) ReportAudience(ctx context.Context, r *pb.ReportAudienceRequest) (*pb.ReportAudienceResponse, error) {
	a.totals.Take(peerOf(ctx).Name+" "+string(r.Run), r.Segments, time.Now())
	return &pb.ReportAudienceResponse{}, nil
}

func (a *audienceService) MergeBroadcasts(_ context.Context, r *pb.BroadcastRecords) (*pb.MergeBroadcastsResponse, error) {
	return &pb.MergeBroadcastsResponse{}, a.history.SaveWithOthers(r.Records, a.date())
}

func (a *audienceService) CopyBroadcasts(_ context.Context, r *pb.CopyBroadcastsRequest) (*pb.BroadcastRecords, error) {
	if r.AfterChannel == "" {
		_ = a.history.Flush() // What is written is worth copying all the same.
	}
	records, err := a.history.Page(r.AfterChannel, r.AfterNumber)
	return &pb.BroadcastRecords{Records: records}, err
}

func (a *audienceService) ListBroadcasts(ctx context.Context, r *pb.ListBroadcastsRequest) (*pb.ListBroadcastsResponse, error) {
	if err := money.CheckName("channel", r.Channel); err != nil {
		return nil, money.Refuse(money.Unknown, "there is no channel %.80q", r.Channel)
	}
	if r.Limit == 0 || r.Limit > maxBroadcastsListed {
		return nil, money.Refuse(money.Invalid, "a page has from 1 to %d broadcasts", maxBroadcastsListed)
	}
	listed, err := current(ctx, a.node, func() (*pb.ListChannelsResponse, error) {
		return a.node.machine.Channels(callerOf(ctx), &pb.ListChannelsRequest{Account: r.Account, Name: r.Channel})
	})
	if err != nil {
		return nil, err
	}
	a.notePeaks() // So no peak is below a count that the caller has seen.
	return a.history.List(listed.Channels[0], r.Before, int(r.Limit), a.date())
}

// addAudiences fills in a list of channels.
func (a *audienceService) addAudiences(list *pb.ListChannelsResponse) {
	audiences := a.totals.Channels(time.Now())
	for i, c := range list.Channels {
		list.Activities[i].Audience = audiences[c.Name]
	}
}
