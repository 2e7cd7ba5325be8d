package ledger

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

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
	a := &audienceService{node: node, history: history.NewStore(filepath.Join(node.dir, "broadcasts.v1"))}
	node.playlists.Chronicle(a.sender.Add)
	return a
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
			if !a.node.node.Status(moneyGroup).Serving || a.node.machine.ActiveVersion() < version.V8 {
				return nil, false
			}
			return a.node.peers(), true
		},
	}
	var loops sync.WaitGroup
	loops.Go(func() { a.history.Run(ctx, upkeep) })
	loops.Go(func() { a.history.Copy(ctx, upkeep) })
	pace.Repeat(ctx, audience.ReportEvery, func() { a.remember(a.totals.Peaks(time.Now())) })
	loops.Wait()
	if err := a.history.Close(); err != nil {
		slog.Warn("the history of broadcasts cannot be written", "error", err)
	}
}

// remember drops what comes before the upgrade is final, so that the last release finds no file that it does not know.
func (a *audienceService) remember(records []*pb.BroadcastRecord) {
	if a.node.machine.ActiveVersion() >= version.V8 {
		a.history.Merge(records, a.date())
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
	a.totals.Take(peerOf(ctx).Name, r.Segments, time.Now())
	return &pb.ReportAudienceResponse{}, nil
}

func (a *audienceService) MergeBroadcasts(_ context.Context, r *pb.BroadcastRecords) (*pb.MergeBroadcastsResponse, error) {
	a.remember(r.Records)
	return &pb.MergeBroadcastsResponse{}, nil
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
	if a.node.machine.ActiveVersion() < version.V8 {
		return nil, money.Refuse(money.Unmet, "the history of broadcasts needs version %d; upgrade every node, and run `tombola upgrade finalize` first", version.V8)
	}
	a.remember(a.totals.Peaks(time.Now())) // So no peak is below a count that the caller has seen.
	return a.history.List(listed.Channels[0], r.Before, int(r.Limit), a.date())
}

// addAudiences fills in a list of channels.
func (a *audienceService) addAudiences(list *pb.ListChannelsResponse) {
	audiences := a.totals.Channels(time.Now())
	for i, c := range list.Channels {
		list.Activities[i].Audience = audiences[c.Name]
	}
}
