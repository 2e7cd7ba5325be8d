package library

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

const (
	day = 24 * time.Hour
	// A walk over the store is followed by a rest this many times as long, so that its cost stays small in a store of any size.
	restFactor = 20
	// These bound the rest between two sweeps.
	shortestRest, longestRest = 10 * time.Second, time.Hour
	// sweepTimeout is for one channel. The next sweep goes on where it stopped.
	sweepTimeout = 10 * time.Minute
)

// RunRetention deletes expired recordings, and those of deleted channels, until ctx ends. It looks only at the channels that this recorder owns.
func (l *Library) RunRetention(ctx context.Context, owns func(channel string) bool) {
	var lastTook time.Duration
	for rest := shortestRest; pace.Sleep(ctx, rest); {
		began := time.Now()
		if err := l.Sweep(ctx, owns); err != nil && ctx.Err() == nil {
			slog.Warn("some deleted or expired recordings could not be erased, and will be tried again", "error", err)
		}
		took := time.Since(began)
		usual := min(took, lastTook) // One slow answer must not put the next sweep off.
		rest, lastTook = min(max(restFactor*usual, shortestRest), longestRest), took
		if err := l.store.KeepReserve(ctx); err != nil {
			slog.Debug("no room was reserved in the store", "error", err)
		}
	}
}

// Sweep is one pass of RunRetention. It goes on past a channel that fails, and returns the last error.
func (l *Library) Sweep(ctx context.Context, owns func(channel string) bool) (failure error) {
	var kept error
	batch := l.store.Takedowns.State().Newest
	for channel, err := range l.store.Channels(ctx, "") {
		if err == nil && owns(channel.Name) {
			err = l.sweepChannel(ctx, channel)
		}
		if err != nil {
			failure = err
		}
		if errors.Is(err, recording.ErrKept) {
			kept = err
		}
	}
	l.kept.Store(&kept)
	return cmp.Or(l.store.MarkAge(ctx, batch), failure)
}

// ErasureFailure says why the last sweep left deleted video in the store, if the store refused to erase some.
func (l *Library) ErasureFailure() error {
	if kept := l.kept.Load(); kept != nil {
		return *kept
	}
	return nil
}

func (l *Library) retentionOf(ctx context.Context, c recording.Channel) (*pb.GetRetentionResponse, error) {
	return l.ledger.GetRetention(ctx, &pb.GetRetentionRequest{Account: c.Account, Channel: c.Name, CreationId: c.CreationID})
}

func (l *Library) sweepChannel(ctx context.Context, channel recording.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	retention, err := l.retentionOf(ctx, channel)
	if err != nil {
		return err
	}
	if retention.State == pb.GetRetentionResponse_STATE_UNSPECIFIED {
		if _, logged := l.loggedOrphans.LoadOrStore(channel, true); !logged {
			slog.Warn("the store has recordings of a channel that the ledger does not know; see `tombola recording orphans`", "account", channel.Account, "channel", channel.Name)
		}
	}
	written := uint64(retention.NowUnixMs)
	ageOf := func(date uint64) time.Duration {
		return time.Duration(retention.NowUnixMs-int64(date)) * time.Millisecond
	}
	err = l.everyHead(ctx, channel, func(head *recording.Head, newest bool) error {
		written = cmp.Or(head.Written, written) // One that has lost its date is older than the last one.
		age := ageOf(written)
		if !head.Deleted && isExpired(retention, head, age) {
			atLeast, err := l.store.WrittenAtLeast(ctx, head)
			if err != nil {
				return err
			}
			age = min(age, ageOf(atLeast))
		}
		if !head.IsTombstone() && isExpired(retention, head, age) { // Its owner may have lengthened the retention since the last deletion.
			now, err := l.retentionOf(ctx, channel)
			if err != nil {
				return err
			}
			retention.Days = now.Days
		}
		if err := cmp.Or(l.repeatTakedowns(ctx, head), l.applyRetention(ctx, retention, head, age, newest)); !errors.Is(err, recording.ErrNotFound) {
			return err
		}
		return nil
	})
	if err == nil && retention.State == pb.GetRetentionResponse_STATE_DELETED {
		return l.store.ForgetChannel(ctx, channel)
	}
	return err
}

func isExpired(retention *pb.GetRetentionResponse, head *recording.Head, age time.Duration) bool {
	return retention.Days > 0 && age > time.Duration(retention.Days)*day && !head.Ref.IsClip()
}

// applyRetention takes both dates from the ledger, so that no recorder's or broadcaster's wrong clock deletes anything.
func (l *Library) applyRetention(ctx context.Context, retention *pb.GetRetentionResponse, head *recording.Head, age time.Duration, newest bool) error {
	channelDeleted := retention.State == pb.GetRetentionResponse_STATE_DELETED
	expired := isExpired(retention, head, age)
	switch {
	case head.Damaged && (expired || channelDeleted):
		return l.store.Delete(ctx, head.Ref)
	case head.Damaged: // Staff may yet put a good copy of the pack back, or restore an archived one.
	case head.IsTombstone() && channelDeleted: // Since the last sweep it has stopped the channel's recorders. Nobody can read what they write later.
		return l.store.Forget(ctx, head.Ref)
	case head.Deleted && age > day && !newest && !head.Ref.IsLate(): // Another recorder may yet come back with a late one's segments.
		return l.store.Forget(ctx, head.Ref)
	case head.Deleted, isUnfinishedClip(head) && age > time.Hour: // A deletion or a clip may have been interrupted.
		return l.store.Delete(ctx, head.Ref)
	case head.Manifest.Ready && expired, channelDeleted:
		slog.Info("deleting a recording", "recording", head.Manifest.ID, "retention_days", retention.Days, "channel_deleted", channelDeleted)
		return l.store.Delete(ctx, head.Ref)
	}
	return nil
}
