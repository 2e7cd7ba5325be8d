package ingest

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/proof"
)

const (
	// An upload is known again, if it is retried, until rememberedUploads more have come.
	rememberedUploads = 8
	// The last repliedUploads of them keep their renditions for the reply.
	repliedUploads = 3
)

// An uploader makes one broadcast of the uploads that bear a stream key.
type uploader struct {
	server *Server
	key    string
	// holders counts requests, and the broadcast. The server's lock guards it.
	holders int
	turns   turnstile

	mu        sync.Mutex
	broadcast *broadcast
	recent    []pastUpload
}

type pastUpload struct {
	seq     int64
	hash    proof.Hash
	flights []*flight
}

// refused reports whether none of the upload was listed, so that a retry is not a repeat.
func (p pastUpload) refused() bool {
	for _, f := range p.flights {
		select {
		case <-f.done:
			if f.err == nil {
				return false
			}
		default:
			return false
		}
	}
	return len(p.flights) > 0
}

func (s *Server) holdUploader(key string) *uploader {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.uploaders[key]
	if u == nil {
		u = &uploader{server: s, key: key}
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

// take adds an upload to the broadcast in its turn, and returns the segments that it completed.
// With whole set, they hold all of it and nothing that comes later.
func (u *uploader) take(request Request, seq int64, whole bool, body io.Reader) (flights []*flight, err error) {
	turn := u.turns.join(seq)
	defer turn.leave()
	upload, hash, err := readUpload(body)
	if err != nil {
		return nil, err
	}
	uploaded := time.Now()
	turn.wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	u.recent = slices.DeleteFunc(u.recent, pastUpload.refused)
	if i := slices.IndexFunc(u.recent, func(p pastUpload) bool { return p.seq == seq && p.hash == hash }); i >= 0 {
		return u.recent[i].flights, nil
	}
	b, err := u.onAir(request)
	if err != nil {
		return nil, err
	}
	b.uploaded, b.onFlight = uploaded, func(f *flight) { flights = append(flights, f) }
	b.feed(func() error { err = malformed(b.cutter.AddUpload(upload, whole)); return err })
	if b.uploaded, b.onFlight = (time.Time{}), nil; err != nil {
		return nil, context.Cause(b.ctx)
	}
	turn.pass()

	u.recent = append(u.recent[max(0, len(u.recent)+1-rememberedUploads):], pastUpload{seq: seq, hash: hash, flights: flights})
	if old := len(u.recent) - 1 - repliedUploads; old >= 0 {
		u.recent[old].flights = nil
	}
	return flights, nil
}

// onAir returns the running broadcast, and starts one if there is none.
func (u *uploader) onAir(request Request) (*broadcast, error) {
	if u.broadcast != nil && u.broadcast.ctx.Err() == nil {
		return u.broadcast, nil
	}
	_ = u.close()
	s := u.server
	s.mu.Lock()
	if s.uploading.Err() != nil {
		s.mu.Unlock()
		return nil, errStopping
	}
	u.holders++
	s.uploaded.Add(1)
	s.mu.Unlock()

	b, err := s.begin(s.uploading, request)
	if err != nil {
		u.release()
		s.uploaded.Done()
		return nil, err
	}
	u.broadcast = b
	context.AfterFunc(b.ctx, func() {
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
	u.broadcast, u.recent = nil, nil
	return b.finish()
}

// end closes the playlist after the uploads before seq.
func (u *uploader) end(seq int64) error {
	turn := u.turns.join(seq)
	defer turn.leave()
	turn.wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.broadcast != nil {
		u.broadcast.stop(errFinished)
	}
	return u.close()
}
