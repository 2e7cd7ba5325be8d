package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

const (
	// The history outlives its broadcast, since retries come when a broadcast has broken off. It goes historyAge after its last upload.
	historyAge = 2 * time.Minute
	// historyBytes covers a full history.
	historyBytes = rememberedUploads << 10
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
	// program is the one that the last upload had, among several.
	program atomic.Uint32

	mu        lock
	broadcast *ingest.Broadcast
	history   history
	// head is set while the broadcast has only the start of the next upload.
	head *headStart
	// held is the history's memory, and expiry its timer, or nil while it is empty.
	held    *budget.Hold
	expiry  *time.Timer
	offered time.Time
	// lastBroadcast is the number of the last that it has closed, and begun counts them all.
	lastBroadcast uint64
	begun         int
	// contested is when the group last doubted or refused a file.
	contested time.Time
	// unplayable says that the newest upload was refused as such, and so unknown to the group, and turnedAway that it was or got 409.
	unplayable, turnedAway atomic.Bool
}

// A lock is a mutex that may be held for seconds, as while a long upload is cut at its own pace.
type lock chan struct{}

func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }

func (l lock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

func (u *uploader) channel() string { return ingest.ChannelOf(u.key) }

func (u *uploader) running() bool { return u.broadcast != nil && u.broadcast.Context().Err() == nil }

func (s *Server) holdUploader(key string) *uploader {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.uploaders[key]
	if u == nil {
		u = &uploader{server: s, key: key, mu: make(lock, 1), held: s.Memory.Hold(ingest.ChannelOf(key))}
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
	turn.hasCome()
	in.uploaded, in.unread = time.Now(), u.server.Unread(request.Came)
	turn.wait()
	return in.offer(request, turn, body.bytes)
}

// takeAgain is for an upload that has no place, because its own sender began another broadcast before it got one. ffmpeg would not send it again.
func (in *incoming) takeAgain(request ingest.Request, bytes int) (reply, error) {
	held := in.server.Memory.Hold(in.channel())
	defer held.Release()
	if err := held.Resize(bytes); err != nil {
		return reply{}, err
	}
	turn := in.turns.join(in.seq)
	defer turn.leave()
	turn.hasCome()
	return in.offer(request, turn, bytes)
}

// offer asks the playlist group about an upload until it can tell.
func (in *incoming) offer(request ingest.Request, turn *turn, bytes int) (reply, error) {
	for until, waited, sorted := time.Now().Add(askFor), false, false; ; {
		w, known := in.ask()
		if (known || settled(w.err)) && in.given == nil && !sorted {
			// A lower number may be an encoder's first since its restart, and then this is no retry. One with a head start is none anyway.
			if sorted = true; turn.waitForLower() {
				continue
			}
		}
		if w.err == nil && (waited || !w.Joins) {
			turn.waitForLower()
		} else if w.err == nil && turn.skips() {
			turn.waitForSkipped()
		}
		if w.err == nil && waited {
			in.released = time.Now()
		}
		r, err := in.obey(w, request, turn, bytes)
		switch {
		case errors.Is(err, errOutdated):
			continue
		case errors.Is(err, errNoWord) && time.Since(in.uploaded) < playlist.Deadline:
		case !undecided(err) || time.Now().After(until):
			return r, err
		}
		turn.stepAside() // The other sender's next upload must not wait for this one.
		time.Sleep(askEvery)
		turn.rejoin()
		waited = waited || errors.Is(err, playlist.ErrUnsure)
	}
}

var errOutdated = errors.New("a broadcast has begun here since the playlist group was asked")

// obey takes an upload or answers it, by the group's word.
func (in *incoming) obey(w word, request ingest.Request, turn *turn, bytes int) (reply, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if w.begun != in.begun {
		return reply{}, errOutdated
	}
	replaced := in.leaveStale(w)
	earlier, newest := in.history.find(in.uploadID), in.history.newest()
	// Only the group knows whether a first upload begins its film again, or whether one that failed here is listed even so.
	if earlier != nil && !replaced && (in.uploadID != in.history.first || w.Joins || settled(w.err)) {
		superseded := earlier != newest.answer || in.head != nil
		listedElsewhere := earlier.failed() && errors.As(w.err, new(*playlist.ListedUpload))
		if !listedElsewhere && (superseded || !earlier.void(!in.running())) {
			return reply{earlier, true, superseded, earlier.use()}, nil
		}
	}
	switch {
	case in.head.resumes(in):
		w.Joins = true
	case w.err != nil:
		if !settled(w.err) && !w.silent {
			in.contested = time.Now()
		}
		return in.answerBy(in.blame(w.err))
	case replaced:
		w.Joins = false
	case in.given != nil:
		return reply{}, tooLate(in.seq, "was taken only in part")
	case w.Joins && in.seq < newest.seq:
		return reply{}, tooLate(in.seq, "is not listed whole")
	}
	a, err := in.add(request, w.Joins)
	if in.offered = time.Now(); err != nil {
		return in.answerBy(in.blame(err))
	}
	if !w.Joins {
		in.history.clear()
	}
	turn.pass()
	in.program.Store(uint32(in.followed))
	go in.reserve(a, bytes)
	in.history.add(in, a, !w.silent || !w.Joins)
	return reply{answer: a, close: a.use()}, nil
}

// afterUpload notes a refusal, and lets a gateway that is stopping go on if it has waited for this upload.
func (u *uploader) afterUpload(in *incoming, refusal error) {
	u.unplayable.Store(errors.Is(refusal, ingest.ErrMalformed))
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

// add gives the broadcast all of an upload that it does not have yet. One that does not join it begins another.
func (in *incoming) add(request ingest.Request, joins bool) (*answer, error) {
	if err := in.remember(); err != nil {
		return nil, err
	}
	if in.head.resumes(in) {
		return in.finishHead(), nil
	}
	if cause := context.Cause(in.server.uploading); cause != nil {
		return nil, cause
	}
	if !in.running() || !joins {
		request.File, request.Follows = in.file(), in.newestBroadcast()
		if err := in.server.PreviewUpload(context.Background(), &request, &in.upload); err != nil {
			return nil, err
		}
		if err := in.begin(request); err != nil {
			return nil, err
		}
	}
	in.dropHead()
	a := newAnswer(in.broadcast.Context(), in.channel(), in.whole, in.server.Memory.Hold(in.channel()))
	in.broadcast.Follow(a.follow)
	in.cut(in.broadcast, 0, a)
	return a, nil
}

// cut gives a broadcast the upload's frames from an index on.
func (in *incoming) cut(b *ingest.Broadcast, from int, a *answer) {
	err := b.AddUpload(&in.upload, in.name(), from, cmp.Or(in.released, in.uploaded), in.unread)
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
	if left := historyAge - time.Since(u.offered); left > 0 {
		u.expiry.Reset(left)
		return
	}
	u.dropHead()
	u.history.clear()
	u.expiry = nil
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
	u.begun++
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
	turn.hasCome()
	turn.wait()
	turn.stepAside()
	turn.waitForLower()
	turn.leave()
	if err := u.mayClose(sender, last); err != nil {
		return err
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
	return err
}
