package upload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

const (
	// The history outlives its broadcast, since retries come when a broadcast has broken off. It goes historyAge after its last upload.
	historyAge = 2 * time.Minute
	// historyBytes covers a full history, and the one before it.
	historyBytes = 2 * rememberedUploads * 512
)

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
	lastName  playlist.Upload
}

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
	// superseded says that the request is a retry, and that a later upload has been taken.
	superseded bool
	close      func()
}

// take adds an upload to the broadcast in its turn, unless it was taken before or comes too late.
func (u *uploader) take(request ingest.Request, in *incoming, body *uploadBody) (reply, error) {
	turn := u.turns.join(in.seq)
	defer func() { turn.leave() }()
	memory, channel := u.server.Memory, ingest.ChannelOf(u.key)
	held := memory.Hold(channel)
	defer held.Release()
	hash, err := in.read(body, held, memory.Hold(channel))
	if err != nil {
		return reply{}, err
	}
	id, uploaded := uploadID{in.seq, hash}, time.Now()
	if wait := u.contest(in.file(id)); wait != nil {
		turn.leave() // The other sender's next upload must not wait for this one.
		done := make(chan struct{})
		defer close(done)
		if before := u.contestant.Swap(&done); before != nil {
			<-*before
		}
		err, turn = wait(), u.turns.join(in.seq)
		if uploaded = time.Now(); err != nil {
			return reply{}, err
		}
	}
	turn.wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	how, earlier := u.classify(id)
	superseded := how == repeated && (!u.history.newest(earlier) || u.head != nil)
	switch {
	case how == repeated && (superseded || !earlier.void()):
		return reply{earlier, superseded, earlier.use()}, nil
	case how != repeated && in.given != nil && in.given != u.head:
		return reply{}, tooLate(in.seq, "was taken only in part")
	case how == late && in.seq < u.history.first:
		return reply{}, tooLate(in.seq, "never came to this gateway") // Another may have listed it.
	case how == late:
		return reply{}, tooLate(in.seq, "is not listed whole")
	}
	in.leaveStale(how)
	a, err := u.add(request, in, uploaded)
	if err != nil {
		return reply{}, err
	}
	turn.pass()
	u.program.Store(uint32(in.followed))
	go u.reserve(a, body.bytes)
	u.history.add(how, pastUpload{id, a})
	u.lastTaken, u.lastName = time.Now(), playlist.Upload(in.name())
	u.boundRemainder()
	return reply{a, false, a.use()}, nil
}

func (u *uploader) classify(id uploadID) (arrival, *answer) {
	return u.history.classify(id, u.broadcast == nil && time.Since(u.lastTaken) >= ingest.IdleTimeout)
}

// contest returns nil for an upload of the channel's sender. For one that may be another's, it returns a function that waits to know.
func (u *uploader) contest(f *file) (wait func() error) {
	how := inOrder
	if !u.senders.follows(f) {
		u.mu.Lock()
		if len(u.history.taken) > 0 {
			how, _ = u.classify(f.uploadID)
		}
		u.mu.Unlock()
	}
	return u.senders.contest(f, how)
}

// add gives the broadcast all of an upload that it does not have yet.
func (u *uploader) add(request ingest.Request, in *incoming, uploaded time.Time) (*answer, error) {
	if err := u.remember(); err != nil {
		return nil, err
	}
	if u.head.resumes(in) {
		return u.finishHead(in, uploaded), nil
	}
	u.dropHead()
	request.Upload = in.name()
	if u.broadcast == nil || u.broadcast.Context().Err() != nil {
		if err := u.server.PreviewUpload(ingest.ChannelOf(u.key), &in.upload); err != nil {
			return nil, err
		}
	}
	b, err := u.onAir(request)
	if err != nil {
		return in.cannotBegin(err)
	}
	channel := ingest.ChannelOf(u.key)
	a := newAnswer(channel, in.whole, u.server.Memory.Hold(channel))
	b.Follow(a.follow)
	a.seal(b.AddUpload(&in.upload, in.name(), 0, in.whole, uploaded))
	return a, nil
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
	if left := historyAge - time.Since(u.lastTaken); left > 0 {
		u.expiry.Reset(left)
		return
	}
	u.dropHead()
	u.history.dropRenditions(0)
	u.history, u.expiry = history{}, nil
	u.held.Release()
	u.release()
}

// onAir returns the running broadcast, and starts one if there is none.
func (u *uploader) onAir(request ingest.Request) (*ingest.Broadcast, error) {
	if u.broadcast != nil && u.broadcast.Context().Err() == nil {
		return u.broadcast, nil
	}
	_ = u.close()
	s := u.server
	s.mu.Lock()
	if s.uploading.Err() != nil {
		s.mu.Unlock()
		return nil, ingest.ErrStopping
	}
	u.holders++
	s.uploaded.Add(1)
	s.mu.Unlock()

	b, err := s.Begin(s.uploading, request)
	if err != nil {
		u.release()
		s.uploaded.Done()
		return nil, err
	}
	u.broadcast = b
	context.AfterFunc(b.Context(), func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.broadcast == b {
			_ = u.close()
		}
	})
	return b, nil
}

// close finishes the broadcast, which has stopped.
func (u *uploader) close() error {
	b := u.broadcast
	if b == nil {
		return nil
	}
	defer u.server.uploaded.Done()
	defer u.release()
	u.broadcast = nil
	return b.Finish()
}

// end closes the playlist after the uploads before seq.
func (u *uploader) end(seq int64) error {
	turn := u.turns.join(seq)
	defer turn.leave()
	turn.wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.broadcast != nil {
		u.broadcast.Stop(ingest.ErrFinished)
	}
	u.history.ended = true
	u.senders.end()
	return u.close()
}
