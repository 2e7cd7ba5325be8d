package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file asks whether a first segment would be refused for what it holds, before it replaces the sender on air.

// These refuse a start for now.
var (
	// ErrNeedsWhole says that only all of the first segment shows whether that is within the channel's caps.
	ErrNeedsWhole = errors.New("another sender is on air, and the channel has a cap on its bitrate; start again with all of the first segment as the preview")
	ErrNoKeyframe = errors.New("another sender is on air, and this one has sent no keyframe yet; it can take the channel with its first")
	// ErrHeavyStart is for a stream that may be in a burst, or may be stopped a moment after it has thrown the other off.
	ErrHeavyStart = errors.New("another sender is on air, and this one's bitrate is over the channel's cap; it can take the channel with a segment that is within it")
)

// RefuseFailback returns the Flaw of a primary that would take its channel back. The backup is doing well, so only a sound segment may replace it.
func (r *Request) RefuseFailback(reason playlist.Reason) error {
	if reason == playlist.Failback {
		return r.Flaw
	}
	return nil
}

// Preview returns the refusal that a first segment would get for what it holds, if any. It may set r.Flaw.
func (s *Server) Preview(ctx context.Context, r *Request, c segmenter.Chunk) error {
	header := *c.Header
	header.Channel = ChannelOf(r.StreamKey)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := s.Pipeline.Preview(ctx, &header, c.Data, c.End())
	if errors.Is(err, ErrHeavyStart) || errors.Is(err, ErrNeedsWhole) {
		r.Flaw, err = cmp.Or(r.Flaw, err), nil
	}
	return err
}

// ErrUnplayable refuses an upload of which nothing can be decoded.
var ErrUnplayable = fmt.Errorf("%w upload: none of it can be played, since no keyframe has come yet; begin each upload with one", ErrMalformed)

// PreviewUpload refuses an upload that should not begin a broadcast, because its first segment would be refused or there is none. It sets r.Flaw.
func (s *Server) PreviewUpload(ctx context.Context, r *Request, u *segmenter.Upload) error {
	held, seen := s.Memory.Hold(ChannelOf(r.StreamKey)), errors.New("that is enough")
	defer held.Release()
	var first segmenter.Chunk
	cutter := segmenter.New(func(c segmenter.Chunk) error { first = c; return seen })
	cutter.Charge = held.Resize
	if err := Parse(func() error { return cutter.AddUpload(u, 0) }); first.Header == nil {
		return cmp.Or(Malformed(err), ErrUnplayable)
	}
	r.Flaw = flawOf(cutter)
	return s.Preview(ctx, r, first)
}
