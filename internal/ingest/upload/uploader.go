package upload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
)

const (
	// The history outlives its broadcast, since retries come when a broadcast has broken off. It goes historyAge after its last upload.
	historyAge = 2 * time.Minute
	// historyBytes covers a full history, and the one before it.
	historyBytes = 2 * rememberedUploads * 512
	// lastUpload is how long a gateway that stops waits for the rest of an upload that it has begun to list. Its last segment then has its 6 s.
	lastUpload = 5 * time.Second
)

var errNotOnAir = ingest.Reword(playlist.ErrFenced, "the playlist ends nothing, because another sender has the channel")

// An uploader makes one broadcast of the uploads that bear a stream key.
type uploader struct {
	server *Server
	key    string
	// holders counts requests, the broadcast and the history. The server's lock guards it.
	holders int
	turns   reorderBuffer
	senders senders
	// contestant is closed when the last upload that had to wait for another sender is done. They keep their order.
	contestant atomic.Pointer[chan struct{}]
	// program is the one that the last upload had, among several.
	program atomic.Uint32

	mu        sync.Mutex
	broadcast *ingest.Broadcast
	history   history
	// head is set while the broadcast has only the start of the next upload.
	head *headStart
	// held is the history's memory, and expiry its timer, or nil while it is empty.
	held      *budget.Hold
	expiry    *time.Timer
	lastTaken time.Time
	lastName  segment.Upload
	// lastFile is the last that was taken, and lastOffered may have been refused since.
	lastFile, lastOffered *file
	offeredAt             time.Time
	// lastBroadcast is the number of the newest that it has had.
	lastBroadcast uint64
	// turnedAway says that the newest upload was refused as unplayable, or as another sender's.
	turnedAway atomic.Bool
}

func (u *uploader) channel() string { return ingest.ChannelOf(u.key) }

func (u *uploader) running() bool { return u.broadcast != nil && u.broadcast.Context().Err() == nil }

func (s *Server) holdUploader(key string) *uploader {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.uploaders[key]
	if u == nil {
		u = &uploader{server: s, key: key, held: s.Memory.Hold(ingest.ChannelOf(key))}
		s.uploaders[key] = u
	}
	u.holders++
	return u
}

func (u *uploader) release() {
	u.server.mu.Lock()
	defer u.server.mu.Unlock()
	if u.holders--; u.holders == 0 {
		delete(u.server.uploaders, u.key)
	}
}

// A reply is one request's share of an upload's answer.
type reply struct {
	*answer
	// retry says that the request is one, and superseded that a later upload has been taken too.
	retry, superseded bool
	close             func()
}

// take adds an upload to the broadcast in its turn, unless it was taken before or comes too late.
func (u *uploader) take(request ingest.Request, in *incoming, body *uploadBody) (_ reply, err error) {
	turn := u.turns.join(in.seq)
	defer turn.leave()
	memory := u.server.Memory
	held := memory.Hold(u.channel())
	defer held.Release()
	body.turn = turn
	if in.hash, err = in.read(body, held, memory.Hold(u.channel())); err != nil {
		return reply{}, err
	}
	in.uploaded, in.unread = time.Now(), u.server.Unread(request.Came)
	file := in.file()
	how, first := u.foresee(file)
	restarted := false
	if first || how == repeated || how == late {
		// A lower number may be an encoder's first since its restart, and then this is no retry.
		turn.waitForLower()
		was := how
		if how, first = u.foresee(file); how != was && was != inOrder {
			in.uploaded = time.Now()
		}
	}
	if first || how == late || how == renumbered {
		// Without the group's word, one that is not late goes on to a Start, which asks again.
		switch err := in.recall(turn.stepAside); {
		case how == late && errors.Is(err, playlist.ErrConflict): // Its number was taken at another gateway, with other bytes.
			how, restarted = renumbered, true
		case settled(err), err != nil && how == late:
			return in.answerBy(err)
		}
	} else if how == repeated {
		if listed := in.listedElsewhere(turn.stepAside); listed != nil {
			return in.answerBy(listed)
		}
	}
	if turn.rejoin(); u.senders.isRival(file.sender, file.seq) {
		turn.wait() // One that has only overtaken its own sender's must not be taken for the rival's.
		file.skips = turn.skips() && (u.senders.pastFormer(file) || errors.Is(in.recall(func() {}), playlist.ErrFenced))
	}
	if wait := u.senders.contest(file, how); wait != nil {
		turn.stepAside() // The other sender's next upload must not wait for this one.
		done := make(chan struct{})
		defer close(done)
		if before := u.contestant.Swap(&done); before != nil {
			<-*before
		}
		if err := wait(); err != nil {
			return reply{}, err
		}
		turn.rejoin()
		in.uploaded = time.Now()
	}
	turn.wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	replaced := in.leaveStale()
	how, earlier := u.classify(in.uploadID)
	superseded := how == repeated && (!u.history.newest(earlier) || u.head != nil)
	switch {
	case replaced && how != inOrder, restarted && how == late:
		how = renumbered
	case replaced:
	case how == repeated && (superseded || !earlier.void(!u.running())):
		return reply{earlier, true, superseded, earlier.use()}, nil
	case how != repeated && in.given != nil && in.given != u.head:
		return reply{}, tooLate(in.seq, "was taken only in part")
	case how == late:
		return reply{}, tooLate(in.seq, "is not listed whole")
	case how == inOrder && u.running() && !u.history.expects(in.seq):
		// It would join the broadcast unasked, though it may be from a sender that this gateway has not seen replaced.
		if err := in.recall(func() {}); errors.Is(err, playlist.ErrFenced) {
			u.senders.withdraw(file)
			return reply{}, err
		}
	}
	a, err := u.add(request, in, how)
	if u.lastOffered, u.offeredAt = file, time.Now(); err != nil {
		if errors.Is(err, playlist.ErrFenced) {
			u.senders.withdraw(file)
		}
		return in.answerBy(err)
	}
	turn.pass()
	u.program.Store(uint32(in.followed))
	go u.reserve(a, body.bytes)
	u.history.add(how, pastUpload{in.uploadID, a})
	u.lastTaken, u.lastName, u.lastFile = time.Now(), in.name(), file
	return reply{answer: a, close: a.use()}, nil
}

func (u *uploader) classify(id uploadID) (arrival, *answer) {
	return u.history.classify(id, u.broadcast == nil && time.Since(u.lastTaken) >= ingest.IdleTimeout)
}

// foresee returns how a file would arrive if it had its turn now, and whether none has been taken here.
func (u *uploader) foresee(f *file) (how arrival, first bool) {
	if u.senders.follows(f) {
		return inOrder, false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if first = len(u.history.taken) == 0; !first {
		how, _ = u.classify(f.uploadID)
	}
	return how, first
}

// afterUpload notes a refusal, and lets a gateway that is stopping go on if it has waited for this upload.
func (u *uploader) afterUpload(in *incoming, refusal error) {
	turnedAway := errors.Is(refusal, ingest.ErrMalformed) || refusal != nil && ingest.Status(refusal) == http.StatusConflict
	if u.turnedAway.Store(turnedAway); refusal == nil && u.server.uploading.Err() == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if turnedAway {
		_ = u.remember() // Its sender's closing playlist is still to come.
	}
	if in.given != nil {
		in.given.broken = true
	}
	u.stopIfDraining()
}

func (u *uploader) stopIfDraining() {
	if cause := context.Cause(u.server.uploading); cause != nil && u.broadcast != nil && (u.head == nil || u.head.broken) {
		u.broadcast.Stop(cause)
	}
}

// add gives the broadcast all of an upload that it does not have yet.
func (u *uploader) add(request ingest.Request, in *incoming, how arrival) (*answer, error) {
	if err := u.remember(); err != nil {
		return nil, err
	}
	if u.head.resumes(in) {
		return u.finishHead(in), nil
	}
	if cause := context.Cause(u.server.uploading); cause != nil {
		return nil, cause
	}
	// Another numbering is another sender, and only the playlist group can say whether it may have the channel.
	if !u.running() || how == renumbered {
		request.Upload, request.UploadHash, request.Follows = in.name(), in.shortHash(), u.lastBroadcast
		request.LengthMs = uint32(min(max(in.upload.Span(), 0), playlist.OffAir).Milliseconds())
		request.GoesOn = u.lastOffered != nil && in.file().continues(u.lastOffered)
		// The next number on another clock is an encoder that has restarted elsewhere.
		if file := in.file(); how == inOrder && file.after(u.lastFile)&(byNumber|byTimestamps) != byNumber {
			request.After, request.Prompt = u.lastName, file.seq == u.lastFile.seq+1 && time.Since(u.lastTaken) < file.length+dueSlack
		}
		if err := u.server.PreviewUpload(context.Background(), &request, &in.upload); err != nil {
			return nil, err
		}
		if err := u.begin(request); err != nil {
			return nil, err
		}
	}
	u.dropHead()
	a := newAnswer(u.channel(), in.whole, u.server.Memory.Hold(u.channel()))
	u.broadcast.Follow(a.follow)
	in.cut(u.broadcast, 0, a)
	return a, nil
}

// cut gives a broadcast the upload's frames from an index on.
func (in *incoming) cut(b *ingest.Broadcast, from int, a *answer) {
	err := b.AddUpload(&in.upload, in.name(), from, in.uploaded, in.unread)
	a.seal(err, func(segments int) func() { return in.record(b.Number(), segments) })
}

// tooLate refuses an upload for good.
func tooLate(seq int64, fate string) error {
	return ingest.Reword(playlist.ErrTooLate, fmt.Sprintf("upload %d %s, and a later one has taken its turn; go on with the next", seq, fate))
}

// reserve reserves memory for more uploads like one that was listed. Each is held whole, and so are the renditions of the last few.
func (u *uploader) reserve(a *answer, uploadBytes int) {
	if <-a.done; a.segments > 0 && !a.failed() {
		u.server.Reserve(a.channel, uploadBytes+a.renditionBytes, ingest.StreamBytes)
	}
}

// remember makes sure that there is a history, and memory for it.
func (u *uploader) remember() error {
	if u.expiry != nil {
		return nil
	}
	if err := u.held.Resize(historyBytes); err != nil {
		return err
	}
	u.server.holdUploader(u.key)
	u.expiry = time.AfterFunc(historyAge, u.forget)
	return nil
}

// forget drops the history if it is old enough.
func (u *uploader) forget() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if left := historyAge - time.Since(u.offeredAt); left > 0 {
		u.expiry.Reset(left)
		return
	}
	u.dropHead()
	u.history.dropRenditions(0)
	u.history, u.expiry = history{}, nil
	u.held.Release()
	u.release()
}

// begin starts a broadcast. One that is running is closed only if that succeeds.
func (u *uploader) begin(request ingest.Request) error {
	if !u.running() {
		_ = u.close()
	}
	s := u.server
	s.mu.Lock()
	if s.uploading.Err() != nil {
		s.mu.Unlock()
		return ingest.ErrStopping
	}
	u.holders++
	s.uploaded.Add(1)
	s.mu.Unlock()

	b, err := s.Begin(context.Background(), request)
	if err != nil {
		u.release()
		s.uploaded.Done()
		return err
	}
	if u.broadcast != nil {
		u.broadcast.Stop(playlist.ErrFenced)
		_ = u.close()
	}
	u.broadcast = b
	release := context.AfterFunc(s.uploading, func() {
		late := time.AfterFunc(lastUpload, func() { b.Stop(ingest.ErrStopping) })
		context.AfterFunc(b.Context(), func() { late.Stop() })
		u.mu.Lock()
		defer u.mu.Unlock()
		u.stopIfDraining()
	})
	context.AfterFunc(b.Context(), func() {
		release()
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.broadcast == b {
			_ = u.close()
		}
	})
	return nil
}

// close finishes the broadcast, which has stopped.
func (u *uploader) close() error {
	b := u.broadcast
	if b == nil {
		return nil
	}
	defer u.server.uploaded.Done()
	defer u.release()
	u.broadcast, u.lastBroadcast = nil, b.Number()
	return b.Finish()
}

// end closes the playlist after a sender's upload of this number, which is negative if the sender named none.
func (u *uploader) end(sender string, last int64, came ingest.Arrival) error {
	turn := u.turns.join(last + 1)
	turn.wait()
	turn.leave()
	if last >= 0 && !u.senders.awaitEnd(sender, last) {
		return errNotOnAir
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	err, running := error(nil), u.running()
	if running {
		u.broadcast.Stop(ingest.ErrFinished)
		err = u.close()
	}
	if !running || errors.Is(err, playlist.ErrFenced) {
		_ = u.close()
		err = u.endElsewhere(last, came)
	}
	if err == nil || running {
		u.history.ended = true
		u.senders.end()
	}
	return err
}
