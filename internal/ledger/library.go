package ledger

import (
	"context"
	"math"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func (s *service) GetRetention(ctx context.Context, r *pb.GetRetentionRequest) (*pb.GetRetentionResponse, error) {
	retention, err := s.readRetention(ctx, r)
	if retention.GetOrders() == nil {
		return retention, err
	}
	if err := s.awaitOrdersOf(ctx, r.Channel); err != nil {
		return nil, err
	}
	if retention, err = s.readRetention(ctx, r); retention.GetOrders() == nil {
		return retention, err
	}
	// Version 8 dated an end nowhere but in the history, and ffmpeg goes on uploading after one. A later suspension is there too, and is no end.
	orders, undatedUntil := retention.Orders, int64(math.MaxInt64)
	if len(orders.SuspendedUnixMs) > 0 {
		undatedUntil = slices.Min(orders.SuspendedUnixMs) - playview.OffAir.Milliseconds()
	}
	broadcasts, stopped, err := s.audience.history.OnAir(s.machine.TermsOf(r.Channel).Channel, r.GetOrdersFromBroadcast(), undatedUntil)
	if orders.Broadcasts = broadcasts; stopped > 0 && len(orders.StoppedUnixMs) == 0 {
		orders.StoppedUnixMs = []int64{stopped}
	}
	return retention, err
}

func (s *service) readRetention(ctx context.Context, r *pb.GetRetentionRequest) (*pb.GetRetentionResponse, error) {
	return current(ctx, s, func() (*pb.GetRetentionResponse, error) {
		retention := s.machine.Retention(r)
		var checked bool
		if retention.NowUnixMs, checked = s.playlists.CheckedDate(); !checked {
			retention.Days = 0
		}
		return retention, nil
	})
}

// awaitOrdersOf returns once the catalog has every order that a channel's cell has taken by itself.
func (s *service) awaitOrdersOf(ctx context.Context, channel string) error {
	return s.awaitCellOrders(ctx, &pb.UpdateChannelRequest{Name: channel, Suspended: new(false)})
}

func (s *service) AnnounceRecording(ctx context.Context, r *pb.AnnounceRecordingRequest) (*pb.AnnounceRecordingResponse, error) {
	if r.Id == "" || len(r.Id) > playlist.MaxNameBytes {
		return nil, money.Refuse(money.Invalid, "%.80q is not the ID of a recording", r.Id)
	}
	report := outbox.Report{Turn: outbox.RecordingReady}
	if r.Lost > 0 {
		report = outbox.Report{Turn: outbox.RecordingGapped, Times: r.FirstLost, Lost: r.Lost}
	}
	report.Creation = playview.Creation{Account: r.Account, ID: r.CreationId}
	return &pb.AnnounceRecordingResponse{}, s.playlists.Report(ctx, r.Id, report)
}

func (s *service) CommitTakedowns(ctx context.Context, r *pb.CommitTakedownsRequest) (*pb.CommitTakedownsResponse, error) {
	return change[*pb.CommitTakedownsResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_CommitTakedowns{CommitTakedowns: r}})
}
