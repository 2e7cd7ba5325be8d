package pipeline

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// checkHeader binds a segment that is still arriving to its broadcaster.
func (p *Pipeline) checkHeader(channel *registry.Channel, in *ingest.Segment) error {
	switch h := &in.Header; {
	case h.NominalMs == 0 || h.NominalMs > proof.MaxDurationMs:
		return fmt.Errorf("%w segment: its header says %d ms; it must be from 1 to %d", ingest.ErrMalformed, h.NominalMs, proof.MaxDurationMs)
	case !in.Delegated:
		return p.checkSigned(channel, "segment", h)
	}
	return nil
}

// checkSigned is the one test of what a publisher has signed. what names the statement, for errors.
func (p *Pipeline) checkSigned(channel *registry.Channel, what string, statement proof.Statement) error {
	switch name := channel.Certificate.Name; {
	case p.Registry.OwnerReplaced(channel):
		return fmt.Errorf("%w: channel %q was created under a key that no longer owns its account; to publish, delete it and create it again", ingest.ErrUnauthorized, name)
	case !channel.Certificate.Broadcaster.Signs(p.Network.Key, statement):
		return errUnsigned(what, name)
	}
	return nil
}

func errUnsigned(what, channel string) error {
	return fmt.Errorf("%w: the %s is not signed by the key of channel %q's account", ingest.ErrUnauthorized, what, channel)
}

func malformed(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w segment: %w", ingest.ErrMalformed, cause)
}

// genuine reports whether what has come of a segment is its broadcaster's. A stream key alone must not be enough to stop a segment, or to make a gap.
func (p *Pipeline) genuine(in *ingest.Segment, now segment.Snapshot) bool {
	channel, err := p.channel(in.Header.Channel, in.Delegated)
	if err != nil || now.Err != nil {
		return false
	}
	signed := func(statement proof.Statement) bool { return p.checkSigned(channel, "segment", statement) == nil }
	return in.Delegated || now.Trailer != nil && now.Trailer.Source.Follows(&in.Header) && signed(&now.Trailer.Source) || signed(&in.Header)
}

// A reading has kept up with a source's chunks, so that little is left to do at its trailer. The zero value has read nothing.
type reading struct {
	hasher  proof.Hasher
	outline *engine.Outline
}

// checkSource binds a segment that has ended to its broadcaster.
func (p *Pipeline) checkSource(channel *registry.Channel, in *ingest.Segment, end segment.Snapshot, r *reading) (*fleet.Source, error) {
	statement := &end.Trailer.Source
	if !in.Delegated {
		if err := p.checkSigned(channel, "segment", statement); err != nil {
			return nil, err
		}
	}
	switch {
	case in.Delegated:
		return p.signSource(&in.Header, end.Prefix, *end.Trailer, r)
	case statement.Slate:
		return nil, fmt.Errorf("%w segment: only a gateway may mark one as a slate", ingest.ErrMalformed)
	case !statement.Follows(&in.Header):
		return nil, fmt.Errorf("%w segment: its trailer does not match its header", ingest.ErrMalformed)
	case statement.Hash != r.hasher.Sum(end.Data):
		return nil, fmt.Errorf("%w segment: its bytes are not the ones that were signed", ingest.ErrMalformed)
	}
	return p.readSource(end.Prefix, *end.Trailer, r)
}

// signSource completes a trailer in the gateway's own name.
func (p *Pipeline) signSource(h *proof.Header, whole segment.Prefix, trailer segment.Trailer, r *reading) (*fleet.Source, error) {
	trailer.Source = h.Source(r.hasher.Sum(whole.Data), &trailer.Source)
	p.Incarnation.Sign(p.Network.Key, &trailer.Source)
	return p.readSource(whole, trailer, r)
}

func (p *Pipeline) readSource(whole segment.Prefix, trailer segment.Trailer, r *reading) (src *fleet.Source, err error) {
	src = &fleet.Source{Trailer: trailer, Whole: whole, Digest: proof.Digest(p.Network.Key, &trailer.Source)}
	if r.outline != nil {
		src.Expect, err = r.outline.Expect(&src.Source, whole.Data)
	} else {
		src.Expect, err = engine.Expect(p.Network.Engine, &src.Source, whole.Data)
	}
	return src, malformed(err)
}
