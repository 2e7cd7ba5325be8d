package library

import (
	"context"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

const (
	// erasureWait is how long a deletion's answer waits for the last pack to go. A recording of a day has 8,640.
	erasureWait = 5 * time.Second
	// deletePoll is how often a deletion that takes longer looks whether it can answer.
	deletePoll = 200 * time.Millisecond
)

// A Deletion is the answer for a recording that can no longer be read.
type Deletion struct {
	// Erasing says that the store still has some of its bytes. If the store fails or the recorder dies, a sweep removes them.
	Erasing bool `json:"erasing"`
}

// delete fails with recording.ErrKept if the store refuses to erase the recording.
func (l *Library) delete(ctx context.Context, r Recording) (Deletion, error) {
	head, err := recording.OrPlaceholder(l.headOrTombstone(ctx, r, 0))
	if err != nil {
		return Deletion{}, err
	}
	defer l.heads.Remove(head.Ref)
	done := l.deleting.DoChan(fmt.Sprint(head.Ref), func() (any, error) {
		return nil, l.store.DeleteAs(context.WithoutCancel(ctx), head.Ref, r.ID)
	})
	var failure error
	for wait := erasureWait; failure == nil; wait = deletePoll {
		select {
		case result := <-done:
			if failure = result.Err; failure == nil {
				return Deletion{}, nil
			}
		case <-ctx.Done():
			return Deletion{}, ctx.Err()
		case <-time.After(wait):
		}
		if now, err := l.store.Head(ctx, head.Ref); err == nil && now.IsTombstone() && len(l.store.Uncommitted(now)) == 0 {
			return Deletion{Erasing: true}, l.store.Kept(head.Ref)
		}
	}
	return Deletion{}, failure
}
