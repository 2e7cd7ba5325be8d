package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxPartBytes = proof.MaxOutputBytes + maxProofBytes
	usualPart    = 333 * time.Millisecond
	// partSlack covers rounding, and a part that a gateway lengthens to suit its target duration.
	partSlack = 50 * time.Millisecond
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
	proof.Part
}

// checkAllParts checks a playlist's parts, and forgets those of the segments that it no longer lists.
func (f *follower) checkAllParts(ctx context.Context, media *livePlaylist) error {
	position := media.first()
	maps.DeleteFunc(f.parts, func(listed listedPart, _ *passedPart) bool { return listed.position < position })
	for _, segment := range media.Segments {
		if err := f.checkParts(ctx, position, segment.Parts); err != nil {
			return err
		}
		position++
	}
	return f.checkParts(ctx, position, media.open.Parts)
}

// checkParts checks those that a playlist lists at a position, unless they have passed already.
func (f *follower) checkParts(ctx context.Context, position proof.Position, parts []*m3u8.MediaPart) error {
	errorAt := func(index int, err error) error {
		return fmt.Errorf("%s %s, segment %d, part %d: %w", f.channel, f.result.Name, position, index, err)
	}
	for index, part := range parts {
		if err := f.checkPart(ctx, listedPart{position, index, part.URI}, part.Gap); errors.Is(err, errWithdrawn) {
			f.noteWithdrawn(position)
			part.Gap = true // The later checks then ask nothing of its bytes.
		} else if err != nil {
			return errorAt(index, err)
		}
	}
	var start time.Duration
	for index, part := range parts {
		if err := f.checkPartTag(position, parts, index, start); err != nil {
			return errorAt(index, err)
		}
		start += part.Duration
	}
	return nil
}

func (f *follower) checkPart(ctx context.Context, listed listedPart, gap bool) error {
	if gap {
		return f.checkGap(ctx, listed.uri)
	}
	u, err := resolve(f.base, listed.uri)
	if err != nil || f.parts[listed] != nil {
		return err
	}
	served, err := getVideo(ctx, u, maxPartBytes)
	if err != nil {
		return err
	}
	if f.parts[listed], err = f.provePart(listed, served.body); err == nil {
		f.result.Parts++
	}
	return err
}

func (f *follower) provePart(listed listedPart, served []byte) (*passedPart, error) {
	media, p, err := proof.ParsePart(served)
	if err != nil {
		return nil, err
	}
	got := proof.Segment{Channel: f.channel, Position: listed.position, Rendition: f.result.Name, Hash: proof.Sum(media), LiveAt: f.Now()}
	if err := p.Verify(f.Network, got, listed.index); err != nil {
		return nil, err
	}
	return &passedPart{media, p.Part}, nil
}

// checkPartTag judges what the playlist says of one of a segment's parts, which it has start that far in.
// A part may be declared to fit its target, so one of the usual length may end before or after its frames do.
func (f *follower) checkPartTag(position proof.Position, parts []*m3u8.MediaPart, index int, start time.Duration) error {
	tag := parts[index]
	if tag.Independent && index > 0 && f.result.Name != proof.AudioRendition {
		return errors.New("the playlist says that a player can start at it, but only a segment's first part is sure to have a keyframe")
	}
	earliest, latest, err := f.endOfPart(position, parts, index)
	end := start + tag.Duration
	tooShort := tag.Duration.Round(time.Millisecond) < usualPart && end < earliest-partSlack
	if err == nil && (tooShort || end > max(latest, start+usualPart)+partSlack) {
		err = fmt.Errorf("the playlist has it end %v into its segment, and its signed frames end between %v and %v", end, earliest, latest)
	}
	return err
}

// endOfPart returns the times between which a part truly ends: its own last frame, and the next one's first if that is listed.
func (f *follower) endOfPart(position proof.Position, parts []*m3u8.MediaPart, index int) (earliest, latest time.Duration, _ error) {
	latest = milliseconds(proof.MaxDurationMs) + time.Second // A segment's frames may span that much more than its duration.
	if gap := slices.IndexFunc(parts, func(p *m3u8.MediaPart) bool { return p.Gap }); gap >= 0 {
		parts = parts[:gap]
	}
	if index >= len(parts) {
		return 0, latest, nil
	}
	if part := f.parts[listedPart{position, index, parts[index].URI}]; part.Last {
		signed := milliseconds(part.Input().DurationMs)
		return signed, signed, nil
	}
	all, _, err := f.joinParts(position, parts)
	own, _, _ := f.joinParts(position, parts[:index+1]) // It fails only if all do.
	times, count := frameTimes(all), len(frameTimes(own))
	if count > 0 && count <= len(times) {
		if earliest = times[count-1]; count < len(times) {
			latest = times[count]
		}
	}
	return earliest, latest, err
}

// leadingUnits returns the pictures, or the sound if there are none. It has nothing for what no player could read.
func leadingUnits(media []byte) []mpegts.AccessUnit {
	info, err := mpegts.Scan(media)
	if err != nil {
		return nil
	}
	if len(info.Video.Units) == 0 {
		return info.Audio.Units
	}
	return info.Video.Units
}

// frameTimes returns when each of those is decoded, from the first.
func frameTimes(media []byte) (times []time.Duration) {
	units := leadingUnits(media)
	for _, unit := range units {
		times = append(times, time.Duration(unit.DTS.Sub(units[0].DTS))*time.Millisecond/mpegts.TicksPerMs)
	}
	return times
}

// inputOfParts returns what was signed of a segment that is still open, or nil.
func (f *follower) inputOfParts(position proof.Position, parts []*m3u8.MediaPart) *proof.Source {
	if len(parts) == 0 || parts[0].Gap {
		return nil
	}
	return f.parts[listedPart{position, 0, parts[0].URI}].Input()
}

// joinParts returns the start of the segment that they make up, and whether that is all of it. It returns nothing if one is a gap.
func (f *follower) joinParts(position proof.Position, parts []*m3u8.MediaPart) (joined []byte, ended bool, _ error) {
	for index, listed := range parts {
		if listed.Gap {
			return nil, false, nil
		}
		part := f.parts[listedPart{position, index, listed.URI}]
		repeatedTables := joined[:min(len(joined), mpegts.TablesBytes)]
		slice, ok := bytes.CutPrefix(part.media, repeatedTables)
		if !ok {
			return nil, false, fmt.Errorf("part %d does not begin with the segment's tables", index)
		}
		joined, ended = append(joined, slice...), part.Last
	}
	return joined, ended, nil
}

// matchParts makes sure that viewers of the parts saw the same video as viewers of the segment.
// A segment that a referee corrected need not begin with its parts, and the rest of those are then gaps.
func (f *follower) matchParts(position proof.Position, parts []*m3u8.MediaPart, segment []byte) error {
	joined, ended, err := f.joinParts(position, parts)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(segment, joined) || ended && len(joined) < len(segment) {
		return errors.New("its parts are signed, but are not the same video as the segment")
	}
	return nil
}
