package recorder

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A Recorder reads recordings up to the live edge: after what is stored come the segments that it holds.
var _ recording.Reader = (*Recorder)(nil)

// headPatience is how long a reader waits for the store, if the recorder has an older head to give it.
const headPatience = time.Second

// Head implements recording.Reader.
func (r *Recorder) Head(ctx context.Context, ref recording.Ref) (*recording.Head, error) {
	tip, err := r.storedTip(ctx, ref)
	if err != nil {
		return nil, err
	}
	if tip.Damaged && !tip.Closed() && !ref.IsClip() {
		r.reopen(ref)
	}
	p := r.unstored(tip)
	if tip.Closed() || len(p.steps)+len(r.pendingWithdrawals(ref.Channel)) == 0 {
		return tip.Head, nil
	}
	return r.sign(tip.Preview(), p).Head, nil
}

// storedTip asks the store, unless this recorder has written the recording's newest pack lately, or the store does not answer.
func (r *Recorder) storedTip(ctx context.Context, ref recording.Ref) (recording.Tip, error) {
	r.mu.Lock()
	c := r.channels[ref.Channel]
	if c == nil || !isOpen(c.tip) || c.tip.Ref != ref {
		r.mu.Unlock()
		return r.Store.Tip(ctx, ref)
	}
	known, fresh := c.tip, c.tipIsCurrent() && time.Since(c.tipRead) < overdueAfter
	r.mu.Unlock()
	if fresh {
		return known, nil
	}
	ctx, cancel := context.WithTimeout(ctx, headPatience)
	defer cancel()
	tip, err := r.Store.Tip(ctx, ref)
	if err != nil && !errors.Is(err, recording.ErrNotFound) {
		return known, nil
	}
	return tip, err
}

// unstored returns the entries that are sure to come next in a recording, whichever recorder stores them.
func (r *Recorder) unstored(tip recording.Tip) *plan {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, p := r.channels[tip.Ref.Channel], planAfter(tip.Head)
	if c == nil || !isOpen(tip) || tip.Ref.IsLate() {
		return p
	}
	from, _ := c.find(tip.Next)
	for _, seg := range c.ofSameCell(tip.Next, c.queue[from:]) {
		// With no view, nothing is given up as lost.
		if p.mustWaitAt(seg, new(view)) || !p.take(seg, new(view)) {
			break
		}
	}
	p.ends = false // Only the store says that a recording is ready.
	return p
}

// Page implements recording.Reader.
func (r *Recorder) Page(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error) {
	if entries, err := r.index.page(head, index); err == nil {
		return entries, nil
	}
	return r.Store.Page(ctx, head, index)
}

// Open implements recording.Reader. A blob that was not stored, and has been since, is ErrNotFound: read the head again.
func (r *Recorder) Open(ctx context.Context, ref recording.Ref, blob recording.Blob) (io.ReadCloser, error) {
	if blob.Pack != 0 {
		return r.Store.Open(ctx, ref, blob)
	}
	seg, blobs, err := r.readHeld(ref.Channel, func(seg *segment) bool { return slices.Contains(seg.hashes(), blob.Hash) })
	if seg == nil || err != nil {
		return nil, recording.ErrNotFound
	}
	return io.NopCloser(bytes.NewReader(blobs[blob.Hash])), nil
}

// readHeld returns the first wanted segment that the recorder has in memory or on its disk, or nil, and its blobs.
func (r *Recorder) readHeld(channel recording.Channel, wanted func(*segment) bool) (*segment, map[proof.Hash][]byte, error) {
	seg, where, blobs := r.findHeld(channel, wanted)
	if where != onDisk {
		return seg, blobs, nil
	}
	blobs, err := r.readFromSpool(seg)
	return seg, blobs, err
}

func (r *Recorder) findHeld(channel recording.Channel, wanted func(*segment) bool) (*segment, place, map[proof.Hash][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.channels[channel]; c != nil {
		for _, seg := range c.queue {
			if (seg.place == inMemory || seg.place == onDisk) && wanted(seg) {
				return seg, seg.place, seg.blobs
			}
		}
	}
	return nil, nowhere, nil
}

// Newest returns the channel's newest recording that the recorder knows of without the store.
func (r *Recorder) Newest(channel recording.Channel) (ref recording.Ref, known bool) {
	number, _ := r.knownTip(channel).Numbers()
	return recording.Ref{Channel: channel, Number: number}, number != 0
}

func (r *Recorder) knownTip(channel recording.Channel) (tip recording.Tip) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.channels[channel]; c != nil {
		tip = c.tip
	}
	return tip
}
