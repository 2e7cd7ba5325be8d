package keptsources

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file moves sources from the disk to the store, and sees that each is there once.
//
// Each recorder judges its own copy at its own time, so two may choose different recordings. Each looks at the others again after
// it has written. At least one of them then sees both copies, and removes the one in the later recording.

// A filing is for some sources of one channel.
type filing struct {
	*Keeper
	judge *judge
	// written are in the store, and still on the disk. touched has every recording that was written to, with its sources.
	written []*held
	touched map[recording.Ref][]*held
}

// add writes a source to a recording, unless some recording has it already. With none, it gets one of its own.
func (f *filing) add(ctx context.Context, h *held, r *recorded) error {
	copies, err := f.copiesOf(ctx, f.judge, h)
	if len(copies) > 0 {
		f.written = append(f.written, h) // Whoever wrote it may have died before it looked again.
		return nil
	}
	if err == nil && r == nil {
		r, err = f.ownRecording(ctx, h)
	}
	if err != nil || r == nil {
		return err
	}
	home := r.Ref
	f.touched[home] = append(f.touched[home], h)
	data, err := f.disk.read(h, f.Network)
	if errors.Is(err, errDamaged) {
		if err = f.Store.AddDroppedSource(ctx, home, h.entry()); err == nil {
			f.disk.remove(h)
		}
		return err
	} else if err != nil {
		return err
	}
	if isOurs, err := f.claim(ctx, h, home); !isOurs {
		return err
	}
	if err = f.Store.AddSource(ctx, home, &h.Statement, data); err == nil {
		f.written = append(f.written, h)
	}
	return err
}

// claim reports false while another cut of the same upload is on its way to a recording. Its recorder may have died, so that has its limit.
func (f *filing) claim(ctx context.Context, h *held, home recording.Ref) (bool, error) {
	if h.Upload == 0 {
		return true, nil
	}
	chosen, err := f.Store.ClaimUpload(ctx, home, h.Upload, h.cut())
	return err == nil && (chosen.KeptEntry == h.entry() || !maySharePicture(chosen, h.cut()) || f.disk.calmFor(h, true) >= homelessPatience), err
}

// A storedCopy is a source's video in one recording. Its entry is another for another cut of the same upload.
type storedCopy struct {
	ref   recording.Ref
	entry proof.KeptEntry
}

func (h *Header) cut() recording.UploadCut {
	return recording.UploadCut{KeptEntry: h.entry(), Earliest: h.Dates.Earliest, Latest: h.Dates.Latest}
}

// maySharePicture tells two cuts of one upload from two showings of one film.
func maySharePicture(a, b recording.UploadCut) bool {
	if a.Broadcast != b.Broadcast && a.Broadcast != 0 && b.Broadcast != 0 { // One request can be cut on both sides of a new start. Two showings do not come at once.
		return max(a.Earliest, b.Earliest) < min(a.Latest, b.Latest)+uint64(a.DurationMs)
	}
	return time.Duration(max(a.Time, b.Time)-min(a.Time, b.Time))*time.Millisecond < datesDifferBy
}

// copiesOf returns them in the order of candidatesFor.
func (f *filing) copiesOf(ctx context.Context, j *judge, h *held) (copies []storedCopy, _ error) {
	candidates, err := j.candidatesFor(f.disk.datesOf(h))
	if err != nil {
		return nil, err
	}
	for _, r := range candidates {
		entry := h.entry()
		if h.Upload != 0 {
			if cut, err := f.Store.SourceOfUpload(ctx, r.Ref, h.Upload, h.cut()); err != nil {
				return nil, err
			} else if maySharePicture(cut, h.cut()) {
				entry = cut.KeptEntry
			}
		}
		if has, err := f.Store.HasSource(ctx, r.Ref, entry); err != nil {
			return nil, err
		} else if has {
			copies = append(copies, storedCopy{r.Ref, entry})
		}
	}
	return copies, nil
}

// finish takes what was written off the disk.
func (f *filing) finish(ctx context.Context) (err error) {
	for ref, sources := range f.touched {
		err = errors.Join(err, f.eraseIfDeleted(ctx, ref, sources))
	}
	if err != nil || len(f.written) == 0 {
		return err
	}
	afterwards, err := newJudge(ctx, f.Store, f.written[0].Channel, f.judge.now)
	if err != nil {
		return err
	}
	for _, h := range f.written {
		copies, err := f.copiesOf(ctx, afterwards, h)
		for _, extra := range copies[:max(len(copies)-1, 0)] {
			err = errors.Join(err, f.Store.RemoveSource(ctx, extra.ref, extra.entry))
		}
		if err != nil {
			return err
		} else if len(copies) > 0 { // Otherwise its recording has just been deleted, which the next judge sees.
			f.Keeper.finish(h, storedSources)
		}
	}
	return nil
}

// eraseIfDeleted sees to sources that were written while their recording was being deleted. If the recorder dies first, a sweep does.
func (k *Keeper) eraseIfDeleted(ctx context.Context, ref recording.Ref, sources []*held) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkTimeout)
	defer cancel()
	head, err := k.Store.Head(ctx, ref)
	if err != nil || !head.IsTombstone() {
		return err
	}
	for _, h := range sources {
		k.finish(h, discardedSources)
	}
	return k.Store.Delete(ctx, ref)
}
