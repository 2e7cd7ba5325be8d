package upload

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// An upload comes at its capture pace if, after paceWindow, it has at most twice the media that its time allows.
const paceWindow = 200 * time.Millisecond

// A headStart is the part of an upload that the broadcast was given while the rest was still to come.
// It outlives a request that breaks off, so that a retry adds only what is missing.
type headStart struct {
	seq       int64
	frames    int
	sum       uint32
	broadcast *ingest.Broadcast
	answer    *answer
	// broken says that its request has ended.
	broken bool
}

// An incoming upload is one whose body is being read.
type incoming struct {
	*uploader
	// Its hash is set once all of it has been read. That was at uploaded, and it may have lain unread for so long.
	uploadID
	uploaded time.Time
	unread   time.Duration
	// released, if set, is when it turned out not to be a second sender's. It is dated from then.
	released time.Time
	// sender is its name without its number, and followed the program and audio that were read from it.
	sender, host string
	followed     mpegts.Selection
	counters     mpegts.Counters
	// whole asks for its renditions in the reply.
	whole bool
	// unsized says that the sender did not state a length, and so may be making it as it goes.
	unsized    bool
	upload     segmenter.Upload
	firstFrame time.Time
	// asked says that the playlist group has been asked whether it may be given a head start.
	asked bool
	given *headStart
}

// stream gives the broadcast the frames so far, if the upload is the next in order and comes at its capture pace.
func (in *incoming) stream(pictureBegun bool) {
	defer crash.OnPanic()
	if in.given == nil && !in.paced() || !in.mu.TryLock() {
		return
	}
	defer in.mu.Unlock()
	if !in.asked && in.head == nil && in.broadcast != nil && in.seq == in.history.newest().seq+1 && in.server.uploading.Err() == nil {
		in.asked = true
		if w := in.question()(); w.err != nil || !w.Joins || w.Newest > in.broadcast.Number() {
			return
		}
		a := newAnswer(in.broadcast.Context(), in.channel(), in.whole, in.server.Memory.Hold(in.channel()))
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
	if _, named := in.upload.Opening(); !in.unsized || !named {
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
		in.head.broken = true
		in.broadcast.InterruptSegment()
	}
}

// resumes reports whether an upload begins with the frames of the head start.
func (h *headStart) resumes(in *incoming) bool {
	return h != nil && h.seq == in.seq && h.frames <= in.upload.Len() && in.upload.Sum(0, 0, h.frames) == h.sum
}

// finishHead adds the rest of the upload that had a head start. If its broadcast has stopped since, it fails as one that is stopped in the middle.
func (in *incoming) finishHead() *answer {
	h := in.head
	in.head = nil
	if cause := context.Cause(h.broadcast.Context()); cause != nil {
		if in.broadcast == h.broadcast {
			_ = in.close()
		}
		h.answer.seal(cause, nil)
	} else {
		in.cut(h.broadcast, h.frames, h.answer)
	}
	return h.answer
}

// dropHead gives up on the rest of the upload that had a head start, if any.
func (u *uploader) dropHead() {
	if h := u.head; h != nil {
		u.head = nil
		h.broadcast.DropUpload()
		h.answer.dropRenditions()
	}
}
