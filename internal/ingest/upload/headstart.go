package upload

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
)

const (
	// An upload comes at its capture pace if, after paceWindow, it has at most twice the media that its time allows.
	paceWindow = 200 * time.Millisecond
	// A segment that one upload began waits this long for the next. It holds a position and workers meanwhile.
	remainderTimeout = 1500 * time.Millisecond
)

// A headStart is the part of an upload that the broadcast was given while the rest was still to come.
// It outlives a request that breaks off, so that a retry adds only what is missing.
type headStart struct {
	seq       int64
	frames    int
	sum       uint32
	broadcast *ingest.Broadcast
	answer    *answer
}

// An incoming upload is one whose body is being read.
type incoming struct {
	*uploader
	seq int64
	// sender is its name without its number, and followed the program that was read from it.
	sender, host string
	followed     uint16
	counters     mpegts.Counters
	// whole asks for segments that hold all of it, and nothing that comes later.
	whole bool
	// unsized says that the sender did not state a length, and so may be making it as it goes.
	unsized    bool
	upload     segmenter.Upload
	firstFrame time.Time
	// opening is the checksum in its name, once that is settled.
	opening uint32
	given   *headStart
}

// stream gives the broadcast the frames so far, if the upload is the next in order and comes at its capture pace.
func (in *incoming) stream(pictureBegun bool) {
	defer crash.OnPanic()
	if in.given == nil && !in.paced() || !in.mu.TryLock() {
		return
	}
	defer in.mu.Unlock()
	if in.given == nil && in.head == nil && in.broadcast != nil && in.history.expects(in.seq) && !in.senders.isRival(in.sender) {
		a := newAnswer(ingest.ChannelOf(in.key), in.whole, in.server.Memory.Hold(ingest.ChannelOf(in.key)))
		in.given = &headStart{seq: in.seq, broadcast: in.broadcast, answer: a}
		in.head = in.given
		in.broadcast.Follow(a.follow)
	}
	if h := in.given; h != nil && h == in.head && h.broadcast.Context().Err() == nil {
		h.broadcast.AddUploadSoFar(&in.upload, in.name(), h.frames, pictureBegun)
		h.frames, h.sum = in.upload.Len(), in.upload.Sum(h.sum, h.frames, in.upload.Len())
	}
}

func (in *incoming) paced() bool {
	if !in.unsized || in.upload.Len() == 0 {
		return false
	}
	if in.firstFrame.IsZero() {
		in.firstFrame = time.Now()
	}
	age := time.Since(in.firstFrame)
	return age >= paceWindow && in.upload.Span() <= 2*age
}

// brokeOff ends the segment that the upload was in the middle of.
func (in *incoming) brokeOff() {
	if in.given == nil {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.head == in.given && in.broadcast == in.given.broadcast {
		in.broadcast.InterruptSegment()
	}
}

// resumes reports whether an upload begins with the frames of the head start.
func (h *headStart) resumes(in *incoming) bool {
	return h != nil && h.seq == in.seq && h.frames <= in.upload.Len() && in.upload.Sum(0, 0, h.frames) == h.sum
}

// finishHead adds the rest of the upload that had a head start. If its broadcast has stopped since, it fails as one that is stopped in the middle.
func (u *uploader) finishHead(in *incoming, uploaded time.Time) *answer {
	h := u.head
	u.head = nil
	if cause := context.Cause(h.broadcast.Context()); cause != nil {
		if u.broadcast == h.broadcast {
			_ = u.close()
		}
		h.answer.seal(0, cause)
	} else {
		h.answer.seal(h.broadcast.AddUpload(&in.upload, in.name(), h.frames, in.whole, uploaded))
	}
	return h.answer
}

// dropHead gives up on the rest of the upload that had a head start, if any.
func (u *uploader) dropHead() {
	if h := u.head; h != nil {
		u.head = nil
		h.broadcast.Follow(nil)
		h.answer.dropRenditions()
	}
}

// boundRemainder ends a segment that has left without its end, unless another upload goes on with it soon.
func (u *uploader) boundRemainder() {
	b, taken := u.broadcast, u.lastTaken
	if b == nil || !b.InSegment() {
		return
	}
	time.AfterFunc(remainderTimeout, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.broadcast == b && u.lastTaken.Equal(taken) && u.head == nil {
			b.EndSegment()
		}
	})
}
