package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A sender that is silent for senderSilence loses its workers, and its segment starts again once it is whole. One that is merely slow keeps them.
const senderSilence = 3 * time.Second

// errWantsWhole says that a segment cannot be followed as it arrives, and should be tried again at its end.
var errWantsWhole = errors.New("the segment can be taken only whole")

// A transcoding is a segment while the scheduler has it.
type transcoding struct {
	scheduler.Segment
	channel *registry.Channel
	outline *engine.Outline
	room    room
	claim   *playlink.Claim
	// began is when its first frame would have left a sender in real time.
	began time.Time
	done  chan struct{}

	// The goroutine that follows the sender writes these under g.mu. source is nil until the trailer.
	input  segment.Prefix
	source *source
	// declined is the last reason that a worker gave for failing on it. g.mu guards it.
	declined string
}

// newTranscoding checks what has come of a segment, and works out its jobs.
func (g *gateway) newTranscoding(channel *registry.Channel, in *ingest.Segment, first segment.Snapshot) (t *transcoding, err error) {
	t = &transcoding{channel: channel, began: beginning(in, first), done: make(chan struct{}), input: first.Prefix}
	header := &in.Header
	if first.Trailer == nil {
		err = g.checkHeader(channel, in)
	} else if t.source, err = g.checkSource(channel, in, first); err == nil {
		header = new(t.source.Source.Header())
	}
	if err != nil {
		return nil, err
	}
	if t.outline, err = engine.Begin(g.network.Engine, header, first.Data); err == nil && first.Trailer == nil {
		err = t.outline.Extend(first.Prefix)
	}
	if err != nil {
		return nil, fmt.Errorf("%w segment: %w", ingest.ErrMalformed, err)
	}
	t.Segment = scheduler.Segment{
		Header: header, Digest: proof.Digest(g.network.Key, header), Width: t.outline.Width, Height: t.outline.Height,
		Ladder: channel.Ladder, Account: channel.Account, RateCap: g.registry.RateCap(channel.Account), Owner: t,
	}
	return t, nil
}

func beginning(in *ingest.Segment, now segment.Snapshot) time.Time {
	switch {
	case now.Trailer != nil:
		return now.Trailer.Ingested.Add(-milliseconds(now.Ms))
	case !in.Began.IsZero():
		return in.Began
	}
	return time.Now().Add(-milliseconds(now.Ms))
}

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

func (t *transcoding) nominalEnd() time.Time { return t.began.Add(milliseconds(t.Header.NominalMs)) }

// maxBytes bounds a rendition of what has come.
func (t *transcoding) maxBytes(profile proof.Profile) int {
	if t.source != nil {
		return t.source.expect.MaxBytes(profile)
	}
	return t.outline.MaxBytes(profile, t.input)
}

// bytesSoFar bounds all renditions of a prefix.
func (t *transcoding) bytesSoFar(prefix segment.Prefix) (bytes int) {
	for _, profile := range t.Ladder {
		bytes += t.outline.MaxBytes(profile, prefix)
	}
	return bytes
}

// mostBytes bounds all renditions. Without a source, it is an estimate from the header and the first chunk.
func (t *transcoding) mostBytes(src *source) (bytes int) {
	nominal := segment.Prefix{Data: t.input.Data, Ms: t.Header.NominalMs, Frames: uint32(uint64(t.Header.FrameRate) * uint64(t.Header.NominalMs) / 1e6)}
	for _, profile := range t.Ladder {
		if src != nil {
			bytes += src.expect.MaxBytes(profile)
		} else {
			bytes += t.outline.MaxBytes(profile, nominal)
		}
	}
	return bytes
}

// follow passes a source on to its workers as it comes, up to its trailer. If there is no good trailer, it closes the segment.
func (g *gateway) follow(ctx context.Context, t *transcoding, in *ingest.Segment) (err error) {
	defer func() {
		if err != nil {
			g.closeEarly(t)
		}
	}()
	silence := time.NewTimer(senderSilence)
	defer silence.Stop()
	heard := g.cores.Awake()
	for t.source == nil {
		next := in.Stream.Snapshot()
		switch {
		case next.Err != nil:
			return next.Err
		case next.Trailer != nil:
			src, err := g.checkSource(t.channel, in, next)
			if err == nil {
				err = g.checkInput(t, src)
			}
			if err == nil {
				err = g.reserveRest(t, src)
			}
			if err == nil {
				defer g.admitExtra(ctx, t, src)()
				t.claim.End(&src.Source, src.Ingested, sole(in))
				g.end(t, src, true)
			}
			return err
		case next.Ms > proof.MaxDurationMs:
			return fmt.Errorf("%w segment: it has gone on past %d ms", ingest.ErrMalformed, proof.MaxDurationMs)
		case len(next.Data) > len(t.input.Data):
			if err := t.outline.Extend(next.Prefix); err != nil {
				return fmt.Errorf("%w segment: %w", ingest.ErrMalformed, err)
			}
			if err := g.reserveMore(t, t.bytesSoFar(next.Prefix)); err != nil {
				return err
			}
			g.feed(t, next.Prefix)
			heard = g.cores.Awake()
		}
		left := min(senderSilence-(g.cores.Awake()-heard), time.Until(t.nominalEnd().Add(playlist.Deadline)))
		if left <= 0 {
			return errWantsWhole
		}
		silence.Reset(left)
		select {
		case <-next.Changed:
		case <-silence.C:
		case <-t.claim.Lost():
			return errWantsWhole
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// admitExtra sets funds aside for the dearer tickets of a segment that has more than its header said.
// Without funds the segment goes on, since the books may still pay for some of its jobs.
func (g *gateway) admitExtra(ctx context.Context, t *transcoding, src *source) (release func()) {
	if final := t.basis(src); final.Exceeds(t.Nominal()) {
		if release, err := g.admit(ctx, t, final); err == nil {
			return release
		}
	}
	return func() {}
}

// closeEarly ends a segment that will not be listed, with a statement of the gateway's own for what its
// workers have had. They sign for that, are sampled as usual, and are paid its price.
func (g *gateway) closeEarly(t *transcoding) {
	whole := t.input
	whole.Ms = max(whole.Ms, 1)
	src, err := g.signSource(t.Header, whole, segment.Trailer{Source: proof.Source{DurationMs: whole.Ms, Frames: whole.Frames}, Ingested: time.Now()})
	if err != nil {
		g.damaged(t)
		return
	}
	g.end(t, src, false)
}

// awaitOutputs returns once the scheduler is done. It abandons the jobs if this gateway cannot list them while others could.
func (g *gateway) awaitOutputs(t *transcoding) (abandoned bool) {
	check := time.NewTicker(checkEvery)
	defer check.Stop()
	for lost := t.claim.Lost(); ; {
		select {
		case <-t.done:
			return abandoned && len(t.Outputs) < len(t.Ladder)
		case <-lost:
			lost = nil
			g.abandon(t)
		case <-check.C:
			if channel := t.Header.Channel; g.sentAway(channel) != nil && g.cannotList(channel) != nil {
				abandoned = true
				g.abandon(t)
			}
		}
	}
}
