package library

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

// repeatPause is the least time between two passes over a channel that readers ask for. The store may take no writes.
const repeatPause = 5 * time.Second

// repeatTakedowns gives the store those of a recording that only the ledger has, and the ledger those that only the store has.
// The first kind comes with a backup of the store. The second comes from before version 8, or with a restore of the ledger.
func (l *Library) repeatTakedowns(ctx context.Context, head *recording.Head) error {
	if head.Returned {
		slog.Info("deleting a recording again, which came back with a backup", "recording", head.Manifest.ID)
		return l.store.Delete(ctx, head.Ref)
	}
	if !isVisible(head) {
		return nil
	}
	if len(l.store.UndoneWithdrawals(head)) == 0 {
		return l.store.CommitTakedowns(ctx, head)
	}
	stored, err := l.store.Head(ctx, head.Ref)
	if err != nil {
		return err
	}
	if undone := l.store.UndoneWithdrawals(stored); len(undone) > 0 {
		return l.withdrawFrom(ctx, stored, undone)
	}
	return nil
}

// repeatTakedownsSoon is for a reader that has met one. Readers never get such video, but a clip has no MP4 until this has run.
func (l *Library) repeatTakedownsSoon(channel recording.Channel) {
	l.repeating.DoChan(fmt.Sprint(channel), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), sweepTimeout)
		defer cancel()
		if err := l.everyHead(ctx, channel, func(head *recording.Head, _ bool) error { return l.repeatTakedowns(ctx, head) }); err != nil {
			slog.Debug("a takedown has yet to reach the store again", "channel", channel.Name, "error", err)
			time.Sleep(repeatPause)
		}
		return nil, nil
	})
}
