package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxRecordedPlaylistBytes is enough for a month.
	maxRecordedPlaylistBytes = 128 << 20
	// catchUpLimit is how long a live recording's playlist and manifest may differ in length. Caches keep each for a second.
	catchUpLimit = 10 * time.Second
)

var recordedLines = regexp.MustCompile(`^(#EXT-X-PLAYLIST-TYPE:(EVENT|VOD)|#EXT-X-(TARGETDURATION|MEDIA-SEQUENCE):\d+` +
	`|#EXT-X-(DISCONTINUITY|GAP|ENDLIST)|#EXT-X-PROGRAM-DATE-TIME:[\dTZ:.-]+|#EXTINF:[\d.]+,` + dateRangeLine + anyLine + `)$`)

func (c *recordingCheck) playlistFile(name string) string {
	if c.forChromium {
		name += ".chromium"
	}
	return name + ".m3u8"
}

// readPlaylist first gives what the user's own URL brought, which a query or a redirect may have made another.
func (c *recordingCheck) readPlaylist(ctx context.Context, name string) (text []byte, _ error) {
	if text, c.startText = c.startText, nil; text != nil {
		return text, nil
	}
	return c.files.read(ctx, c.playlistFile(name), maxRecordedPlaylistBytes)
}

// checkIndex returns the renditions to check. A recording of only gaps signs for none, so there they are those of the index.
func (c *recordingCheck) checkIndex(ctx context.Context, recorded []string) ([]string, error) {
	text, err := c.readPlaylist(ctx, "index")
	if err != nil {
		return nil, err
	}
	var index m3u8.Multivariant
	if err := index.Unmarshal(text); err != nil {
		return nil, fmt.Errorf("%s is not a playlist: %w", library.IndexFile, err)
	}
	if len(recorded) == 0 {
		for _, v := range index.Variants {
			recorded = append(recorded, renditionName.FindString(v.URI))
		}
	}
	return recorded, cmp.Or(c.checkVariants(ctx, &index, recorded), checkLines(&url.URL{Path: library.IndexFile}, text, indexLines, len(index.Variants)))
}

var renditionName = regexp.MustCompile(`^[\w-]+`)

func (c *recordingCheck) checkVariants(ctx context.Context, index *m3u8.Multivariant, recorded []string) error {
	for _, v := range index.Variants {
		if !slices.ContainsFunc(recorded, func(name string) bool { return v.URI == c.playlistFile(name) }) {
			if slices.ContainsFunc(c.manifest.Withdrawn, func(w proof.Withdrawn) bool { return v.URI == c.playlistFile(string(w.Rendition)) }) {
				return fmt.Errorf("%s %w", library.IndexFile, errListsWithdrawn)
			}
			return fmt.Errorf("%s lists %q, which is not one of the recording's renditions", library.IndexFile, v.URI)
		}
	}
	if !slices.ContainsFunc(index.Variants, func(v *m3u8.MultivariantVariant) bool { return v.URI != c.playlistFile(proof.AudioRendition) }) {
		if err := c.checkNoVideo(ctx); err != nil {
			return fmt.Errorf("%s lists only sound: %w", library.IndexFile, err)
		}
	}
	return nil
}

type recordedPlaylist struct {
	m3u8.Media
	tags map[*m3u8.MediaSegment]segmentTags
}

func (c *recordingCheck) readMedia(ctx context.Context, rendition string) (*recordedPlaylist, error) {
	text, err := c.readPlaylist(ctx, rendition)
	if err != nil {
		return nil, err
	}
	var media recordedPlaylist
	if err := media.Unmarshal(text); err != nil {
		return nil, fmt.Errorf("%s is not a playlist: %w", c.playlistFile(rendition), err)
	}
	if _, rest, _ := bytes.Cut(text, []byte("#EXT-X-ENDLIST")); len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf("%s is cut short by an EXT-X-ENDLIST before its last line", c.playlistFile(rendition))
	}
	media.tags = tagsOf(text, media.Segments)
	return &media, checkLines(&url.URL{Path: c.playlistFile(rendition)}, text, recordedLines, len(media.Segments))
}

// matchingMedia returns a playlist that lists the same entries as the manifest. While a recording grows, it reads again whichever is behind.
func (c *recordingCheck) matchingMedia(ctx context.Context, rendition string) (*recordedPlaylist, error) {
	growing := !c.manifest.Ready && !c.now.IsZero()
	media, err := c.readMedia(ctx, rendition)
	for began := time.Now(); err == nil; {
		if c.listsWithdrawn(&media.Media) {
			return nil, fmt.Errorf("%s %w", c.playlistFile(rendition), errListsWithdrawn)
		}
		mismatch := c.compareLength(&media.Media)
		if mismatch == nil {
			return media, nil
		}
		if !growing || time.Since(began) > catchUpLimit {
			return nil, fmt.Errorf("%s %w", c.playlistFile(rendition), mismatch)
		}
		if !pace.Sleep(ctx, askAgainAfter) {
			return nil, ctx.Err()
		}
		if _, end := c.playableRange(); media.MediaSequence+len(media.Segments) < end || c.manifest.Ready {
			media, err = c.readMedia(ctx, rendition)
		} else {
			err = c.readSigned(ctx)
		}
	}
	return nil, err
}

// playableRange leaves out the gaps at either end, as playlists do, unless there is nothing else.
func (c *recordingCheck) playableRange() (first, end int) {
	for end = len(c.entries); end > 0 && c.entries[end-1].Gap != 0; {
		end--
	}
	if end == 0 {
		return 0, len(c.entries)
	}
	for first < end && c.entries[first].Gap != 0 {
		first++
	}
	return first, end
}

func (c *recordingCheck) compareLength(media *m3u8.Media) error {
	first, end := c.playableRange()
	switch listed, signed := len(media.Segments), end-first; {
	case media.MediaSequence != first:
		return fmt.Errorf("begins at segment %d, and the recording at %d: segments were dropped or moved", media.MediaSequence, first)
	case listed < signed:
		return fmt.Errorf("lists %d segments, and the recorder signed for %d: some were dropped, or it was cut short", listed, signed)
	case listed > signed:
		return fmt.Errorf("lists %d segments, and the recorder signed for only %d", listed, signed)
	case media.Endlist != c.manifest.Ready:
		return errors.New("and the recorder differ on whether the recording has ended, so it may have been cut short")
	}
	return nil
}

// compareEntry holds a playlist's tags against a signed entry. It returns the rendition that must be there, or none for a gap.
func (c *recordingCheck) compareEntry(number int, listed *m3u8.MediaSegment, rendition string) (expected string, _ error) {
	e := c.entries[number]
	has := func(name string) bool { return slices.Contains(e.Renditions, proof.RenditionName(name)) }
	discontinuity := e.Discontinuity || c.forChromium && listed.Gap
	if !has(rendition) && !listed.Gap {
		rendition = path.Dir(listed.URI) // Another stands in for it.
		if c.forChromium && rendition == proof.SourceRendition && listed.Discontinuity {
			discontinuity = true // That player needs one to turn to the source.
		}
	}
	duration := time.Duration(e.DurationMs) * time.Millisecond
	switch {
	case listed.Gap && has(rendition):
		return "", errDropped
	case !listed.Gap && !has(rendition):
		return "", errors.New("the playlist has a segment where the recorder signed for none")
	case listed.Duration.Round(time.Millisecond) != duration:
		return "", fmt.Errorf("the playlist gives it %v, and the recorder signed for %v: it was moved or altered", listed.Duration, duration)
	case listed.Discontinuity != discontinuity:
		return "", errors.New("the playlist and the recorder differ on whether it follows a discontinuity")
	case listed.DateTime != nil && !listed.DateTime.Equal(dateOf(e.Time)):
		return "", fmt.Errorf("the playlist dates it %s, and the recorder %s", listed.DateTime.Format(time.RFC3339Nano), dateOf(e.Time).Format(time.RFC3339Nano))
	case listed.Gap:
		return "", nil
	}
	return rendition, nil
}
