package ingest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// This file starts a broadcast, which fences the channel's last one. A stream does that only once it can be played.

const (
	// A channel whose newest segment ended within rivalWithin has an encoder on air. rivalCheck bounds the wait to learn that.
	rivalWithin = 2500 * time.Millisecond
	rivalCheck  = 250 * time.Millisecond
	// silentAfter is longer than input is ever left unread.
	silentAfter = 400 * time.Millisecond
)

// A Previewer is a Pipeline that can judge a stream before it has a broadcast.
type Previewer interface {
	// Preview returns the refusal that a segment with this header and first chunk would get for what it holds, if any.
	Preview(header *proof.Header, first []byte) error
}

// takeOver goes on air with a first chunk, unless that would be refused.
func (b *Broadcast) takeOver(c segmenter.Chunk) error {
	if err := b.server.preview(b.channel, c); err != nil {
		return err
	}
	return b.goOnAir()
}

func (s *Server) preview(channel string, c segmenter.Chunk) error {
	previewer, ok := s.Pipeline.(Previewer)
	if !ok {
		return nil
	}
	header := *c.Header
	header.Channel = channel
	return previewer.Preview(&header, c.Data)
}

// ErrUnplayable refuses an upload of which nothing can be decoded.
var ErrUnplayable = fmt.Errorf("%w upload: none of it can be played, since no keyframe has come yet; begin each upload with one", ErrMalformed)

// PreviewUpload refuses an upload that should not begin a broadcast, because its first segment would be refused or there is none.
func (s *Server) PreviewUpload(channel string, u *segmenter.Upload) error {
	held, seen := s.Memory.Hold(channel), errors.New("that is enough")
	defer held.Release()
	var first segmenter.Chunk
	cutter := segmenter.New(func(c segmenter.Chunk) error { first = c; return seen })
	cutter.Charge = held.Resize
	if err := Parse(func() error { return cutter.AddUpload(u, 0, true) }); first.Header == nil {
		return cmp.Or(Malformed(err), ErrUnplayable)
	}
	return s.preview(channel, first)
}

// goOnAir starts the broadcast, in place of any other on the channel.
func (b *Broadcast) goOnAir() error {
	// A stream may have ended before its first segment has left.
	started, err := b.start(context.WithoutCancel(b.ctx))
	if err != nil {
		return err
	}
	b.mu.Lock()
	b.current = started
	b.mu.Unlock()
	b.onAir = true
	b.request.Admitted, b.request.Upload, b.request.Session = false, segment.Upload{}, 0 // A restart is judged afresh.
	b.log.Info("broadcast started", "position", started.Next)
	broadcasts.WithLabelValues(b.request.Protocol).Inc()

	s := b.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if stale := s.onAir[b.channel]; stale == nil {
		s.onAir[b.channel] = b
	} else if stale.number() < b.number() {
		stale.stop(playlist.ErrFenced)
		s.onAir[b.channel] = b
	}
	return nil
}

func (b *Broadcast) start(ctx context.Context) (started playlist.Broadcast, err error) {
	if err := b.server.Limits.AllowStart(b.channel, time.Now()); err != nil {
		return started, err
	}
	start := Start{Request: b.request, Channel: b.channel, Delegated: true}
	rand.Read(start.Nonce[:])
	err = Persist(ctx, func(ctx context.Context) (err error) {
		started, err = b.server.Pipeline.Start(ctx, start)
		return err
	})
	if errors.Is(err, playlist.ErrReplayed) {
		err = fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	return started, err
}

// hasRival reports whether another encoder is on air, here or at another gateway. The takeover then waits for a whole segment,
// which covers the time of the one that it cuts off. Two encoders that keep replacing each other would otherwise finish none.
func (b *Broadcast) hasRival() bool {
	if local := b.localRival(); local != nil {
		return local.ctx.Err() == nil
	}
	view := b.readPlaylist(rivalCheck)
	if view == nil || view.Ended || len(view.Entries) == 0 {
		return false
	}
	newest := &view.Entries[len(view.Entries)-1]
	return time.Since(time.UnixMilli(int64(newest.Time)+int64(newest.DurationMs))) < rivalWithin
}

func (b *Broadcast) localRival() *Broadcast {
	b.server.mu.Lock()
	defer b.server.mu.Unlock()
	return b.server.onAir[b.channel]
}

// rivalIsSilent reports whether the encoder on air here has stopped sending, as when the newcomer is that encoder on a new connection.
func (b *Broadcast) rivalIsSilent() bool {
	rival := b.localRival()
	return rival != nil && rival.stall.silence() >= silentAfter
}

// readPlaylist returns nil if it cannot be read within the time.
func (b *Broadcast) readPlaylist(within time.Duration) *playlist.View {
	reader, ok := b.server.Pipeline.(Reader)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(b.ctx, within)
	defer cancel()
	view, err := reader.ReadPlaylist(ctx, b.channel)
	if err != nil {
		return nil
	}
	return view
}
