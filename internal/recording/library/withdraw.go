package library

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// fillLimit is how long after its claim a clip may still become ready.
const fillLimit = 2 * time.Minute

// withdrawalStallLimit ends a withdrawal that has spent this long on one recording or clip.
const withdrawalStallLimit = time.Minute

var errClipUnfinished = errors.New("a clip that may have the video is still being made")

// WithdrawFromRecordings takes renditions out of every stored recording of a channel that has them.
// It is safe to repeat, and for several recorders at once.
func (l *Library) WithdrawFromRecordings(ctx context.Context, channel recording.Channel, withdrawals []recording.Withdrawal) error {
	return l.withdrawFromNewest(ctx, l.store.Recordings, channel, withdrawals, 0)
}

// WithdrawFromClips does the same for clips, and takes as long as their number needs. now is the ledger's date, in Unix ms.
func (l *Library) WithdrawFromClips(ctx context.Context, channel recording.Channel, withdrawals []recording.Withdrawal, now uint64) error {
	return l.withdrawFromNewest(ctx, l.store.Clips, channel, withdrawals, now)
}

type listNewestFirst func(context.Context, recording.Channel) iter.Seq2[recording.Ref, error]

func (l *Library) withdrawFromNewest(
	ctx context.Context, list listNewestFirst, channel recording.Channel, withdrawals []recording.Withdrawal, now uint64,
) (failures error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(withdrawalStallLimit, cancel)
	defer stalled.Stop()
	earliest := uint64(math.MaxUint64)
	for _, w := range withdrawals {
		earliest = min(earliest, w.ListedAfter)
	}
	for ref, err := range list(ctx, channel) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		stalled.Reset(withdrawalStallLimit)
		switch head, err := l.store.Head(ctx, ref); {
		case errors.Is(err, recording.ErrNotFound):
		case err != nil: // Beginning again at each error would never reach the oldest of many.
			failures = errors.Join(failures, err)
		case head.Written < earliest:
			return failures
		case !ref.IsClip() && !head.Deleted && !anyBefore(withdrawals, head.Next):
			return failures // It ended before them all, as older recordings did.
		case isUnfinishedClip(head) && now < head.Written+uint64(fillLimit.Milliseconds()):
			failures = errors.Join(failures, errClipUnfinished)
		default:
			failures = errors.Join(failures, l.withdrawFrom(ctx, head, withdrawals))
		}
	}
	return failures
}

func anyBefore(withdrawals []recording.Withdrawal, cursor recording.Cursor) bool {
	return slices.ContainsFunc(withdrawals, func(w recording.Withdrawal) bool { return w.Before(cursor) })
}

func (l *Library) withdrawFrom(ctx context.Context, head *recording.Head, withdrawals []recording.Withdrawal) error {
	var found []proof.Withdrawn
	for index := range slices.Backward(head.Pages) {
		page, err := l.store.Page(ctx, head, index)
		if err != nil {
			return err
		}
		found = append(found, head.StillToWithdraw(index*proof.PageEntries, page, withdrawals)...)
		if !anyBefore(withdrawals, page[0].Cursor) {
			break
		}
	}
	switch {
	case len(found) == 0:
		return nil
	case head.Ref.IsClip():
		return l.replaceClip(ctx, head, head.Withdrawing(found))
	}
	return l.store.Write(ctx, head.Withdrawing(found).SignAlone(l.network, l.recorder))
}

// replaceClip stores a clip's next head, with a new MP4. If none can be made of what is left, the clip has none.
func (l *Library) replaceClip(ctx context.Context, old, next *recording.Head) error {
	if err := l.clipping.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.clipping.Release(1)
	entries, err := l.entries(ctx, next, 0, int(next.Manifest.Entries)-1)
	if err != nil {
		return err
	}
	size, err := l.storeMP4(ctx, next, entries, next)
	if err != nil && !errors.As(err, new(InvalidError)) {
		return err
	}
	_, oldSize, err := l.store.ReadMP4(ctx, old, 0, 1)
	if err != nil && !errors.Is(err, recording.ErrNotFound) {
		return err
	}
	next.Bytes += size - uint64(oldSize)
	if err := l.store.Write(ctx, next.SignAlone(l.network, l.recorder)); err != nil {
		return err
	}
	return l.store.RemoveMP4(ctx, old)
}
