package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/proof"
)

func (f *follower) checkSegments(ctx context.Context, media *livePlaylist) error {
	if !f.started && len(media.Segments) > 0 {
		f.next, f.started = media.first()+proof.Position(newest(media.Segments, f.Segments)), true
	}
	maps.DeleteFunc(f.proofs, func(position proof.Position, _ *proof.Proof) bool { return position < media.first() })
	var before signedListing
	var breaks breakCheck
	for i, listed := range media.Segments {
		position := media.first() + proof.Position(i)
		source, err := f.checkSegment(ctx, media, position, listed)
		this := signedListing{listed, source}
		if err := cmp.Or(err, this.checkDuration(), this.checkStart(before), f.checkRunsOn(ctx, this, before), f.checkBreaks(ctx, &breaks, media, position, this)); err != nil {
			return f.errorAt(position, err)
		}
		before = this
	}
	open := signedListing{media.open, f.inputOfParts(media.next(), media.open.Parts)}
	if err := cmp.Or(open.checkStart(before), f.checkRunsOn(ctx, open, before), breaks.checkCut(media.tags[nil], media.next(), media.Endlist)); err != nil {
		return f.errorAt(media.next(), err)
	}
	return nil
}

// checkBreaks takes a segment that has been checked. A rendition's gap has tags too, if another rendition has the segment.
func (f *follower) checkBreaks(ctx context.Context, breaks *breakCheck, media *livePlaylist, position proof.Position, s signedListing) error {
	tags := media.tags[s.MediaSegment]
	if s.source != nil && s.DateTime == nil && s.source.Time != 0 && s.source.Time <= lastTime && !f.forChromium {
		return errNoDate
	}
	if s.source != nil {
		return breaks.check(tags, position, f.proofs[position].Seal.Cues)
	} else if tags.dateRanges == nil {
		return nil
	}
	p, err := f.fetchProof(ctx, position)
	if err == nil {
		err = f.verifyWithoutBytes(p, position)
	}
	if err != nil {
		return fmt.Errorf("the playlist marks an ad break there, with no proof: %w", err)
	}
	return breaks.check(tags, position, p.Seal.Cues)
}

// verifyWithoutBytes checks a proof as far as its seal. Every proof has an origin for the source.
func (f *follower) verifyWithoutBytes(p *proof.Proof, position proof.Position) error {
	origin, _ := p.Origin(proof.SourceRendition)
	return p.Verify(f.Network, proof.Segment{Channel: f.channel, Position: position, Rendition: proof.SourceRendition, Hash: origin.Hash, LiveAt: f.Now()})
}

func (f *follower) errorAt(position proof.Position, err error) error {
	return fmt.Errorf("%s %s, segment %d: %w", f.channel, f.result.Name, position, err)
}

// checkSegment judges a segment's URI, and returns its signed source, or nil for a gap.
func (f *follower) checkSegment(ctx context.Context, media *livePlaylist, position proof.Position, listed *m3u8.MediaSegment) (*proof.Source, error) {
	counts := position >= f.next && len(f.result.Segments) < f.Segments
	if counts {
		f.next = position + 1
	}
	if listed.Gap {
		if counts {
			f.result.Gaps++
		}
		return nil, f.checkGap(ctx, listed.URI)
	}
	u, err := resolve(f.base, listed.URI)
	if err != nil {
		return nil, err
	}
	if !counts {
		if source, err := f.sourceNamedBy(ctx, position, u); source != nil || err != nil {
			return source, err
		}
	}
	segment, err := f.checkBytes(ctx, media, position, u, listed.Parts)
	if errors.Is(err, errWithdrawn) {
		f.noteWithdrawn(position)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if counts {
		f.result.Segments = append(f.result.Segments, segment)
	}
	return &f.proofs[position].Source, nil
}

func (f *follower) noteWithdrawn(position proof.Position) {
	if !slices.Contains(f.result.Withdrawn, position) {
		f.result.Withdrawn = append(f.result.Withdrawn, position)
	}
}

var errNoOlderProof = errors.New("it is listed with no proof")

// sourceNamedBy is for a segment whose bytes were not asked for. It returns nil unless u is the very name of the signed bytes.
func (f *follower) sourceNamedBy(ctx context.Context, position proof.Position, u *url.URL) (_ *proof.Source, err error) {
	p := f.proofs[position]
	if p == nil {
		if p, err = f.fetchProof(ctx, position); err != nil {
			return nil, fmt.Errorf("%w: %w", errNoOlderProof, err)
		}
	}
	rendition := f.renditionAt(u)
	origin, _ := p.Origin(rendition)
	name := f.base.ResolveReference(&url.URL{Path: fmt.Sprintf("%s/%d-%s.ts", rendition, position, origin.Hash)})
	signed := proof.Segment{Channel: f.channel, Position: position, Rendition: rendition, Hash: origin.Hash, LiveAt: f.Now()}
	if u.String() == name.String() && p.Verify(f.Network, signed) == nil {
		f.proofs[position] = p
		return &p.Source, nil
	}
	return nil, nil
}

func (f *follower) renditionAt(u *url.URL) string {
	if f.forChromium {
		return path.Base(path.Dir(u.Path))
	}
	return f.result.Name
}

func (f *follower) fetchProof(ctx context.Context, position proof.Position) (*proof.Proof, error) {
	raw, err := get(ctx, f.playlist.ResolveReference(&url.URL{Path: fmt.Sprintf("%d.proof", position)}), maxProofBytes)
	if err != nil {
		return nil, err
	}
	return proof.Parse(raw.body)
}

// checkGap makes sure that there is nothing to play, since some players ignore the tag.
func (f *follower) checkGap(ctx context.Context, uri string) error {
	u, err := resolve(f.base, uri)
	if err != nil || f.gaps[u.String()] {
		return err
	}
	got, err := ask(ctx, u, proof.MaxOutputBytes)
	if err == nil && got.status != http.StatusNotFound {
		err = fmt.Errorf("it is tagged as a gap, but %s answered %d and not 404, so a player that ignores the tag may play it", u, got.status)
	}
	f.gaps[u.String()] = true
	return err
}

// newest returns the index from which n segments that are not gaps follow, or 0 if there are fewer.
func newest(segments []*m3u8.MediaSegment, n int) int {
	for i, s := range slices.Backward(segments) {
		if !s.Gap {
			if n--; n == 0 {
				return i
			}
		}
	}
	return 0
}

func (f *follower) checkBytes(ctx context.Context, media *livePlaylist, position proof.Position, u *url.URL, parts []*m3u8.MediaPart) (Segment, error) {
	segment, err := getVideo(ctx, u, proof.MaxOutputBytes)
	if err != nil {
		return Segment{}, err
	}
	p, err := f.fetchProof(ctx, position)
	if err != nil {
		return Segment{}, err
	}
	got := proof.Segment{Channel: f.channel, Position: position, Rendition: f.renditionAt(u), Hash: proof.Sum(segment.body), LiveAt: f.Now()}
	origin, _ := p.Origin(got.Rendition)
	if err := p.Verify(f.Network, got); err != nil {
		signed := got
		if signed.Hash = origin.Hash; p.Verify(f.Network, signed) == nil {
			return Segment{}, fmt.Errorf("%w: %s", err, identify(got.Hash, p, media))
		}
		return Segment{}, err
	}
	if err := f.matchParts(position, parts, segment.body); err != nil {
		return Segment{}, err
	}
	f.proofs[position] = p
	s := Segment{
		Position: position, Bytes: len(segment.body), Broadcaster: p.Channel.Broadcaster,
		Delegated: p.Delegation != nil, Slate: p.Source.Slate, Cues: describeCues(p.Seal.Cues), Gateway: p.Gateway.Name, checked: f.Now(),
	}
	if p.Source.Time != 0 {
		s.Time = time.UnixMilli(int64(min(p.Source.Time, lastTime))).UTC()
	}
	if r := origin.Receipt; r != nil {
		if s.Worker = r.Worker; r.Job.Profile.Name != got.Rendition {
			s.MadeAs = r.Job.Profile.Name
		}
	}
	return s, nil
}

// identify says what the wrong bytes are, if they can be recognised.
func identify(hash proof.Hash, p *proof.Proof, media *livePlaylist) string {
	for _, r := range p.Receipts {
		if r.Output == hash {
			return fmt.Sprintf("they were swapped for those of rendition %q", r.Job.Profile.Name)
		}
	}
	for _, s := range media.Segments {
		if strings.Contains(s.URI, hash.String()) {
			return fmt.Sprintf("they were swapped for those of %q", s.URI)
		}
	}
	return "they were altered or replaced on the way"
}
