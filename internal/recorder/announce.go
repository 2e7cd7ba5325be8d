package recorder

import (
	"context"
	"log/slog"
	"slices"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// announcedGaps is how many of a recording's lost gaps this recorder has sent events for. Its next pack passes that on.
type announcedGaps struct {
	ref   recording.Ref
	count uint32
}

// announce sends the events that a recording owes. If that fails, its next pack or the sweep leads here again.
func (r *Recorder) announce(c *channel, head *recording.Head) {
	ctx, cancel := context.WithTimeout(r.life, packInterval)
	defer cancel()
	if head.Closed() {
		_ = r.announceEnd(ctx, head)
	} else if r.announceGaps(ctx, head) == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		c.announced = announcedGaps{head.Ref, head.LostGaps}
	}
}

// announceGaps sends an event for each run of lost entries that may have had none.
func (r *Recorder) announceGaps(ctx context.Context, head *recording.Head) error {
	var lost []int // the entries' numbers, newest first
	owed := int(head.LostGaps - head.AnnouncedGaps)
	for page := len(head.Pages) - 1; len(lost) < owed; page-- {
		entries, err := r.Store.Page(ctx, head, page)
		if err != nil {
			return err
		}
		for i, e := range slices.Backward(entries) {
			if e.Gap == proof.GapLost && len(lost) < owed {
				lost = append(lost, page*proof.PageEntries+i)
			}
		}
	}
	for slices.Reverse(lost); len(lost) > 0; {
		run := 1
		for run < len(lost) && lost[run] == lost[0]+run {
			run++
		}
		slog.Warn("a recording has lost segments", "recording", head.Manifest.ID, "first", lost[0], "segments", run)
		if err := r.Events.Gap(ctx, head.Ref.Channel, head.Manifest.ID, uint32(lost[0]), uint32(run)); err != nil {
			return err
		}
		lost = lost[run:]
	}
	return nil
}

func (r *Recorder) announceEnd(ctx context.Context, head *recording.Head) error {
	if !head.Deleted {
		if err := r.announceGaps(ctx, head); err != nil {
			return err
		}
		if err := r.Events.Ready(ctx, head.Ref.Channel, head.Manifest.ID); err != nil {
			return err
		}
	}
	return r.Store.UnmarkLive(ctx, head.Ref)
}
