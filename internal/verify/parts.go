package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A listedPart is a URI at a place in a playlist. Another URI at that place is checked again.
type listedPart struct {
	position proof.Position
	index    int
	uri      string
}

// A passedPart has the bytes that a player decodes.
type passedPart struct {
	media []byte
	last  bool
}

// checkAllParts checks a playlist's parts, and forgets those of the segments that it no longer lists.
func (f *follower) checkAllParts(ctx context.Context, media *m3u8.Media) error {
	position := proof.Position(media.MediaSequence)
	maps.DeleteFunc(f.parts, func(listed listedPart, _ *passedPart) bool { return listed.position < position })
	if hint := media.PreloadHint; hint != nil {
		if _, err := resolve(f.base, hint.URI); err != nil {
			return err
		}
	}
	for _, segment := range media.Segments {
		if err := f.checkParts(ctx, position, segment.Parts); err != nil {
			return err
		}
		position++
	}
	return f.checkParts(ctx, position, media.Parts)
}

// checkParts checks those that a playlist lists at a position, unless they have passed already.
func (f *follower) checkParts(ctx context.Context, position proof.Position, parts []*m3u8.MediaPart) error {
	for index, part := range parts {
		var err error
		if part.Gap {
			err = f.checkGap(ctx, part.URI)
		} else if listed := (listedPart{position, index, part.URI}); f.parts[listed] == nil {
			err = f.checkPart(ctx, listed)
		}
		if err != nil {
			return fmt.Errorf("%s %s, segment %d, part %d: %w", f.channel, f.result.Name, position, index, err)
		}
	}
	return nil
}

func (f *follower) checkPart(ctx context.Context, listed listedPart) error {
	u, err := resolve(f.base, listed.uri)
	if err != nil {
		return err
	}
	served, err := get(ctx, u, proof.MaxOutputBytes+maxProofBytes)
	if err != nil {
		return err
	}
	media, p, err := proof.ParsePart(served.body)
	if err != nil {
		return err
	}
	got := proof.Segment{Channel: f.channel, Position: listed.position, Rendition: f.result.Name, Hash: proof.Sum(media)}
	if err := p.Verify(f.Network, got, listed.index); err != nil {
		return err
	}
	f.parts[listed] = &passedPart{media, p.Part.Last}
	f.result.Parts++
	return nil
}

// matchParts makes sure that viewers of the parts saw the same video as viewers of the segment.
// A segment that a referee corrected need not begin with its parts, and the rest of those are then gaps.
func (f *follower) matchParts(position proof.Position, parts []*m3u8.MediaPart, segment []byte) error {
	var joined []byte
	ended := false
	for index, listed := range parts {
		if listed.Gap {
			return nil
		}
		part := f.parts[listedPart{position, index, listed.URI}]
		repeatedTables := joined[:min(len(joined), mpegts.TablesBytes)]
		slice, ok := bytes.CutPrefix(part.media, repeatedTables)
		if !ok {
			return fmt.Errorf("part %d does not begin with the segment's tables", index)
		}
		joined, ended = append(joined, slice...), part.last
	}
	if !bytes.HasPrefix(segment, joined) || ended && len(joined) < len(segment) {
		return errors.New("its parts are signed, but are not the same video as the segment")
	}
	return nil
}
