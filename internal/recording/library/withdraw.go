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

// ErrWithdrawn is for the MP4 of a clip that withdrawals have left without one.
var ErrWithdrawn = errors.New("the clip's video was withdrawn, because a referee found that its worker had made it wrongly")

// readHeadWithdrawing returns a head as it will be once the store has these withdrawals, and the ledger's. So a store that takes no writes delays none.
func (l *Library) readHeadWithdrawing(ctx context.Context, ref recording.Ref, pending []recording.Withdrawal) (*recording.Head, error) {
	head, err := l.reader.Head(ctx, ref)
	if err != nil {
		return nil, err
	}
	found := l.store.UndoneWithdrawals(head)
	if head.Returned || len(found) > 0 {
		l.repeatTakedownsSoon(ref.Channel)
	}
	if isVisible(head) && len(pending) > 0 {
		more, err := stillToWithdraw(ctx, head.Withdrawing(found), pending, l.wholePage)
		if err != nil {
			return nil, err
		}
		found = append(found, more...)
	}
	if len(found) == 0 {
		return head, nil
	}
	next := head.Withdrawing(found)
	next.Pack = head.Pack
	return next.SignAlone(l.network, l.recorder).Head, nil
}

// lostMP4 reports whether the store has a withdrawal that has left a clip with no MP4.
func (l *Library) lostMP4(ctx context.Context, head *recording.Head) bool {
	if !head.Ref.IsClip() || len(head.Manifest.Withdrawn) == 0 {
		return false
	}
	stored, err := l.store.Head(ctx, head.Ref)
	if err != nil || len(stored.Manifest.Withdrawn) == 0 {
		return false
	}
	if _, _, err = l.store.ReadMP4(ctx, stored, 0, 1); !errors.Is(err, recording.ErrNotFound) {
		return false
	}
	again, err := l.store.Head(ctx, head.Ref) // A further withdrawal may just have replaced it.
	return err == nil && again.Pack == stored.Pack
}

// WithdrawFromRecordings takes renditions out of every stored recording of a channel that has them.
// It is safe to repeat, and for several recorders at once.
func (l *Library) WithdrawFromRecordings(ctx context.Context, channel recording.Channel, withdrawals []recording.Withdrawal) error {
	_, err := l.withdrawFromNewest(ctx, l.store.Recordings, channel, withdrawals, 0)
	_, lateErr := l.withdrawFromNewest(ctx, l.store.LateRecordings, channel, withdrawals, 0)
	return cmp.Or(err, lateErr)
}

// WithdrawFromClips does the same for clips, and takes as long as their number needs. now is the ledger's date, in Unix ms.
func (l *Library) WithdrawFromClips(ctx context.Context, channel recording.Channel, withdrawals []recording.Withdrawal, now uint64) error {
	// A recorder that has not heard of them can copy from a clip until that has been changed. Only the next pass lists its copy.
	var done, newest uint32
	newClips := func(ctx context.Context, channel recording.Channel) iter.Seq2[recording.Ref, error] {
		return func(yield func(recording.Ref, error) bool) {
			for ref, err := range l.store.Clips(ctx, channel) {
				if newest = max(newest, ref.Number); err == nil && ref.Number <= done || !yield(ref, err) {
					return
				}
			}
		}
	}
	for ; ; done = newest {
		if changed, err := l.withdrawFromNewest(ctx, newClips, channel, withdrawals, now); err != nil || !changed {
			return err
		}
	}
}

type listNewestFirst func(context.Context, recording.Channel) iter.Seq2[recording.Ref, error]

func (l *Library) withdrawFromNewest(
	ctx context.Context, list listNewestFirst, channel recording.Channel, withdrawals []recording.Withdrawal, now uint64,
) (changed bool, failures error) {
	// The ledger comes last, so that its outage holds up no withdrawal from the store.
	var stored []*recording.Head
	defer func(ctx context.Context) { failures = errors.Join(failures, l.store.CommitTakedowns(ctx, stored...)) }(ctx)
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
			return changed, err
		}
		stalled.Reset(withdrawalStallLimit)
		switch head, err := recording.OrPlaceholder(l.store.Head(ctx, ref)); {
		case err == nil && head.Inaccessible && (head.Written == 0 || head.Written >= earliest):
			failures = errors.Join(failures, recording.ErrInaccessible)
		case err == nil && head.Inaccessible:
			return changed, failures
		case errors.Is(err, recording.ErrNotFound), err == nil && head.Manifest.ID == "": // Damage has left nothing of it, not even a date.
		case err != nil: // Beginning again at each error would never reach the oldest of many.
			failures = errors.Join(failures, err)
		case head.Written < earliest:
			return changed, failures
		case ref.InSequence() && !head.Deleted && !anyBefore(withdrawals, head.Next):
			return changed, failures // It ended before them all, as older recordings did.
		case isUnfinishedClip(head) && now < head.Written+uint64(fillLimit.Milliseconds()):
			failures = errors.Join(failures, errClipUnfinished)
		default:
			found, err := stillToWithdraw(ctx, head, withdrawals, l.store.Page)
			if len(found) > 0 {
				changed, err = true, l.withdrawFrom(ctx, head, found)
			}
			if err == nil && len(head.Manifest.Withdrawn)+len(found) > 0 {
				stored = append(stored, head.Withdrawing(found))
			}
			if failures = errors.Join(failures, err); ref.InSequence() && !head.Deleted && !anyBefore(withdrawals, head.First()) {
				return changed, failures // No older one can have them.
			}
		}
	}
	return changed, failures
}

func anyBefore(withdrawals []recording.Withdrawal, cursor recording.Cursor) bool {
	return slices.ContainsFunc(withdrawals, func(w recording.Withdrawal) bool { return w.Before(cursor) })
}

type pageReader func(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error)

func stillToWithdraw(ctx context.Context, head *recording.Head, withdrawals []recording.Withdrawal, read pageReader) (found []proof.Withdrawn, _ error) {
	for index := range slices.Backward(head.Pages) {
		page, err := read(ctx, head, index)
		if errors.Is(err, ErrDamaged) {
			continue // None of its segments can be served.
		} else if err != nil {
			return nil, err
		}
		found = append(found, head.StillToWithdraw(index*proof.PageEntries, page, withdrawals)...)
		if !anyBefore(withdrawals, page[0].Cursor) {
			break
		}
	}
	return found, nil
}

func (l *Library) withdrawFrom(ctx context.Context, head *recording.Head, found []proof.Withdrawn) error {
	if head.Ref.IsClip() {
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
