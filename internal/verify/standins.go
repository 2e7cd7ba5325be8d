package verify

import (
	"context"
	"errors"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

var errDropped = errors.New("it was dropped: the playlist has a gap where the recorder signed for a segment")

// checkNoStandIn fails if a recorder would have listed another rendition in place of a gap.
func (c *recordingCheck) checkNoStandIn(ctx context.Context, number int, rendition string) (err error) {
	var listing playview.Listing
	ladder := []proof.Profile{{Name: rendition}}
	for _, name := range c.entries[number].Renditions {
		other := playview.Rendition{Name: string(name)}
		if other.Name == proof.SourceRendition {
			if other.Codecs, err = c.sourceCodecs(ctx, number); err != nil {
				return err
			}
		}
		listing.Renditions, ladder = append(listing.Renditions, other), append(ladder, proof.Profile{Name: other.Name})
	}
	if recording.Choose(listing, recording.ChoicesFor(ladder, rendition)) != nil {
		return errDropped
	}
	return nil
}

// sourceCodecs reads the segment, since no signed statement names them.
func (c *recordingCheck) sourceCodecs(ctx context.Context, number int) (string, error) {
	p, err := c.readProof(ctx, number)
	if err != nil {
		return "", err
	}
	origin, _ := p.Origin(proof.SourceRendition)
	data, err := c.readSegment(ctx, p, number, library.SegmentFile(proof.SourceRendition, number, origin.Hash), proof.SourceRendition)
	if err != nil {
		return "", err
	}
	info, err := mpegts.Scan(data)
	return info.Codecs(), err
}

// checkNoVideo fails if the recording begins with video. Without any, every rendition is only sound.
func (c *recordingCheck) checkNoVideo(ctx context.Context) error {
	number := slices.IndexFunc(c.entries, func(e proof.PageEntry) bool {
		return slices.ContainsFunc(e.Renditions, func(name proof.RenditionName) bool { return name != proof.AudioRendition })
	})
	if number < 0 {
		return nil
	}
	p, err := c.readProof(ctx, number)
	if err == nil && p.Source.Frames > 0 {
		return errors.New("the recording's video was dropped")
	}
	return err
}
