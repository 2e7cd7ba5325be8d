package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/process/crash"
)

// This file lets a file that is sent as it is made be transcoded while it arrives.

// An upload comes at its capture pace if, after paceWindow, it has at most twice the media that its time allows.
const paceWindow = 200 * time.Millisecond

var errBrokenOff = errors.New("the upload broke off")

// A headStart is the part of the cursor's file that the broadcast was given while the rest was still to come.
// It outlives a request that breaks off, so that a retry adds only what is missing.
type headStart struct {
	entry *entry
	// file is the request that brought it, which has ended if it is broken.
	file   *file
	broken bool
	frames int
	sum    uint32
}

func (f *file) comesAtCapturePace() bool {
	if _, named := f.frames.Opening(); !f.unsized || !named {
		return false
	}
	if f.firstFrame.IsZero() {
		f.firstFrame = time.Now()
	}
	age := time.Since(f.firstFrame)
	return age >= paceWindow && f.frames.Span() <= 2*age
}

// stream gives the broadcast the frames so far, if the file is the cursor's next.
func (c *channel) stream(f *file, pictureBegun bool) {
	defer crash.OnPanic()
	if !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if !c.running() {
		return
	}
	now := time.Now()
	if f.head == nil && c.head == nil && !c.server.stopping() && c.history.find(&f.described) == nil {
		if v, _ := c.history.judge(&f.described, now, now); v == next || v == unordered && !c.othersWait(f) {
			f.head = &headStart{entry: c.newEntry(f, now), file: f}
			c.head = f.head
		}
	}
	if h := f.head; h != nil && h == c.head {
		h.entry.File, h.entry.arrived, c.history.heard = f.described, now, now
		c.broadcast.AddUploadSoFar(&f.frames, f.described, h.frames, pictureBegun)
		h.frames, h.sum = f.frames.Len(), f.frames.Sum(h.sum, h.frames, f.frames.Len())
	}
}

// othersWait reports whether any whole file may still have to be cut.
func (c *channel) othersWait(f *file) bool {
	whole, _ := c.queue.others(f, c.server.Awake())
	return slices.ContainsFunc(whole, func(other *file) bool {
		theirs, _ := c.judge(other)
		return theirs.joins() || theirs == stranger
	})
}

// brokeOff notes a file that could not be read, and ends the segment that it was in the middle of.
func (c *channel) brokeOff(f *file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history.refused = &f.named // Its sender's closing playlist is still to come.
	if f.head != nil && f.head == c.head {
		c.head.broken = true
		c.broadcast.InterruptSegment()
		c.stopIfDraining()
	}
}

// isResumedBy reports whether a file begins with the frames of the head start, which may be nil.
func (h *headStart) isResumedBy(f *file) bool {
	return h != nil && sameFile(&h.entry.File, &f.described) && h.frames <= f.frames.Len() && f.frames.Sum(0, 0, h.frames) == h.sum
}

// finishHead adds the rest of the file that had a head start.
func (c *channel) finishHead(f *file) reply {
	e, given := c.head.entry, c.head.frames
	c.head = nil
	e.File, e.arrived, c.history.heard = f.described, f.arrival.at, f.arrival.at
	if cause := context.Cause(c.broadcast.Context()); cause != nil {
		e.answer.seal(cause)
	} else {
		c.cut(c.broadcast, f, e, given)
	}
	c.stopIfDraining()
	return e.reply(false)
}

// dropHead gives up on the rest of the file that had a head start, if any.
func (c *channel) dropHead() {
	if h := c.head; h != nil {
		c.head = nil
		c.broadcast.DropUpload()
		h.entry.answer.seal(cmp.Or(context.Cause(c.broadcast.Context()), errBrokenOff))
		h.entry.dropRenditions()
	}
}
