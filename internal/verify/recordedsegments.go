package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

const segmentsAtOnce = 8

func (c *recordingCheck) checkRendition(ctx context.Context, rendition string) (RecordedRendition, error) {
	media, err := c.matchingMedia(ctx, rendition)
	if err != nil {
		return RecordedRendition{}, err
	}
	result := RecordedRendition{Name: rendition, Gaps: len(c.entries) - len(media.Segments)}
	var mu sync.Mutex
	var damaged failedFiles
	seals := make([]*proof.Seal, len(media.Segments))
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(segmentsAtOnce)
	for i := 0; i < len(media.Segments) && running.Err() == nil; i++ {
		number, listed := media.MediaSequence+i, media.Segments[i]
		group.Go(func() error {
			bytes, err := c.checkEntry(running, number, listed, rendition, &seals[i])
			if errors.Is(err, recording.ErrDamaged) {
				damaged.add(fmt.Errorf("%s, segment %d: %w", rendition, number, err))
				return nil
			} else if err != nil {
				return fmt.Errorf("%s, segment %d: %w", rendition, number, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if listed.Gap {
				result.Gaps++
			} else if bytes > 0 {
				result.Segments, result.Bytes = result.Segments+1, result.Bytes+int64(bytes)
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), damaged.err()); err != nil {
		return result, err
	}
	if err := c.checkBreaks(ctx, media, seals); err != nil {
		return result, fmt.Errorf("%s, %w", rendition, err)
	}
	return result, ctx.Err()
}

// checkBreaks takes the seals that have been read, without their metadata. It reads those of the other segments that have tags.
func (c *recordingCheck) checkBreaks(ctx context.Context, media *recordedPlaylist, seals []*proof.Seal) error {
	var breaks breakCheck
	for i, listed := range media.Segments {
		number, tags, seal := media.MediaSequence+i, media.tags[listed], seals[i]
		if signed := c.entries[number].Time; !c.forChromium && signed != 0 && tags.unixMs != signed {
			return fmt.Errorf("segment %d: %w", number, errNoDate)
		}
		if seal == nil && tags.dateRanges != nil {
			p, err := c.readProof(ctx, number)
			if err != nil {
				return fmt.Errorf("segment %d: the playlist marks an ad break there, with no proof: %w", number, err)
			}
			seal = &p.Seal
		} else if c.entries[number].Gap == proof.GapListed {
			seal = new(proof.Seal)
		}
		if seal == nil || c.forChromium && tags.dateRanges == nil {
			breaks.skip()
		} else if err := breaks.check(tags, c.entries[number].Position, seal.Cues); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	var next proof.Position
	if end := media.MediaSequence + len(media.Segments); end > 0 {
		next = c.entries[end-1].Position + 1
	}
	return breaks.checkCut(media.tags[nil], next, media.Endlist)
}

// checkEntry returns the size of the segment, if it fetched one. It then sets seal to one with only the marks of its breaks.
func (c *recordingCheck) checkEntry(ctx context.Context, number int, listed *m3u8.MediaSegment, rendition string, seal **proof.Seal) (bytes int, _ error) {
	expected, err := c.compareEntry(number, listed, rendition)
	switch skipped := c.sample > 0 && number*c.sample%len(c.entries) >= c.sample; {
	case err != nil:
		return 0, err
	case expected == "":
		return 0, cmp.Or(c.checkNoStandIn(ctx, number, rendition), c.checkGap(ctx, listed.URI, library.GapFile(rendition, number)))
	case !library.IsSegmentFile(listed.URI, expected, number):
		return 0, fmt.Errorf("the playlist lists %s in its place: segments were moved or replaced", listed.URI)
	case skipped:
		return 0, nil
	}
	p, err := c.readProof(ctx, number)
	if err != nil {
		return 0, err
	}
	*seal = &proof.Seal{Cues: cues.BreakMarks(p.Seal.Cues)}
	data, err := c.readSegment(ctx, p, number, listed.URI, expected)
	return len(data), err
}

// checkGap makes sure that there is nothing to play, since some players ignore the tag.
func (c *recordingCheck) checkGap(ctx context.Context, uri, usual string) error {
	if uri != usual {
		return fmt.Errorf("it is a gap, but the playlist lists %s", uri)
	}
	data, err := c.files.read(ctx, uri, proof.MaxOutputBytes)
	if err == nil && string(data) != library.GapSegment {
		return fmt.Errorf("it is a gap, but %s has other bytes than a gap's, which a player that ignores the tag may play", uri)
	}
	return err
}

func (c *recordingCheck) readProof(ctx context.Context, number int) (*proof.Proof, error) {
	raw, err := c.files.read(ctx, library.ProofFile(number), maxProofBytes)
	if err != nil {
		return nil, err
	}
	if proof.Sum(raw) != c.entries[number].Proof {
		return nil, errors.New("its proof is not the one that the recorder signed for: it was altered, or moved from elsewhere")
	}
	return proof.Parse(raw)
}

// readSegment fails unless the segment's proof holds.
func (c *recordingCheck) readSegment(ctx context.Context, p *proof.Proof, number int, uri, rendition string) ([]byte, error) {
	data, err := c.files.read(ctx, uri, proof.MaxOutputBytes)
	if err != nil {
		return nil, err
	}
	got := proof.Segment{Channel: c.manifest.Channel, Position: c.entries[number].Position, Rendition: rendition, Hash: proof.Sum(data)}
	if origin, _ := p.Origin(rendition); origin.Hash != got.Hash {
		return nil, fmt.Errorf("the bytes of %s are not those in its proof: they were altered, or moved from elsewhere", uri)
	}
	return data, p.Verify(c.network, got)
}
